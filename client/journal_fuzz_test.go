package client

import (
	"errors"
	"os"
	"reflect"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// The fuzzer cannot guess checksums, so it gives one payload to be framed, and raw bytes to follow.
func FuzzJournal(f *testing.F) {
	payload, err := encodeEdit(edit{
		reads: []observation{{path: "a", how: api.Observation_LIST}}, at: 1, drop: []workspace.Path{"caf\xe9"},
		set: []*Change{
			{Path: "a/f", Op: Put, Kind: workspace.File, Content: &api.Content{Data: []byte("x")}},
			{Path: "b", Op: Move, Kind: workspace.Dir, From: "c"},
			{Path: "c", Op: Remove, Was: workspace.Dir},
			{Path: "l", Op: Symlink, Kind: workspace.Symlink, Content: &api.Content{Data: []byte("a")}},
		},
	})
	if err != nil {
		f.Fatal(err)
	}
	f.Add(payload, []byte("\x00\x00\x00\x09torn"))
	f.Add([]byte(`{"end":true,"landed":5}`), []byte{})
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		dir, id := t.TempDir(), workspace.TxnID{}
		file, err := os.Create(journalPath(dir, id))
		if err != nil {
			t.Fatal(err)
		}
		j := newJournal(file)
		err = errors.Join(j.write([]byte(journalMagic+"snapshot"), false), j.write(payload, false))
		if _, tailErr := file.WriteAt(tail, j.end); errors.Join(err, tailErr, j.close()) != nil {
			t.Fatal(err, tailErr)
		}
		resume := func() (changes []Change, kind workspace.ErrorKind) {
			tx, err := (&Client{nodes: []*node{{}}}).Resume(t.Context(), dir, id)
			if err != nil {
				return nil, workspace.KindOf(err)
			}
			defer tx.Close()
			_, _, _ = tx.draft.encode()
			return tx.Changes(), ""
		}
		changes, kind := resume()
		if kind != "" && kind != workspace.Corrupt && kind != workspace.Invalid {
			t.Fatalf("refused as %s", kind)
		}
		if again, kindAgain := resume(); kindAgain != kind || !reflect.DeepEqual(again, changes) {
			t.Fatalf("one process finds %v %s, and the next %v %s", changes, kind, again, kindAgain)
		}
	})
}
