package mount

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// The kernel takes a ".." by itself, from wherever the link before it has led, and asks the mount nothing. But it does
// ask for the link, and the program then waits in the system call that has the path. So the mount reads that, and judges all of it.

// climbsAfter returns how each path in p's system call goes on after that name, up to its last "..". The caller holds no lock.
// It does not know which of the arguments are paths, so it tries them all.
func (p process) climbsAfter(name string) (ways []string) {
	call := strings.Fields(string(p.read("syscall")))
	for deadline := time.Now().Add(time.Second); len(call) == 1 && time.Now().Before(deadline); { // "running": it has yet to start waiting
		time.Sleep(50 * time.Microsecond)
		call = strings.Fields(string(p.read("syscall")))
	}
	const arguments = 6 // which follow its number
	memory, err := os.Open(p.file("mem"))
	if err != nil {
		return nil
	}
	defer memory.Close()
	text := make([]byte, workspace.MaxPathBytes)
	for _, argument := range call[min(1, len(call)):min(1+arguments, len(call))] {
		address, _ := strconv.ParseInt(argument, 0, 64)
		got, _ := memory.ReadAt(text, address)
		path, _, _ := strings.Cut(string(text[:got]), "\x00")
		names := strings.Split(path, "/")
		for len(names) > 0 && names[len(names)-1] != ".." {
			names = names[:len(names)-1]
		}
		for i := slices.Index(names, name); i >= 0; i = slices.Index(names, name) {
			names = names[i+1:]
			ways = append(ways, strings.Join(names, "/"))
		}
	}
	return ways
}
