package nodetest

import (
	"os"
	"os/exec"
	"testing"
)

// Need skips a test if err shows that the machine lacks what it needs. In CI it fails instead, so that nothing goes untested there.
func Need(t testing.TB, what string, err error) {
	t.Helper()
	switch {
	case err == nil:
	case os.Getenv("CI") != "":
		t.Fatalf("CI must run this test, which needs %s: %v", what, err)
	default:
		t.Skipf("this test needs %s: %v", what, err)
	}
}

// NeedTools is [Need] for programs on PATH.
func NeedTools(t testing.TB, tools ...string) {
	t.Helper()
	for _, tool := range tools {
		_, err := exec.LookPath(tool)
		Need(t, tool, err)
	}
}

// NeedFUSE is [Need] for a machine that can mount.
func NeedFUSE(t testing.TB) {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	Need(t, "FUSE (in a container, add --device /dev/fuse --cap-add SYS_ADMIN)", err)
	_ = device.Close()
}
