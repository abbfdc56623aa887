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
	cluster := startForRuns(t)
	for bug, c := range map[string]struct{ build, change, symptom string }{
		"a-cleared-directory-brings-back-old-packages": {
			"mkdir -p build/env/lib; tee build/env/pyvenv.cfg build/env/lib/p < f; : > build/done",
			"rm -r build; mkdir build; cp f build/new", "grep -q 1 build/env/lib/p && test -e build/done",
		},
		"a-cleared-directory-comes-back-half": {
			"mkdir -p build/doc; : > build/config.h; cp f build/done",
			"rm -r build; mkdir -p build/doc; cp f build/doc/new", "test -e build/done -a ! -e build/config.h",
		},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: c.build}}.check(t, s)
			job := "mkfifo $T/begun; " + strings.Replace(pausing, ">h", ">half.o", 1) + "$PPID > /dev/null 2>&1 & cat $T/begun"
			s.must(t, "echo 2 > f; "+c.change, "--verify", job)
			s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
			knownbug.Expect(t, bug, breachIf(s.run(t, c.symptom), "the old stamp is back"), "is back")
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
