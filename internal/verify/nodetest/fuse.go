package nodetest

import (
	"os"
	"testing"
)

// NeedFUSE skips a test on a machine that cannot mount. In CI it fails instead, so that nothing goes untested there.
func NeedFUSE(t testing.TB) {
	t.Helper()
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	switch {
	case err == nil:
		_ = device.Close()
	case os.Getenv("CI") != "":
		t.Fatalf("CI must run the mount's tests, and they need FUSE: %v", err)
	default:
		t.Skipf("this test mounts, and so needs FUSE (in a container, add --device /dev/fuse --cap-add SYS_ADMIN): %v", err)
	}
}
