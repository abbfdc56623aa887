package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// maxStalls is how many snapshots in a row may expire before the backup has come further than it had.
const maxStalls = 5

// A Summary says what taking a backup cost.
type Summary struct {
	Backup
	Fetched int64 `json:"fetched"` // bytes of content, from the cluster
	Written int64 `json:"written"` // bytes of new packs
	Expired int   `json:"expired"` // snapshots that it had to give up
}

// Take adds a backup of the whole tree to dir, which it makes if need be. It fetches only
// the content that dir lacks. The backup is of one snapshot, no older than the call.
// Progress, which must not be nil, gets a line now and then.
func Take(ctx context.Context, c *client.Client, dir string, progress io.Writer) (Summary, error) {
	lock, err := claim(dir)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	cluster, err := c.Cluster(ctx)
	if err == nil {
		err = checkCluster(dir, cluster)
	}
	if err != nil {
		return Summary{}, err
	}
	s, err := salvage(dir, progress)
	if err != nil {
		return Summary{}, err
	}
	f := &fetcher{client: c, cluster: cluster, store: s, progress: progress}
	m, expired, err := f.converge(ctx)
	if unflushed := s.flush(); err == nil { // even after an error, for the next backup to use
		err = unflushed
	}
	if err == nil {
		m.Packs, err = s.needs(ctx, m.Pages)
	}
	if err != nil {
		return Summary{}, err
	}
	m.Name, m.Cluster = m.Snapshot.Time().UTC().Format("20060102-150405.000000"), cluster
	return Summary{m.Backup, f.fetched.Load(), s.written, expired}, m.save(dir)
}

// claim makes dir ready for one backup at a time.
func claim(dir string) (io.Closer, error) {
	if _, err := readSealed(filepath.Join(dir, latestFile)); errors.Is(err, workspace.Invalid) {
		return nil, err // it is of another format; if it is only damaged, it will be replaced
	}
	unfinished := filepath.Join(dir, unfinishedDir)
	if _, err := os.Stat(filepath.Join(dir, packsDir)); err != nil {
		if found, _ := os.ReadDir(dir); len(found) > 0 {
			return nil, workspace.Errorf(workspace.NotEmpty, "%s holds something other than backups; choose a new or empty directory", dir)
		}
	}
	if err := makeDir(filepath.Join(dir, packsDir)); err != nil {
		return nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if ours, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !ours {
		return nil, workspace.Errorf(workspace.Exist, "another backup is writing to %s; wait for it to end", dir)
	}
	// A backup that was killed may have named a pack without making the name durable.
	err := errors.Join(syncDir(filepath.Join(dir, packsDir)), os.RemoveAll(unfinished), makeDir(unfinished), makeDir(filepath.Join(dir, manifestsDir)))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// checkCluster keeps a directory to one cluster. Otherwise, once a lost cluster has been founded
// anew, a timer would make its empty tree the newest backup, and a restore would bring that back.
func checkCluster(dir, cluster string) error {
	names, _ := Names(dir) // there may be none yet
	for _, name := range slices.Backward(names) {
		switch b, err := Describe(dir, name); {
		case err != nil: // an older one will tell
		case b.Cluster == cluster:
			return nil
		default:
			return workspace.Errorf(workspace.NotEmpty, "%s holds backups of cluster %s, and this is %s; give each cluster a directory of its own", dir, b.Cluster, cluster)
		}
	}
	return nil
}

// salvage opens every pack in dir, whether or not its backup finished. What a damaged one held can be fetched again.
func salvage(dir string, progress io.Writer) (*store, error) {
	s := newStore(dir)
	packs, err := os.ReadDir(filepath.Join(dir, packsDir))
	for i := 0; i < len(packs) && err == nil; i++ {
		if len(packs[i].Name()) != 2*hashBytes {
			continue // it has been set aside, or is half copied, and could never be verified
		}
		if err = s.load(packs[i].Name()); errors.Is(err, workspace.Corrupt) {
			fmt.Fprintf(progress, "doing without %s, which is damaged; earlier backups may need it\n", s.pathOf(packs[i].Name()))
			err = nil
		}
	}
	return s, err
}

// converge takes snapshots until one lasts. Each pass lists the tree from the start, so no
// listing mixes two; but it fetches only what the last did not reach, and what has changed since.
func (f *fetcher) converge(ctx context.Context) (m manifest, expired int, err error) {
	var furthest int64
	for stalls := 0; stalls < maxStalls; expired++ {
		if m, err = f.pass(ctx); !errors.Is(err, workspace.Expired) && !errors.Is(err, workspace.MissingChunk) {
			return m, expired, err
		}
		if stalls++; m.Files > furthest {
			furthest, stalls = m.Files, 0
		}
		fmt.Fprintln(f.progress, "the snapshot has expired; moving to a newer one, with all that has been fetched")
	}
	return m, expired, fmt.Errorf("the tree changes faster than it can be backed up; use a faster link or a longer retention, and run it again: %w", err)
}
