package main

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// These print what such files begin with.
const (
	sqliteDatabase, sqliteLog = `printf 'SQLite format 3\0'`, `printf '\67\177\6\202'`
	duckDatabase, duckLog     = `printf 12345678DUCK`, `printf 'd\0be\0'`
)

func TestVerifyDoesNotPassOnAStaleLog(t *testing.T) {
	cluster := startForRuns(t)
	for log, c := range map[string]struct{ database, log string }{"build/db-wal": {sqliteDatabase, sqliteLog}, "build/db.wal": {duckDatabase, duckLog}} {
		t.Run(strings.TrimPrefix(log, "build/"), func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "mkdir build; " + c.database + " > build/db"}, {script: c.log + " | cat - f > " + log}}.check(t, s)
			s.must(t, "echo 2 > g", "--verify", "cat build/db "+log)
			if got := s.run(t, "echo 2 > f", "--verify", "grep -q 1 "+log); got.code != exitError || !strings.Contains(got.stderr, "may be stale (build/db, "+log+")") {
				t.Errorf("want the verification to fail, got %s", got)
			}
			s.must(t, "echo 2 > f", "--verify", "cat build/db "+log, "--verify-with", "db")
		})
	}
}

func TestVerifyDoesNotWarnOfAnIndexThatItReplaces(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "mkdir build; " + sqliteDatabase + " > build/db"}, {script: "cp f build/db-shm"}}.check(t, s)
	if got := s.run(t, "echo 2 > f", "--verify", "cat build/db f 1<> build/db-shm"); got.code != exitDone || strings.Contains(got.stderr, "was hidden") {
		t.Error(got)
	}
}

func TestALogDoesNotOutlastItsDatabaseInTheTree(t *testing.T) {
	const (
		write  = sqliteLog + " | cat - db > db-wal; "
		change = "theirs 'echo other rows > db'; "
		gone   = "holds db 'other rows'; test ! -e db-wal; grep -q rows $MEWS_ROOT/../replaced/*/files/$D/db-wal"
		warned = "db-wal is removed"
	)
	cluster := startForRuns(t)
	for name, runs := range map[string]layerCase{
		"another changes it":            {{script: write + change}, {script: gone, says: warned}},
		"after the log was looked at":   {{script: write}, {script: "cat db db-wal; " + change}, {script: gone}},
		"before the snapshot moves on":  {{script: write}, {flags: "--follow", script: change + "mews advance; " + gone}},
		"or before a retry":             {{script: write + change + "mews retry --show; " + gone, says: warned}},
		"its own change did not land":   {{script: "echo lost >> db; " + write + "exit 3", code: 3}, {script: "test ! -e db-wal"}},
		"a verification went without":   {{flags: "--verify=date>db", script: sqliteLog + " | cat - f db > db-wal; echo 2 > f"}, {script: "test ! -e db-wal"}},
		"it is DuckDB's":                {{script: duckLog + " | cat - db > db.wal; " + change}, {script: "test ! -e db.wal"}},
		"but it lasts while that stays": {{script: write}, {script: "ls; theirs 'echo 2 > f'; mews retry --show; cat db-wal"}, {script: "cat db-wal"}},
		"or is written along with it":   {{script: write}, {script: "cat db-wal >> db; " + write}, {script: "cat db-wal"}},
		"or is moved with it":           {{script: write}, {script: "mv db d; mv db-wal d"}, {script: "mv d e"}, {script: "cat e/db-wal"}},
		"the task may remove it itself": {{script: write}, {script: "echo new > db; rm db-wal"}},
		"and another file is no log":    {{script: "cp db db-wal; " + change}, {script: "cat db-wal"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			append(layerCase{{script: "echo '*wal' >> .gitignore; echo rows > db"}}, runs...).check(t, cluster.newShell(t))
		})
	}
}

// While the old one is hidden, these are the requests of a query that finds no database.
func TestADatabaseThatAVerificationLeavesEmptyStaysEmpty(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: sqliteDatabase + " | cat - f > db.o"}}.check(t, s)
	s.must(t, ": > f", "--verify", "rm -f db.o; cat f 1<> db.o")
	knownbug.Expect(t, "a-database-that-is-rebuilt-empty-comes-back", breachIf(s.run(t, "test -s db.o"), "the old database is back"), "is back")
}

func TestRowsInTheLogOfADatabaseInTheTreeAreNotLost(t *testing.T) {
	const (
		write  = "{ " + sqliteLog + "; echo latest; } > db-wal; "
		takeIn = "cat db-wal >> db; rm db-wal; " // as a SELECT does
		copies = "$MEWS_ROOT/../replaced"
	)
	cluster := startForRuns(t)
	start := func(t *testing.T) *shell {
		s := cluster.newShell(t)
		layerCase{{script: "echo '*wal' >> .gitignore; echo rows > db; echo 1 > d/x.o"}}.check(t, s)
		return s
	}
	const back = "holds db rows; grep -q latest db-wal"
	for name, c := range map[string]struct{ script, verify, check string }{
		"a task reads it and fails":         {takeIn + "exit 3", "", back},
		"and has moved a directory":         {takeIn + "mv d e; exit 3", "", back + "; holds d/x.o 1"},
		"a verification does":               {"echo 2 > g", takeIn + "false", back},
		"and another then changes it":       {takeIn + "meanwhile 'echo other > db'; exit 3", "", "holds db other; test ! -e db-wal; grep -q latest " + copies + "/*/files/$D/db-wal"},
		"but not if a failed task drops it": {"rm db-wal; exit 3", "", "test ! -e db-wal"},
		"even before a verification":        {"rm db-wal; echo 2 > g", "echo more >> db; false", "test ! -e db-wal"},
		"or if the change may yet land":     {takeIn, "false", "test ! -e db-wal"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			s.must(t, "cat db; "+write)
			if got := s.run(t, c.script, "--verify", c.verify); got.code == exitDone {
				t.Fatal(got)
			}
			s.must(t, c.check)
		})
	}
	for name, lose := range map[string]func(*testing.T, *shell) ran{
		"a task reads it and its work is kept": func(t *testing.T, s *shell) ran {
			s.must(t, "cat db; "+write)
			return s.run(t, takeIn, "--verify", "false")
		},
		"a verification is run again": func(t *testing.T, s *shell) ran {
			s.must(t, "cat > $T/app <<'END'\necho more rows > db; "+write+"\nEND\nsh $T/app", "--verify", "cat f >> out; "+spoilsOnce)
			return s.run(t, ":")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t)
			if got := lose(t, s); !strings.Contains(got.stderr, "the rows that only it held") {
				t.Errorf("want a warning, got %s", got)
			}
			s.must(t, "grep -q latest "+copies+"/*/files/$D/db-wal")
			knownbug.Expect(t, "rows-in-the-log-of-a-database-in-the-tree-are-lost", breachIf(s.run(t, "! grep -qs latest db db-wal"), "the rows are gone"), "are gone")
		})
	}
	t.Run("nothing is copied if the log stays, or its rows land", func(t *testing.T) {
		t.Parallel()
		s := start(t)
		s.must(t, "cat db; "+write)
		s.run(t, "cat db-wal; echo 2 > f; exit 3")
		s.must(t, takeIn)
		s.must(t, "grep -q latest db; test ! -e db-wal -a ! -e "+copies)
	})
}

func TestAnOldLogIsNotShownBesideWorkThatTookItIn(t *testing.T) {
	const takeIn = "echo $MEWS_TXN > $T/txn; cat db-wal >> db; rm db-wal; "
	const resume = `export MEWS_TXN=$(cat txn); mkfifo ready
		mews mount m > ready & read _ < ready; trap 'kill $! || true; wait' EXIT; grep -q latest m/$D/db; refused test -e m/$D/db-wal`
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ task, meanwhile, then string }{
		// The pipes hold mews up as it saves the layer.
		"mews has a signal as it closes": {`cd $MEWS_ROOT/../layer; rm -f size unlanded; mkfifo size unlanded; pwd > $T/at; exit 3`,
			`cat $at/size; rm $at/size; kill $!; sleep 0.2; cat $at/unlanded; rm $at/unlanded`,
			`refused mews diff --txn $(cat txn); mews run -C $D -- grep -q latest db-wal`},
		"or before": {"echo > $T/at; exec sleep 300", "kill $!", resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: "echo '*wal' >> .gitignore; echo rows > db"}, {script: "cat db; { " + sqliteLog + "; echo latest; } > db-wal"}}.check(t, s)
			if got := s.start(t, "sh", "-c", prelude+"mkfifo at; mews run -C $D -- sh -ec "+quote(takeIn+c.task)+" & read at < at; "+c.meanwhile+"; refused wait $!; "+c.then); got.code != exitDone {
				t.Error(got)
			}
		})
	}
}

func TestKeptWorkHasTheLogThatItLeft(t *testing.T) {
	cluster := startForRuns(t)
	for _, change := range []string{"echo more >> db", "echo other > db", "head -c 300000 /dev/urandom > db", "printf x 1<> db"} {
		s := cluster.newShell(t)
		layerCase{{script: "echo '*wal' >> .gitignore; echo rows > db"}}.check(t, s)
		s.run(t, "echo $MEWS_TXN > $T/txn; "+change+"; "+sqliteLog+" > db-wal; cat g; meanwhile 'echo 2 > g'")
		if got := s.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews retry --txn $(cat txn)); mkfifo ready
			mews mount m > ready & read _ < ready; trap 'kill $! || true; wait' EXIT; test -e m/$D/db-wal`); got.code != exitDone {
			t.Errorf("%s: %s", change, got)
		}
	}
}
