package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
)

// readsOn reads a directory as ripgrep 13 does, past any error until it is given the end. It must have been told of one.
const readsOn = `reads_on() { perl -e 'opendir D, $ARGV[0] or die $!; for (1..100) { $! = 0; next if defined readdir D; $! or exit !$errors; $errors++ } die "no end"' "$1"; }; `

func TestNothingIsLeftWaitingForAMount(t *testing.T) {
	cluster := startForRuns(t)
	checkRuns(t, cluster, map[string]runCase{
		"a listing that fails comes to an end": {script: readsOn + "cd d; MEWS_TXN= mews rm -r $D/d; mews retry --show; reads_on ."},
	})
	// A program that had the device would keep the mount of a killed mews waiting for an answer.
	t.Run("no program has the device", func(t *testing.T) {
		t.Parallel()
		cluster.newShell(t).must(t, "echo 2 > f", "--verify", "! ls -l /proc/$$/fd | grep /dev/fuse")
	})
	t.Run("a mount that ends leaves its successor alone", func(t *testing.T) {
		t.Parallel()
		if got := cluster.newShell(t).start(t, "sh", "-c", prelude+`mkfifo ready
			mews mount 'a b' > ready & read _ < ready; old=$!
			kill -STOP $old; umount -lc "$(pwd -P)/a b" || fusermount3 -uz "$(pwd -P)/a b"
			mews mount 'a b' > ready & read _ < ready; trap 'grep -qsx "PPid:.$$" /proc/$!/status && kill $! || true; wait' EXIT
			kill -TERM $old; kill -CONT $old; wait $old; holds "a b/$D/f" 1
			kill $!; wait $!; test -z "$(ls 'a b')"`); got.code != exitDone {
			t.Fatal(got)
		}
	})
	t.Run("mews can be killed as it mounts", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		for i := range 60 {
			s.killAsItMounts(t, time.Duration(i%20)*50*time.Microsecond)
		}
	})
}

func (s *shell) killAsItMounts(t *testing.T, after time.Duration) {
	dir := filepath.Join(s.temp, "m")
	cmd := exec.Command("mews", "mount", dir)
	cmd.Env = append(os.Environ(), "MEWS_TXN=", "MEWS_ADDR="+strings.Join(s.Addrs(), ","), "MEWS_HOME="+s.temp+"/home")
	check(t, cmd.Start())
	defer mount.Detach(dir)
	ended := make(chan *os.ProcessState, 1)
	go func() { _ = cmd.Wait(); ended <- cmd.ProcessState }()
	for mounts := []byte(nil); !strings.Contains(string(mounts), dir+" "); mounts, _ = os.ReadFile("/proc/self/mounts") {
		if len(ended) > 0 {
			t.Fatal("it did not mount:", <-ended)
		}
	}
	for appeared := time.Now(); time.Since(appeared) < after; { // a sleep would overshoot
	}
	check(t, cmd.Process.Kill())
	select {
	case <-ended:
	case <-time.After(time.Minute):
		_ = syscall.Unmount(dir, syscall.MNT_FORCE)
		t.Fatalf("killed %v after its mount appeared, it has not ended", after)
	}
}
