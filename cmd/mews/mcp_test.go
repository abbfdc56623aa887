package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestTheOfficialMCPClient needs node and npm, which test.sh installs.
func TestTheOfficialMCPClient(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/mcp")); err != nil {
		t.Fatal(err)
	}
	cluster := nodetest.Start(t, nodetest.Options{Cuts: []string{"src"}})
	for _, args := range [][]string{{"npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit"}, {"node", "task.js"}} {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "MEWS_ADDR="+strings.Join(cluster.Addrs(), ","), "MEWS_HOME="+dir, "MEWS_TXN=")
		out, err := cmd.CombinedOutput()
		if t.Logf("%s", out); err != nil {
			t.Fatalf("%s: %v", args[0], err)
		}
	}
}
