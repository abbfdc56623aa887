package mews_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/kestrel-works/mews/"

// layers go from the bottom up. A package imports only from its own and those below.
var layers = []string{
	"workspace", "api", "client",
	"internal/state", "internal/replication", "internal/service", "internal/node",
	"internal/access", "internal/verify", "cmd",
}

// only narrows that further.
var only = map[string][]string{
	"internal/access":         {"internal/access", "client", "api", "workspace"}, // no back doors
	"internal/verify/history": {"workspace"},                                     // cannot inherit the server's bugs
}

// never is what the state machines must not import, so that all replicas agree.
var never = map[string][]string{
	"internal/state/shard": {"time", "net", "os", "math/rand/v2", "crypto/rand"},
	"internal/state/mvcc":  {"time", "net", "os", "math/rand/v2", "crypto/rand"},
}

func TestImportsPointDownwards(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		fields := strings.Fields(line)
		pkg, ours := strings.CutPrefix(fields[0], module)
		if ours && layer(pkg) < 0 {
			t.Errorf("%s is in no layer", pkg)
		}
		for _, imported := range fields[1:] {
			if ours && !allowed(pkg, imported) {
				t.Errorf("%s must not import %s", pkg, imported)
			}
		}
	}
}

func allowed(pkg, imported string) bool {
	imported, ours := strings.CutPrefix(imported, module)
	if !ours {
		return !slices.Contains(never[pkg], imported)
	}
	for group, permitted := range only {
		if within(pkg, group) && !slices.ContainsFunc(permitted, func(p string) bool { return within(imported, p) }) {
			return false
		}
	}
	return layer(imported) <= layer(pkg)
}

func layer(pkg string) int {
	return slices.IndexFunc(layers, func(l string) bool { return within(pkg, l) })
}

func within(pkg, group string) bool { return pkg == group || strings.HasPrefix(pkg, group+"/") }
