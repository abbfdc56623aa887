package main

import (
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestIgnoredFilesComeBackFromAMoveThatDoesNotLand(t *testing.T) {
	const (
		fill   = "echo /d/sub/.env >> .gitignore; echo secret > d/sub/.env; echo rows > d/sub/x.o; ln d/sub/x.o d/sub/y.o"
		copies = "$MEWS_ROOT/../replaced/*/files/$D"
	)
	back := runCase{script: "holds d/sub/.env secret; holds d/sub/x.o rows; test d/sub/x.o -ef d/sub/y.o; refused mews stat $D/d/sub/.env; test ! -e e; test ! -e $MEWS_ROOT/../replaced"}
	changed := func(how string) layerCase {
		return layerCase{
			{script: "echo 1 > d/stamp.o; touch -d @1000000000 d/stamp.o; ln -s 1 d/link.o; mkdir d/build.o; echo 1 > d/build.o/log; echo 1 > d/build.o/product"},
			{script: "mv d e; " + how + "; exit 3", code: 3, says: "has not landed"},
			{script: "test -z \"$(find d -name '*.o')\"; holds d/sub/.env secret; holds " + copies + "/d/build.o/product 1"},
		}
	}
	cluster := startForRuns(t)
	for name, runs := range map[string]layerCase{
		"the task fails":             {{script: "mv d e; exit 3", code: 3}, back, back},
		"twice":                      {{script: "mv d e; exit 3", code: 3}, {script: "mv d e; exit 3", code: 3}, back},
		"from within another":        {{script: "mv d/sub e; exit 3", code: 3}, back},
		"with the one around it":     {{script: "mv d/sub e; mv d z; exit 3", code: 3}, back},
		"and back":                   {{script: "mv d e; mv e d; exit 3", code: 3}, back},
		"by mews mv":                 {{script: "mews mv $D/d $D/e; exit 3", code: 3}, {script: "holds d/sub/.env secret; holds d/sub/x.o rows"}},
		"with links between the two": {{script: "ln d/sub/x.o d/z.o"}, {script: "mv d/sub e; mv d z; exit 3", code: 3}, {script: "test d/z.o -ef d/sub/x.o"}},
		"the commit is in conflict":  {{script: "cat f; mv d e; theirs 'echo 2 > f'", code: exitConflict, says: "conflict"}, back},
		"a second attempt lands": {
			{flags: "--retries 1", script: "cat f; mv d e; test -e $T/once || { : > $T/once; theirs 'echo 2 > f'; }"},
			{script: "holds e/sub/x.o rows; test ! -e d"},
		},
		"the tree gains the new path too": {
			{script: "mv d e; theirs 'mkdir -p e/sub'; exit 3", code: 3},
			{script: "test ! d/sub/x.o -ef e/sub/x.o; rm -r e"}, back,
		},
		"what the task has rewritten may be a stamp, and is only copied": {
			{script: "mv d e; echo more >> e/sub/x.o; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/sub/x.o; holds d/sub/.env secret; holds " + copies + "/d/sub/x.o rows; for c in " + copies + "/e/sub/x.o; do holds $c rows more; done"},
		},
		"or has emptied":               changed(": > e/stamp.o"),
		"or has removed":               changed("rm e/stamp.o"),
		"or has pointed elsewhere":     changed("ln -sf 2 e/link.o"),
		"or has given its old time":    changed("echo 2 > e/stamp.o; touch -d @1000000000 e/stamp.o"),
		"or has rewritten elsewhere":   changed("mv e/sub z; echo more >> z/x.o"),
		"or has rewritten one part of": changed("echo 2 > e/build.o/log"),
		"a change to packages is told of": {
			{script: "rm d/sub/*.o; echo node_modules >> .gitignore; mkdir d/node_modules; echo 1 > d/node_modules/cache"},
			{script: "mv d e; echo 22 > e/node_modules/cache; exit 3", code: 3, says: "has not landed"},
		},
		"a database comes back with its log, unless either has changed": {
			{script: "echo '*-wal' >> .gitignore; for f in d/a.o d/b.o; do printf 'SQLite format 3\\0' > $f; echo rows > $f-wal; done"},
			{script: "mv d e; echo more >> e/a.o-wal; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/a.o; test ! -e d/a.o-wal; holds " + copies + "/d/a.o-wal rows; test -s d/b.o; holds d/b.o-wal rows"},
		},
		"the rules change first": {
			{script: "echo /d/stamp >> .gitignore; echo 1 > d/stamp"},
			{script: "sed -i s,/d/,/e/, .gitignore; mv d e; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/stamp; holds d/sub/.env secret; holds " + copies + "/d/stamp 1"},
		},
		"a setting comes back unless it has changed, even if it is a link": {
			{script: "echo '.env.*' >> .gitignore; echo 1 > d/.env.hash; ln -s sub/.env d/.env.link"},
			{script: "mv d e; echo 2 > e/.env.hash; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/.env.hash; holds d/.env.link secret"},
		},
		"the rules change afterwards": {{script: "mv d e; sed -i s,/d/,/e/, .gitignore; exit 3", code: 3}, {script: "holds d/sub/.env secret; holds d/sub/x.o rows"}},
		"all is only copied if the old path is taken": {
			{script: "mv d e; mkdir d; exit 3", code: 3, says: "has not landed"},
			{script: "holds " + copies + "/d/sub/x.o rows; holds " + copies + "/d/sub/.env secret"},
		},
		"a failure after the move has landed copies nothing": {
			{script: "rm d/sub/.env; mv d e; : > e/z.o; mews commit; exit 3", code: 3, says: "committed"},
			{script: "holds e/sub/x.o rows; test ! -e $MEWS_ROOT/../replaced"},
		},
		"a move that lands leaves nothing behind": {
			{script: "rm d/sub/.env; mv d e; echo new > e/z.o; echo 2 > top.o"},
			{script: "refused grep -rq secret $MEWS_ROOT/../layer; theirs 'mkdir -p d/sub'"},
			{script: "test ! -e d/sub/x.o; holds e/sub/x.o rows; holds e/z.o new; holds top.o 2; test ! -e $MEWS_ROOT/../replaced"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			append(layerCase{{script: fill}}, runs...).check(t, cluster.newShell(t))
		})
	}
}

// twoMounts begins a transaction, and adds "mounted SCRIPT", which runs that in a new mount of it.
const twoMounts = `export MEWS_TXN=$(mews begin); mkfifo ready
	mounted() { mews mount --layer l m > ready & read _ < ready; (cd m/$D; eval "$1"); kill $!; wait; }
	`

func TestAStampThatResumedWorkRewroteDoesNotComeBackFromItsMove(t *testing.T) {
	cluster := startForRuns(t)
	for resumed, left := range map[string]string{"cat e/stamp.o": "holds d/stamp.o 1", "echo 2 > e/stamp.o": "test ! -e d/stamp.o"} {
		t.Run(resumed, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{flags: "--layer l", script: "echo .env >> .gitignore; echo secret > d/.env; echo 1 > d/stamp.o"}}.check(t, s)
			if got := s.start(t, "sh", "-ec", prelude+twoMounts+"mounted 'mv d e'; mounted "+quote(resumed)+"; mews abort"); got.code != exitDone {
				t.Fatal(got)
			}
			if got := s.run(t, "holds d/.env secret; "+left, "--layer", "l"); got.code != exitDone {
				t.Error(got)
			}
		})
	}
}

func TestResumedWorkLosesNoIgnoredFileOfADirectoryThatItDoesNotLookAt(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ first, end, left string }{
		"it is made again":     {"mv d e; mkdir d; echo new > d/.env", "commit", "holds d/.env new; holds e/.env rows"},
		"another takes it":     {"mkdir n; echo new > n/.env; mv d e; mv n d", "commit", "holds d/.env new; holds e/.env rows"},
		"it is moved back":     {"mv d e; mv e d", "commit", "holds d/.env rows"},
		"the move is given up": {"mv d e", "abort", "holds d/.env rows"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{flags: "--layer l", script: "echo .env >> .gitignore; echo rows > d/.env"}}.check(t, s)
			if got := s.start(t, "sh", "-ec", prelude+twoMounts+"mounted "+quote(c.first)+"; mounted 'echo 2 > f'; mews "+c.end); got.code != exitDone {
				t.Fatal(got)
			}
			if got := s.run(t, c.left, "--layer", "l"); got.code != exitDone {
				t.Error(got)
			}
		})
	}
}

func TestWhatATaskWritesInAMovedDirectoryOutlastsAConflict(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "cat f; mv d e; echo rows > e/x.o; theirs 'echo 2 > f'", code: exitConflict, says: "conflict"}}.check(t, s)
	knownbug.Expect(t, "a-move-that-does-not-land-loses-ignored-files", breachIf(s.run(t, "test ! -e d/x.o"), "it is gone"), "is gone")
}

func TestASettingDoesNotComeBackFromAMoveWithoutItsProducts(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo .env >> .gitignore; echo 1 > d/x.o; echo 1 > d/.env"}, {script: "mv d e; echo 2 >> e/x.o; exit 3", code: 3}}.check(t, s)
	knownbug.Expect(t, "a-setting-comes-back-from-a-move-without-its-products", breachIf(s.run(t, "test -e d/.env; test ! -e d/x.o"), "it is alone"), "is alone")
}
