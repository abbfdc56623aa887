package repo

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

func TestManyCommitsShareALargeFile(t *testing.T) {
	content := make([]byte, 1<<20)
	var s State
	for i := range 200 {
		files := mini.Files{"large": {Mode: filemode.Regular, Data: content}, "n": {Mode: filemode.Executable, Data: fmt.Append(nil, i)}, "gone": {}}
		s.Commits = append(s.Commits, mini.Commit{ID: fmt.Sprintf("%040x", i), Files: files})
	}
	var wire bytes.Buffer
	var received packed
	if err := s.Check(); err != nil {
		t.Fatal(err)
	} else if err := gob.NewEncoder(&wire).Encode(pack(s)); err != nil || wire.Len() > 2*len(content) {
		t.Fatalf("it takes %d bytes (%v)", wire.Len(), err)
	} else if err := gob.NewDecoder(&wire).Decode(&received); err != nil {
		t.Fatal(err)
	}
	if got, err := received.unpack(); err != nil || !reflect.DeepEqual(got, s) {
		t.Errorf("it has come out as another state (%v)", err)
	}

	for i, c := range s.Commits {
		c.Files["large"] = mini.File{Mode: filemode.Regular, Data: content[i:]}
	}
	if err := s.Check(); err == nil || !strings.Contains(err.Error(), "160 MiB") {
		t.Errorf("with as many versions, it says %v", err)
	}
}
