package workload

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fault that damages a store leaves a file in it, which goes wherever the store does. Only such
// a store may be called damaged or set aside: not the one that takes its place, nor one that has been mended.
const harmedFile = "harmed-by-a-test"

// MarkHarmed is for before the damage is done, unless the node is down.
func MarkHarmed(disk vfs.FS, store string) error {
	file, err := disk.Create(disk.PathJoin(store, harmedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncNames(disk, store))
}

// Harmed reports whether a fault has damaged a store, which may since have been set aside.
func Harmed(disk vfs.FS, store string) bool {
	_, err := disk.Stat(disk.PathJoin(store, harmedFile))
	return err == nil
}

func markMended(disk vfs.FS, store string) error {
	if !Harmed(disk, store) {
		return nil
	}
	return errors.Join(disk.Remove(disk.PathJoin(store, harmedFile)), syncNames(disk, store))
}

func syncNames(disk vfs.FS, dir string) error {
	names, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(names.Sync(), names.Close())
}

var adviceToDelete = regexp.MustCompile(`^(\S+) has set a damaged store aside, as (.+)\. Delete that, and suspect the disk\.$`)

// DeleteAsAdvised deletes the stores that mews status says to, and does so at once. It is an error if no fault has harmed one.
func DeleteAsAdvised(advice []string, diskOf func(node string) vfs.FS) (err error) {
	for _, line := range advice {
		found := adviceToDelete.FindStringSubmatch(line)
		if found == nil {
			continue
		}
		disk := diskOf(found[1])
		for store := range strings.SplitSeq(found[2], " and ") {
			if _, statErr := disk.Stat(store); errors.Is(statErr, os.ErrNotExist) {
				continue // the node has yet to notice
			} else if !Harmed(disk, store) {
				return fmt.Errorf("%s has set aside a store that nobody had harmed: %s", found[1], store)
			}
			err = errors.Join(err, disk.RemoveAll(store), syncNames(disk, disk.PathDir(store)))
		}
	}
	return err
}
