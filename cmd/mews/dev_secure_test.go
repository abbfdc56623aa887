package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/local"
)

func TestALocalClusterPutsNoTokenOnACommandLine(t *testing.T) {
	t.Parallel()
	binary, err := exec.LookPath("mews")
	check(t, err)
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Secure: true})
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	for _, n := range cluster.Nodes() {
		if strings.Contains(strings.Join(n.Command, " "), api.TokenPrefix) {
			t.Errorf("the command of %s has a token", n.Name)
		}
	}
	// The command still brings back a node whose disk has been lost.
	check(t, cluster.Kill(1))
	check(t, os.RemoveAll(cluster.Nodes()[1].Dir))
	check(t, cluster.Restart(1))
	check(t, cluster.AwaitHealthy(t.Context(), 1))
}
