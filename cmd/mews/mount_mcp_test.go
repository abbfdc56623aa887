package main

import (
	"strings"
	"testing"
)

// withMCP starts a server in the script's transaction, and gives the script "tool NAME ARGUMENTS", which prints the reply.
const withMCP = `mkfifo $T/calls $T/replies; (cd /; exec mews mcp --root /) < $T/calls > $T/replies & exec 8> $T/calls 9< $T/replies
ask() { echo "{\"jsonrpc\":\"2.0\",\"id\":$((id += 1)),\"method\":\"$1\",\"params\":$2}" >&8; read -r reply <&9; printf '%s\n' "$reply"; }
tool() { ask tools/call "{\"name\":\"$1\",\"arguments\":{$2}}"; }
ask initialize '{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"t","version":"1"}}' > /dev/null
echo '{"jsonrpc":"2.0","method":"notifications/initialized"}' >&8
`

func TestMCPAndAMountShareATransaction(t *testing.T) {
	cluster := startForRuns(t)
	t.Run("a program does not write back what a tool has replaced", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		shell.must(t, withMCP+`for i in 2 3 4; do
			read _ < f; tool write_file '"path":"/'$D'/f","content":"'$i'\\n"'; read n < f; echo $n > f; holds f $i
		done`)
		shell.must(t, "holds f 4")
	})
	t.Run("a retry does not forget that the mount was killed", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		got := shell.start(t, "sh", "-c", prelude+mounted+`exec 3> f; cd $T; kill -KILL $MOUNT; wait $MOUNT || true
			`+withMCP+"tool retry; tool commit; exec 8>&-")
		if !strings.Contains(got.stdout, "half written") {
			t.Error(got)
		}
		shell.must(t, "holds f 1")
	})
}
