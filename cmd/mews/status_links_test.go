package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
)

func TestStatusNamesCutLinks(t *testing.T) {
	h := healthOf(&api.StatusResponse{
		Nodes:    []*api.NodeStatus{{Name: "a1", Zone: "a"}, {Name: "a2", Zone: "a"}, {Name: "b1", Zone: "b"}},
		CutLinks: []*api.CutLink{{From: "a1", To: "b1", Via: "c1"}, {From: "b1", To: "a1", Via: "c1"}, {From: "a2", To: "b1"}},
	}, false)
	var out strings.Builder
	if err := h.print(&out); err != nil {
		t.Fatal(err)
	} else if err := json.NewEncoder(&out).Encode(h); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		"2 cut links from zone a to zone b", "1 cut link from zone b to zone a",
		"a1 cannot reach b1, and goes through c1\n  a2 cannot reach b1, and goes through connections that b1 opens",
		`"cut_links":[{"from":"a1","from_zone":"a","to":"b1","to_zone":"b","via":"c1"},`,
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("there is no %q in:\n%s", want, &out)
		}
	}
}
