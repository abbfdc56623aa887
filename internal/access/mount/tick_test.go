package mount_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// The test starts itself again where /proc/uptime says that the machine has only just started.
func TestTicksDoNotGoByAContainersUptime(t *testing.T) {
	const inside = "MEWS_TEST_OWN_UPTIME"
	if os.Getenv(inside) != "" {
		if started, now := mount.ProcessOf(os.Getpid()).Started, mount.Now(); now < started {
			t.Fatalf("it is %d, and this process started at %d", now, started)
		}
		return
	}
	uptime := filepath.Join(t.TempDir(), "uptime")
	if err := os.WriteFile(uptime, []byte("0.01 0.01\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	container := func(args ...string) *exec.Cmd {
		return exec.Command("unshare", append([]string{"-rm", "sh", "-c", `mount --bind "$0" /proc/uptime && exec "$@"`, uptime}, args...)...)
	}
	nodetest.Need(t, "a mount namespace", container("true").Run())
	if out, err := container("env", inside+"=1", os.Args[0], "-test.run=^"+t.Name()+"$").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
