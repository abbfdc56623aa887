package repair_test

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/client"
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

func TestAProgramThatWatchesTheTreeIsNamedAfterARetry(t *testing.T) {
	s := agentStage(t)
	s.verifyWith("true")
	s.call("cat a")
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	s.must(err)
	_, err = unix.InotifyAddWatch(events, s.dir, unix.IN_ALL_EVENTS)
	s.must(err)
	daemon := exec.Command("sh", "-c", `sh -c "echo; read _"; true`)
	daemon.Env, daemon.ExtraFiles = []string{"MEWS_ROOT=" + s.mount.Dir()}, []*os.File{os.NewFile(uintptr(events), "events")}
	in, _ := daemon.StdinPipe()
	out, _ := daemon.StdoutPipe()
	s.must(daemon.Start())
	_, _ = out.Read(make([]byte, 1))
	defer func() { _, _, _ = in.Close(), daemon.Wait(), daemon.ExtraFiles[0].Close() }()
	s.theyWrite("a", "2\n")
	s.hears("+2", `("sh -c echo; read _") watches the tree`)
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
