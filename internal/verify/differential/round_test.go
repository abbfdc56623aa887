package differential

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/workload"
	"github.com/kestrel-works/mews/workspace"
)

const (
	programsInARound = 30
	programsAtOnce   = 4
	// outsider is the author of every commit that is not a program's. Those are taken as they come.
	outsider = "Outsider <outsider@example.com>"
)

// A round is a fresh tree, and the programs that run on it.
type round struct {
	*trial
	number  int
	dir     string // in mews
	scratch string
	started chan struct{} // An attempt at a program has started.

	mu     sync.Mutex
	latest workspace.Timestamp
}

func (r *round) play(ctx context.Context) error {
	if err := persist(ctx, func() error { return r.client.Transact(ctx, r.plant) }); err != nil {
		return err
	}
	from, err := r.now(ctx)
	if err != nil {
		return err
	}
	var intruding sync.WaitGroup
	intruding.Go(func() { r.intrude(ctx) })
	runs := make([]*run, programsInARound)
	var running errgroup.Group
	running.SetLimit(programsAtOnce)
	for i := range runs {
		running.Go(func() (err error) {
			runs[i], err = r.run(ctx, newDice(*seed, r.number, i).program())
			return err
		})
	}
	err = running.Wait()
	close(r.started)
	if intruding.Wait(); err != nil {
		return err
	}
	return r.check(ctx, from, runs)
}

// plant replaces what the last round left. Some of its files match the ignore rules.
func (r *round) plant(_ context.Context, tx *client.Txn) error {
	d, err := newDice(*seed, r.number, programsInARound), tx.RemoveAll(r.dir)
	if errors.Is(err, workspace.NotExist) {
		err = nil
	}
	for name, text := range map[string]string{
		".gitignore": d.fill("*.lock\n<rule>\n<rule>\n"), "a": "one\ntwo\n", "b": "on\n", "log": d.pick("", "opened\n"), "flag": "off\n",
		"x.lock": "lock\n", "d/a": "off\n", "d/x.lock": "lock of d\n", "d/sub/b": "on\n", "build/keep": "",
	} {
		err = errors.Join(err, tx.WriteFile(r.path(name), []byte(text), 0o644))
	}
	return errors.Join(err, tx.Symlink("a", r.path("link")), tx.Symlink("d", r.path("dlink")), tx.Symlink("../b", r.path("d/up")))
}

func (r *round) path(name string) string { return path.Join(r.dir, workDir, name) }

// intrude commits something whenever a program starts. It may well fail, as when the path is gone, and that does no harm.
func (r *round) intrude(ctx context.Context) {
	d := newDice(*seed, r.number, programsInARound+1)
	for range r.started {
		name, text := r.path(d.fill(d.pick("<file>", "<file>", "flag", "log"))), d.pick("on\n", "off\n")
		if d.oneIn(10) {
			name, text = r.path(d.fill("<rules>")), d.fill("<rule>\n")
		}
		if d.oneIn(4) {
			args := [][]string{{"put", name}, {"append", name}, {"rm", name}, {"mv", r.path(d.fill("<dir>")), r.path(d.fill("<dir>"))}}[d.IntN(4)]
			cmd := r.command(ctx, binary, append(args, "--author", outsider)...)
			cmd.Stdin = strings.NewReader(text)
			_ = cmd.Run()
		} else if tx, err := r.client.Begin(ctx); err == nil {
			if d.oneIn(2) {
				_ = tx.Append(name, []byte(text))
			} else {
				_ = tx.WriteFile(name, []byte(text), 0o644)
			}
			_, _ = tx.Commit("")
			_ = tx.Close()
		}
		_, _ = r.now(ctx)
	}
}

// now is a timestamp that is no earlier than any commit acknowledged so far, and earlier than any yet to be sent.
// It leaves that where programs can read it.
func (r *round) now(ctx context.Context) (at workspace.Timestamp, err error) {
	err = persist(ctx, func() error {
		tx, err := r.client.Begin(ctx)
		if err != nil {
			return err
		}
		at = tx.Snapshot()
		return tx.Close()
	})
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest = max(r.latest, at)
	return at, errors.Join(err, os.WriteFile(r.nowFile()+".new", fmt.Appendf(nil, "%d\n", r.latest), 0o644), os.Rename(r.nowFile()+".new", r.nowFile()))
}

func (r *round) nowFile() string { return filepath.Join(r.scratch, "now") }

func (r *round) reached() workspace.Timestamp {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

func (r *round) treeAt(ctx context.Context, at workspace.Timestamp) (t tree, err error) {
	err = persist(ctx, func() error {
		tx := r.client.At(ctx, at)
		defer tx.Close()
		t, err = r.treeIn(ctx, tx)
		return err
	})
	return t, err
}

func (r *round) treeIn(ctx context.Context, tx *client.Txn) (tree, error) {
	t := tree{}
	return t, tx.Scan(r.dir, true, func(name string, e *api.Entry, content *api.Content) error {
		name, ok := strings.CutPrefix(name, r.dir+"/")
		if !ok {
			return nil
		} else if e.Kind == api.Kind_DIR {
			t[name] = entry{mode: fs.ModeDir}
			return nil
		}
		var data bytes.Buffer
		err := r.client.Download(ctx, content, &data)
		if t[name] = fileEntry(data.String(), e.Executable); e.Kind == api.Kind_SYMLINK {
			t[name] = entry{fs.ModeSymlink, data.String()}
		}
		return err
	})
}

// persist waits out a fault.
func persist(ctx context.Context, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	for {
		if err := try(); err == nil || !workload.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
