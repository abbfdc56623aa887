package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
)

func statusCommand(a *app) *cobra.Command {
	var withShards bool
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, and what needs doing",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.client()
			if err != nil {
				return err
			}
			var status *api.StatusResponse
			if wait > 0 {
				status, err = a.awaitSound(cmd.Context(), c, wait)
			} else {
				status, err = c.Status(cmd.Context())
			}
			if err != nil {
				return err
			}
			h := healthOf(status, withShards)
			if a.json {
				return a.printJSON(h)
			}
			return h.print(a.stdout)
		},
	}
	cmd.Flags().BoolVar(&withShards, "shards", false, "list every shard too")
	cmd.Flags().DurationVar(&wait, "wait", 0, "first wait until it is safe to stop any one node; give a limit as --wait=2m")
	cmd.Flags().Lookup("wait").NoOptDefVal = "10m"
	return cmd
}

// health is the result of status. Unlike the API's messages, it spells out zeros.
type health struct {
	Cluster         string        `json:"cluster"`
	Replicas        uint32        `json:"replicas"`
	Single          bool          `json:"single"`
	Retention       string        `json:"retention"`
	RepairAfter     string        `json:"repair_after"`
	Nodes           []nodeHealth  `json:"nodes"`
	Shards          int           `json:"shards"`
	UnderReplicated int           `json:"under_replicated"`
	Unavailable     int           `json:"unavailable"`
	ShardList       []shardHealth `json:"shard_list,omitempty"`
	Advice          []string      `json:"advice"`
	Holders         []holder      `json:"holders"`
	CutLinks        []cutLink     `json:"cut_links"`
}

type nodeHealth struct {
	Name        string  `json:"name"`
	Zone        string  `json:"zone"`
	Addr        string  `json:"addr"`
	Up          bool    `json:"up"`
	Ready       bool    `json:"ready"`
	Unconfirmed bool    `json:"unconfirmed"`
	Lost        bool    `json:"lost"`
	Draining    bool    `json:"draining"`
	Replicas    uint32  `json:"replicas"`
	Leaders     uint32  `json:"leaders"`
	CPUSeconds  float64 `json:"cpu_seconds"`
	DiskBytes   uint64  `json:"disk_bytes"`
	DiskFree    uint64  `json:"disk_free_bytes"`
	DiskFull    bool    `json:"disk_full"`
	Aside       bool    `json:"standing_aside"`
	MemoryBytes uint64  `json:"memory_bytes"`
	Bytes       uint64  `json:"bytes"`
	Load        float64 `json:"load"`
	Stalled     bool    `json:"stalled"`
	Damage      string  `json:"damage,omitempty"`
}

type shardHealth struct {
	ID       uint64   `json:"id"`
	Start    string   `json:"start"`
	State    string   `json:"state"`
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	Bytes    uint64   `json:"bytes"`
	Load     float64  `json:"load"`
}

func healthOf(status *api.StatusResponse, withShards bool) health {
	duration := func(ms uint64) string { return (time.Duration(ms) * time.Millisecond).String() }
	settings := status.GetSettings()
	h := health{
		Cluster: status.Cluster, Shards: len(status.Shards), Nodes: []nodeHealth{}, Advice: append([]string{}, status.Advice...),
		Holders: holdersOf(status), Replicas: settings.GetReplicas(), Single: settings.GetSingle(),
		Retention: duration(settings.GetRetentionMs()), RepairAfter: duration(settings.GetRepairAfterMs()),
	}
	h.CutLinks = cutLinksOf(status)
	for _, n := range status.Nodes {
		h.Nodes = append(h.Nodes, nodeHealth{
			n.Name, n.Zone, n.Addr, n.Up, n.Ready, n.Unconfirmed, n.Lost, n.Draining,
			n.Replicas, n.Leaders, n.CpuSeconds, n.DiskBytes, n.DiskFreeBytes, n.DiskFull, n.StandingAside, n.MemoryBytes, n.Bytes, n.Load,
			n.Stalled, n.Damage,
		})
	}
	slices.SortFunc(h.Nodes, func(a, b nodeHealth) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Name, b.Name)) })
	for _, s := range status.Shards {
		state := "ok"
		if s.UnderReplicated {
			state = "under-replicated"
			h.UnderReplicated++
		}
		if s.Unavailable {
			state = "unavailable"
			h.Unavailable++
		}
		if withShards {
			h.ShardList = append(h.ShardList, shardHealth{s.Id, s.Start, state, s.Leader, s.Replicas, s.Bytes, s.Load})
		}
	}
	if n := crowdedShards(status); n > 0 {
		h.Advice = append(h.Advice, fmt.Sprintf("The loss of one zone would stop %s, whose replicas are not yet spread over three. Keep every zone up until they are.", count(n, "shard")))
	}
	return h
}

// crowdedShards counts those of which one zone has a majority, although there are zones enough. With fewer, the cluster's own advice says so.
func crowdedShards(status *api.StatusResponse) (crowded int) {
	zoneOf, zones := map[string]string{}, map[string]bool{}
	for _, n := range status.Nodes {
		if zoneOf[n.Name] = n.Zone; !n.Lost && !n.Draining {
			zones[n.Zone] = true
		}
	}
	for _, s := range status.Shards {
		most, inZone := 0, map[string]int{}
		for _, name := range s.Replicas {
			inZone[zoneOf[name]]++
			most = max(most, inZone[zoneOf[name]])
		}
		if len(zones) >= 3 && len(s.Replicas) >= 3 && 2*most > len(s.Replicas) {
			crowded++
		}
	}
	return crowded
}

func (h health) print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "cluster %s: %s, %d under-replicated, %d unavailable\n", h.Cluster, count(h.Shards, "shard"), h.UnderReplicated, h.Unavailable)
	fmt.Fprintln(w, "\nNODE\tZONE\tADDRESS\tSTATE\tREPLICAS\tLEADERS\tDATA\tLOAD\tDISK")
	for _, n := range h.Nodes {
		state := "down"
		switch {
		case n.Unconfirmed:
			state = "unconfirmed"
		case n.Stalled:
			state = "down (disk stalled)"
		case n.Damage != "":
			state = "up (store damaged)"
		case n.Aside:
			state = "standing aside (disk full)"
		case n.DiskFull:
			state = "up (disk full)"
		case n.Up && n.Draining:
			state = "draining"
		case n.Up && !n.Ready:
			state = "up (catching up)"
		case n.Up:
			state = "up"
		case n.Lost:
			state = "lost"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%.0f/s\t%s\n",
			n.Name, n.Zone, n.Addr, state, n.Replicas, n.Leaders, humanize.IBytes(n.Bytes), n.Load, humanize.IBytes(n.DiskBytes))
	}
	if len(h.ShardList) > 0 {
		fmt.Fprintln(w, "\nSHARD\tSTART\tSTATE\tDATA\tLOAD\tLEADER\tREPLICAS")
	}
	for _, s := range h.ShardList {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%.0f/s\t%s\t%s\n", s.ID, s.Start, s.State, humanize.IBytes(s.Bytes), s.Load, s.Leader, strings.Join(s.Replicas, " "))
	}
	printHolders(w, h.Holders)
	printCutLinks(w, h.CutLinks)
	for _, advice := range h.Advice {
		fmt.Fprintf(w, "\n%s\n", advice)
	}
	return w.Flush()
}
