package main

import (
	"os/exec"
	"strings"
	"testing"
)

// A layerCase is runs that follow each other under one home, in a tree that ignores build/, *.o and __pycache__/.
// In them, "theirs SCRIPT" commits from another home, and "elsewhere FLAG... -- COMMAND" runs while this one holds its layer.
type layerCase []runCase

const layerPrelude = rename + `theirs() { (export MEWS_HOME=$T/theirs; meanwhile "$1"); }; elsewhere() { (cd /; unset MEWS_TXN; mews run "$@" >&2); }
`

const built = "mkdir -p build/sub; echo 1 | tee build/x build/sub/y d/a.o; "

var lastingCases = map[string]layerCase{
	"it lasts as it was left": {
		{script: built + "ln -s /etc build/out; mkdir build/none; chmod 751 build/x; find build d/a.o -printf '%p %y %m %s %T@ %i %l\n' | sort > $T/left"},
		{script: "find build d/a.o -printf '%p %y %m %s %T@ %i %l\n' | sort | diff $T/left -; holds build/sub/y 1; test -d build/out/; echo 2 >> build/x; rm d/a.o"},
		{script: "echo 3 >> build/x; exit 3", code: 3},
		{script: "holds build/x 1 2 3; holds build/sub/y 1; test ! -e d/a.o; refused rmdir build/sub", says: "unchanged"},
	},
	"an entry that nobody has looked at keeps its directory from going": {
		{script: ": > empty/x.o; mkdir -p build/a build/b; : > build/a/x"},
		{script: rename + "refused rmdir empty; refused rename build/b build/a"},
	},
	"a search finds it": {
		{script: "echo needle > d/sub/x.o; grep -rl needle . > $T/out; holds $T/out ./d/sub/x.o"},
		{script: "grep -rl needle . > $T/out; holds $T/out ./d/sub/x.o"}, {script: "find . -name '*.o' > $T/out; holds $T/out ./d/sub/x.o"},
	},
	"git applies a patch to it": {
		{script: built}, {script: "ln d/a.o b.o; echo 2 | diff -u -L a/d/a.o -L b/d/a.o d/a.o - | git apply; holds d/a.o 2; holds b.o 1; test -z \"$(git status -s)\""},
	},
	"but not through a link": {
		{script: built + "ln -s d l"}, {script: "echo 2 | diff -u -L a/l/a.o -L b/l/a.o l/a.o - | git apply", code: 1, then: "holds d/a.o 1"},
	},
	"a file that comes from the tree gets a number of its own": {
		{script: "mv f f.o; echo 2 > f"}, {script: "test ! f -ef f.o"},
	},
	"a second attempt finds it": {
		{flags: "--retries 1", script: "if test -e build; then echo 2 > g; else " + built + "cat f; theirs 'echo 2 > f'; : > g; fi", then: "holds g 2"},
	},
	"it goes where its directory goes": {
		{script: built}, {script: "mv d e"}, {script: "holds e/a.o 1; test ! -e d; theirs 'rm -r e'"}, {script: "test ! -e e; mkdir e; test ! -e e/a.o"},
	},
	"one mount holds it at a time": {
		{script: built}, {script: "elsewhere -C $D -- sh -ec 'test ! -e build; mkdir build; echo 2 > build/x'; holds build/x 1"}, {script: "holds build/x 1"},
	},
	"it belongs to a directory, unless it is named": {
		{script: built + "elsewhere --layer web -C $D -- sh -ec 'test ! -e build; : > named.o'"},
		{flags: "--layer web", script: "test -e named.o; elsewhere -C $D/d -- test ! -e a.o"},
		{script: "test ! -e named.o; elsewhere --layer web -C $D/d -- test -e ../named.o"},
	},
	"a run can do without, or start clean": {
		{script: built}, {flags: "--layer none", script: "test ! -e build; : > x.o"}, {flags: "--layer none", script: "test ! -e x.o"},
		{script: "test -e build"}, {flags: "--clean", script: "test ! -e build; : > y.o"}, {script: "test ! -e build; test -e y.o"},
	},
	"the layers that have gone longest unused make room": {
		{flags: "--layer a", script: "head -c 600000 /dev/zero > x.o"}, {flags: "--layer b", script: "head -c 600000 /dev/zero > x.o"},
		{flags: "--layer a --layer-space 1MB", script: "test -e x.o"}, {flags: "--layer b", script: "test ! -e x.o"},
		{flags: "--layer a", script: "echo 1 > x.o; : > y.o"}, {flags: "--layer a", script: "echo 2 > y.o"},
		{flags: "--layer a", script: `test $(find $MEWS_HOME/run/*/layer -mindepth 2 -type f | wc -l) = 2`},
	},

	"it hides nothing that the tree has gained": {
		{script: built + "echo theirs | MEWS_TXN= mews put $D/d/a.o; echo theirs | MEWS_TXN= mews put $D/build/x"},
		{script: "ls build > $T/ls; holds $T/ls sub x; holds d/a.o theirs; holds build/x theirs; holds build/sub/y 1; rm d/a.o; test ! -e d/a.o"},
		{script: "test ! -e d/a.o"},
	},
	"nor what a retry in place brings": {
		{script: built},
		{script: "cat d/a.o build/x; echo theirs | MEWS_TXN= mews put $D/d/a.o; echo theirs | MEWS_TXN= mews put $D/build/x; mews retry --show; holds d/a.o theirs; holds build/x theirs"},
	},
	"the absence beneath it is relied on": {
		{script: built}, {script: "cat d/a.o > g; echo theirs | MEWS_TXN= mews put $D/d/a.o", code: exitConflict, says: "d/a.o"},
	},
	"it is not shown once its rule has gone": {
		{script: built + "theirs 'echo build/ > .gitignore'"}, {script: "test ! -e d/a.o; ls d | refused grep a.o; echo 2 > f; refused mews stat $D/d/a.o"},
	},
	"only what this task made goes in when a rule goes": {
		{script: built + ": > b.o; : > c.o"},
		{script: "ls > /dev/null; cat build/x; : > .gitignore; mews check; echo 2 >> build/x; echo 2 > new.o; mv b.o h; touch c.o; rm -r build/sub; test ! -e d/a.o"},
		{flags: "--layer none", script: "holds build/x 1 2; holds new.o 2; test -e h; test ! -e build/sub; test ! -e d/a.o; test -e c.o"},
	},
	"one that the task can still see is neither committed nor left out": {
		{script: built}, {script: "cat d/a.o; : > .gitignore", code: exitError, says: "no longer ignored, but an earlier task made it"},
		{flags: "--verify true", script: "cat d/a.o; : > .gitignore", code: exitError, says: "d/a.o"},
		{script: "holds d/a.o 1; test -s .gitignore; refused mews stat $D/d/a.o"},
	},
	"all of a directory goes in if it was moved before its rule went": {
		{script: built}, {script: "mv build vendor.o; : > .gitignore; rm -f d/a.o"}, {flags: "--layer none", script: "holds vendor.o/sub/y 1"},
	},
	"even if it is made again after it was passed over": {
		{script: built}, {script: "cat d/a.o; : > .gitignore; mkfifo p; refused mews commit; rm p; echo 2 > d/a.o"}, {flags: "--layer none", script: "holds d/a.o 2"},
	},
	"but all of it does if it is moved into the tree": {
		{script: built}, {script: "rename build dist"}, {flags: "--layer none", script: "holds dist/sub/y 1"},
	},
	"or out from under its rule": {
		{script: "echo /d/sub/out >> .gitignore; echo 1 > d/sub/out"}, {script: "rename d e"}, {flags: "--layer none", script: "holds e/sub/out 1"},
	},
	"a .git in a directory of the tree does not last, and nor does a pipe": {
		{script: built + "mkdir d/.git; : > .git/planted; mkfifo p.o"}, {script: "test -e build/x; test ! -e d/.git; test ! -e .git/planted; test ! -e p.o"},
	},
	"a link from the tree is trusted no more for lasting": {
		{script: "ln -s /etc out"}, {script: "mv out out.o"}, {script: "test -L out.o; refused ls out.o/; refused ln out.o again.o"},
	},

	"a killed mount leaves it as it was": {
		{script: built}, {script: "printf half > build/x; rm -r build/sub; : > z.o; cd /; kill -9 $PPID", code: -1},
		{script: "holds build/x 1; holds build/sub/y 1; test ! -e z.o"},
	},
	"so does a killed command": {
		{script: built}, {script: "rm -r build/sub; kill -9 $$", code: 137}, {script: "holds build/sub/y 1"},
	},
	"a file whose writer was killed does not last": {
		{script: built + `sh -c 'exec > build/x; printf half; kill -9 $$' || true; sh -c 'exec > exited.o; echo 1; exit 1' || true
			sh -c 'exec > again.o; printf half; kill -9 $$' || true; echo 1 > again.o`},
		{script: "test ! -e build/x; holds exited.o 1; holds again.o 1"},
	},
	"nor does one that is still being written": {
		{flags: "--server perl", script: built + `mkfifo $T/ready $T/done; env -i perl -e 'open F, ">build/x"; syswrite F, "half"; open R, ">$ARGV[0]/ready"; close R; open D, "$ARGV[0]/done"' $T 3>&- > /dev/null 2>&1 &
			cat $T/ready`},
		{flags: "--layer none", script: ": > $T/done; for lock in $MEWS_HOME/run/*-*/lock; do flock $lock true; done"},
		{script: "test ! -e build/x; holds build/sub/y 1"},
	},
}

const copies = `printf 'f.o: f\n\tcp f f.o\nd/a.o: d/a\n\tcp d/a d/a.o\n' > Makefile; `

const wildcard = `printf 'all.o: $(wildcard d/?)\n\tcat $^ > all.o\n' > Makefile`

var staleCases = map[string]layerCase{
	"another's commit, from before the build": {
		{script: copies}, {script: "theirs 'echo 2 > f'; make f.o d/a.o; holds f.o 1"},
		{script: "make -q d/a.o; make; holds f.o 2"}, {script: "make -q f.o d/a.o"},
	},
	"one that a retry in place brings": {
		{script: copies}, {script: "theirs 'echo 2 > f'; make; mews retry --show; make; holds f.o 2"}, {script: "make -q"},
	},
	"an edit that was abandoned": {
		{script: copies}, {script: "echo 2 > f; make f.o d/a.o; exit 3", code: 3}, {script: "refused make -q d/a.o; make; holds f.o 1"},
		{script: "make -q; make d/a.o"}, {script: "make -q f.o d/a.o"},
	},
	"one that was made by a command": {
		{script: copies}, {script: "echo 2 | mews put $D/f; make; exit 3", code: 3}, {script: "make; holds f.o 1"},
	},
	"one that was undone": {
		{script: copies}, {script: "echo 2 > f; make; echo 1 > f"}, {script: "make; holds f.o 1"},
	},
	"a directory that was swapped for another": {
		{script: copies + "mkdir e; echo 2 > e/a"}, {script: "mv d old; mv e d; make d/a.o; exit 3", code: 3}, {script: "make d/a.o; holds d/a.o 1"},
	},
	"one that was built, and moved with its product": {
		{script: "echo 2 > d/a; cp d/a d/a.o; exit 3", code: 3}, {script: "mv d e; test e/a -nt e/a.o"},
	},
	"a file that was missing": {
		{script: wildcard}, {script: "rm d/b; make; exit 3", code: 3}, {script: "make; holds all.o 1 1"},
	},
	"a source that another has removed": {
		{script: wildcard}, {script: "make; theirs 'rm d/b'"}, {script: "cat d/a; make; holds all.o 1"}, {script: "make -q"},
	},
	"or that an earlier task did, after its build": {
		{script: wildcard}, {script: "make; rm d/b"}, {script: "make; holds all.o 1"},
	},
	"or that goes between a build and the verification": {
		{script: wildcard}, {flags: "--verify make", script: "make; rm d/b"}, {script: "holds all.o 1; echo 2 > d/b"},
		{flags: "--verify make", script: "make; theirs 'rm d/b'; mews retry --show; : > h"}, {script: "holds all.o 1"},
	},
	"or that only a search had shown": {
		{script: `printf 'all.o: $(shell find d -type f)\n\tcat $^ > all.o\n' > Makefile`}, {script: "make; theirs 'rm -r d/sub'"}, {script: "grep -r 1 d; make; holds all.o 1 1"},
	},
	"a directory that has gained a name": {
		{script: `printf 'ls.o: empty\n\tls empty > ls.o\n' > Makefile`}, {script: "make; theirs ': > empty/n'"},
		{script: "find . -name n; make; holds ls.o n"}, {script: "make -q"},
	},
	"a task's own commit leaves its products fresh": {
		{script: copies + "sed -i s/1/2/ f; echo 2 > d/a; make f.o d/a.o"}, {flags: "--verify make", script: "make -q f.o d/a.o; echo 3 > f"}, {script: "make -q f.o d/a.o"},
	},
	"Python, which counts whole seconds": {
		{script: `echo 'print(1)' > m.py`},
		{script: `echo 'print(2)' > m.py; env -u PYTHONDONTWRITEBYTECODE python3 -c 'import m'; ls __pycache__; exit 3`, code: 3},
		{script: `python3 -c 'import m' > $T/out; holds $T/out 1`},
	},
}

const linksOf = `links() { test "$(stat -c %h "$1")" = $2 || { echo "$1 does not have $2 links" >&2; exit 9; }; }; `

var hardLinkCases = map[string]layerCase{
	"among local files": {
		{script: linksOf + built + "ln -s x build/l; cp -al build copy.o; ln build/x x.o; links build/x 3; links copy.o/l 2; test x.o -ef copy.o/x; echo 2 >> x.o; holds build/x 1 2"},
		{script: linksOf + "links x.o 3; echo 3 >> x.o; rm x.o; rm build/sub/y"},
		{script: linksOf + "holds build/x 1 2 3; links copy.o/x 2; test build/x -ef copy.o/x; links copy.o/sub/y 1; rm -r build; holds copy.o/x 1 2 3; links copy.o/x 1"},
		{script: "holds copy.o/x 1 2 3; holds copy.o/l 1 2 3; holds copy.o/sub/y 1"},
	},
	"renamed into the tree": {
		{script: linksOf + "echo 1 > x.o; ln x.o y.o; rename y.o h; echo 2 >> x.o; echo 3 >> h; chmod +x x.o; links h 2"},
		{script: linksOf + "holds h 1 2 3; test -x h; links h 1; echo 4 >> x.o; holds h 1 2 3; holds x.o 1 2 3 4"},
	},
	"linked into the tree, out of it, and within it": {
		{script: "echo 1 > x.o"},
		{script: "ln x.o h; ln f f.o; echo 2 >> f.o; ln g d/g; cp -al d e; echo 3 >> e/g; rm g; mv d/a a.o; echo 4 >> a.o"},
		{flags: "--layer none", script: "holds h 1; holds f 1 2; holds d/g 1 3; holds e/g 1 3; holds e/a 1 4; holds e/sub/c 1; test ! -e g; test ! -e d/a"},
	},
	"a write by a local name conflicts as any other": {
		{script: "ln f f.o; echo 2 > f.o; theirs 'echo 3 > f'", code: exitConflict}, {script: "echo 4 > f.o; holds f 3"},
	},
	"and is not committed while it is half done": {
		{script: "ln f f.o; exec 3>> f.o; printf half >&3; refused mews commit; exec 3>&-", says: "f may be half written"},
	},
	"a write to one that a command has moved away is not lost in silence": {
		{script: "ln f f.o; exec 3>> f; mews mv $D/f $D/h; echo 2 >&3 || true", code: exitError, says: "while it was open"},
	},
}

func TestTheLocalLayer(t *testing.T) {
	cluster := startForRuns(t)
	for group, cases := range map[string]map[string]layerCase{"lasting": lastingCases, "stale": staleCases, "hard links": hardLinkCases} {
		for name, runs := range cases {
			t.Run(group+"/"+name, func(t *testing.T) {
				t.Parallel()
				runs.check(t, cluster.newShell(t))
			})
		}
	}
	t.Run("an edit that was staged before the mount, and abandoned", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: copies}}.check(t, s)
		if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); echo 2 | mews put $D/f; mkfifo ready
			mews mount --layer l m > ready & read _ < ready; (cd m/$D; cp f f.o); mews abort; wait`); got.code != exitDone {
			t.Fatal(got)
		}
		s.must(t, "holds f.o 2; test f -nt f.o", "--layer", "l")
	})
	t.Run("a retry finds it from another mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "echo $MEWS_TXN > $T/txn; " + built + "cat f; : > g; theirs 'echo 2 > f'", code: exitConflict}}.check(t, s)
		if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews retry --txn $(cat txn)); mkfifo ready
			mews mount m > ready & read _ < ready; trap 'kill $!; wait' EXIT; holds m/$D/build/x 1`); got.code != exitDone {
			t.Fatal(got)
		}
	})
}

func TestALayerKeepsNothingThatWasBuiltOnAFailedRequest(t *testing.T) {
	cluster := startForRuns(t)
	layerCase{
		{flags: "--timeout 3s", script: ": > a.o; cd d/sub; " + cluster.whileStopped("test -e c || true") + "; until mews peek $D/f; do :; done", code: exitError},
		{script: "test ! -e a.o"},
	}.check(t, cluster.newShell(t))
}

func (runs layerCase) check(t *testing.T, s *shell) {
	s.must(t, `printf '%s\n' build/ '*.o' __pycache__/ > .gitignore`)
	for i, c := range runs {
		for _, tool := range []string{"make", "python3", "perl"} {
			if _, err := exec.LookPath(tool); err != nil && strings.Contains(c.script, tool) {
				t.Skip(err)
			}
		}
		if got := s.run(t, layerPrelude+c.script, strings.Fields(c.flags)...); got.code != c.code || !strings.Contains(got.stdout+got.stderr, c.says) {
			t.Fatalf("run %d, %s: want exit code %d and %q, got %s", i+1, c.script, c.code, c.says, got)
		} else if c.then != "" {
			s.must(t, c.then)
		}
	}
}
