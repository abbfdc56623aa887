package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestTheOfficialMCPClient needs node and npm, which test.sh installs.
func TestTheOfficialMCPClient(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/mcp")); err != nil {
		t.Fatal(err)
	}
	cluster := nodetest.Start(t, nodetest.Options{Cuts: []string{"src"}})
	for _, args := range [][]string{{"npm", "ci", "--ignore-scripts", "--prefer-offline", "--no-audit"}, {"node", "task.js"}} {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		cmd.Env = append(os.Environ(), "MEWS_ADDR="+strings.Join(cluster.Addrs(), ","), "MEWS_HOME="+dir, "MEWS_TXN=")
		out, err := cmd.CombinedOutput()
		if t.Logf("%s", out); err != nil {
			t.Fatalf("%s: %v", args[0], err)
		}
	}
}

// servesMCP starts a server in the run. Then "tool NAME ARGUMENTS" calls it, and fails if the call does.
const servesMCP = `mkfifo $T/in $T/out; mews mcp --root /top < $T/in > $T/out & exec 3> $T/in 4< $T/out; trap 'exec 3>&-; wait' EXIT
	ask() { id=$((id + 1)); echo "{\"jsonrpc\":\"2.0\",\"id\":$id,\"method\":\"$1\",\"params\":$2}" >&3; read -r reply <&4; echo "$reply" >&2; }
	tool() { ask tools/call "{\"name\":\"$1\",\"arguments\":$2}"; case $reply in *isError*) return 1; esac; }
	write() { tool write_file "{\"path\":\"/top/$D/$1\",\"content\":\"new\"}"; }
	id=0; ask initialize '{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"sh","version":"1"}}'
	`

func TestAnMCPServerStaysInTheTransactionOfItsRun(t *testing.T) {
	cluster := startForRuns(t)
	t.Run("after each retry", func(t *testing.T) {
		s := cluster.newShell(t)
		s.must(t, servesMCP+`for n in 2 3; do cat f; meanwhile "echo $n > f"; mews retry --show; write new$n; done
			tool begin {}; refused tool commit {}; meanwhile 'test ! -e new2'`, "--verify", "cat new2 new3")
		s.must(t, "cat new2 new3")
	})
	t.Run("and after its end", func(t *testing.T) {
		s := cluster.newShell(t)
		if got := s.run(t, servesMCP+"write early; cd /; tool abort {}; refused write late; refused tool begin {}; exit 3"); got.code != 3 {
			t.Error(got)
		}
		s.must(t, "test ! -e early -a ! -e late")
	})
}

func TestMCPDestroysNoIgnoredFile(t *testing.T) {
	const fill = "echo rows > x.o; "
	const change = servesMCP + `refused write x.o; refused mews swap $D/x.o rows none
		refused tool append "{\"path\":\"/top/$D/x.o\",\"content\":\"new\"}"
		refused tool move_file "{\"source\":\"/top/$D/f\",\"destination\":\"/top/$D/x.o\"}"
		write new.o; write new.o; holds x.o rows`
	cluster := startForRuns(t)
	for whose, runs := range map[string]layerCase{"this task's": {{script: fill + change}}, "an earlier task's": {{script: fill}, {script: change}}} {
		t.Run(whose, func(t *testing.T) {
			append(runs, runCase{script: "holds x.o rows; refused mews stat $D/x.o"}).check(t, cluster.newShell(t))
		})
	}
}

func TestMCPDestroysNoIgnoredFileOfAPlainMount(t *testing.T) {
	s := startForRuns(t).newShell(t)
	s.must(t, "echo '*.o' > .gitignore")
	got := s.start(t, "sh", "-ec", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
		mews mount m > ready & read _ < ready; mount=$!; trap 'kill $mount; wait $mount || :' EXIT; echo rows > m/$D/x.o
		(`+servesMCP+`write x.o)`)
	knownbug.Expect(t, "a-command-of-mews-destroys-ignored-files", breachIf(got, "it is replaced"), "is replaced")
}

func TestMCPReplacesNoIgnoredLink(t *testing.T) {
	layerCase{{script: "ln -s f x.o"}, {script: servesMCP + "refused write x.o; test -L x.o", then: "refused mews stat $D/x.o"}}.check(t, startForRuns(t).newShell(t))
}
