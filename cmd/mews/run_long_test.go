package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// newExpiringShell has a cluster to itself, with a short retention time. A snapshot expires only if it
// is also no later than that of the transaction in $T/expire, so that the rest of a script need not be quick.
func newExpiringShell(t *testing.T, retentionMs uint64) *shell {
	nodetest.NeedFUSE(t)
	expire := filepath.Join(t.TempDir(), "expire")
	cluster := nodetest.Start(t, nodetest.Options{Settings: &api.Settings{RetentionMs: retentionMs}, Configure: func(_ int, c *node.Config) {
		c.World.HighestFloor = func() workspace.Timestamp {
			text, _ := os.ReadFile(expire)
			id, _ := workspace.ParseTxnID(strings.TrimSpace(string(text))) // until there is one, nothing expires
			return id.Birth() + 1
		}
	}})
	s := (&runCluster{inProcess: cluster, client: cluster.Client()}).newShell(t)
	check(t, os.Symlink(expire, filepath.Join(s.temp, "expire")))
	return s
}

// "outlast" returns once the cluster has let go of the present, which takes over three of these retention times.
// "paused SCRIPT" stops "mews run" for as long, and meanwhile commits another run.
const longPrelude = `outlast() ( cd /; unset MEWS_TXN; old=$(mews begin); echo $old > $T/expire
	while mews --txn $old stat $D/g > /dev/null 2>&1; do sleep 0.2; done
	mews --txn $old stat $D/g 2>&1 | grep -q 'older than' )
paused() ( cd /; kill -STOP $PPID; trap 'kill -CONT $PPID' EXIT; meanwhile "$1"; outlast )
`

var longCases = map[string]runCase{
	"an idle task lands": {
		flags: "--follow", script: "holds f 1; ls d; seq 100000 > large; outlast; holds log 1; echo 2 > g", then: "holds g 2; seq 100000 | cmp - large",
	},
	"so does one that takes its time over a retry in place": {
		flags:  "--follow",
		script: "echo mine > f; meanwhile 'echo theirs > f'; mews retry; outlast; holds log 1; mews retry --show; echo mine >> f",
		says:   "all of the new one", then: "holds f theirs mine",
	},
	"a paused task carries on if nothing that it relies on differs": {
		flags:  "--follow",
		script: "holds f 1; ls d; test ! -e h; seq 100001 > large; paused 'echo 1 > f; echo 2 > d/a; echo new > news'; holds news new; echo 2 > g",
		then:   "holds g 2; seq 100001 | cmp - large",
	},
	"and never lands if something does": {
		flags: "--follow", script: "holds f 1; echo 2 > g; paused 'rm f'", code: exitError, says: "the work is kept", then: "holds g 1",
	},
	"it is then retried in place": {
		flags: "--follow",
		script: `holds board one two; cd d; ls; echo mine > a; paused 'echo three >> board; : > d/new; echo theirs > d/a'
			mews retry --show 2> $T/told; cat $T/told; grep -qx ' two' $T/told; grep -qx +three $T/told; grep -q '^  .*/d/new' $T/told
			ls | grep -q new; mews diff | grep -qx +mine; echo mine >> a`,
		then: "holds d/a theirs mine",
	},
	"a removal under a directory that it has renamed is a conflict": {
		flags: "--follow",
		script: `mv d e; paused 'rm d/a'; refused mews commit
			mews retry --show 2> $T/told; cat $T/told; grep -q '^  .*/d/b' $T/told; test ! -e e; test ! -e d/a; mv d e`,
		then: "test -e e/b; test ! -e e/a; test ! -e d",
	},
	"a write that the expired snapshot could not take does not stop the retry": {
		flags: "--follow",
		script: `holds f 1; holds g 1; mkdir n; echo 1 > n/h; meanwhile 'echo 2 > g'; mews retry --show; holds n/h 1; holds log 1
			meanwhile 'echo 2 > f'; outlast; echo 2 > n/h || true; echo 2 > log || true; mews retry --show; holds f 2; holds n/h 2
			echo 3 > log; mews drop $D || true`,
		then: "holds log 3; holds n/h 2",
	},
	"expired work is verified and lands, even if it does not follow": {
		flags: "--verify true", script: "holds f 1; echo 2 > g; outlast", then: "holds g 2",
	},
}

func TestLongRuns(t *testing.T) {
	t.Parallel()
	const retentionMs = 1500
	for name, c := range longCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := newExpiringShell(t, retentionMs)
			if got := shell.run(t, longPrelude+c.script, strings.Fields(c.flags)...); got.code != c.code || !strings.Contains(got.stdout+got.stderr, c.says) {
				t.Fatalf("want exit code %d and %q, got %s", c.code, c.says, got)
			}
			shell.must(t, c.then)
		})
	}
	t.Run("each command renews a transaction that no process holds", func(t *testing.T) {
		t.Parallel()
		got := newExpiringShell(t, retentionMs).start(t, "sh", "-c", prelude+longPrelude+`export MEWS_TXN=$(mews begin --follow)
			mews cat $D/f; echo 2 | mews put $D/g; first=$(mews begin); outlast; mews commit; refused mews --txn $first cat $D/f`)
		if got.code != exitDone {
			t.Errorf("got %s", got)
		}
	})
}

var readsCases = map[string]runCase{
	"reads sums up each command": {
		script: `cat d/a d/b; ls d; mews grep 1 d; mews reads > $T/out; cat $T/out
			grep -Eq "^3 +0 +0 +$D/d +cat d/a d/b$" $T/out; grep -Eq "^0 +0 +1 +$D/d +mews grep" $T/out`,
	},
	"and names each path when asked": {
		script: `cat d/a; ls d; mews reads --all | grep -q "^list  *$D/d	ls d"; mews reads --json $D/d/a`, says: `"commands":["cat d/a"]`,
	},
	"a crawl takes the blame, without its arguments": {
		given: "mkdir many; cd many; seq 600 | xargs touch",
		script: `cat f; (cd many; md5sum $(seq 600) s3cret > /dev/null 2>&1 || true); meanwhile 'echo 2 > many/7; echo 2 > f'
			mews check > $T/out || true; cat $T/out; grep -q 'many/7.*only md5sum needed it' $T/out
			mews hot -n 100 > $T/out; cat $T/out; grep -q "^md5sum crawling $D/many .*smaller directory" $T/out; grep -q "^$D/f " $T/out
			refused grep -E "$D/many/7|s3cret" $T/out`,
	},
	"but not for a file that the task needed anyway": {
		given: "mkdir many; cd many; seq 600 | xargs touch",
		script: `(cd many; md5sum $(seq 600) > /dev/null); echo 3 > many/7; meanwhile 'echo 2 > many/7'; refused mews check
			mews hot -n 100 > $T/out; grep -q "^$D/many/7 " $T/out; refused grep "crawling $D/" $T/out`,
		code: exitConflict,
	},
}

func TestReadsAndCrawls(t *testing.T) { checkRuns(t, startForRuns(t), readsCases) }
