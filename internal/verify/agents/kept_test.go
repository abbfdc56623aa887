package agents_test

import (
	"context"
	"net/http"
	"path"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/workspace"
)

// each runs scenarios on each of these CLIs.
func each(t *testing.T, clis []*agents.CLI, scenarios map[string]func(*world)) {
	t.Parallel()
	for _, cli := range clis {
		for name, scenario := range scenarios {
			t.Run(cli.Name+"/"+name, func(t *testing.T) { scenario(newWorld(t, cli)) })
		}
	}
}

func TestWorkIsKept(t *testing.T) {
	each(t, agents.All, map[string]func(*world){
		"ctrl-c": func(w *world) {
			s := w.run()
			s.do(agents.Write("half.txt", "written\n"))
			check(w.T, s.Signal(syscall.SIGINT))
			s.Next()
			w.keeps(s, "half.txt", "written\n")
		},
		"api-error": func(w *world) {
			s := w.run()
			for turn := s.do(agents.Write("half.txt", "written\n")); turn != nil; turn = s.Next() {
				turn.Fail(http.StatusBadRequest)
			}
			w.keeps(s, "half.txt", "written\n")
		},
	})
}

// keeps demands that a run has failed, and has named a transaction that has a new file which the tree lacks.
func (w *world) keeps(s *session, name, want string) {
	w.Helper()
	if w.holds(name, ""); s.Wait() == nil {
		w.Fatal("the run has succeeded")
	}
	named := regexp.MustCompile(`export MEWS_TXN=(\w+)`).FindStringSubmatch(s.Output())
	if named == nil {
		w.Fatal("the run did not say where its work is")
	}
	id, err := workspace.ParseTxnID(named[1])
	check(w.T, err)
	tx, err := w.client.Resume(context.WithoutCancel(w.Context()), filepath.Join(w.tmp, "home/txn"), id)
	check(w.T, err)
	defer tx.Close()
	if got, err := tx.ReadFile(path.Join(w.dir, name)); string(got) != want {
		w.Fatalf("the kept %s holds %q (%v), want %q", name, got, err, want)
	}
}
