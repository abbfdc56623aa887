package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// A clash is two shell scripts, each in a run of its own. Theirs commits after mine has run, and before it commits.
// Both start in a directory that is $D in the tree, and holds what startingTree has.
type clash struct {
	mine, theirs string
	conflict     string // a path that the abort must name, or "" if mine must land
	then         string // a check of the tree afterwards
}

var conflictTable = map[string][]clash{
	"read": {
		{mine: "cat f", theirs: "echo 2 > f", conflict: "f"},
		{mine: "cat f", theirs: "rm f", conflict: "f"},
		{mine: "cat f", theirs: "mv f h", conflict: "f"},
		{mine: "cat f", theirs: "chmod +x f", conflict: "f"},
		{mine: "cat f", theirs: "echo 2 > g; echo 2 > h"},
		{mine: "cat f g log board d/a", theirs: "echo 2 >> board", conflict: "board"}, // from a directory that was read ahead
		{mine: "cat f g board", theirs: "echo 2 > log; echo 2 > h"},
		{mine: "cat link", theirs: "echo 2 > f", conflict: "f"},
		{mine: "cat link", theirs: "ln -sf g link", conflict: "link"},
		{mine: "readlink link", theirs: "echo 2 > f"},
	},
	"stat": {
		{mine: "stat f", theirs: "echo 2 > f", conflict: "f"},
		{mine: "stat f", theirs: "echo 2 > g"},
		{mine: "test -e f", theirs: "rm f", conflict: "f"},
		{mine: "test -r f", theirs: "mv f h", conflict: "f"},
		{mine: "test -e f", theirs: "rm g"},
		{mine: "ls -l d", theirs: "echo 2 > d/a", conflict: "d/a"},
		{mine: "ls -l d", theirs: "echo 2 > d/sub/c; echo 2 > d/sub/h"},
	},
	"absent": {
		{mine: "test ! -e h", theirs: "echo 2 > h", conflict: "h"},
		{mine: "cat h || true", theirs: "mv g h", conflict: "h"},
		{mine: "test ! -e i; test ! -e j; test ! -e k; test ! -e h", theirs: "mkdir h", conflict: "h"},
		{mine: "test ! -e n/h", theirs: "mkdir n; echo 2 > n/h", conflict: "n"},
		{mine: "test ! -e i; test ! -e j; test ! -e k; test ! -e l", theirs: "echo 2 > h; rm g"},
	},
	"list": {
		{mine: "ls d", theirs: "echo 2 > d/h", conflict: "d/h"},
		{mine: "ls d", theirs: "rm d/a", conflict: "d/a"},
		{mine: "echo d/*", theirs: "mv d/a d/h", conflict: "d/h"},
		{mine: "ls empty", theirs: "rmdir empty", conflict: "empty"},
		{mine: "ls d", theirs: "echo 2 > d/a; echo 2 > d/sub/h; rm d/sub/c"},
		{mine: "rmdir d || true", theirs: "rm -r d/*", conflict: "d/a"},
	},
	"pass through": {
		{mine: "cd d/sub; cat c", theirs: "echo 2 > d/h; rm d/a; echo 2 > d/sub/h"},
		{mine: "cd empty", theirs: "rmdir empty", conflict: "empty"},
	},
	"walk": {
		{mine: "find d", theirs: "echo 2 > d/sub/h", conflict: "d/sub/h"},
		{mine: "find d -name 'c*'", theirs: "rm d/sub/c", conflict: "d/sub/c"},
		{mine: "find d -type f", theirs: "echo 2 > d/a; echo 2 > d/sub/c; echo 2 > h"},
	},
	"write": {
		{mine: "echo mine > f", theirs: "echo 2 > f", conflict: "f", then: "holds f 2"},
		{mine: "echo 1 > f", theirs: "echo 2 > f", conflict: "f"}, // as it was
		{mine: "echo mine > f", theirs: "echo 2 > g", then: "holds f mine; holds g 2"},
		{mine: "sed -i s/1/mine/ f", theirs: "rm f", conflict: "f"},
		{mine: "rm f", theirs: "echo 2 > f", conflict: "f"},
		{mine: "rm f", theirs: "rm g", then: "test ! -e f"},
		{mine: "mv f h", theirs: "echo 2 > f", conflict: "f"},
		{mine: "mv f g", theirs: "echo 2 > g", conflict: "g"},
		{mine: "mv f h", theirs: "mv g i", then: "holds h 1; holds i 1"},
	},
	"new name": {
		{mine: "echo mine > h", theirs: "echo 2 > h", conflict: "h"},
		{mine: "mv f h", theirs: "echo 2 > h", conflict: "h"},
		{mine: "mkdir n", theirs: "mkdir n", conflict: "n"},
		{mine: "mkdir n", theirs: "mkdir -p n", conflict: "n"},
		{mine: "echo mine > empty/h", theirs: "rmdir empty", conflict: "empty"},
		{mine: "mkdir d/n", theirs: "mv d e", conflict: "d"},
		{mine: "echo mine > empty/h", theirs: "rmdir empty; echo 2 > empty", conflict: "empty"},
		{mine: "echo mine > d/h; mkdir d/m", theirs: "echo 2 > d/i; mkdir d/n"},
		{mine: "mkdir -p n/o; echo mine > n/o/h", theirs: "mkdir -p n/o; echo 2 > n/o/i", then: "holds n/o/h mine; holds n/o/i 2"},
		{mine: "mkdir -p n/o", theirs: "echo 2 > n", conflict: "n"},
		{mine: "test -d n || mkdir -p n", theirs: "mkdir -p n", conflict: "n"},
		{mine: "mkdir -p -v n", theirs: "mkdir -p n", conflict: "n"}, // which says whether it made it
		{mine: `echo 'mkdir "n"' > $T/lock.pl; bash -c 'exec -a mkdir perl -p $T/lock.pl f'`, theirs: "mkdir -p n", conflict: "n"},
		{mine: "mkdir -p n; ls n", theirs: "mkdir -p n; echo 2 > n/h", conflict: "n/h"},
		{mine: "mkdir -p d/sub", theirs: "rm -r d/sub", conflict: "d/sub"},
	},
	"remove a directory": {
		{mine: "rm -r d", theirs: "echo 2 > d/sub/c", conflict: "d/sub/c"},
		{mine: "rm -r d", theirs: "echo 2 > d/sub/h", conflict: "d/sub/h"},
		{mine: "rmdir empty", theirs: "echo 2 > empty/h", conflict: "empty/h"},
		{mine: "rm -r d", theirs: "echo 2 > f; echo 2 > h", then: "test ! -e d"},
		{mine: "mv d e", theirs: "echo 2 > d/sub/c", conflict: "d/sub/c"},
		{mine: "mv d e", theirs: "mkdir e", conflict: "e"},
		{mine: "mv d e", theirs: "echo 2 > f; echo 2 > h", then: "holds e/sub/c 1"},
	},
	"append": {
		{mine: "echo mine >> log", theirs: "rm log", conflict: "log"},
		{mine: "echo mine >> log", theirs: "mv log h", conflict: "log"},
		{mine: ": >> log", theirs: "rm log", conflict: "log"},
		{mine: "echo mine >> log", theirs: "echo 2 > log", then: "holds log 2 mine"},
		{mine: "echo a >> log; echo b >> log", theirs: "echo 2 >> log", then: "holds log 1 2 a b"},
		{mine: "for i in 1 2 3 4 5; do printf $i >> log; done; echo >> log", theirs: "echo 2 >> log", then: "holds log 1 2 12345"},
		{mine: "exec 3>> log; echo a >&3; echo b >&3; exec 3>&-", theirs: "echo 2 >> log", then: "holds log 1 2 a b"},
		{mine: "cat f | mews append $D/log", theirs: "echo 2 >> log", then: "holds log 1 2 1"},
		{mine: "echo a >> h; echo b >> h", theirs: "echo 2 >> h", then: "holds h 2 a b"},
		{mine: "mkdir -p n; echo mine >> n/h", theirs: "mkdir -p n; echo 2 >> n/h", then: "holds n/h 2 mine"},
	},
	"append and look": {
		{mine: "cat log; echo mine >> log", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "test -r log; echo mine >> log", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "test -e h || echo heading >> h", theirs: "echo 2 >> h", conflict: "h"},
		{mine: "echo mine >> log; cat log", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "echo mine >> h; wc -c h", theirs: "echo 2 >> h", conflict: "h"},
		{mine: "exec 3>> log; stat log", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "exec 3>> log; stat log; echo mine >> log", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "exec 3>> log; cat /dev/fd/3", theirs: "echo 2 >> log", conflict: "log"},
		{mine: "exec 3>> h; test -s /dev/fd/3 || echo heading >&3", theirs: "echo heading >> h", conflict: "h"},
	},
	// Whoever has the descriptor can ask for its size or its offset, and the mount does not hear of the second.
	"append from a program": {
		{mine: `perl -e 'print -s STDOUT' >> log`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: `perl -e 'syswrite STDOUT, "a"; warn sysseek STDOUT, 0, 1' >> log`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: `perl -e 'use Fcntl; sysopen F, "log", O_WRONLY|O_APPEND; syswrite F, "a"; warn sysseek F, 0, 1'`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: `{ echo a; sh -c 'grep pos /proc/self/fdinfo/3 >&2' 3>&1 > /dev/null; } >> log`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: `{ echo a; read -r offset < /proc/self/fdinfo/1; } >> log`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: `{ echo a; exec grep pos /proc/self/fdinfo/3 3>&1 > /dev/null; } >> log`, theirs: "echo 2 >> log", conflict: "log"},
		{mine: "echo mine | tee -a h", theirs: "echo 2 >> h", conflict: "h"},
	},
	"swap": {
		{mine: "mews swap $D/board one mine", theirs: "sed -i s/one/2/ board", conflict: "board"},
		{mine: "mews swap $D/board one mine", theirs: "echo one >> board", conflict: "board"},
		{mine: "mews swap $D/board one mine", theirs: "sed -i s/two/2/ board", then: "holds board mine 2"},
		{mine: "mews swap $D/board one mine; echo a >> board", theirs: "mews swap $D/board two 2", then: "holds board mine 2 a"},
		{mine: "mews swap $D/board one mine; holds board mine two", theirs: "sed -i s/two/2/ board", conflict: "board"},
	},
	"search": {
		{mine: "mews grep 1 d", theirs: "echo 1 > d/sub/h", conflict: "d/sub/h"},
		{mine: "mews grep 1 d", theirs: "echo 2 > d/a", conflict: "d/a"},
		{mine: "mews grep 1 d", theirs: "echo 2 >> d/a; echo 2 > d/sub/h"},
		{mine: `mews glob "d/**/c*"`, theirs: "echo 2 > d/cc", conflict: "d/cc"},
		{mine: `mews glob "d/**/c*"`, theirs: "echo 2 > d/sub/c; echo 2 > d/h"},
	},
	"peek": {
		{mine: "mews peek $D/f", theirs: "echo 2 > f"},
		{mine: "mews peek $D/h || true", theirs: "echo 2 > h"},
	},
}

// Theirs also changes the file "news", which mine then reads. If it follows, and only where nothing conflicts,
// it must see that. So each case also shows that no snapshot advances past something that a cache has kept.
func (c clash) check(t *testing.T, shell *shell, follow bool) {
	mine, flags := fmt.Sprintf("(%s) > /dev/null; meanwhile %s; echo mine > landed", c.mine, quote(c.theirs+"; echo new > news")), []string{}
	if follow {
		flags, mine = append(flags, "--follow"), mine+"; cat news"
	}
	got := shell.run(t, mine, flags...)
	named := slices.ContainsFunc(got.Conflicts, func(k workspace.PathConflict) bool { return string(k.Path) == shell.dir+"/"+c.conflict })
	switch {
	case c.conflict == "" && (got.code != exitDone || got.Outcome != "committed"):
		t.Fatalf("it should have landed: %s", got)
	case c.conflict != "" && (got.code != exitConflict || !named):
		t.Fatalf("it should have met a conflict at %s: %s", c.conflict, got)
	case follow && strings.HasPrefix(got.stdout, "new\n") != (c.conflict == ""):
		t.Fatalf("it should follow if, and only if, nothing conflicts: %s", got)
	}
	if _, err := shell.client.Peek(t.Context(), shell.dir+"/landed"); (err == nil) != (c.conflict == "") {
		t.Fatalf("the tree (%v) disagrees with the exit code: %s", err, got)
	}
	if c.then != "" {
		shell.must(t, c.then)
	}
}

func TestTheConflictTableHoldsThroughTheMount(t *testing.T) {
	cluster := startForRuns(t)
	for row, clashes := range conflictTable {
		for i, c := range clashes {
			for _, follow := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%d/follow=%t", row, i, follow), func(t *testing.T) {
					t.Parallel()
					t.Logf("mine: %s\ntheirs: %s", c.mine, c.theirs)
					c.check(t, cluster.newShell(t), follow)
				})
			}
		}
	}
}
