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
	cluster := startForRuns(t)
	for name, runs := range map[string]layerCase{
		"the task fails":            {{script: "mv d e; exit 3", code: 3}, back, back},
		"twice":                     {{script: "mv d e; exit 3", code: 3}, {script: "mv d e; exit 3", code: 3}, back},
		"from within another":       {{script: "mv d/sub e; exit 3", code: 3}, back},
		"with the one around it":    {{script: "mv d/sub e; mv d z; exit 3", code: 3}, back},
		"the commit is in conflict": {{script: "cat f; mv d e; theirs 'echo 2 > f'", code: exitConflict, says: "conflict"}, back},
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
			{script: "test ! -e d/sub/x.o; holds d/sub/.env secret; holds " + copies + "/d/sub/x.o rows; holds " + copies + "/e/sub/x.o rows more"},
		},
		"or has emptied, removed or pointed elsewhere": {
			{script: "echo 1 > d/gone.o; echo 1 > d/empty.o; ln -s 1 d/link.o"},
			{script: "mv d e; rm e/gone.o; : > e/empty.o; ln -sf 2 e/link.o; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/gone.o; test ! -e d/empty.o; test ! -L d/link.o; holds d/sub/x.o rows"},
		},
		"or has rewritten after a second move": {
			{script: "mv d/sub e; mv d z; echo more >> e/x.o; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/sub/x.o; holds d/sub/.env secret"},
		},
		"an ignored directory comes back whole or not at all": {
			{script: "mkdir d/a.o d/b.o; for f in d/a.o/1 d/a.o/2 d/b.o/1; do echo old > $f; done"},
			{script: "mv d e; echo new > e/a.o/2; echo new > e/b.o/2; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/a.o; holds " + copies + "/d/a.o/1 old; holds d/b.o/1 old"},
		},
		"and so does a database with its log": {
			{script: "echo '*-wal' >> .gitignore; echo rows > d/db.o; echo rows > d/db.o-wal"},
			{script: "mv d e; echo more >> e/db.o-wal; exit 3", code: 3, says: "has not landed"},
			{script: "test ! -e d/db.o; holds " + copies + "/d/db.o rows; holds " + copies + "/d/db.o-wal rows"},
		},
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

func TestWhatATaskWritesInAMovedDirectoryOutlastsAConflict(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "cat f; mv d e; echo rows > e/x.o; theirs 'echo 2 > f'", code: exitConflict, says: "conflict"}}.check(t, s)
	knownbug.Expect(t, "a-move-that-does-not-land-loses-ignored-files", breachIf(s.run(t, "test ! -e d/x.o"), "it is gone"), "is gone")
}

func TestAnIgnoredFileOutlastsAFailedTaskThatAppendedToIt(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo rows > x.o"}, {script: "echo 2 > f; echo more >> x.o; exit 3", code: 3}}.check(t, s)
	knownbug.Expect(t, "an-edited-ignored-file-is-dropped-as-a-stamp", breachIf(s.run(t, "test ! -e x.o"), "it is gone"), "is gone")
}
