package mount

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// A mountPoint tells one mount from any other that has been at its directory, or will be. A device number would not: it is used again at once.
type mountPoint struct {
	dir    string // absolute, and with no link in it, which fusermount would refuse
	source string // as the table of mounts shows it
}

func newMountPoint(dir string) (mountPoint, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	return mountPoint{dir, "mews:" + rand.Text()[:12]}, err
}

var asInMountTable = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

// detach unmounts the directory, unless somebody has already. By then another mount may be there.
func (p mountPoint) detach() {
	table, err := os.ReadFile("/proc/self/mounts")
	if err != nil || strings.Contains(string(table), p.source+" "+asInMountTable.Replace(p.dir)+" ") {
		Detach(p.dir)
	}
}

// keepDeviceFromChildren makes up for go-fuse, which leaves /dev/fuse open across an exec when it mounts without fusermount.
// While any process has that, the kernel waits for answers even from a mount that has been killed.
func keepDeviceFromChildren() {
	open, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		name, _ := os.Readlink("/proc/self/fd/" + entry.Name())
		if fd, err := strconv.Atoi(entry.Name()); err == nil && name == "/dev/fuse" {
			syscall.CloseOnExec(fd)
		}
	}
}

// AllowOwnUse comes before this process opens a file in its own mount, which Go's poller could otherwise deadlock on.
// Only a test should: a process that is killed while it waits for its own mount can never end, and this call waits for it too.
func (m *Mount) AllowOwnUse() error { return m.server.WaitMount() }
