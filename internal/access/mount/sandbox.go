package mount

import (
	"os"
	"path"
	"slices"
)

// Around each command, Codex's sandbox has bubblewrap make these directories and mount an empty one
// over each, so that the command cannot write the agent's own settings. They are no part of the work,
// and are left behind whenever a command is killed, so they are local. So that nothing can be lost in
// one, it takes no entries.
var maskedNames = []string{".agents", ".aws", ".codex"}

// masks reports whether p, in making a directory of this name, is setting up that sandbox.
func (p process) masks(name string) bool {
	if !slices.Contains(maskedNames, name) {
		return false
	}
	exe, _ := os.Readlink(p.file("exe")) // Codex starts its own copy by a descriptor, so that has a number for a name
	return path.Base(exe) == "bwrap"
}

func (n *node) isMask() bool { return n.masked && n.local }
