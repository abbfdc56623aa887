package replication

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication/replpb"
	"github.com/kestrel-works/mews/internal/state/keys"
)

// tables is a snapshot written out as files that Pebble can take in all at once.
// Each deletes an extent, and then holds what is to be there instead.
type tables struct {
	host   *Host
	paths  []string
	writer *sstable.Writer
}

func (h *Host) newTables() *tables { return &tables{host: h} }

func (h *Host) clearScratch() error {
	return errors.Join(h.DBOptions.FS.RemoveAll(h.Scratch), h.DBOptions.FS.MkdirAll(h.Scratch, 0o700))
}

// fill writes a table for each old extent, with the pairs that arrive for the new extent inside it.
func (t *tables) fill(old, extents []keys.Extent, piece *replpb.Piece, next func() (*replpb.Piece, error)) (err error) {
	for i, extent := range extents {
		if err := t.begin(old[i]); err != nil {
			return err
		}
		for len(piece.Keys) > 0 || !piece.Last {
			if len(piece.Keys) == 0 {
				if piece, err = next(); err != nil {
					return err
				}
				continue
			}
			key := piece.Keys[0]
			if bytes.Compare(key, extent.End) >= 0 {
				break
			}
			if len(piece.Values) == 0 || bytes.Compare(key, extent.Start) < 0 {
				return errMalformedSnapshot
			}
			if err := t.set(key, piece.Values[0]); err != nil {
				return err
			}
			piece.Keys, piece.Values = piece.Keys[1:], piece.Values[1:]
		}
		if err := t.end(); err != nil {
			return err
		}
	}
	if len(piece.Keys) > 0 {
		return errMalformedSnapshot
	}
	return nil
}

var errMalformedSnapshot = errors.New("the snapshot has keys that are not the shard's")

func (t *tables) begin(deleted keys.Extent) error {
	options := t.host.DBOptions
	path := options.FS.PathJoin(t.host.Scratch, fmt.Sprintf("%016x.sst", rand.Uint64()))
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	t.paths = append(t.paths, path)
	t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, t.host.DB.TableFormat()))
	return t.writer.DeleteRange(deleted.Start, deleted.End)
}

func (t *tables) set(key, value []byte) error {
	if t.writer == nil {
		return errors.New("no table is open")
	}
	return t.writer.Set(key, value)
}

func (t *tables) end() error {
	w := t.writer
	if t.writer = nil; w == nil {
		return nil
	}
	return w.Close()
}

// discard removes whatever Pebble has not taken.
func (t *tables) discard() {
	_ = t.end()
	for _, path := range t.paths {
		_ = t.host.DBOptions.FS.Remove(path)
	}
}
