package main

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git"
	"github.com/kestrel-works/mews/internal/access/git/past"
	"github.com/kestrel-works/mews/internal/access/git/repo"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// installGit gives the run's programs a git on their PATH, and a .git where they start.
func (a *attempt) installGit(flags *mountFlags) error {
	env, err := git.Install(a.berth.bin())
	env = append(env, git.Unguarded+"=") // whatever a run around this one has said
	if a.unsafeLinks {
		env = append(env, git.Unguarded+"=1")
	}
	files := maps.Clone(git.Marker)
	a.gitMade = make(chan struct{})
	flags.inIndex = func(p workspace.Path) bool {
		select {
		case <-a.gitMade:
			return a.git.InIndex(p)
		default:
			return false
		}
	}
	if a.harness != nil && a.harness.InGit != nil {
		maps.Copy(files, a.harness.InGit(a.dir))
	}
	a.env, flags.marker = append(a.env, env...), &mount.Marker{Dir: workspace.Path(a.dir), Files: files}
	return err
}

// serveGit answers that git.
func (a *attempt) serveGit(first workspace.TxnID) {
	home := filepath.Dir(filepath.Dir(a.berth.dir))
	a.git = repo.New(repo.Options{
		Client: a.conn, Top: workspace.Path(a.dir), Author: a.who(), Began: a.mount.Txn().Snapshot(), Unignored: a.mount.Unignored,
		Archive: filepath.Join(home, "unlanded", first.String()+".tar"),
		Exempt:  a.mount.Exempt,
		Locals:  a.mount.Locals,
		Txn: func(from control.Caller) (*client.Txn, error) {
			a.mount.Txn().Proxy().Renew()
			return a.mount.TxnFor(from.PID), a.mount.Flush()
		},
	})
	history := past.New(past.Source{
		Client: a.conn, Top: a.git.Top, Cache: filepath.Join(home, "history"), Txn: a.git.Txn, Commits: a.git.Commits, Overlays: a.git.Overlays,
		InIndex: a.git.InIndex,
	})
	a.git.Commit = history.Head
	a.mount.Control.Failed = func(method string, err error) {
		if strings.HasPrefix(method, "git.") { // a script knows nothing of outages, and takes git's failure for "no"
			a.mount.Unanswered(err)
		}
	}
	a.git.Handle(a.mount.Control)
	close(a.gitMade)
	history.Handle(a.mount.Control)
	git.HandleTrouble(a.mount.Control)
}

// noteUnlanded tells of the work that git holds outside the work tree, which ends with the mount.
func (a *attempt) noteUnlanded(ctx context.Context) {
	held, dropped, _ := a.git.Unlanded(ctx) // if that fails, the archive is as it was after the last git command
	if _, err := os.Stat(a.git.Archive); !errors.Is(err, os.ErrNotExist) {
		a.notef("mews: git held work that was not in the work tree, and so has not landed. Its files are kept for 30 days in %s\n%s", a.git.Archive, strings.Trim(held+"\n"+dropped, "\n"))
	}
}
