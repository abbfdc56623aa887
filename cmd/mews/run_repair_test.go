package main

import (
	"strings"
	"testing"
)

var repairCases = map[string]runCase{
	"a retry goes on in the same mount, under the inherited ID": {
		script: `holds f 1; test ! -e h; ls d > /dev/null; echo mine > g; meanwhile 'echo 22 > f; echo 2 > h; rm d/a; : > d/new'
			mews retry --show; holds f 22; holds h 2; ls d | grep -q new; test ! -e d/a; holds g mine; mews check`,
		says: "+22", then: "holds g mine",
	},
	"a name that has come and gone is not said to be created, nor one that is back to be deleted": {
		script: `ls d; meanwhile ': > d/new; rm d/a'; meanwhile 'rm d/new; : > d/a'; mews retry --show 2> $T/told; cat $T/told
			grep -q 'd/new: deleted' $T/told; grep -q 'd/a: created' $T/told`,
	},
	"a plain retry clears nothing": {
		script: "holds f 1; echo mine > g; meanwhile 'echo 2 > f'; mews retry; holds f 2", code: exitConflict, then: "holds g 1",
	},
	"a file that both changed must be written again": {
		script: "echo mine > f; meanwhile 'echo theirs > f'; mews retry --show; holds f theirs", code: exitConflict, then: "holds f theirs",
	},
	"and then lands": {
		script: "echo mine > f; meanwhile 'echo theirs > f'; mews retry --show; echo mine >> f", then: "holds f theirs mine",
	},
	"a retry follows a commit that has aborted": {
		script: "holds f 1; echo mine > g; meanwhile 'echo 2 > f'; refused mews commit; mews retry --show; echo more >> g", then: "holds g mine more",
	},
	"a rename that is set aside shows the old names again": {
		script: "holds d/a 1; mv d e; holds e/a 1; meanwhile 'echo 2 > d/a'; mews retry --show; test ! -e e; holds d/a 2; mv d e", then: "holds e/a 2",
	},
	"a directory that both made shows the other's files": {
		script: "mkdir n; test ! -e n/h; meanwhile 'mkdir n; echo 2 > n/h'; mews retry --show; holds n/h 2; mews drop $D/n",
	},
	"a listing that a drop has given up is made and relied on again": {
		script: `ls d; grep -r 1 d; meanwhile 'rm d/sub/c'; mews retry; mews drop $D/d; ls d > h; meanwhile ': > d/new'`, code: exitConflict, then: "test ! -e h",
	},
	"and lands if it holds": {
		flags:  "--follow",
		script: `ls d; grep -r 1 d; meanwhile 'rm d/sub/c'; mews retry; mews drop $D/d; meanwhile ': > d/new'; mews advance; ls d > h`, then: "grep -x new h",
	},
	"a working directory lasts through a retry that has a directory there": {
		flags: "--ignore *.o",
		script: `mkdir -p d/sub/x; rm -r d; mkdir d d/sub; cd d/sub; test ! -e c; : > h.o; test ! -e c; ls > /dev/null
			meanwhile 'echo 2 > d/sub/c'; (cd /; mews retry --show; mews drop $D/d); holds c 2; test -e h.o; ls | grep -x c; /bin/pwd -P; readlink /proc/self/cwd | grep -v deleted; echo mine > h`,
		then: "holds d/sub/h mine",
	},
	"one that has gone shows nothing old, and takes no work in silence": {
		script: `top=$PWD; mv d e; cd e/sub; holds c 1; ls; meanwhile 'echo 2 > d/a'; mews retry --show; mews drop $D/d
			refused test -e c; test -z "$(ls)"; refused sh -c 'echo mine > h'; refused mkdir n; echo mine > $top/f; refused mv $top/f .`,
	},
	"nor does one that a command has moved": {script: "cd d/sub; mews mv $D/d $D/e; refused sh -c 'echo mine > h'; refused mkdir n"},
	"a descriptor under a rename that is set aside gives no old bytes": {
		script: "mv d e; exec 7< e/a; holds e/a 1; meanwhile 'echo 2 > d/a'; mews retry --show; refused cat <&7; mv d e",
	},
	"a descriptor from before a retry gives no old bytes": {
		script: "exec 7< f; holds f 1; meanwhile 'echo 2 > f'; mews retry --show; refused cat <&7; echo mine > g", then: "holds g mine",
	},
	"nor does a mapping": {
		script: `refused python3 -c 'import mmap, os; m = mmap.mmap(os.open("f", 0), 0, prot=1); m[0]
os.system("cd /; echo 2 | MEWS_TXN= mews put $D/f; mews retry --show"); m[0]'; holds f 2`,
	},
	"what a retry has changed is newer than what was built from it": {
		flags:  "--ignore built",
		script: "cat f; meanwhile 'echo 2 > f'; cp f built; sleep 0.02; mews retry --show; test f -nt built",
	},

	"a failed verify commits nothing": {flags: "--verify false", script: "echo 2 > f", code: exitError, says: "the work is kept", then: "holds f 1"},
	"the command cannot commit round it": {
		flags: "--verify false", script: "echo 2 > f; refused mews commit", code: exitError, then: "holds f 1",
	},
	"verify runs again if only what it read has changed, without its last run's writes": {
		given: `echo 'cat g >> log; [ $(cat g) = 2 ] || echo 2 | MEWS_TXN= mews put $D/g' > check`,
		flags: "--verify sh<check", script: "echo mine > f", then: "holds f mine; holds log 1 2",
	},
	"and so catches what breaks it": {
		given: `echo '[ $(cat g) = 1 ] && echo 2 | MEWS_TXN= mews put $D/g' > check`,
		flags: "--verify sh<check", script: "echo mine > f", code: exitError, says: "failed", then: "holds f 1",
	},
	"but not if the command had read that too": {
		given: `echo '[ $(cat g) = 2 ] || echo 2 | MEWS_TXN= mews put $D/g' > check`,
		flags: "--verify sh<check", script: "test -s g; echo mine > f", code: exitConflict, then: "holds f 1",
	},
}

func TestRepairInPlace(t *testing.T) {
	cluster := startForRuns(t)
	checkRuns(t, cluster, repairCases)
	t.Run("a file that was half written at a retry is still so once the mount is killed", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		got := shell.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
			mews mount m > ready & read _ < ready; trap 'umount -l m || fusermount3 -uz m' EXIT
			exec 7> m/$D/f; printf half >&7; MEWS_TXN=$(mews retry); kill -9 $!; wait $! || true
			MEWS_TXN=$(mews retry); mews commit`)
		if got.code != exitError || !strings.Contains(got.stderr, "half written") {
			t.Fatalf("got %s", got)
		}
		shell.must(t, "holds f 1")
	})
	t.Run("a program with the same command line does not pass for verify", func(t *testing.T) {
		t.Parallel()
		if got := cluster.newShell(t).run(t, "cat g > f; meanwhile 'echo 2 > g'", "--verify", "cat g"); got.code != exitConflict {
			t.Fatalf("want a conflict, got %s", got)
		}
	})
}
