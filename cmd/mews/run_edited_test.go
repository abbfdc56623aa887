package main

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

const droppedCopies = "$MEWS_ROOT/../replaced/*/files/$D"

func TestAnEditedFileThatGoesAsAStampIsCopied(t *testing.T) {
	const fill = "mkdir build; echo rows | tee x.o build/log build/other; echo 'SQLite format 3' | tr '\\n' '\\0' > build/db"
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ edit, gone, check string }{
		"it is appended to":      {"echo 2 > f; echo more >> x.o", "x.o", "holds x.o rows more"},
		"it is replaced by sed":  {"echo 2 > f; sed -i 'a more' x.o", "x.o", "holds x.o rows more"},
		"it is read and written": {`echo 2 > f; was=$(cat x.o); echo $was more > x.o`, "x.o", "holds x.o 'rows more'"},
		"it is moved first":      {"echo 2 > f; mv x.o y.o; echo more >> y.o", "y.o", "holds y.o rows more"},
		"it has two names":       {"echo 2 > f; ln x.o y.o; echo more >> y.o", "x.o", "holds x.o rows more"},
		"it is large":            {"echo 2 > f; seq 400000 >> x.o", "x.o", "test $(wc -l < x.o) = 400001"},
		"the work has landed":    {"echo 2 > f; echo more >> x.o; mews commit", "x.o", "holds x.o rows more"},
		"a script adds to it":    {"echo 'echo 2 > f; echo more >> build/log' > $T/gen; sh $T/gen", "build/log", "holds build/log rows more"},
		"a database has a log":   {"echo 2 > f; echo more > build/db-wal; touch build/done", "build/db", "test -s build/db; holds build/db-wal more"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layerCase{
				{script: fill}, {script: c.edit + "; exit 3", code: 3},
				{script: "test ! -e " + c.gone + "; cd $(dirname " + droppedCopies + "/" + c.gone + "); cd ${PWD%/build}; " + c.check, says: "a copy is under"},
			}.check(t, cluster.newShell(t))
		})
	}
}

func TestAFileThatWasEditedBeforeTheWorkWasResumedIsCopied(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo rows > x.o"}, {script: "echo $MEWS_TXN > $T/txn; cat g; echo 2 > f; sed -i 'a more' x.o; theirs 'echo 2 > g'", code: exitConflict}}.check(t, s)
	if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews retry --txn $(cat txn)); mkfifo ready
		mews mount m > ready & read _ < ready; trap 'kill $! || true; wait' EXIT; cat m/$D/x.o; mews abort; wait`); got.code != exitDone {
		t.Fatal(got)
	}
	s.must(t, "test ! -e x.o; holds "+droppedCopies+"/x.o rows more")
}

func TestABuildThatFailsCausesNoWarningAndNoLargeCopy(t *testing.T) {
	const build = "sh $T/build"
	s := startForRuns(t).newShell(t)
	layerCase{
		{script: "echo 'echo $1 > f; mkdir -p build; cat g | tee a.o build/small; seq 400000 | tee big.o > build/big; echo 1 >> build/.ninja_log' > $T/build; " + build + " 2"},
		{script: build + " 3; exit 3", code: 3},
	}.check(t, s)
	got := s.run(t, "test ! -e build -a ! -e big.o; cd "+droppedCopies+"; holds build/small 1; test ! -e big.o -a ! -e build/big")
	if got.code != exitDone || strings.Contains(got.stderr, "copy") {
		t.Error(got)
	}
}

func TestAnEditedFileThatStaysIsNotCopied(t *testing.T) {
	layerCase{
		{script: "echo rows > x.o"}, {script: "echo 2 > f; echo more >> x.o"},
		{script: "echo last >> x.o; echo 3 > f; echo new > done.o; exit 3", code: 3},
		{script: "holds x.o rows more last; test ! -e done.o -a ! -e $MEWS_ROOT/../replaced"},
	}.check(t, startForRuns(t).newShell(t))
}

func TestAnIgnoredFileOutlastsAFailedTaskThatAppendedToIt(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo rows > x.o"}, {script: "echo 2 > f; echo more >> x.o; exit 3", code: 3}}.check(t, s)
	knownbug.Expect(t, "an-edited-ignored-file-is-dropped-as-a-stamp", breachIf(s.run(t, "test ! -e x.o"), "it is gone"), "is gone")
}

func TestALargeFileThatAScriptHasRewrittenIsCopiedBeforeItGoes(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{
		{script: "mkdir build; seq 400000 > build/rows"},
		{script: "echo 'echo 2 > f; sed -i 1d build/rows' > $T/gen; sh $T/gen; exit 3", code: 3},
	}.check(t, s)
	lost := s.run(t, "test ! -e build/rows -a ! -e "+droppedCopies+"/build/rows")
	knownbug.Expect(t, "an-edited-ignored-file-is-dropped-as-a-stamp", breachIf(lost, "it is gone, with no copy"), "no copy")
}
