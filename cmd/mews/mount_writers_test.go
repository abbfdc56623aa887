package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// inMount runs a script in a mount, and wants it to succeed.
func (s *shell) inMount(t *testing.T, script string) ran {
	t.Helper()
	got := s.start(t, "sh", "-c", prelude+strings.Replace(mounted, "--timeout 3s ", "", 1)+script)
	if got.code != exitDone {
		t.Fatal(got)
	}
	return got
}

func TestACommitFromOutsideLandsOnlyWholeFiles(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	for range 8 {
		s := cluster.newShell(t)
		// The job opens its next file as soon as a commit has seen the last one closed. It starts that commit itself, or it would be waited for.
		s.inMount(t, `code=0
			perl -e 'for (1..100) { open F, ">empty/$_" or last; syswrite F, "head "; select undef, undef, undef, 0.01; syswrite F, "tail\n"; close F;
				if ($_ == 2 && !fork) { chdir "/"; exec "mews", "commit" } } wait; exit($? != 0)' || code=1
			cd /; test $code = 0 || mews commit`)
		s.must(t, `for f in empty/*; do holds $f 'head tail'; done`)
	}
}

func TestCommandsBesideAProgramThatWritesTheSameFile(t *testing.T) {
	t.Parallel()
	// Each job adds lines until it is told to stop, and counts them outside the mount.
	beside := func(job, command string) string {
		return fmt.Sprintf(`: > $T/lines; (%s) & for i in $(seq 20); do %s; done; : > $T/stop; wait $!; cp $T/lines lines`, job, command)
	}
	const until = "until [ -e $T/stop ]; do echo job >> $T/lines; %s; sleep 0.002; done"
	const appends, whole = "echo command | mews append $D/log", `grep -x job log | cmp - lines; test $(grep -cx command log) = 20; test $(grep -cvx -e job -e command log) = 1`
	checkRuns(t, startForRuns(t), map[string]runCase{
		"append, and one that keeps it open": {script: beside(fmt.Sprintf(until, "echo job")+" | tee -a log > /dev/null", appends), then: whole},
		"append, and a shell that opens it":  {script: beside(fmt.Sprintf(until, "echo job >> log"), appends), then: whole},
		"swap": {
			script: "echo '<0>' > log; " + beside(fmt.Sprintf(until, "echo job")+" | tee -a log > /dev/null", `mews swap $D/log "<$((i - 1))>" "<$i>"`),
			then:   "grep -x job log | cmp - lines; test $(grep -vx job log) = '<20>'",
		},
		"append, and one that makes it again and again": {
			script: beside(`perl -e 'until (-e "$ENV{T}/stop") { open F, ">>empty/new" or die; close F; rename "empty/new", "empty/" . $n++ or die }'`,
				"echo command | mews append $D/empty/new"),
			then: "test $(grep -rh command empty | wc -l) = 20",
		},
	})
}

func TestAFileThatAChildStillHasOpenIsHalfWritten(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	got := s.inMount(t, `mkfifo $T/go; echo 2 > g; exec 3> f; (cd /; read _ < $T/go) & exec 3>&-
		cd /; kill -KILL $MOUNT; wait $MOUNT || true; echo > $T/go; refused mews commit; mews drop $D/f; mews commit`)
	if !strings.Contains(got.stderr, "half written") {
		t.Error(got)
	}
}

func TestAFileThatWasPassedOverASocketIsHalfWritten(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	// The program truncates f, sends its descriptor to a server that has yet to write, and closes it.
	commit := func(t *testing.T, beforeClosing string) ran {
		return cluster.newShell(t).inMount(t, `mkfifo $T/up $T/go
			(cd $T; exec python3 -c 'import socket; s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); s.bind("server"); open("up", "w").close(); open("go").close()') & cat $T/up
			python3 -c 'import os, socket; f = open("f", "w"); os.chdir(os.environ["T"]); s = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); s.connect("server")
socket.send_fds(s, [b"f"], [f.fileno()]); `+beforeClosing+`; f.close()'
			cd /; kill -KILL $MOUNT; wait $MOUNT || true; : > $T/go; mews commit || true`)
	}
	if got := commit(t, "pass"); !strings.Contains(got.stderr, "half written") {
		t.Error(got)
	}
	t.Run("even if the socket is closed first", func(t *testing.T) {
		if got := commit(t, "s.close()"); !strings.Contains(got.stderr, "half written") {
			t.Error(got)
		}
	})
}

// After a loss of power, the journal may be all that has reached the disk.
func TestTheJournalAloneTellsOfAHalfWrittenFile(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	got := s.inMount(t, `exec 3> f; echo half >&3; echo 2 | mews append $D/log; cd /; kill -KILL $MOUNT; wait $MOUNT || true
		mkdir $T/after; cp -r $MEWS_HOME/txn $T/after; refused mews commit --home $T/after`)
	if !strings.Contains(got.stderr, "half written") {
		t.Error(got)
	}
}

func TestAMountOfAnOlderVersionIsHeeded(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	const older = "export MEWS_TXN=$(mews begin); echo 2 | mews put $D/f; old=$MEWS_HOME/writing/$MEWS_TXN; mkdir -p $old; "
	const killed, accept = "printf $D/f > $old/1; ", "refused mews commit; mews drop $D/f; mews commit"
	for name, c := range map[string]struct{ script, says string }{
		"that is running":            {"refused flock $old mews commit; refused flock $old timeout 60 mews mount m; flock $old mews cat $D/f; mews commit", "older version"},
		"that was killed":            {killed + accept, "half written"},
		"that was killed, and retry": {killed + "MEWS_TXN=$(mews retry); " + accept, "half written"},
	} {
		if got := cluster.newShell(t).start(t, "sh", "-c", prelude+older+c.script); got.code != exitDone || !strings.Contains(got.stderr, c.says) {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestKeptWorkIsOnDisk(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	unwritten := func(name string) uint64 {
		file, err := os.Open(name)
		check(t, err)
		defer file.Close()
		var pages unix.Cachestat_t
		nodetest.Need(t, "a kernel that tells which pages are on disk", unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0))
		return pages.Dirty
	}
	// What follows a sync in the journal may take up two pages, and the work takes many.
	const work = "for i in 1 2 3 4; do head -c 30000 /dev/urandom > work$i; done"
	if got := s.run(t, work, "--verify", "false"); !strings.Contains(got.stderr, "the work is kept") {
		t.Fatal(got)
	}
	s.inMount(t, work+"; cd /; kill $MOUNT; wait $MOUNT")
	journals, _ := filepath.Glob(s.temp + "/home/txn/*.txn")
	for _, name := range journals {
		if pages := unwritten(name); pages > 2 || len(journals) != 2 {
			t.Errorf("%d pages of %s, of %d journals, are not on disk", pages, name, len(journals))
		}
	}
}

func TestAWriteAfterAnAbortedCommitDoesNotHinderARetry(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	for name, write := range map[string]string{
		"through a new descriptor": "refused sh -c 'echo mended > g'; mews retry --show; echo mended > g",
		"through an old one":       "echo mended >&3; mews diff; mews retry --show",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			s.inMount(t, `cat f > h; holds g 1; exec 3<> g; meanwhile 'echo 2 > f'; refused mews commit; `+write+`
				exec 3>&-; cd /; refused mews commit; mews drop $D/g; mews commit`)
			s.must(t, "holds g mended")
		})
	}
}

func TestAMountIsReachedThroughTheHomeAlone(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	t.Run("which other users cannot enter", func(t *testing.T) {
		cluster.newShell(t).inMount(t, `refused grep "@.*$MEWS_TXN" /proc/net/unix
			socket=$(find $MEWS_HOME -xdev -type s); test $(stat -c %a $(dirname $socket)) = 700`)
	})
	t.Run("from any network namespace", func(t *testing.T) {
		nodetest.Need(t, "a network namespace", exec.Command("unshare", "-rn", "true").Run())
		s := cluster.newShell(t)
		got := s.inMount(t, `exec 3> f; echo half >&3; cd /; refused unshare -rn mews --timeout 10s commit 3>&-`)
		if !strings.Contains(got.stderr, "in the mount: "+s.dir+"/f may be half written") {
			t.Error(got)
		}
	})
}

func TestACommandGivesUpOnAProcessThatIsStopped(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	t.Run("a mount", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		got := s.inMount(t, `echo 2 > f; cd /; kill -STOP $MOUNT
			while grep -hs ^State: /proc/$MOUNT/task/*/status | grep -qv stopped; do :; done
			code=0; timeout -s KILL 60 mews --timeout 1s commit || code=$?; kill -CONT $MOUNT; test $code = 1 -o $code = 76; mews commit`)
		if !strings.Contains(got.stderr, "continue it or kill it") {
			t.Error(got)
		}
		s.must(t, "holds f 2")
	})
	t.Run("and a mount on one that is in its turn", func(t *testing.T) {
		t.Parallel()
		// The program asks the mount to hold its writers off, and then says nothing more.
		got := cluster.newShell(t).inMount(t, `mkfifo $T/held $T/done
			(cd $MEWS_HOME/mounted/*; exec perl -MIO::Socket::UNIX -e '$s = IO::Socket::UNIX->new("socket"); print $s "\3"; $s->flush;
				1 while $s->read($b, 1) && $b eq "\0"; open H, ">$ENV{T}/held"; close H; open D, "$ENV{T}/done"') &
			cat $T/held; echo 2 > f; : > $T/done; cd /; refused mews commit; mews drop .; mews commit`)
		if !strings.Contains(got.stderr, "a command was stopped") {
			t.Error(got)
		}
	})
	t.Run("one that has the journal", func(t *testing.T) {
		t.Parallel()
		s := cluster.newShell(t)
		id := strings.TrimSpace(s.start(t, "mews", "begin").stdout)
		journal, err := os.Open(s.temp + "/home/txn/" + id + ".txn")
		check(t, err)
		defer journal.Close()
		check(t, syscall.Flock(int(journal.Fd()), syscall.LOCK_EX))
		if got := s.start(t, "timeout", "-s", "KILL", "60", "mews", "--timeout", "1s", "--txn", id, "ls"); !strings.Contains(got.stderr, "continue it or kill it") {
			t.Error(got)
		}
	})
}

// A process closes its files before it gives up its locks, and the mount needs the journal to stage a file.
func TestACommandThatIsKilledWithTheJournalLockedDoesNotHangTheMount(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	script := `perl -e 'open F, ">h"; syswrite F, "1\n"; open J, "$ENV{MEWS_HOME}/txn/$ENV{MEWS_TXN}.txn" or die; flock J, 2; kill 9, $$' || true; echo 2 > f`
	if got := s.start(t, "timeout", "-s", "KILL", "120", "mews", "run", "-C", s.dir, "--", "sh", "-c", script); got.code != exitDone {
		t.Fatal(got)
	}
	s.must(t, "holds f 2; holds h 1")
}

func TestNoWayOfWritingPassesAVerification(t *testing.T) {
	t.Parallel()
	cluster := startForRuns(t)
	for name, write := range map[string]string{
		"fallocate": "open(T + '/stored', 'w').close(); open(T + '/synced').close(); os.posix_fallocate(f, 0, 8)",
		"a mapping": "m[0:1] = b'2'; open(T + '/stored', 'w').close(); open(T + '/synced').close()",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := cluster.newShell(t)
			check(t, os.WriteFile(s.temp+"/job.py", []byte(`import mmap, os
os.setsid()
T, f = os.environ["T"], os.open("f", os.O_RDWR)
m = mmap.mmap(f, 0)
open(T + "/opened", "w").close()
open(T + "/go").close()
try:
    `+write+`
except OSError:
    pass
os._exit(0)
`), 0o600))
			got := s.run(t, "mkfifo $T/opened $T/go $T/stored $T/synced $T/done; python3 $T/job.py 4<> $T/done > /dev/null 2>&1 & cat $T/opened; echo 2 > g",
				"--server", "job.py", "--verify", "exec 4< $T/done; : > $T/go; cat $T/stored; sync f; : > $T/synced; cat <&4")
			if got.code != exitError || !strings.Contains(got.stderr, "being verified") {
				t.Errorf("want a refusal, got %s", got)
			}
			s.must(t, "holds f 1")
		})
	}
}
