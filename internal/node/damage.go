package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/workspace"
)

const storeDir = "store"

func damaged(err error) bool {
	return errors.Is(err, workspace.Corrupt) || pebble.IsCorruptionError(err)
}

// unreadable sorts Pebble's reasons for not opening. If the disk would not do
// what was asked, that may pass. If what it holds makes no sense, that will not.
func unreadable(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); err == nil || ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", workspace.Corrupt, err)
}

// inspect checks the manifest, which Pebble reads only as far as its first bad
// record. That is right for a last write that a crash tore. Anywhere else it
// would silently drop tables, and keep the later writes that rest on them.
func inspect(disk vfs.FS, dir string) error {
	if _, err := disk.Stat(dir); err != nil {
		return nil // there is no store yet
	}
	store, err := pebble.Peek(dir, disk)
	if err != nil && strings.Contains(err.Error(), "format major version") { // Pebble has no other way to say it
		return workspace.Errorf(workspace.Invalid, "%s has data in a format that this mews does not read; use the version that wrote it (%v)", dir, err)
	}
	if err != nil {
		return unreadable(err)
	}
	if err := checkFiles(disk, dir, store.Exists); err != nil || !store.Exists {
		return err
	}
	file, err := disk.Open(store.ManifestFilename)
	if err != nil {
		return unreadable(err)
	}
	defer file.Close()
	manifest, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	if at, err := soundRecords(manifest); err != nil {
		return fmt.Errorf("%w: %s, at byte %d: %w", workspace.Corrupt, store.ManifestFilename, at, err)
	}
	return nil
}

// soundRecords returns how many bytes of a manifest are whole records, and an error unless the rest is a torn write.
func soundRecords(manifest []byte) (size int, _ error) {
	for records := record.NewReader(bytes.NewReader(manifest), 0); ; {
		start := int(records.Offset())
		r, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, r)
		} else if errors.Is(err, io.EOF) {
			return start, nil
		}
		if err != nil && torn(manifest, start) {
			return start, nil
		} else if err != nil {
			return start, err
		}
	}
}

// checkFiles finds two losses that Pebble passes over. With no manifest it makes a new store, deletes the
// tables, and replays the log on nothing. With no log it opens without the latest writes. A store has
// its manifest before its first log, and from before its first table it is never without a log (see keepLogs).
func checkFiles(disk vfs.FS, dir string, hasManifest bool) error {
	names, err := disk.List(dir)
	has := func(suffix string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, suffix) })
	}
	switch hasTables := has(".sst") || has(".blob"); {
	case !hasManifest && (hasTables || has(".log")):
		return fmt.Errorf("%w: %s has data, but no marker.manifest file", workspace.Corrupt, dir)
	case hasTables && !has(".log"):
		return fmt.Errorf("%w: %s has tables, but no log", workspace.Corrupt, dir)
	}
	return err
}

// torn reports whether the record that starts at an offset runs off the end of the file.
func torn(file []byte, offset int) bool {
	const block, header, whole, last = 32 << 10, 7, 1, 4
	file = bytes.TrimRight(file, "\x00")
	for {
		if left := block - offset%block; left < header {
			offset += left
		}
		if offset+header > len(file) {
			return true
		}
		length, position := int(binary.LittleEndian.Uint16(file[offset+4:])), file[offset+6]
		if offset%block+header+length > block {
			return false
		}
		if offset += header + length; position == whole || position == last {
			return offset > len(file)
		}
	}
}
