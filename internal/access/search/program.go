package search

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"regexp"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/mount"
)

// claudeCode is where that program is installed. It acts as one of three tools if it is started under its name.
var claudeCode = regexp.MustCompile(`/claude(\.exe|/versions/[^/]+)?$`)

// signatures is some text that each real tool has in its executable.
var signatures = map[string]string{
	"rg": "RIPGREP_CONFIG_PATH", "grep": "GNU grep", "egrep": "GNU grep", "fgrep": "GNU grep",
	"ugrep": "Genivia/ugrep", "find": "GNU findutils", "bfs": "tavianator",
}

// programs remembers which executables are the tools that they are named after.
type programs struct{ genuine sync.Map }

// is goes by the executable as well as the name. A script may be called anything, and "go run ./cmd/find" makes a find of its own.
func (ps *programs) is(p mount.Process, name string) bool {
	exe, running := strings.TrimSuffix(p.Exe, " (deleted)"), fmt.Sprintf("/proc/%d/exe", p.PID)
	if path.Base(exe) != name {
		return claudeCode.MatchString(exe) && (name == "rg" || name == "ugrep" || name == "bfs")
	}
	const largest = 128 << 20
	info, err := os.Stat(running)
	if err != nil || info.Size() > largest {
		return false
	}
	key := fmt.Sprint(exe, info.Size(), info.ModTime())
	if genuine, known := ps.genuine.Load(key); known {
		return genuine.(bool)
	}
	code, err := os.ReadFile(running)
	genuine := bytes.Contains(code, []byte(signatures[name]))
	if err == nil {
		ps.genuine.Store(key, genuine)
	}
	return genuine
}
