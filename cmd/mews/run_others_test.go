package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// In these scripts, "other COMMAND" is another user's, and "contained COMMAND" is that user's as root of a user namespace.
const otherUsers = `other() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }; contained() { other unshare -r "$@"; }; `

func TestOtherUsersEnterOnlyWhenAsked(t *testing.T) {
	if _, err := exec.LookPath("setpriv"); err != nil || os.Geteuid() != 0 {
		t.Skip("it takes root and setpriv to act as another user")
	}
	s := startForRuns(t).newShell(t)
	check(t, os.Chmod(filepath.Dir(s.temp), 0o755))
	s.must(t, otherUsers+`cat f; refused other cat f; refused other touch h; refused contained ls .; refused other cat $PWD/f`)
	s.must(t, otherUsers+`echo secret > x.o
		other sh -ec 'cd $PWD; test -w f -a -w d -a ! -x f; echo 2 >> f; mkdir n; echo 3 > n/h; chmod +x n/h; touch g; sed -i s/1/4/ d/a; ln x.o y.o'
		contained sh -ec 'cd $PWD; test -w g; echo 5 > g; rm log'
		for private in txn cache run; do refused other ls $MEWS_HOME/$private; done; refused other ls $MEWS_ROOT/../scratch`, "--allow-other", "--ignore", "*.o")
	s.must(t, "holds f 1 2; holds n/h 3; test -x n/h; holds d/a 4; holds g 5; test ! -e log; test ! -e y.o", "--ignore", "*.o")

	if got := s.start(t, "sh", "-c", prelude+otherUsers+`mkfifo ready; mews mount --allow-other m > ready & read _ < ready; trap 'kill $!; wait' EXIT
		other test -w m/$D/f`); got.code != exitDone {
		t.Errorf("mews mount: %s", got)
	}

	check(t, os.Chmod(s.temp, 0o700))
	if got := s.run(t, "true", "--allow-other"); !strings.Contains(got.stderr, "chmod o+x "+s.temp) {
		t.Errorf("want to be told what is in the way, got %s", got)
	}
	check(t, os.Chmod(s.temp, 0o777))
	if conf, _ := os.ReadFile("/etc/fuse.conf"); !strings.Contains("\n"+string(conf), "\nuser_allow_other") {
		got := s.start(t, "sh", "-c", otherUsers+`cp $(command -v mews) mews; other env MEWS_HOME=$T/nobody ./mews run --allow-other true`)
		if got.code != exitError || !strings.Contains(got.stderr, `"user_allow_other" to /etc/fuse.conf`) {
			t.Errorf("want the remedy, got %s", got)
		}
	}
}
