package commit_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

func TestLargeSwappedFilesAreListedAFewAtATimeAndCanBeMoved(t *testing.T) {
	const files, chunks = 7, 15
	r := connect(t)
	data := bytes.Repeat([]byte("x"), workspace.MaxChunkBytes)
	_, err := r.PutChunk(t.Context(), &api.PutChunkRequest{Data: data})
	must(t, err)
	hash := workspace.HashOf(data)
	content := &api.Content{Chunks: slices.Repeat([]*api.Chunk{{Hash: hash[:], Size: workspace.MaxChunkBytes}}, chunks), Data: []byte("A")}
	for i := range files {
		path := fmt.Sprint("d/", i)
		r.land(&api.Change{Path: path, Op: &api.Change_Put_{Put: &api.Change_Put{Content: content}}})
		r.land(&api.Change{Path: path, Op: &api.Change_Patches{Patches: &api.Patches{List: []*api.Patch{{Old: []byte("A"), New: []byte("B")}}}}})
	}
	content.Data = []byte("B")
	want := content.Hash()
	list := func(dir string) {
		begun, err := r.Begin(t.Context(), &api.BeginRequest{})
		must(t, err)
		request, listed := &api.ListRequest{Snapshot: begun.Snapshot, Path: dir, Detail: api.ListRequest_ENTRIES}, 0
		for more := true; more; more = len(request.After) > 0 {
			page, err := r.List(t.Context(), request)
			if must(t, err); dir == "d" && len(page.Items) == files {
				t.Error("all the files were assembled for one page")
			}
			for _, item := range page.Items {
				if listed++; !bytes.Equal(item.Entry.Hash, want[:]) {
					t.Errorf("%s has the wrong hash", item.Path)
				}
			}
			request.After = page.Next
		}
		if listed != files {
			t.Errorf("%s lists %d files of %d", dir, listed, files)
		}
	}
	list("d")
	r.land(&api.Change{Path: "e", Op: &api.Change_Move_{Move: &api.Change_Move{From: "d"}}})
	list("e")
}
