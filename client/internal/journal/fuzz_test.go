package journal

import (
	"errors"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// The fuzzer cannot guess checksums, so it gives one payload to be framed, and raw bytes to follow.
func FuzzJournal(f *testing.F) {
	conflict := workspace.Conflict{Path: "g", Via: "g", Why: workspace.Wrote, At: 2}
	payload, err := txn.Edit{
		Reads: []txn.Read{{Subject: txn.Subject{Path: "a", How: api.Observation_LIST}}}, Unstage: []workspace.Path{"caf\xe9"},
		Stage: []*txn.Change{
			{Path: "a/f", Op: txn.Put, Kind: workspace.File, Content: &api.Content{Data: []byte("x")}},
			{Path: "b", Op: txn.Move, Kind: workspace.Dir, From: "c"},
			{Path: "c", Op: txn.Remove, Was: workspace.Dir},
			{Path: "l", Op: txn.Symlink, Kind: workspace.Symlink, Content: &api.Content{Data: []byte("a")}},
		},
		Open: []workspace.Conflict{conflict}, SetAside: []txn.SetAside{{Change: &txn.Change{Path: "g", Op: txn.Remove}, Conflict: conflict}},
	}.Marshal()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(payload, []byte("\x00\x00\x00\x09torn"))
	f.Add([]byte(`{"end":true,"landed":5}`), []byte{})
	f.Fuzz(func(t *testing.T, payload, tail []byte) {
		path := filepath.Join(t.TempDir(), "txn")
		j, err := Create(path, 1)
		if err != nil {
			t.Fatal(err)
		}
		err = j.write(payload, false)
		if _, tailErr := j.file.WriteAt(tail, j.end); errors.Join(err, tailErr, j.Close()) != nil {
			t.Fatal(err, tailErr)
		}
		changes, kind := replay(path)
		if kind != "" && kind != workspace.Corrupt {
			t.Fatalf("refused as %s", kind)
		}
		if again, kindAgain := replay(path); kindAgain != kind || !reflect.DeepEqual(again, changes) {
			t.Fatalf("one process finds %v %s, and the next %v %s", changes, kind, again, kindAgain)
		}
	})
}

func replay(path string) ([]txn.Change, workspace.ErrorKind) {
	j, snapshot, err := Open(path)
	if err != nil {
		return nil, workspace.KindOf(err)
	}
	defer j.Close()
	d := txn.New(snapshot)
	if err := j.Lock(d.Apply); err != nil {
		return nil, workspace.KindOf(err)
	}
	defer j.Unlock()
	_, _, _ = d.Request()
	return d.Changes(), ""
}
