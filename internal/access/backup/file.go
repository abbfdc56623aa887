// Package backup keeps snapshots of the whole tree in a local directory, and restores
// them. It uses only the public client.
//
//	packs/HASH      blobs, compressed, and a table of them; named by the hash of all that
//	manifests/NAME  one backup: the pages of its listing, and the packs that it needs
//	latest          the name of the newest backup, so that losing its manifest shows
//	unfinished/     files on their way to one of the above
//
// A blob is a small file, a chunk, a large file's list of chunks, or a page of a listing.
// Content goes by the hash that the cluster gives it, so a listing alone shows what is
// still to be fetched. That one test makes a backup incremental, lets it resume, and lets
// it move to a newer snapshot when its own expires.
//
// Only latest is ever replaced, and each file is durable before another names it, so a
// crash damages nothing. Nothing is ever pruned. Memory holds a few packs, and the place
// of each blob, but no names or content besides.
package backup

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/workspace"
)

const (
	packsDir      = "packs"
	manifestsDir  = "manifests"
	unfinishedDir = "unfinished"
	latestFile    = "latest"

	magic  = "mews backup "
	format = "1"

	hashBytes = len(workspace.Hash{})
)

// seal puts the format before body, and a checksum after. Every later format must keep
// this envelope, so that an older mews can tell it from damage.
func seal(body []byte) []byte {
	sealed := append([]byte(magic+format+"\n"), body...)
	sum := workspace.HashOf(sealed)
	return append(sealed, sum[:]...)
}

// unseal is the inverse of seal, for bytes that came from the file at path.
func unseal(path string, sealed []byte) ([]byte, error) {
	end := len(sealed) - hashBytes
	if end < 0 || workspace.HashOf(sealed[:end]) != workspace.Hash(sealed[end:]) {
		return nil, damaged(path, "fails its checksum")
	}
	line, body, _ := bytes.Cut(sealed[:end], []byte("\n"))
	if found := bytes.TrimPrefix(line, []byte(magic)); string(found) != format {
		return nil, workspace.Errorf(workspace.Invalid, "%s is in format %.20q, and this mews reads only %q; use the version that wrote it", path, found, format)
	}
	return body, nil
}

func readSealed(path string) ([]byte, error) {
	sealed, err := os.ReadFile(path)
	if err != nil {
		return nil, unreadable(path, err)
	}
	return unseal(path, sealed)
}

func damaged(path, how string) error {
	return workspace.Errorf(workspace.Corrupt, "the backup is damaged: %s %s; put back a good copy, or name another backup. "+
		"To have the next backup do without that file, remove it", path, how)
}

// unreadable explains why a file that should be there could not be read.
func unreadable(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return workspace.Errorf(workspace.Corrupt, "the backup is damaged: %s is missing; put back a copy, or name another backup", path)
	}
	return err
}

// publish makes dir/name hold data, durably, and all at once or not at all.
func publish(dir, name string, data []byte) error {
	f, err := os.CreateTemp(filepath.Join(dir, unfinishedDir), "")
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	path := filepath.Join(dir, name)
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return syncDir(filepath.Dir(path))
}

// makeDir makes dir and its parents, durably, for their owner alone.
func makeDir(dir string) error {
	parent := filepath.Dir(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || parent == dir {
		return err
	}
	if err := makeDir(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}
