package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestToolsInAMount runs scripts in which real programs work through "mews run" and "mews mount".
func TestToolsInAMount(t *testing.T) {
	nodetest.NeedFUSE(t)
	source, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	cluster := startForRuns(t)
	// The scripts have no home, and would otherwise download and compile everything again.
	vars := []string{"SOURCE=" + source, "MEWS_ADDR=" + strings.Join(cluster.Addrs(), ",")}
	for _, name := range []string{"GOCACHE", "GOMODCACHE"} {
		value, err := exec.Command("go", "env", name).Output()
		if err != nil {
			t.Fatal(err)
		}
		vars = append(vars, name+"="+strings.TrimSpace(string(value)))
	}
	runScripts(t, "testdata/mount", vars...)
}
