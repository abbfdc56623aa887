package mount

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// What a program has written to a shared mapping, the kernel sends in the background, and
// may still be sending when the program has gone. The file's release comes after the last of it.

// drainMappings waits for those writes, by syncing each file that could have any. It goes through the kernel, so it must hold no lock.
func (m *Mount) drainMappings() error {
	// The kernel has dropped the pages of a file that another process has changed, and to open it would read it.
	mappable := func(h *handle, n *node) bool { return h.mappable() && n.known }
	var synced []string
	for range 3 { // a program that still runs may rename one meanwhile
		names := slices.DeleteFunc(m.openNames(mappable), func(name string) bool { return slices.Contains(synced, name) })
		if len(names) == 0 || m.Ended() {
			break
		} else if err := syncFiles(names); err != nil {
			return err
		}
		synced = append(synced, names...)
	}
	return nil
}

// openNames is where the kernel has those files of the transaction that are open for writing, and wanted.
func (m *Mount) openNames(wanted func(*handle, *node) bool) (names []string) {
	for h, n := range m.openWriters() {
		unlock := n.lock()
		if n.tracked() && wanted(h, n) {
			names = append(names, filepath.Join(m.dir, n.path().String()))
		}
		unlock()
	}
	return names
}

// syncFiles leaves it to a child. A process that was killed while it waited for its own mount could never end.
func syncFiles(names []string) error {
	cmd := exec.Command("sync", append([]string{"--"}, names...)...)
	cmd.Env = []string{"LC_ALL=C"}
	out, err := cmd.CombinedOutput()
	complaints := string(out)
	// One is missing if it has just been renamed, or the directory unmounted.
	if missing := strings.Count(complaints, "No such file or directory\n"); err == nil || missing > 0 && missing == strings.Count(complaints, "\n") {
		return nil
	}
	return fmt.Errorf("waiting for mapped files: %s", cmp.Or(strings.TrimSpace(complaints), err.Error()))
}
