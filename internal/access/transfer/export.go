package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

const exportWorkers = 16

// Export writes what tx sees under the directory from into the local directory dir.
// That must be empty or missing, so that it ends up holding the snapshot and nothing
// else. Whatever the tree holds, nothing is written outside dir.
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
	x := exporter{c, root, startMeter(opts.Progress, "exporting", total.Files, total.Bytes)}
	defer x.meter.stop()

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportWorkers + 1)
	group.Go(func() error {
		return tx.Scan(from.String(), true, func(path string, e *api.Entry, content *api.Content) error {
			name := string(workspace.Path(path).Rebase(from, workspace.Root))
			if e.Kind == api.Kind_DIR {
				return root.Mkdir(name, 0o777) // now, because its entries come next
			}
			group.Go(func() error { return x.write(ctx, name, e, content) })
			return ctx.Err()
		})
	})
	if err := group.Wait(); err != nil {
		return Summary{}, fmt.Errorf("%w (%s is incomplete; remove it before trying again)", err, dir)
	}
	return total, nil
}

// measure counts what there is to export.
func measure(tx *client.Txn, from workspace.Path) (Summary, error) {
	total := Summary{Snapshot: tx.Snapshot()}
	err := tx.Scan(from.String(), false, func(_ string, e *api.Entry, _ *api.Content) error {
		if e.Kind != api.Kind_DIR {
			total.Files++
		}
		if e.Kind == api.Kind_FILE {
			total.Bytes += int64(e.Size)
		}
		return nil
	})
	return total, err
}

func openEmpty(dir string) (*os.Root, error) {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	switch _, err := f.ReadDir(1); {
	case err == nil:
		return nil, workspace.Errorf(workspace.NotEmpty, "%s is not empty; export to a new or empty directory", dir)
	case !errors.Is(err, io.EOF):
		return nil, err
	}
	return os.OpenRoot(dir)
}

type exporter struct {
	client *client.Client
	root   *os.Root
	meter  *meter
}

func (x exporter) write(ctx context.Context, name string, e *api.Entry, content *api.Content) error {
	defer x.meter.files.Add(1)
	if e.Kind == api.Kind_SYMLINK {
		return x.root.Symlink(string(content.GetData()), name)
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
		return fmt.Errorf("export %s: %w", name, err)
	}
	return nil
}
