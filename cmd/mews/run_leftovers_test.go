package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// breachIf is the breach that a script has shown by succeeding, if it has.
func breachIf(got ran, symptom string) error {
	if got.code == exitDone {
		return errors.New(symptom)
	}
	return nil
}

func TestAClearedDirectoryLeavesNoMisleadingStamp(t *testing.T) {
	const (
		install = "mkdir -p build/env/lib; tee build/env/pyvenv.cfg build/env/lib/p < f; : > build/done; "
		empty   = "rm -r build; mkdir build; "
	)
	cluster := startForRuns(t)
	afterUnsaved := func(t *testing.T, build, change string) *shell {
		s := cluster.newShell(t)
		layerCase{{script: build}}.check(t, s)
		job := "mkfifo $T/begun; " + strings.Replace(pausing, ">h", ">half.o", 1) + "$PPID > /dev/null 2>&1 & cat $T/begun"
		s.must(t, "echo 2 > f; "+change, "--verify", job)
		s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
		return s
	}
	for name, c := range map[string]struct{ build, change, check string }{
		"its packages go if they were made again": {install, empty + install, "test ! -e build/env"},
		"it does not go with a database":          {install + "cp f build/db", "cat f >> build/db; rm -r build/env build/done; " + install, "holds build/db 1"},
		"nor with what was archived":              {install + "cp f build/db", "cp build/db backup.o; " + empty + install, "holds build/db 1"},
		"nor with what was moved":                 {install + "mkdir build/data; cp f build/data", "mv build/data data.o; " + empty + "cp f build/new", "holds build/data/f 1"},
		"nor with a clone":                        {"mkdir -p build/c/.git; tee build/c/w build/c/.git/HEAD < f", empty + "cp f build/new", "holds build/c/w 1"},
		"packages that were made again go, whatever else it held": {
			install + "cp f build/app", empty + install, "test ! -e build/env; holds build/app 1",
		},
		"as do those beside a subdirectory that was": {
			install + "mkdir build/doc; cp f build/app", empty + "mkdir build/doc; cp f build/new", "test ! -e build/env; holds build/app 1",
		},
		"an empty stamp goes with a clean that leaves directories": {
			"mkdir -p build/o; cp f build/o/app; : > build/done", "rm build/done build/o/*; cp f build/log", "test ! -e build/done",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			afterUnsaved(t, c.build, c.change).must(t, c.check)
		})
	}
	const oldPackages = "grep -q 1 build/env/lib/p && test -e build/done"
	for name, c := range map[string]struct{ bug, build, change, symptom string }{
		"its packages go":               {"a-cleared-directory-brings-back-old-packages", install, empty + "cp f build/new", oldPackages},
		"also if it held other content": {"a-cleared-directory-brings-back-old-packages", install + "cp f build/app", empty + "cp f build/new", oldPackages},
		"it comes back whole if a subdirectory is made again": {
			"a-cleared-directory-comes-back-half", "mkdir -p build/doc; : > build/config.h; cp f build/done",
			empty + "mkdir build/doc; cp f build/doc/new", "test -e build/done -a ! -e build/config.h",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got := afterUnsaved(t, c.build, c.change).run(t, c.symptom)
			knownbug.Expect(t, c.bug, breachIf(got, "the old stamp is back"), "is back")
		})
	}
}

func TestALargeReplacedProductLeavesOlderCopiesTheirRoom(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "cp f data.o"}, {script: "cp g big.o; seq 100000 >> big.o"}}.check(t, s)
	const copies = "cd $MEWS_ROOT/../replaced; "
	s.must(t, "echo 2 > f", "--verify", "cp f data.o")
	s.must(t, copies+"test -s */files/$D/data.o")
	s.must(t, "echo 2 > g", "--verify", "cp g big.o", "--layer-space", "64KiB")
	s.must(t, copies+"test -s */files/$D/data.o; test ! -e */files/$D/big.o")
}

// outsideTheRun leaves the commands that follow with the transaction, but no way to the mount.
const outsideTheRun = "unset MEWS_ROOT; "

func TestAChangeFromOutsideTheMountDestroysNoIgnoredFile(t *testing.T) {
	const fill, copies = "echo rows > d/sub/x.o; ", "$MEWS_ROOT/../replaced/*/files/$D"
	cluster := startForRuns(t)
	for name, change := range map[string]string{
		"a move":           "mews mv $D/d $D/e",
		"a removal":        outsideTheRun + "mews rm $D/d/sub/c; mews rm $D/d/sub",
		"appends":          outsideTheRun + "echo 1 | mews append $D/d/sub/x.o; echo 2 | mews append $D/d/sub/x.o",
		"another's commit": "cat d/sub/x.o; theirs 'mv d e'; mews retry --show",
	} {
		for whose, runs := range map[string]layerCase{
			"this task's":       {{script: fill + change, says: "d/sub/x.o, are gone"}},
			"an earlier task's": {{script: fill}, {script: change, says: "d/sub/x.o, are gone"}},
		} {
			t.Run(name+", "+whose, func(t *testing.T) {
				t.Parallel()
				append(runs, runCase{script: "cat " + copies + "/d/sub/x.o > $T/kept; holds $T/kept rows"}).check(t, cluster.newShell(t))
			})
		}
	}
	t.Run("but a change beside it, or one that is meant to replace it, copies nothing", func(t *testing.T) {
		t.Parallel()
		layerCase{
			{script: fill + "echo 1 > y.o"},
			{script: "echo 2 | mews put $D/d/sub/new; mews mv $D/d/a $D/d/z; echo 2 | mews put $D/y.o; cat d/sub/x.o; theirs ': > d/sub/theirs'; mews retry --show"},
			{script: "holds d/sub/x.o rows; test ! -e $MEWS_ROOT/../replaced"},
		}.check(t, cluster.newShell(t))
	})
}

func TestIgnoredFilesFollowAMoveFromOutsideTheMount(t *testing.T) {
	cluster := startForRuns(t)
	for name, move := range map[string]string{
		"by mews mv":          "mews mv $D/d $D/e",
		"by another's commit": "theirs 'mv d e'; mews retry --show",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "echo rows > d/x.o; " + move}}.check(t, s)
			knownbug.Expect(t, "a-command-of-mews-destroys-ignored-files", breachIf(s.run(t, "test ! -e e/x.o"), "it has not moved"), "not moved")
		})
	}
}

func TestMewsMvPublishesNoIgnoredFile(t *testing.T) {
	const fill = "echo /d/.env >> .gitignore; echo secret > d/.env; "
	cluster := startForRuns(t)
	for name, move := range map[string]string{
		"out from under its rule": "mews mv $D/d $D/e",
		"and back":                "mews mv $D/d $D/e; mews mv $D/e $D/d",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			layerCase{
				{script: fill}, {script: move, says: "d/.env, are gone"},
				{script: "refused mews stat $D/d/.env; refused mews stat $D/e/.env; holds $MEWS_ROOT/../replaced/*/files/$D/d/.env secret"},
			}.check(t, cluster.newShell(t))
		})
	}
}

func TestTheCommandsOfARunKnowOfItsIgnoredFiles(t *testing.T) {
	const fill = "echo rows > d/sub/x.o; : > empty/x.o; "
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ change, check string }{
		"they are appended to":                           {"echo 2 | mews append $D/d/sub/x.o", "holds d/sub/x.o rows 2; refused mews stat $D/d/sub/x.o"},
		"they keep a directory":                          {"refused mews rm $D/empty", "test -e empty/x.o; rm empty/x.o; mews rm $D/empty; mews rm -r $D/d; test ! -e d -a ! -e empty"},
		"a bad move does nothing":                        {"refused mews mv $D/d $D/d/new/e; refused mews mv $D/d $D/empty; refused mews mv $D/d $D/f/e", "holds d/sub/x.o rows; test ! -e d/new"},
		"the tree's files stay in it at an ignored name": {"mews mv $D/d $D/build/e", "mews stat $D/build/e/a"},
		"an append to the tree is still no read":         {"echo 2 | mews append $D/d/a; theirs 'echo 3 >> d/a'", "holds d/a 1 3 2"},
	} {
		for whose, runs := range map[string]layerCase{
			"this task's":       {{script: fill + c.change}},
			"an earlier task's": {{script: fill}, {script: c.change}},
		} {
			t.Run(name+", "+whose, func(t *testing.T) {
				t.Parallel()
				append(runs, runCase{script: c.check}).check(t, cluster.newShell(t))
			})
		}
	}
	t.Run("a file of the tree that has taken the place of one is appended to without a read", func(t *testing.T) {
		t.Parallel()
		layerCase{
			{script: "echo local > y.o"},
			{script: "echo 1 | MEWS_TXN= mews put $D/y.o"},
			{script: "echo 2 | mews append $D/y.o; echo 3 | MEWS_TXN= mews append $D/y.o", then: "holds y.o 1 3 2"},
		}.check(t, cluster.newShell(t))
	})
}

func TestMewsAppendReachesEachHardLink(t *testing.T) {
	layerCase{
		{script: "ln f h; ln f f.o; echo 2 | mews append $D/f; test f -ef h; holds h 1 2; holds f.o 1 2", then: "holds f 1 2; holds h 1 2"},
	}.check(t, startForRuns(t).newShell(t))
}

func TestWhatVerifyHasIgnoredGoesWithItsRule(t *testing.T) {
	const ignores = "printf 'out/\\nmine\\n' >> .gitignore; mkdir out; cp f out/env; cp f kept.o; "
	cluster := startForRuns(t)
	t.Run("if it fails", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{}.check(t, s)
		s.run(t, "echo 2 | tee f mine; echo $MEWS_TXN > $T/txn", "--verify", ignores+"false")
		if got := s.start(t, "sh", "-c", prelude+"MEWS_TXN=$(cat txn) mews commit; refused mews stat $D/out; mews stat $D/mine"); got.code != exitDone {
			t.Error(got)
		}
		s.must(t, "holds f 2; holds kept.o 2; test ! -e out")
	})
	t.Run("or is run again", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{}.check(t, s)
		s.must(t, "echo 2 > g", "--verify", "set -e; "+ignores+spoilsOnce)
		if got := s.start(t, "sh", "-c", prelude+"refused mews stat $D/out"); got.code != exitDone {
			t.Error(got)
		}
		s.must(t, "holds out/env bad")
	})
}

func TestCopiesOfDisplacedFilesDoNotFillTheDisk(t *testing.T) {
	const copies = "cd $MEWS_ROOT/../replaced/*/files/$D; "
	cluster := startForRuns(t)
	t.Run("a verification's own output is not copied", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		layerCase{{script: "cp f older.o"}}.check(t, s)
		if got := s.run(t, "echo 2 > g", "--verify", "mkdir obj; cp f obj/x.o; false"); got.code != exitError || strings.Contains(got.stderr, "are gone") {
			t.Error(got)
		}
		s.must(t, "test ! -e $MEWS_ROOT/../replaced")
		s.run(t, "echo 2 > g", "--verify", "mkdir obj; cp f obj/x.o; mv older.o obj; false")
		s.must(t, copies+"holds obj/older.o 1; test ! -e obj/x.o")
	})
	t.Run("only data exceeds the room", func(t *testing.T) {
		t.Parallel()
		layerCase{
			{flags: "--layer-space 64KiB", script: "seq 200000 > d/big.o; cp f d/notes.o; " + sqliteDatabase + " | cat - d/big.o > d/db.o; mews mv $D/d $D/e"},
			{script: copies + "test -s d/db.o; holds d/notes.o 1; test ! -e d/big.o"},
		}.check(t, cluster.newShell(t))
	})
}
