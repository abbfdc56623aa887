package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-works/mews/api"
)

type cutLink struct {
	From     string `json:"from"`
	FromZone string `json:"from_zone"`
	To       string `json:"to"`
	ToZone   string `json:"to_zone"`
	Via      string `json:"via"`
}

// cutLinksOf puts together the links between the same two zones.
func cutLinksOf(status *api.StatusResponse) []cutLink {
	zones, links := map[string]string{}, []cutLink{}
	for _, n := range status.Nodes {
		zones[n.Name] = n.Zone
	}
	for _, l := range status.CutLinks {
		links = append(links, cutLink{l.From, zones[l.From], l.To, zones[l.To], l.Via})
	}
	slices.SortStableFunc(links, func(a, b cutLink) int {
		return cmp.Or(cmp.Compare(a.FromZone, b.FromZone), cmp.Compare(a.ToZone, b.ToZone))
	})
	return links
}

// printCutLinks shows only the first few from one zone to another, since a cut between zones may have thousands.
func printCutLinks(w io.Writer, links []cutLink) {
	const shown = 9
	for len(links) > 0 {
		first, n := links[0], 1
		for n < len(links) && links[n].FromZone == first.FromZone && links[n].ToZone == first.ToZone {
			n++
		}
		fmt.Fprintf(w, "\n%s from zone %s to zone %s; check the network and its firewalls:\n", count(n, "cut link"), first.FromZone, first.ToZone)
		for _, l := range links[:min(n, shown)] {
			fmt.Fprintf(w, "  %s cannot reach %s, and goes through %s\n", l.From, l.To, cmp.Or(l.Via, "connections that "+l.To+" opens"))
		}
		if n > shown {
			fmt.Fprintf(w, "  and %d more, which --json lists\n", n-shown)
		}
		links = links[n:]
	}
}
