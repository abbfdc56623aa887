package main

import (
	"strings"
	"testing"
)

// A runCase is a script for "mews run", and what must come of it.
type runCase struct {
	given         string // a run that sets the tree up
	flags, script string
	code          int
	says          string // on stdout or stderr
	then          string // a check of the tree afterwards
}

var runCases = map[string]runCase{
	"a directory is not empty to test -s": {script: "test -s d; test -s empty"},
	"a mapping of a file that is open for appending writes in place": {
		script: `cat log; echo a | mews append $D/log
			python3 -c 'import mmap; f = open("log", "a+b"); m = mmap.mmap(f.fileno(), 0); m[0:1] = b"2"; m.close()'`, then: "holds log 2 a",
	},
	"to see to a file's size is to write it, even if it is long enough": {
		script: "fallocate -l 1 f; meanwhile ': > f'", code: exitConflict,
	},
	"so is to see to its mode": {
		script: "chmod -x f; meanwhile 'chmod +x f'", code: exitConflict,
	},
	"a failure discards the work":      {script: "echo 2 > f; exit 3", code: 3, then: "holds f 1"},
	"so does a signal to the command":  {script: "echo 2 > f; kill -9 $$", code: 137, then: "holds f 1"},
	"and one to mews, however it ends": {script: "trap 'exit 0' TERM; echo 2 > f; kill $PPID; while :; do cat g > /dev/null; done", code: exitError, then: "holds f 1"},
	"but what mews itself cuts short is kept": {
		script: "trap : INT; echo 2 > f; kill -INT $PPID; while :; do cat g > /dev/null; done", code: 143, says: "the work is kept", then: "holds f 1",
	},
	"a reader cannot abort":                                    {script: "cat f; meanwhile 'echo 2 > f; echo 2 > g'; holds g 1", says: "unchanged"},
	"no net change is no commit":                               {script: ": > h; rm h; mkdir n; rmdir n", says: "unchanged"},
	"a file that is written as it was is checked all the same": {script: "echo 1 > f; meanwhile 'echo 2 > f'", code: exitConflict, then: "holds f 2"},
	"a file put back is not its move":                          {script: "mv f h; echo 1 > f", then: "holds f 1; holds h 1"},
	"a retry starts afresh": {
		flags: "--retries 1", script: `n=$(cat f); echo $n >> log; [ $n = 2 ] || meanwhile 'echo 2 > f'`, then: "holds log 1 2",
	},
	"a recursive grep relies on no more than its result": {script: "grep -r nothing d || true; meanwhile 'echo 2 > d/a'; echo 2 > f"},
	"and on no less": {
		script: "grep -r 2 d || true; meanwhile 'echo 2 > d/a'; echo 2 > f", code: exitConflict, says: `"why":"searched"`,
	},
	"one that is not understood is told so": {
		script: "grep -rz nothing d || true; meanwhile 'echo 2 > d/a'; echo 2 > f", code: exitConflict, says: "the option -z",
	},
	"another program may be called grep": {script: `bash -c 'exec -a grep ls -r d d' | grep -x a`},
	"mews grep and glob start at the working directory": {
		script: `cd d; test "$(mews grep -l 1 a ../f $PWD/../g /$D/log)" = "$(printf 'a\n../f\n../g\n../log')"; test $(mews glob '../[f]') = ../f
			test $(env -u MEWS_ROOT -u MEWS_TXN -u MEWS_ADDR mews grep -g ./a 1) = a:1`,
	},

	"following sees past what was read ahead": {
		flags: "--follow", script: "cat f g news d/a; meanwhile 'echo 2 > log; echo 2 > h'; holds h 2; holds log 2; echo 2 > f",
	},
	"following shows no size from before an append": {
		flags:  "--follow",
		script: "echo a >> log; meanwhile 'echo 2 >> log; echo new > news'; holds news new; holds log 1 2 a; echo b >> log; holds log 1 2 a b",
		then:   "holds log 1 2 a b",
	},
	"following does not move the end of a file that is open for appending": {
		flags: "--follow", script: "exec 3>> log; echo a >&3; meanwhile 'echo 2 >> log; echo new > news'; holds news old; holds log 1 a", code: exitConflict,
	},
	"following shows another's files in a shared directory": {
		flags: "--follow", script: "mkdir -p n; : > n/h; meanwhile 'mkdir -p n; : > n/i'; ls n > list; holds list h i",
	},

	"a file that is open for appending can be read": {
		script: "exec 3>> log; holds log 1; echo a >&3; holds log 1 a; exec 4< log; echo b >&3; rm log; cat <&4 > h", then: "holds h 1 a b",
	},
	"even once it has been removed": {script: "exec 3>> log; echo a >&3; rm log; echo b >&3; cat /dev/fd/3 > h", then: "holds h 1 a b"},
	"appends from inside and outside the mount keep their order": {
		script: "holds log 1; exec 3>> log; echo a >&3; echo b | mews append $D/log; echo c >&3; holds log 1 a b c", then: "holds log 1 a b c",
	},
	"the mount and the commands see each other's work": {
		script: "holds f 1; ls > /dev/null; mews swap $D/f 1 22; holds f 22; mews mv $D/d $D/e; test ! -e d; echo three > e/a; mews grep three; mews rm $D/g; test ! -e g",
		says:   "e/a", then: "holds f 22; holds e/a three",
	},
	"a file follows its renames while it is open": {
		script: "exec 3> d/h 4>> d/a; echo a >&3; echo a >&4; mv d e; mv e/h i; echo b >&3; echo b >&4", then: "holds i a b; holds e/a 1 a b",
	},
	"what leaves an ignored name is committed": {
		flags:  "--ignore *.tmp --ignore **/d/*.o",
		script: "mkdir -p n.tmp/o; echo a > n.tmp/o/h; : > n.tmp/i.tmp; mv n.tmp n; mv f f.tmp; echo b >> f.tmp; mv f.tmp g; echo c > d/sub/h.tmp; echo d > d/h.o; mv d e",
		then:   "holds n/o/h a; test ! -e n/i.tmp; test ! -e f; holds g 1 b; test ! -e e/sub/h.tmp; holds e/h.o d",
	},
	"a write after the command's own commit is not lost in silence": {
		script: "holds g 1; exec 3<> g; echo 2 > f; mews commit; echo 2 >&3 || true", code: exitError, says: "not staged", then: "holds f 2; holds g 1",
	},
	"nor is one to a file that a command has moved": {
		script: "exec 3>> d/a; mews mv $D/d $D/e; echo a >&3 || true", code: exitError, says: "while it was open", then: "holds d/a 1",
	},
	"the command may commit by itself": {script: "echo 2 > f; mews commit", then: "holds f 2"},
	"but its own abort is no success":  {script: "echo 2 > f; mews abort", code: exitError, says: "nothing was committed", then: "holds f 1"},
	"what the last try left running cannot reach the next": {
		flags: "--retries 1 --server sh",
		script: `if [ $(cat f) = 1 ]; then
			mkfifo $T/go $T/done; (read _ < $T/go; echo stale > $PWD/h || true; echo > $T/done) > /dev/null 2>&1 &
			meanwhile 'echo 2 > f'
		else echo > $T/go; read _ < $T/done; fi; echo 2 > g`,
		then: "holds g 2; test ! -e h",
	},
	"a file that a background program is still writing is not committed": {
		script: "mkfifo $T/ready; (exec > f; echo half; echo > $T/ready; exec tail --pid $PPID -f /dev/null) 2> /dev/null & read _ < $T/ready",
		code:   exitError, says: "half written", then: "holds f 1",
	},
	"nor by a commit from another program": {
		script: "exec 3> f; echo half >&3; refused mews commit; echo whole >&3; exec 3>&-; mews commit", says: "half written", then: "holds f half whole",
	},
	"nor if it gives up as soon as the mount refuses it": {
		// The mount takes a while to stage g as it closes, and meanwhile f is released.
		script: `mkfifo $T/ready; perl -e 'open G, "g"; truncate "g", 2e7; open F, ">f"; open R, ">$ENV{T}/ready"; close R; 1 while syswrite F, "x"; close F' > /dev/null 2>&1 & cat $T/ready`,
		code:   exitError, says: "half written", then: "holds f 1",
	},
	"a background job that goes from file to file is not committed in part": {
		script: "(i=0; while mkdir d/$((i += 1)); do :; done) > /dev/null 2>&1 &", code: exitError, says: "left running", then: "test ! -e d/1",
	},
	"a listing is taken again after a rewind": {
		script: `perl -e 'opendir D, "empty"; @old = readdir D; mkdir "empty/mine"; rewinddir D; print readdir D'`, says: "mine",
	},
	"two files never share an inode number": {
		script: "mv f h; echo 2 | mews put $D/f; test ! f -ef h",
	},
	"a descriptor that reads and appends keeps a command's append": {
		script: `perl -e 'open F, "+>>log"; system "echo a | mews append $ENV{D}/log"; syswrite F, "b\n"; sysseek(F, 0, 1) == 6 or die'`, then: "holds log 1 a b",
	},
	"one that stops appending writes where it is told": {
		script: `perl -e 'use Fcntl; fcntl STDOUT, F_SETFL, 0; sysseek STDOUT, 0, 0; syswrite STDOUT, "2"' >> log`, then: "holds log 2",
	},
	"many programs at once": {
		flags: "--follow",
		script: `for i in 1 2 3 4 5 6; do (for j in 1 2 3 4 5; do
			echo $i >> log; mkdir -p n/$i; cp f n/$i/new; mv n/$i/new n/$i/$j; ls -lR . > /dev/null 2>&1 || true
			mv n/$i o$i; cat log o$i/* > /dev/null; mv o$i n/$i
		done; echo $i | mews put $D/n/$i/6; holds n/$i/6 $i) & pids="$pids $!"; done; meanwhile 'echo 2 > ../$D.other'; for pid in $pids; do wait $pid; done`,
		then: "test $(wc -l < log) = 31; test $(cat n/*/* | wc -l) = 36",
	},
}

func checkRuns(t *testing.T, cluster *runCluster, cases map[string]runCase) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shell := cluster.newShell(t)
			if c.given != "" {
				shell.must(t, c.given, "--unsafe-links")
			}
			if got := shell.run(t, c.script, strings.Fields(c.flags)...); got.code != c.code || !strings.Contains(got.stdout+got.stderr, c.says) {
				t.Fatalf("want exit code %d and %q, got %s", c.code, c.says, got)
			}
			if c.then != "" {
				shell.must(t, c.then, "--unsafe-links")
			}
		})
	}
}

func TestRun(t *testing.T) {
	cluster := startForRuns(t)
	checkRuns(t, cluster, runCases)
	t.Run("a retry does not make a file whole that is still being written", func(t *testing.T) {
		t.Parallel()
		got := cluster.newShell(t).start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
			mews mount m > ready & read _ < ready; trap 'grep -qsx "PPid:.$$" /proc/$!/status && kill $! || true; wait' EXIT
			exec 7> m/$D/f; printf half >&7; MEWS_TXN=$(mews retry); mews commit && exit 8
			echo ' and the rest' >&7; exec 7>&-; mews commit; MEWS_TXN= mews cat $D/f | grep -qx 'half and the rest'`)
		if got.code != exitDone {
			t.Fatalf("got %s", got)
		}
	})
	t.Run("a second mount takes back no read of the first", func(t *testing.T) {
		t.Parallel()
		got := cluster.newShell(t).start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
			for step in "test -s m/$D/log" "echo mine >> m/$D/log"; do
				mews mount m > ready & read _ < ready; eval "$step" || true; kill $!; wait $!
			done
			meanwhile 'echo 2 >> log'; mews commit`)
		if got.code != exitConflict {
			t.Fatalf("want a conflict, got %s", got)
		}
	})
	t.Run("after a retry, the mount clears no conflict, and refuses to write over one", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		got := shell.start(t, "sh", "-c", prelude+`export MEWS_TXN=$(mews begin); mkfifo ready
			echo mine | mews put $D/f; mews cat $D/g; mews cat $D/log; mews mv $D/d $D/e
			meanwhile 'for f in f g log d/a; do echo theirs > $f; done'; MEWS_TXN=$(mews retry)
			mews mount m > ready & read _ < ready; trap 'grep -qsx "PPid:.$$" /proc/$!/status && kill $! || true; wait' EXIT
			for f in f g log d/a; do
				holds m/$D/$f theirs; echo blind > m/$D/tmp
				for change in 'echo blind >' 'echo blind >>' 'rm' 'chmod +x' 'truncate -s 0' "mv m/$D/tmp"; do
					sh -c "$change m/$D/$f" 2>&1 | grep -q 'busy' || { echo "$change $f was not refused" >&2; exit 9; }
				done
				rm m/$D/tmp; mews check | grep -q "^$D/$f:"
			done
			mews cat $D/log
			for f in f g d/a; do mews cat $D/$f; echo mine >> m/$D/$f; done
			mv m/$D/d m/$D/e; mews commit`)
		if got.code != exitDone {
			t.Fatalf("got %s", got)
		}
		shell.must(t, "for f in f g e/a; do holds $f theirs mine; done; holds log theirs")
	})
	t.Run("what one run left running cannot reach the next", func(t *testing.T) {
		t.Parallel()
		shell := cluster.newShell(t)
		shell.must(t, "mkfifo $T/go $T/done; (read _ < $T/go; echo stale > $PWD/h || true; echo > $T/done) > /dev/null 2>&1 &", "--server", "sh")
		shell.must(t, "echo > $T/go; read _ < $T/done; test ! -e h")
	})
}

func TestARunPassesOnVariablesThatAShellCannotName(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	got := s.start(t, "env", "app.profile=test", "INPUT_DRY-RUN=true", "mews", "run", "-C", s.dir, "--", "printenv", "app.profile", "INPUT_DRY-RUN", "PWD")
	if got.code != exitDone || !strings.HasPrefix(got.stdout, "test\ntrue\n") || !strings.HasSuffix(got.stdout, "/"+s.dir+"\n") {
		t.Fatalf("got %s", got)
	}
}

func TestARunIsNotRuledByTheCallersBash(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	got := s.start(t, "env", "BASH_FUNC_cd%%=() { false; }", "BASH_FUNC_my-fn%%=() { :; }", "SHELLOPTS=pipefail",
		"mews", "run", "-C", s.dir, "--", "printenv", "SHELLOPTS", "BASH_FUNC_my-fn%%")
	if got.code != exitDone || !strings.HasPrefix(got.stdout, "pipefail\n() { :; }\n") || strings.Contains(got.stderr, "bash") {
		t.Fatalf("got %s", got)
	}
}

func TestARunTakesNoProgramForAnAssignment(t *testing.T) {
	t.Parallel()
	s := startForRuns(t).newShell(t)
	s.must(t, `printf '#!/bin/sh\necho ran "$@"\n' > a=b; chmod +x a=b`)
	got := s.start(t, "env", "app.profile=test", "SHELLOPTS=pipefail", "mews", "run", "-C", s.dir, "--", "./a=b", "echo", "oops")
	if got.code != exitDone || !strings.HasPrefix(got.stdout, "ran echo oops\n") {
		t.Fatalf("got %s", got)
	}
}

// To "test -e", a request that failed is a file that is missing. The script goes on, and exits with 0.
func TestARunThatWasRefusedAnAnswerDoesNotCommit(t *testing.T) {
	cluster := startForRuns(t)
	shell := cluster.newShell(t)
	got := shell.run(t, "cd d/sub; "+cluster.whileStopped("test -e c || gone=yes")+
		"; until mews peek $D/f; do :; done; echo $gone > $MEWS_ROOT/$D/g", "--timeout", "3s")
	if got.code != exitError || !strings.Contains(got.stderr, "the work is kept") {
		t.Errorf("want an error, got %s", got)
	}
	shell.must(t, "holds g 1")

	got = shell.run(t, "git status; "+cluster.whileStopped("git ls-files --error-unmatch d/a || gone=yes")+
		"; until mews peek $D/f; do :; done; echo $gone > g", "--timeout", "3s")
	if got.code != exitError || !strings.Contains(got.stderr, "the work is kept") {
		t.Errorf("want an error after git's, got %s", got)
	}
}
