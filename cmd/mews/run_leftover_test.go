package main

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAJobThatIsCutOffRefusesTheCommit(t *testing.T) {
	t.Parallel()
	// Each program says that it has begun, and then waits for as long as mews lasts.
	const ready, begun = "mkfifo $T/begun; ", " > /dev/null 2>&1 & cat $T/begun"
	const job = `perl -e 'chdir $ARGV[2]; open F, ">$ARGV[3]"; close F; open B, ">$ARGV[1]"; close B; select undef, undef, undef, 0.05 while kill 0, $ARGV[0]' $PPID $T/begun`
	const unmarked = `perl -MPOSIX -e 'POSIX::close($_) for 3..99; %ENV = (); exec @ARGV' `
	checkRuns(t, startForRuns(t), map[string]runCase{
		"one that pauses":                         {script: ready + job + " . h" + begun, code: exitError, says: `"perl -e`, then: "test ! -e h"},
		"one that has only its directory":         {script: ready + "echo 2 > f; " + unmarked + job + " . /dev/null" + begun, code: exitError, says: "--server", then: "holds f 1"},
		"one that has only written there":         {script: ready + unmarked + job + " / $PWD/h" + begun, code: exitError, says: "--server", then: "test ! -e h"},
		"one that has only its lineage":           {script: ready + "echo 2 > f; (cd /; " + unmarked + job + " / /dev/null" + begun + ")", code: exitError, says: "--server", then: "holds f 1"},
		"one that has the ID of a retry":          {script: ready + "export MEWS_TXN=$(mews retry); " + job + " . h" + begun, code: exitError, says: "--server", then: "test ! -e h"},
		"but not one that is said to be a server": {flags: "--server perl", script: ready + job + " . h" + begun, says: "taken for a server", then: "test -e h"},
		"which excuses no other":                  {flags: "--server nginx", script: ready + job + " . h" + begun, code: exitError, then: "test ! -e h"},
		"nor a daemon, which is named":            {script: ready + ": > h; setsid " + listening + "$PPID" + begun, says: `without the tree: "perl -e`, then: "test -e h"},
		"even if that listens":                    {script: ready + "setsid " + strings.Replace(listening, "perl -e '", `perl -e 'open F, ">h"; close F; `, 1) + "$PPID" + begun, code: exitError, says: "--server", then: "test ! -e h"},
		"unless that has changed the tree":        {script: ready + "setsid " + job + " . h" + begun, code: exitError, says: "--server", then: "test ! -e h"},
		"or its child has": {
			script: ready + `setsid sh -c 'cp f h; : > $T/begun; while kill -0 $0; do sleep 0.05; done' $PPID` + begun, code: exitError, says: "--server", then: "test ! -e h",
		},
		"and is not said to be a server": {flags: "--server perl", script: ready + "setsid " + job + " . h" + begun, says: "taken for a server", then: "test -e h"},
		"a watchdog's sleep is no job": {
			script: ready + `(sleep 20 & : > $T/begun; wait; kill $$)` + begun + "; kill $!; echo 2 > f", then: "holds f 2",
		},
		"a daemon's read that moves the snapshot is no change": {
			flags: "--follow", then: "holds f 2", script: `cat f; echo 2 > f; meanwhile 'echo new > news'
				setsid sh -c 'while kill -0 $0; do sleep 0.05; done; sleep 0.5; cat news; exec tail --pid $1 -f /dev/null' $$ $PPID > /dev/null 2>&1 &`,
		},
		"unless that goes on making changes": {
			script: `setsid env -i perl -e '1 while mkdir "d/" . ++$i' > /dev/null 2>&1 &`, code: exitError, says: "left running", then: "test ! -e d/1",
		},
	})
}

func TestAJobThatMewsHasAdoptedIsStillAJob(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	nodetest.Need(t, "a namespace for processes", exec.Command("unshare", "-rpf", "--mount-proc", "true").Run())
	for name, wrapper := range map[string]string{
		"as the first process": "unshare -rpf --mount-proc",
		"as a subreaper":       fmt.Sprintf(`perl -e 'syscall(%d, %d, 1) == 0 or die; exec @ARGV'`, unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			run := func(script string) ran {
				return s.start(t, "sh", "-c", wrapper+` mews run -C $D --verify true -- sh -c "$0"`, prelude+script)
			}
			if got := run("mkfifo $T/begun; " + pausing + "$PPID > /dev/null 2>&1 & cat $T/begun"); got.code != exitError || !strings.Contains(got.stderr, `"perl -e`) {
				t.Errorf("want the job named, got %s", got)
			}
			if got := run("(: > i &) | cat; echo 2 > f"); got.code != exitDone {
				t.Errorf("want work whose job has ended to land, got %s", got)
			}
			s.must(t, "test ! -e h; test -e i; holds f 2")
		})
	}
}

// pausing makes a file, says so, and then waits for as long as the process in its argument lasts.
const pausing = `perl -e 'open F, ">h"; close F; open B, ">$ENV{T}/begun"; close B; select undef, undef, undef, 0.05 while kill 0, $ARGV[0]' `

// listening is a server. It says that it has begun, and lasts for as long as the process in its argument.
const listening = `perl -e 'use IO::Socket::UNIX; $s = IO::Socket::UNIX->new(Local => "$ENV{T}/s$$", Listen => 1) or die;
	open B, ">$ENV{T}/begun"; close B; select undef, undef, undef, 0.5 while kill 0, $ARGV[0]' `

// twoFiles is a job that says when it is between its files.
const twoFiles = `mkfifo $T/begun; (: > h; : > $T/begun; sleep 0.2; : > i) > /dev/null 2>&1 & cat $T/begun; `

// checkWhole wants both files of twoFiles. Only if the machine kept that job waiting may there be neither.
func checkWhole(t *testing.T, s *shell, got ran) {
	t.Helper()
	if got.code == exitDone {
		s.must(t, "test -e h; test -e i")
	} else if s.must(t, "test ! -e h"); !strings.Contains(got.stderr, "may not have finished") {
		t.Error(got)
	}
}

func TestAJobThatAVerificationLeavesLandsWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	const left = "mkfifo $T/begun; " + pausing + "$PPID > /dev/null 2>&1 & cat $T/begun"
	t.Run("a short one", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		checkWhole(t, s, s.run(t, "echo 2 > f", "--verify", twoFiles))
	})
	t.Run("one that pauses", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		if got := s.run(t, "echo 2 > f", "--verify", left); got.code != exitError || !strings.Contains(got.stderr, "--server") || !strings.Contains(got.stderr, "the work is kept") {
			t.Errorf("want a refusal, got %s", got)
		}
		s.must(t, "holds f 1; test ! -e h")
	})
	t.Run("one that is said to be a server", func(t *testing.T) {
		t.Parallel()
		cluster.newShell(t).must(t, "echo 2 > f", "--verify", left, "--server", "perl")
	})
	t.Run("one that has changed nothing", func(t *testing.T) {
		t.Parallel()
		cluster.newShell(t).must(t, "echo 2 > f", "--verify", "tail --pid $PPID -f /dev/null > /dev/null 2>&1 &")
	})
}

func TestACommitBesideAJobLandsAllOfItOrNothing(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	const left = "mkfifo $T/begun; " + pausing + "$$ > /dev/null 2>&1 & cat $T/begun; "
	const busy = `mkfifo $T/begun; perl -e 'mkdir "d/0"; open B, ">$ENV{T}/begun"; close B; select undef, undef, undef, 0.01 while mkdir "d/0/" . ++$i' & cat $T/begun; `
	t.Run("a short one", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		checkWhole(t, s, s.run(t, twoFiles+"mews commit"))
	})
	t.Run("a busy one in a mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		if got := s.inMount(t, busy+"cd /; refused mews commit; kill $!; wait $! || true; mews commit"); !strings.Contains(got.stderr, `"perl -e`) {
			t.Errorf("want the job named, got %s", got)
		}
	})
	t.Run("one that an agent has started is named, and not the agent", func(t *testing.T) {
		t.Parallel()
		// To take the advice for the agent would be to cut off all its jobs.
		agent := "printf %s " + quote(pausing+"$1; :") + " > $T/agent; mkfifo $T/begun; sh $T/agent $MOUNT > /dev/null 2>&1 & cat $T/begun; "
		got := cluster.newShell(t).inMount(t, agent+"cd /; refused mews commit")
		if !strings.Contains(got.stderr, `"perl -e`) {
			t.Errorf("want the job named, got %s", got)
		}
	})
	t.Run("but an agent that stays up in a mount is no job", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		s.inMount(t, `mkfifo $T/begun $T/end; (cd /; cat $T/end) | perl -e 'open F, ">h"; close F; open B, ">$ENV{T}/begun"; close B; <STDIN>' & cat $T/begun; cd /; mews commit; : > $T/end`)
		s.must(t, "test -e h")
	})
	checkRuns(t, cluster, map[string]runCase{
		"one that pauses in a run":                 {script: left + "mews commit", code: exitError, says: "--server", then: "test ! -e h"},
		"but not one that is said to be a server":  {flags: "--server perl", script: left + "mews commit", then: "test -e h"},
		"nor what has asked, or reads the verdict": {script: `(echo 2 > f; sh -c 'echo 2 > g; mews commit | grep committed'; :); :`, then: "holds f 2; holds g 2"},
	})
}

func TestAQuietJobIsNotTakenForAServer(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	// The job makes its file only once the process in its argument has gone.
	const late = `sh -c ': > $T/begun; while kill -0 $0; do sleep 0.05; done; : > i' `
	const ready, begun = "mkfifo $T/begun; : > h; ", " > /dev/null 2>&1 & cat $T/begun"
	// This one has asked a server for something, and waits for the answer.
	const download = `perl -MIO::Socket::UNIX -e '$s = IO::Socket::UNIX->new(<$ENV{T}/s[0-9]*>) or die; open B, ">$ENV{T}/begun"; close B; <$s>; open F, ">i"' `
	const server = "setsid " + listening + "$PPID" + begun + "; "
	cases := map[string]runCase{
		"a server's pipeline is no job": {script: ready + "setsid sh -c " + quote(listening+"$0 | cat > /dev/null & wait") + " $PPID" + begun, says: "taken for a server", then: "test -e h"},
		"nor is its worker": {
			script: ready + "setsid " + strings.Replace(listening, "open B,", "pipe R, W; if (!fork) { close $s; close W; <R>; exit } open B,", 1) + "$PPID" + begun,
			says:   "taken for a server", then: "test -e h",
		},
		"nor does a server hold up the command's own commit": {script: ready + server + "mews commit", then: "test -e h"},
	}
	for name, script := range map[string]string{
		"one that has left its session, and has yet to change anything": "setsid " + late + "$PPID" + begun,
		"one that waits for a download":                                 server + "setsid " + download + begun,
		"one whose output goes to its child":                            "mkfifo $T/never; setsid bash -c 'exec > >(cat); : > $T/begun; while kill -0 $0; do read -t 5 <> $T/never; done; : > i' $PPID" + begun,
		"one that has started a server":                                 "setsid sh -c " + quote(listening+"$0 & while kill -0 $0; do sleep 5; done; : > i") + " $PPID" + begun,
		"one that listens, but is never idle":                           "setsid " + strings.Replace(listening, "select undef, undef, undef, 0.5", "1", 1) + "$PPID" + begun,
		"one that the command's own commit would cut off":               late + "$PPID" + begun + "; mews commit",
	} {
		cases[name] = runCase{script: ready + script, code: exitError, says: "may not have finished", then: "test ! -e h"}
	}
	waiting := strings.Replace(pausing, `open F, ">h"; close F; `, "", 1) + "$PPID"
	cases["one that has only inherited its input"] = runCase{
		script: ready + ": | (exec 4<&0; " + waiting + " <&4" + begun + "; (exec mews commit < /dev/null); :)", code: exitError, says: "may not have finished", then: "test ! -e h",
	}
	cases["but a helper that has an input of its own is no job"] = runCase{script: ready + ": | " + waiting + begun + "; mews commit", then: "test -e h"}
	cases["nor is a server whose script logs through a child"] = runCase{
		script: ready + "setsid bash -c " + quote("exec > >(cat); "+listening+"$0; :") + " $PPID" + begun, says: "taken for a server", then: "test -e h",
	}
	checkRuns(t, cluster, cases)

	const refuses = " > /dev/null 2>&1 & cat $T/begun; trap 'kill $! $MOUNT; wait' EXIT; cd /; refused mews commit"
	for name, script := range map[string]string{
		"one that pauses in a mount":   "mkfifo $T/begun; (: > h; exec " + late + "$$)" + refuses,
		"one that has yet to write":    ready + late + "$$" + refuses,
		"one that has input, but naps": "mkfifo $T/begun; : | perl -e " + quote(`open F, ">h"; close F; open B, ">$ENV{T}/begun"; close B; sleep 1 while kill 0, $ARGV[0]`) + " $$" + refuses,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := cluster.newShell(t).inMount(t, script); !strings.Contains(got.stderr, "may not have finished") {
				t.Error(got)
			}
		})
	}
	const older = `mkfifo $T/go $T/begun $T/never; (read _ < $T/go; : > m/$D/h; : > $T/begun; read _ < $T/never) & JOB=$!; sleep 0.02; `
	t.Run("one that is older than the mount", func(t *testing.T) {
		t.Parallel()
		script := older + strings.Replace(mounted, "--timeout 3s ", "", 1) + "trap 'kill $JOB $MOUNT; wait' EXIT; cd /; echo > $T/go; cat $T/begun; refused mews commit"
		if got := cluster.newShell(t).start(t, "sh", "-c", prelude+script); got.code != exitDone || !strings.Contains(got.stderr, "may not have finished") {
			t.Error(got)
		}
	})
	t.Run("but a mount too can be told of a server", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		script := strings.Replace(mounted, "--timeout 3s mount", "mount --server perl", 1) + "mkfifo $T/begun; " + pausing + "$MOUNT" + begun + "; cd /; mews commit; kill $! || true"
		if got := s.start(t, "sh", "-c", prelude+script); got.code != exitDone {
			t.Error(got)
		}
		s.must(t, "test -e h")
	})
}

// Until they go on, these jobs are in every way like a build's daemon, and like an agent that stays up, whose work must land.
func TestAJobThatLooksLikeAServerRefusesTheCommit(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	expect := func(t *testing.T, s *shell, got ran, bug string) {
		var breach error
		if got.code == exitDone && s.run(t, "test -e h && test ! -e i").code == exitDone {
			breach = errors.New("h has landed without i")
		}
		knownbug.Expect(t, bug, breach, "without i")
	}
	t.Run("one that listens", func(t *testing.T) {
		t.Parallel()
		s, job := cluster.newShell(t), strings.Replace(listening, "$ARGV[0]'", `$ARGV[0]; open F, ">i"'`, 1)
		expect(t, s, s.run(t, "mkfifo $T/begun; : > h; setsid "+job+"$PPID > /dev/null 2>&1 & cat $T/begun"), "a-detached-job-is-taken-for-a-daemon")
	})
	t.Run("one that waits for its input in a mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		script := "mkfifo $T/begun $T/end; (cd /; cat $T/end) | (: > h; : > $T/begun; read _ || : > i) & cat $T/begun; cd /; mews commit || code=1; : > $T/end; exit $code"
		expect(t, s, s.start(t, "sh", "-c", prelude+strings.Replace(mounted, "--timeout 3s ", "", 1)+script), "a-commit-falls-between-the-files-of-a-job")
	})
	t.Run("one that has an input of its own in a run", func(t *testing.T) {
		t.Parallel()
		s, job := cluster.newShell(t), strings.NewReplacer(`open F, ">h"; close F; `, "", "$ARGV[0]'", `$ARGV[0]; open F, ">i"'`).Replace(pausing)
		expect(t, s, s.run(t, "mkfifo $T/begun; : > h; : | "+job+"$PPID > /dev/null 2>&1 & cat $T/begun; mews commit"), "a-commit-falls-between-the-files-of-a-job")
	})
	t.Run("an install that takes input in a mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		s.must(t, "echo '*.o' >> .gitignore")
		s.inMount(t, "mkfifo $T/begun; : | "+strings.Replace(pausing, ">h", ">half.o", 1)+"$MOUNT > /dev/null 2>&1 & cat $T/begun; cd /; mews commit || kill $MOUNT; wait $MOUNT; rm $T/ready")
		var breach error
		if strings.Contains(s.inMount(t, "ls").stdout, "half.o") {
			breach = errors.New("half of the install has lasted")
		}
		knownbug.Expect(t, "a-commit-falls-between-the-files-of-a-job", breach, "has lasted")
	})
}

func TestAProgramOfAnotherTaskChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	// The job closes the descriptors that it inherits, as Python's do. When it is told to, it writes to a path, or to the one that it is told.
	job := func(environment string) string {
		return `mkfifo $T/begun $T/go $T/done; ` + environment + ` perl -MPOSIX -e 'POSIX::close($_) for 3..99; chdir "/"; open B, ">$ARGV[0]/begun"; close B;
			open G, "$ARGV[0]/go"; $told = <G>; open F, ">", $told || $ARGV[1]; print F "stale\n"; close F; open D, ">$ARGV[0]/done"' $T $PWD/f > /dev/null 2>&1 & cat $T/begun; `
	}
	for name, c := range map[string]struct{ first, next string }{
		"where its task was":         {job("") + "exit 1", ": > $T/go"},
		"when its task was killed":   {job("") + "cd /; kill -KILL $PPID", ": > $T/go"},
		"with no environment":        {strings.Replace(job("env -i"), `chdir "/"; `, "", 1) + "exit 1", ": > $T/go"},
		"with none, after a kill":    {job("env -i") + "sleep 0.02; cd /; kill -KILL $PPID", ": > $T/go"},
		"even if it learns the path": {job("") + "exit 1", "printf $PWD/f > $T/go"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			if got := s.run(t, "echo $MEWS_ROOT > $T/root; "+c.first); got.code == exitDone {
				t.Fatal(got)
			}
			defer s.start(t, "sh", "-c", "umount -l $(cat root) || fusermount3 -uz $(cat root)") // that a kill has left
			s.must(t, c.next+"; cat $T/done; echo 2 > g")
			s.must(t, "holds f 1; holds g 2")
		})
	}
	t.Run("but the task's own may be in any transaction", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		s.must(t, `here=$PWD; meanwhile "echo 2 > $here/f"; MEWS_TXN=$(mews begin) sh -c 'echo 2 > g'`)
		s.must(t, "holds f 2; holds g 2")
	})
	t.Run("one that is older than the mount changes nothing while the work is verified", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		got := s.start(t, "sh", "-c", prelude+`mkfifo go done; (read path < go; echo untested > $path || true; echo > done) & sleep 0.02
			mews run -C $D --verify 'echo $PWD/f > $T/go; cat $T/done' -- sh -c 'echo 2 > g' || true`)
		if !strings.Contains(got.stderr, "being verified") {
			t.Error(got)
		}
		s.must(t, "holds f 1")
	})
}

func TestAnIDThatCommitPrintsHasTheOutcomeOfTheWork(t *testing.T) {
	t.Parallel()
	startForRuns(t).newShell(t).inMount(t, `cat f > g; meanwhile 'echo 2 > f'; next=$(mews retry --show); cd /
		mews outcome --peek $next | grep ^undecided
		mews outcome $MEWS_TXN 2>&1 | grep "carried its work to $next"
		mews commit | grep "^committed $next"
		mews commit | grep "^unknown $next"
		mews outcome --json $MEWS_TXN | grep "\"successor\":\"$next\""`)
}

func TestACommandThatGetsNoAnswerRefusesTheCommit(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t) // its own, since the cases stop it
	for _, command := range []string{"mews grep -l 1 d", "mews --timeout 1s ls $D/d/sub", "echo 2 | mews --timeout 1s append $D/d/sub/c"} {
		s := cluster.newShell(t)
		script := "echo 2 > f; " + cluster.whileStopped(command+" | cat") + "; until MEWS_TXN= mews cat $D/f; do :; done"
		if got := s.run(t, script, "--timeout", "3s"); got.code != exitError || !strings.Contains(got.stderr, "got no answer") {
			t.Errorf("%s: want a refusal, got %s", command, got)
		}
		s.must(t, "holds f 1")
	}
	s := cluster.newShell(t)
	got := s.run(t, "echo 2 > f; "+cluster.whileStopped("mews --timeout 1s cat $D/d/sub/c || code=7")+"; exit $code")
	if got.code != 7 || !strings.Contains(got.stderr, "the work is kept") {
		t.Errorf("want the work of a command that then fails kept, got %s", got)
	}
	if got = s.run(t, "(ulimit -f 0; git show HEAD:d/a 2>&1) | cat > h"); got.code != exitError || !strings.Contains(got.stderr, "got no answer") {
		t.Errorf("want a refusal after git has had no room for its own files, got %s", got)
	}
	got = s.run(t, "mkfifo $T/in; mews put $D/h < $T/in & exec 3> $T/in; head -c 1000000 /dev/zero >&3; mews retry; exec 3>&-; echo 2 > g; wait")
	if got.code != exitError || !strings.Contains(got.stderr, "got no answer") {
		t.Errorf("want a refusal after a retry has cut a command short, got %s", got)
	}
	// An error that is an answer refuses nothing.
	s.must(t, `refused mews cat $D/none; mews grep nothing || true; refused mews grep '('; refused mews mkdir $D/d; refused git show nowhere
		seq 200000 > large; mews cat $D/large | head -n 1; mews --timeout 1m cat $D/large | head -n 1`)
}

func TestGitAnswersAfterALongPause(t *testing.T) {
	t.Parallel()
	// The mount is stopped for longer than the retention, and git's request is waiting for it when it goes on.
	s := newExpiringShell(t, 2000)
	s.must(t, longPrelude+`git status -s; mkfifo $T/gate; (cd /; kill -STOP $PPID; outlast; echo > $T/gate; sleep 0.5; kill -CONT $PPID) &
		read _ < $T/gate; git show HEAD:d/a | cat > h; wait`, "--follow")
	s.must(t, "holds h 1", "--follow")

	got := s.run(t, longPrelude+"git status -s; exec 3> h; outlast; git log -1 --format=%s | cat >&3", "--verify", "true")
	if got.code != exitError || !strings.Contains(got.stderr, "got no answer") {
		t.Errorf("want a refusal where the snapshot cannot be renewed, got %s", got)
	}
}

func TestWorkOutlivesItsTokenWhateverMeetsThatFirst(t *testing.T) {
	t.Parallel()
	nodetest.NeedFUSE(t)
	binary, err := exec.LookPath("mews")
	check(t, err)
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Secure: true, Exited: failOnExit(t)})
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	admin, err := client.Dial(cluster.Addrs(), client.WithToken(cluster.Token()))
	check(t, err)
	t.Cleanup(func() { admin.Close() })
	runs := &runCluster{Cluster: cluster, client: admin}
	for _, command := range []string{"git log", "mews grep 1", "echo 2 | mews append $D/d/sub/c", "git show HEAD:d/a | cat"} {
		t.Run(strings.Join(strings.Fields(command)[:2], " "), func(t *testing.T) {
			t.Parallel()
			s := runs.newShell(t)
			token := func() string {
				token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: s.dir, Read: []string{"."}, Write: []string{s.dir}}, time.Hour)
				check(t, err)
				return token
			}
			got := s.run(t, "echo 2 > f; git status -s; mews token revoke $MEWS_TOKEN --token "+cluster.Token()+`
			while (cd /; MEWS_TXN= mews ls > /dev/null); do :; done; `+command, "--token", token())
			_, kept, _ := strings.Cut(got.stderr, "export MEWS_TXN=")
			if got.code == exitDone || kept == "" {
				t.Fatalf("%s: want the work kept, got %s", command, got)
			}
			script := "export MEWS_TOKEN=" + token() + " MEWS_TXN=" + strings.Fields(kept)[0] + "; refused mews commit; mews drop .; mews commit; test $(MEWS_TXN= mews cat $D/f) = 2"
			if got = s.start(t, "sh", "-c", prelude+script); got.code != exitDone {
				t.Errorf("%s, and then a new token: %s", command, got)
			}
		})
	}
}

func TestAnInstallThatIsCutOffDoesNotLast(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	const ready, begun = "mkfifo $T/begun; ", " > /dev/null 2>&1 & cat $T/begun; "
	install := strings.Replace(pausing, ">h", ">half.o", 1)
	for name, c := range map[string]struct{ script, then string }{
		"a run ends on it":             {install + "$PPID" + begun, "test ! -e half.o"},
		"a command fails beside it":    {install + "$PPID" + begun + "false", "test ! -e half.o"},
		"a command aborts beside it":   {install + "$PPID" + begun + "mews abort", "test ! -e half.o"},
		"but a server stands for none": {": > whole.o; " + listening + "$PPID" + begun + "false", "test -e whole.o"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			layerCase{{script: ready + "echo $PPID > $T/mews; " + c.script, code: exitError}}.check(t, s)
			// It has the layer until it has gone.
			s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
			s.must(t, c.then)
		})
	}
	t.Run("a verification leaves it", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		s.must(t, "echo '*.o' >> .gitignore", "--verify", ready+install+"$PPID"+begun)
		s.start(t, "sh", "-c", `for lock in $(find home/run -maxdepth 2 -name lock); do flock $lock true; done`)
		s.must(t, "test ! -e half.o")
	})
	download := strings.Replace(pausing, `open F, ">h"; close F; `, "", 1)
	for name, c := range map[string]struct{ script, then string }{
		"it waits for a child that has its input": {": | sh -c " + quote("cp f half.o; "+download+"$0; :") + " $MOUNT" + begun + "cd /; kill $MOUNT", "test ! -e half.o"},
		"but a shell at its prompt is no job": {
			`(cd /; echo 'cp f whole.o; : > $T/begun'; exec tail --pid $MOUNT -f /dev/null) | sh` + begun + "cd /; kill $MOUNT", "test -e whole.o",
		},
		"a mount is stopped":               {install + "$MOUNT" + begun + "cd /; kill $MOUNT", "test ! -e half.o"},
		"its transaction is aborted":       {install + "$MOUNT" + begun + "cd /; mews abort", "test ! -e half.o"},
		"it takes input":                   {": | " + install + "$MOUNT" + begun + "cd /; kill $MOUNT", "test ! -e half.o"},
		"but one that has finished, lasts": {"cp f whole.o; cd /; kill $MOUNT", "test -e whole.o"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			s.must(t, "echo '*.o' >> .gitignore")
			s.inMount(t, ready+c.script+"; wait $MOUNT; rm $T/ready")
			s.inMount(t, c.then)
		})
	}
}
