package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

const exportWorkers = 16

// Export writes what tx sees under the directory from into the local directory dir.
// That must be empty or missing, so that it ends up holding the snapshot and nothing
// else. Whatever the tree holds or a server says, nothing is written outside dir. Unless
// [Options.UnsafeLinks] is set, it leaves out whatever could lead the next program there outside.
// It also leaves out what the local file system refuses.
func Export(ctx context.Context, c *client.Client, tx *client.Txn, from workspace.Path, dir string, opts Options) (Summary, error) {
	total, err := measure(tx, from)
	if err != nil {
		return Summary{}, err
	}
	root, err := openEmpty(dir)
	if err != nil {
		return Summary{}, err
	}
	defer root.Close()
	x := &exporter{
		client: c, root: root, from: from, opts: opts, total: total, refused: map[string]bool{},
		meter: startMeter(opts.Progress, "exporting", total.Files, total.Bytes),
	}
	defer x.meter.stop()

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkers + 1)
	group.Go(func() error {
		return tx.Scan(from.String(), true, func(path string, e *api.Entry, content *api.Content) error {
			name, err := nameUnder(from, workspace.Path(path))
			if err != nil {
				return err
			}
			switch why := hazard(name, e.Kind, content); {
			case why != nil && !opts.UnsafeLinks, x.inRefused(name):
				x.leaveOut(name, e, why)
				return nil
			case e.Kind == api.Kind_DIR:
				return x.passOver(name, e, root.Mkdir(name, 0o777)) // now, because its entries come next
			}
			group.Go(func() error { return x.passOver(name, e, x.write(ctx, name, e, content)) })
			return ctx.Err()
		})
	})
	if err = group.Wait(); err == nil {
		err = gitrepo.SyncAll(dir)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w (%s is incomplete; remove it before trying again)", err, dir)
	}
	return x.total, nil
}

// refusals are the ways in which a file system says no to one entry, and not to the whole export: its name or
// target is too long, has bytes that are not allowed, or differs from another's only in case; or there is no room for such an entry.
var refusals = []syscall.Errno{syscall.ENAMETOOLONG, syscall.EINVAL, syscall.EILSEQ, syscall.EEXIST, syscall.EFBIG, syscall.EMLINK, syscall.EPERM, syscall.ENOTSUP}

// passOver leaves an entry out if err is a refusal, and returns any other error.
func (x *exporter) passOver(name string, e *api.Entry, err error) error {
	errno, _ := errors.AsType[syscall.Errno](err)
	if _, fromCluster := errors.AsType[*workspace.Error](err); fromCluster || !slices.Contains(refusals, errno) {
		return err
	}
	x.leaveOut(name, e, fmt.Errorf("this machine refuses it: %w", errno))
	return nil
}

// leaveOut names a directory once, and not for each thing in it.
func (x *exporter) leaveOut(name string, e *api.Entry, why error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.total.count(e, -1); e.Kind == api.Kind_DIR {
		x.refused[name] = true
	}
	if !x.refused[filepath.Dir(name)] {
		x.total.LeftOut++
		x.opts.leaveOut(workspace.Path(name).Rebase(workspace.Root, x.from), why)
	}
}

func (x *exporter) inRefused(name string) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.refused[filepath.Dir(name)]
}

// nameUnder is where p goes in an export of from. It does not trust the server that named p.
func nameUnder(from, p workspace.Path) (string, error) {
	if clean, err := workspace.ParsePath(string(p)); err != nil || clean != p || p == from || !from.Contains(p) {
		return "", workspace.Errorf(workspace.Corrupt, "the server named %.300q, which is not a path under %q", string(p), from)
	}
	return string(p.Rebase(from, workspace.Root)), nil
}

func (s *Summary) count(e *api.Entry, sign int64) {
	if e.GetKind() != api.Kind_DIR {
		s.Files += sign
	}
	if e.GetKind() == api.Kind_FILE {
		s.Bytes += sign * int64(e.Size)
	}
}

// measure counts what there is to export.
func measure(tx *client.Txn, from workspace.Path) (Summary, error) {
	total := Summary{Snapshot: tx.Snapshot()}
	err := tx.Scan(from.String(), false, func(_ string, e *api.Entry, _ *api.Content) error {
		total.count(e, 1)
		return nil
	})
	return total, err
}

// openEmpty looks inside only once it has hold of dir, so that no other can be put in its place between the two.
func openEmpty(dir string) (*os.Root, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	found, err := fs.ReadDir(root.FS(), ".")
	if err == nil && len(found) > 0 {
		err = workspace.Errorf(workspace.NotEmpty, "%s is not empty; export to a new or empty directory", dir)
	}
	if err != nil {
		root.Close()
		return nil, err
	}
	return root, nil
}

type exporter struct {
	client *client.Client
	root   *os.Root
	meter  *meter
	from   workspace.Path
	opts   Options

	mu      sync.Mutex
	total   Summary
	refused map[string]bool // directories that were left out
}

func (x *exporter) write(ctx context.Context, name string, e *api.Entry, content *api.Content) error {
	defer x.meter.files.Add(1)
	if e.Kind == api.Kind_SYMLINK {
		return x.link(name, string(content.GetData()))
	}
	perm := fs.FileMode(0o666)
	if e.Executable {
		perm = 0o777
	}
	f, err := x.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	if err := errors.Join(x.client.Download(ctx, content, io.MultiWriter(f, x.meter)), f.Close()); err != nil {
		return errors.Join(fmt.Errorf("export %q: %w", name, err), x.root.Remove(name)) // part of a file must not pass for all of it
	}
	return nil
}

// link makes sure that the link's parents are real directories, as [checkLink] took them to be.
// Only a server that lies would list an entry under a link.
func (x *exporter) link(name, target string) error {
	for dir := filepath.Dir(name); dir != "."; dir = filepath.Dir(dir) {
		if info, err := x.root.Lstat(dir); err != nil {
			return err
		} else if !info.IsDir() {
			return workspace.Errorf(workspace.Corrupt, "the server named %.300q, which is not in a directory", name)
		}
	}
	return x.root.Symlink(target, name)
}
