package repair_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func agentStage(t *testing.T) *stage {
	nodetest.NeedFUSE(t)
	s := newStage(t, nodetest.Start(t, nodetest.Options{}).Client())
	s.mount.Agent = true
	return s
}

func TestAWriteThatIsRefusedDuringVerifyingIsTold(t *testing.T) {
	s := agentStage(t)
	s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
	finish := s.leaveRunning(":", `sh -c "echo late > a"`)
	s.task.Finished("job")
	s.call("echo mine > b")
	s.task.Verify, s.task.Run = "check", func(context.Context, string) (string, bool, error) {
		_ = finish()
		return "", true, nil
	}
	s.told(s.task.Land, "a write to a was refused")
	if s.task.Finish(s.Context()) == nil {
		s.Fatal("it has landed, and the model has not heard")
	}
	s.treeHolds("b", "1\n")
}

// watch starts a program that has a watch on the tree, and returns what ends it.
func (s *stage) watch(env ...string) (stop func()) {
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	s.must(err)
	_, err = unix.InotifyAddWatch(events, s.dir, unix.IN_ALL_EVENTS)
	s.must(err)
	daemon := exec.Command("sh", "-c", `sh -c "echo; read _"; true`)
	daemon.Env, daemon.ExtraFiles = append([]string{}, env...), []*os.File{os.NewFile(uintptr(events), "events")}
	daemon.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	in, _ := daemon.StdinPipe()
	out, _ := daemon.StdoutPipe()
	s.must(daemon.Start())
	s.must(daemon.ExtraFiles[0].Close())
	_, _ = out.Read(make([]byte, 1))
	stop = func() { _, _ = in.Close(), daemon.Wait() }
	s.Cleanup(stop)
	return stop
}

func TestAProgramThatWatchesTheTreeIsNamedAfterARetry(t *testing.T) {
	s := agentStage(t)
	s.verifyWith("true")
	s.call("cat a; echo mine > b")
	stop := s.watch("MEWS_ROOT=" + s.mount.Dir())
	s.theyWrite("a", "2\n")
	s.hears("+2", `("sh -c echo; read _") watches the tree`)
	s.task.Heard(s.told(s.task.Land, "watches the tree", "stop it"))
	s.treeHolds("b", "1\n")
	stop()
	s.lands()
	s.treeHolds("b", "mine\n")
}

func TestAWatcherThatNoRunHasStartedHoldsTheWorkUp(t *testing.T) {
	s := agentStage(t)
	s.verifyWith("true")
	s.call("cat a; echo mine > b")
	stop := s.watch()
	s.theyWrite("a", "2\n")
	s.hears("+2")
	s.task.Heard(s.told(s.task.Land, "watches the tree", "--server"))
	s.treeHolds("b", "1\n")
	stop()
	s.lands()
}

func TestAWatcherThatTheUserHasNamedDoesNot(t *testing.T) {
	s := agentStage(t)
	s.verifyWith("true")
	s.mount.IsServer = func(mount.Process) bool { return true }
	s.call("cat a; echo mine > b")
	s.watch()
	s.theyWrite("a", "2\n")
	s.hears("+2")
	s.lands()
	s.treeHolds("b", "mine\n")
}

func TestAWatcherMissesWhatIsTakenBack(t *testing.T) {
	s := agentStage(t)
	s.call("echo mine > b")
	s.watch()
	s.verifyWith("echo 2 > a; false")
	s.task.Heard(s.told(s.task.Land, "fails on the tree"))
	s.verifyWith("true")
	s.told(s.task.Land, "watches the tree")
	s.treeHolds("b", "1\n")
}

func TestAWatcherMissesAnAppend(t *testing.T) {
	s := agentStage(t)
	s.verifyWith("true")
	s.call("echo mine > b")
	stop := s.watch()
	tx, err := s.client.Resume(s.Context(), s.state, s.mount.Txn().ID())
	s.must(err)
	s.must(tx.Append(s.top+"/a", []byte("2\n")))
	s.must(tx.Close())
	s.call("until grep -q 2 a; do sleep 0.01; done")
	s.task.Heard(s.told(s.task.Land, "watches the tree"))
	s.treeHolds("a", "1\n")
	stop()
	s.lands()
	s.treeHolds("a", "1\n2\n")
}

// leaveJob has a call change one file, and leave a job that will change another once it has done the first part.
func (s *stage) leaveJob(first string) {
	s.call("echo mine > b")
	s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
	job := s.shell("echo; " + first + "; echo mine > a")
	job.SysProcAttr = &unix.SysProcAttr{Setsid: true}
	_, _ = job.StdinPipe()
	out, _ := job.StdoutPipe()
	job.Args = append([]string{"sh", "-c", `"$@"; true`, "sh"}, job.Args...) // since the mount passes over its own children
	s.must(job.Start())
	s.Cleanup(func() { _, _ = unix.Kill(-job.Process.Pid, unix.SIGKILL), job.Wait() })
	_, _ = out.Read(make([]byte, 1))
	s.task.Finished("job")
}

func TestAJobThatComputesIsNotTakenForAServer(t *testing.T) {
	s := agentStage(t)
	s.leaveJob("while :; do :; done")
	s.task.Heard(s.told(s.task.Land, "is still at work"))
	s.treeHolds("b", "1\n")
	s.lands() // the model is asked only once
	s.treeHolds("b", "mine\n")
}

func TestAJobThatWaitsIsNotTakenForAServer(t *testing.T) {
	s := agentStage(t)
	s.leaveJob("read _")
	s.task.Heard(s.told(s.task.Land, "is still at work"))
	s.treeHolds("b", "1\n")
	s.lands()
}

func TestAnIdleServerCostsNoTurn(t *testing.T) {
	s := agentStage(t)
	s.leaveJob(`exec > /dev/null; perl -MIO::Socket::INET -e '$s = IO::Socket::INET->new(LocalAddr => "127.0.0.1", Listen => 1); mkdir $ARGV[0]; $s->accept' ` + s.state + "/up")
	for _, err := os.Stat(s.state + "/up"); err != nil; _, err = os.Stat(s.state + "/up") {
		time.Sleep(10 * time.Millisecond)
	}
	s.lands()
	s.treeHolds("b", "mine\n")
}

func TestWhatACallHasStagedIsOnDiskWhenItEnds(t *testing.T) {
	s := agentStage(t)
	s.call("for i in 1 2 3 4; do head -c 30000 /dev/urandom > work$i; done")
	journals, _ := filepath.Glob(s.state + "/*.txn")
	file, err := os.Open(journals[0])
	s.must(err)
	defer file.Close()
	var pages unix.Cachestat_t
	nodetest.Need(t, "a kernel that tells which pages are on disk", unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0))
	if pages.Dirty > 2 { // which what follows a sync may take up
		t.Errorf("%d pages of the journal are not on disk", pages.Dirty)
	}
}

func TestAFileThatWasSearchedTooIsNotLeftToCat(t *testing.T) {
	s := agentStage(t)
	s.must(s.mount.Txn().Grep(s.top, client.Query{Pattern: "line"}, func(client.Match) error { return nil }))
	s.call("echo mine > b")
	s.theyWrite("b", tooLong)
	s.hears("is not shown here. Run `mews retry --show`")
}

// The job writes once between two stops, and never while one of them is waiting.
func TestASlowJobIsNotTakenForAServer(t *testing.T) {
	s := agentStage(t)
	s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
	job := s.shell("for f in x y z; do echo new > $f; echo; read _; done")
	in, _ := job.StdinPipe()
	out, _ := job.StdoutPipe()
	s.must(job.Start())
	defer func() { _, _ = in.Close(), job.Wait() }()
	_, _ = out.Read(make([]byte, 1))
	s.task.Finished("job")
	s.task.Heard(s.told(s.task.Land, "is still running"))
	_, _ = in.Write([]byte("\n"))
	_, _ = out.Read(make([]byte, 1))
	s.told(s.task.Land, "was still changing the tree")
	if s.task.Finish(s.Context()) == nil {
		s.Fatal("it has landed")
	}
	s.treeHolds("x", "")
}

// orphaning starts a job that reads a. When told to, it starts a child in a session of its own, and exits. Only then does that child write b.
func (s *stage) orphaning() (wrote func() bool) {
	outside := s.TempDir()
	s.must(cmp.Or(unix.Mkfifo(outside+"/go", 0o600), unix.Mkfifo(outside+"/done", 0o600), os.WriteFile(outside+"/job", []byte(`
		old=$(cat a); echo; exec >&- 2>&-; read _ <$1/go
		setsid env -i sh -c 'while grep -q "^PPid:.$2$" /proc/$$/status; do sleep 0.01; done; sh -c "echo $0 >b"; echo $? >$1/done' "$old" $1 $$ &`), 0o600)))
	s.call(fmt.Sprintf("(sh %s/job %[1]s 2>&- &) | cat", outside))
	return func() bool {
		s.must(os.WriteFile(outside+"/go", []byte("\n"), 0))
		status, err := os.ReadFile(outside + "/done")
		s.must(err)
		return string(status) == "0\n"
	}
}

func TestAnOrphanOfAFencedJobIsFenced(t *testing.T) {
	t.Run("after-a-retry", func(t *testing.T) {
		s := agentStage(t)
		wrote := s.orphaning()
		s.theyWrite("a", "2\n")
		if s.hears("+2"); wrote() {
			s.Fatal("it wrote what it had read before")
		}
		if !s.orphaning()() {
			s.Fatal("the orphan of a later call may not write")
		}
	})
	t.Run("while-verifying", func(t *testing.T) {
		s := agentStage(t)
		wrote := s.orphaning()
		if s.must(s.mount.Provisionally()); wrote() {
			s.Fatal("it wrote")
		}
	})
}

func TestWhatHasLandedStaysInTheTreeWhenItIsMovedUnderARule(t *testing.T) {
	s := agentStage(t)
	s.call("echo 'tests/**/*.log' > .gitignore; mkdir tests fixtures; echo 1 > fixtures/a.log")
	s.lands()
	s.call("mv fixtures tests/")
	s.lands()
	s.treeHolds("tests/fixtures/a.log", "1\n")
}
