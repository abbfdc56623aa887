package main

import (
	"fmt"
	"testing"
)

func TestARerunGetsTheSameInput(t *testing.T) {
	cluster := startForRuns(t)
	// Only the first run meets a conflict, so it is the second that lands.
	twice := func(first, second string) string {
		script := fmt.Sprintf("if [ $(cat f) = 1 ]; then %s; meanwhile 'echo 2 > f' < /dev/null; else %s; fi > h", first, second)
		return `mews run --retries 1 -C $D -- sh -c "$PRELUDE"` + quote(script)
	}
	for name, c := range map[string]struct{ script, then string }{
		"a pipe":                      {"seq 100000 | " + twice("cat", "cat"), "seq 100000 | cmp - h"},
		"a pipe that was partly read": {"seq 100000 | " + twice("head -n 1", "cat"), "seq 100000 | cmp - h"},
		"an endless pipe":             {"seq 1 inf | " + twice("head -n 1", "head -n 2"), "holds h 1 2"},
		"a pipe that stays open":      {"mkfifo p; exec 3<> p; echo a >&3; " + twice("head -n 1", "echo b > $T/p; head -n 2") + " < p", "holds h a b"},
		"one that stays empty":        {"mkfifo p; exec 3<> p; " + twice("echo a", "echo b") + " < p", "holds h b"},
		"a pipe that outlasts the command": {
			`mkfifo p ready; exec 3<> p; echo a >&3; refused mews run --retries 1 -C $D -- sh -c 'exec 4<&0; { head -n 1; echo > $T/ready; cat; } <&4 > h & read _ < $T/ready' < p`,
			"test ! -e h",
		},
		"the rest of a file":              {"seq 3 > in; { read _; " + twice("cat", "cat") + "; } < in", "holds h 2 3"},
		"a terminal":                      {"SHELL=/bin/sh script -qec " + quote(twice("tty", "tty")) + " /dev/null", "grep -q ^/dev/ h"},
		"another descriptor is passed on": {`bash -c 'mews run -C $D -- cp <(echo a) h'`, "holds h a"},
		"but not if it might be read twice": {
			`refused bash -c 'mews run --retries 1 -C $D -- cp <(echo a) h'; refused bash -c 'mews run --retries 1 -C $D -- cp /dev/fd/70 h 70< <(echo a)'`, "test ! -e h",
		},
		"without retries, what is not read is left": {
			"seq 2 | { mews run -- sh -c 'read _'; mews put $D/h; }", "holds h 2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := cluster.newShell(t)
			if got := shell.start(t, "sh", "-c", prelude+c.script); got.code != exitDone {
				t.Fatal(got)
			}
			shell.must(t, c.then)
		})
	}
}
