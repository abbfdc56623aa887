package main

import (
	"fmt"
	"strings"
	"testing"
)

// mounted begins a transaction, and goes to $D in a mount of it whose process is $MOUNT.
// If a script has ended that, its number may be another test's by the time of the trap.
const mounted = `export MEWS_TXN=$(mews begin); mkfifo ready; mews --timeout 3s mount m > ready & MOUNT=$!; read _ < ready
trap 'cd /; grep -qsx "PPid:.$$" /proc/$MOUNT/status && kill $MOUNT 2> /dev/null || true; wait; umount -l $T/m 2> /dev/null || fusermount3 -uqz $T/m || true' EXIT
cd m/$D
`

func TestAMountThatEndsWithAFileOpenDoesNotCommit(t *testing.T) {
	cluster := startForRuns(t)
	for name, c := range map[string]struct{ script, path, signal string }{
		"killed, with a part staged": {"exec 3> f; echo half >&3", "f", "KILL"},
		"killed, after a rename":     {"exec 3> h; mv h d/a", "d/a", "KILL"},
		"killed, with a mappable":    {"exec 3<> f", "f", "KILL"},
		"interrupted":                {"exec 3> f; echo half >&3", "f", "TERM"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := cluster.newShell(t)
			got := shell.start(t, "sh", "-c", prelude+mounted+fmt.Sprintf(`echo 2 > g; %s; cd /; kill -%s $MOUNT; wait $MOUNT || true
				refused mews commit; MEWS_TXN=$(mews retry); refused mews commit; mews drop $D/%s; mews commit`, c.script, c.signal, c.path))
			if got.code != exitDone || !strings.Contains(got.stderr, "half written") {
				t.Fatal(got)
			}
			shell.must(t, "holds g 2")
		})
	}
	t.Run("nor through MCP", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		got := shell.start(t, "sh", "-c", prelude+mounted+`exec 3> f; cd $T; kill -KILL $MOUNT; wait $MOUNT || true; mkfifo answered
			{ echo '{"jsonrpc":"2.0","id":1,"method":"initialize","params":{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"t","version":"1"}}}
			{"jsonrpc":"2.0","method":"notifications/initialized"}
			{"jsonrpc":"2.0","id":2,"method":"tools/call","params":{"name":"commit","arguments":{}}}'; read _ < answered
			} | mews mcp | { grep -m 1 '"id":2' || true; echo > answered; }`)
		if !strings.Contains(got.stdout, "half written") {
			t.Error(got)
		}
		shell.must(t, "holds f 1")
	})
}

func TestAMountThatWasRefusedAnAnswerDoesNotCommit(t *testing.T) {
	cluster := startForRuns(t)
	shell := cluster.newShell(t)
	got := shell.start(t, "sh", "-c", prelude+mounted+"cd d/sub; "+cluster.whileStopped("test -e c || gone=yes")+
		"; until mews peek $D/f; do :; done; echo $gone > c; mews commit")
	if got.code != exitError || !strings.Contains(got.stderr, "mews drop") {
		t.Errorf("want a refusal, got %s", got)
	}
	shell.must(t, "holds d/sub/c 1")
}
