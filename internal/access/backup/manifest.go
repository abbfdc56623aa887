package backup

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/workspace"
)

// A Backup describes one snapshot that a directory holds.
type Backup struct {
	Name     string              `json:"name"` // the snapshot's time, in UTC
	Cluster  string              `json:"cluster"`
	Snapshot workspace.Timestamp `json:"snapshot"`
	Files    int64               `json:"files"` // with symbolic links
	Bytes    int64               `json:"bytes"`
}

type manifest struct {
	Backup
	Pages [][]byte `json:"pages"`
	Packs []string `json:"packs"`
}

func (m *manifest) save(dir string) error {
	body, err := json.Marshal(m)
	if err != nil {
		return err
	}
	if err := publish(dir, filepath.Join(manifestsDir, m.Name), seal(body)); err != nil {
		return err
	}
	return publish(dir, latestFile, seal([]byte(m.Name)))
}

// Names lists the backups in dir, oldest first.
func Names(dir string) (names []string, _ error) {
	found, err := os.ReadDir(filepath.Join(dir, manifestsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, f := range found {
		names = append(names, f.Name())
	}
	if _, err := os.Stat(filepath.Join(dir, latestFile)); len(names) == 0 && err != nil {
		return nil, workspace.Errorf(workspace.NotExist, "%s holds no finished backup", dir)
	}
	return names, nil
}

// Describe reads the manifest of the backup with this name, or with none, of the newest.
func Describe(dir, name string) (Backup, error) {
	m, err := readManifest(dir, name)
	return m.Backup, err
}

func readManifest(dir, name string) (m manifest, _ error) {
	names, err := Names(dir)
	if err != nil {
		return m, err
	}
	if name == "" {
		latest, err := readSealed(filepath.Join(dir, latestFile))
		if err != nil {
			return m, err
		}
		name = string(latest)
	} else if !slices.Contains(names, name) {
		return m, workspace.Errorf(workspace.NotExist, "%s holds no backup named %q; see mews backup --list", dir, name)
	}
	path := filepath.Join(dir, manifestsDir, name)
	body, err := readSealed(path)
	if err != nil {
		return m, err
	}
	if json.Unmarshal(body, &m) != nil || m.Name != name {
		return manifest{}, damaged(path, "is not the manifest of that backup")
	}
	return m, nil
}

// Verify reads every byte that the named backup needs, or with no name, the newest.
// If it returns no error, a restore will find nothing damaged or missing.
func Verify(ctx context.Context, dir, name string) (Backup, error) {
	m, err := readManifest(dir, name)
	if err == nil {
		_, err = m.verify(ctx, dir)
	}
	return m.Backup, err
}

// verify returns a store that has the manifest's packs, and no others.
func (m *manifest) verify(ctx context.Context, dir string) (*store, error) {
	const readers = 4 // each holds a pack
	s := newStore(dir)
	for _, pack := range m.Packs { // first, because this finds most damage at once
		if err := s.load(pack); err != nil {
			return nil, err
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, pack := range m.Packs {
		group.Go(func() error {
			if err := groupCtx.Err(); err != nil {
				return err
			}
			return checkPack(s.pathOf(pack), pack)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	_, err := s.needs(ctx, m.Pages)
	return s, err
}
