package nodetest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
)

// MainWithBinary is the TestMain of a package whose tests start real processes.
// It builds mews, puts its path in binary, runs the tests, and removes it.
func MainWithBinary(m *testing.M, binary *string) {
	dir, err := os.MkdirTemp("", "mews-binary-")
	if err == nil {
		defer os.RemoveAll(dir)
		*binary = filepath.Join(dir, "mews")
		err = build(*binary)
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

// Binary builds mews for one test that starts real processes, in a package whose other tests start none.
func Binary(t *testing.T) string {
	binary := filepath.Join(t.TempDir(), "mews")
	if err := build(binary); err != nil {
		t.Fatal(err)
	}
	return binary
}

// build compiles the server as this test was compiled, so that -race covers the nodes too.
func build(to string) error {
	args := []string{"build", "-o", to}
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		args = append(args, "-race")
	}
	if out, err := exec.Command("go", append(args, "github.com/kestrel-works/mews/cmd/mews")...).CombinedOutput(); err != nil {
		return fmt.Errorf("building mews: %w\n%s", err, out)
	}
	return os.Setenv("GORACE", os.Getenv("GORACE")+" halt_on_error=1") // a node that races dies, and the test notices
}
