package mount

import "slices"

// Around each command, Codex's sandbox has bubblewrap make these directories and mount an empty one
// over each, so that the command cannot write the agent's own settings. They are no part of the work,
// and are left behind whenever a command is killed, so they are local. So that nothing can be lost in
// one, it takes no entries.
var maskedNames = []string{".agents", ".aws", ".codex"}

// masks reports whether p, in making a directory of this name, is setting up that sandbox.
func (p process) masks(name string) bool {
	return slices.Contains(maskedNames, name) && p.name() == "bwrap"
}

func (n *node) isMask() bool { return n.masked && n.local }
