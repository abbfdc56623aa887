package agents_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// resuming is the options that go on with the last conversation in a home. It returns once the mount point of that is free.
func (w *world) resuming(home string) agents.Options {
	w.awaitPrograms()
	args := map[*agents.CLI]string{
		agents.Claude:   "--continue --permission-mode acceptEdits -p Again.",
		agents.Codex:    "exec resume --last Again.",
		agents.Gemini:   "--yolo -m gemini-2.5-pro --resume latest -p Again.",
		agents.Opencode: "run -m anthropic/scripted --continue Again.",
	}[w.cli]
	return agents.Options{Home: home, Command: func(usual []string) []string { return append(usual[:1], strings.Fields(args)...) }}
}

func TestResumedConversations(t *testing.T) {
	each(t, agents.All, map[string]func(*world){"hears-what-changed": resumedHears, "no-record": resumedWithoutRecord})
}

// resumedHears has the rival change, between two runs, a file that the first has read and one that it has written.
func resumedHears(w *world) {
	w.keepBusy()
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Shell("cat src/limit.txt src/caller.txt; echo mine >out.txt"))
	earlier := w.change("src/caller.txt", "%s\n")
	w.tells(s.do(idle), earlier)
	s.finish()

	read, written := w.change("src/limit.txt", "%s\n"), w.change("out.txt", "mine\n%s\n")
	s = w.runWith(w.resuming(home))
	if !s.Sent("+"+read) || !s.Sent("+"+written) || !s.Sent("+"+earlier) {
		w.Fatal("the first request lacks a change to what the model knows")
	}
	s.do(agents.Shell("echo more >>out.txt"))
	s.finish()
	w.holds("out.txt", "mine\n"+written+"\nmore\n")
}

func resumedWithoutRecord(w *world) {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Read("src/limit.txt"))
	s.finish()
	check(w.T, os.RemoveAll(filepath.Join(w.tmp, "home/conversations")))

	opts := w.options(w.resuming(home))
	opts.Bin = bin
	refused, err := agents.Start(w.Context(), opts)
	check(w.T, err)
	if turn, err := refused.Next(), refused.Wait(); turn != nil || err == nil || !strings.Contains(refused.Output(), "--resume-anyway") {
		w.Fatalf("it should not have started, but ended with %v, and printed:\n%s", err, refused.Output())
	}
	if s = w.runWith(w.resuming(home), "--resume-anyway"); !s.Sent("Read each file again") {
		w.Error("the model was not warned")
	}
	s.do(agents.Write("out.txt", "mine\n"))
	s.finish()
	w.holds("out.txt", "mine\n")
}

// TestResumingAfterTheSnapshotHasExpired does so once with work that was kept, and once with only the reads of work that has landed.
func TestResumingAfterTheSnapshotHasExpired(t *testing.T) {
	t.Parallel()
	cluster, letExpire := nodetest.StartExpiring(t, 3*time.Second, nodetest.Options{Nodes: 1})
	w, home := newWorldOn(t, agents.Claude, cluster.Addrs()), t.TempDir()
	resume := func(changed string) *session {
		word := w.change(changed, "%s\n")
		then, err := w.client.Begin(w.Context())
		letExpire()
		for check(t, err); !errors.Is(err, workspace.Expired); time.Sleep(100 * time.Millisecond) {
			_, err = w.client.At(w.Context(), then.Snapshot()).Stat(w.dir)
		}
		s := w.runWith(w.resuming(home))
		if !s.Sent("+"+word) || s.Sent("src/main.txt: ") || s.Sent("big.txt: ") || s.Sent("after you listed") {
			t.Fatalf("the model should have been told of %s alone", changed)
		}
		return s
	}
	s := w.runWith(agents.Options{Home: home})
	for turn := s.do(agents.Shell("ls src; cat src/*; seq 500000 >big.txt")); turn != nil; turn = s.Next() {
		turn.Fail(http.StatusBadRequest)
	}
	resume("src/limit.txt").finish()
	s = resume("src/caller.txt")
	s.do(agents.Shell("tail -n 1 big.txt >last.txt"))
	s.finish()
	w.holds("last.txt", "500000\n")
}

func TestAResumedConversationHasOnlyItsOwnStamps(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	const id = "0e6f3c1a-5b0d-4c57-9d58-2f4f6f0b7a11"
	w.commit(map[string]string{".gitignore": "*.done\n"})
	once := func(name string) agents.Step {
		return agents.Shell("test -e " + name + ".done || { echo made >>" + name + "; touch " + name + ".done; }")
	}
	resume := func() *session {
		return w.runWith(agents.Options{Home: home, Command: func(usual []string) []string {
			return append(usual[:1], "--permission-mode", "acceptEdits", "--resume", id, "-p", "Again.")
		}})
	}
	s := w.runWith(agents.Options{Home: home, Args: []string{"--session-id", id}})
	w.failsAfter(s, once("mine"))
	w.awaitEnd(s)
	s = resume()
	s.do(once("mine"))
	s.finish()
	w.holds("mine", "made\n")
	w.awaitEnd(s)

	s = w.otherTask()
	w.failsAfter(s, once("theirs"))
	w.awaitEnd(s)
	s = resume()
	s.do(once("theirs"))
	s.finish()
	w.holds("theirs", "made\n")
}

func TestAStampGoesWithWorkThatIsSetAsideAtAResume(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	const id = "7a1d9b52-0c3e-4f86-b2a4-6d5e8c1f9a22"
	w.commit(map[string]string{".gitignore": "done\n"})
	s := w.runWith(agents.Options{Home: home, Args: []string{"--session-id", id}})
	w.failsAfter(s, agents.Shell("echo mine >made; touch done"))
	w.awaitEnd(s)
	w.change("made", "%s\n")
	s = w.runWith(agents.Options{Home: home, Command: func(usual []string) []string {
		return append(usual[:1], "--permission-mode", "acceptEdits", "--allowedTools", "Bash", "--resume", id, "-p", "Again.")
	}})
	s.do(agents.Shell("mews drop " + w.dir + "/made && test -e done && echo yes >dropped"))
	s.finish()
	w.holds("dropped", "yes\n")
	w.awaitEnd(s)

	s = w.otherTask()
	s.do(agents.Shell("test -e done || echo yes >again"))
	s.finish()
	w.holds("again", "yes\n")
}

// TestARunThatIsKilledAsItResumesKeepsTheConversation kills it as soon as the earlier transaction has ended.
func TestARunThatIsKilledAsItResumesKeepsTheConversation(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	s := w.runWith(agents.Options{Home: home})
	w.failsAfter(s, agents.Write("a.txt", "new\n"))
	w.awaitEnd(s)
	id := regexp.MustCompile(`MEWS_TXN=(\w+)`).FindStringSubmatch(s.Output())[1]
	kept, _ := filepath.Glob(w.tmp + "/home/txn/" + id + "*")
	s = w.launch(w.resuming(home))
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); {
		if _, err := os.Stat(kept[0]); err != nil {
			break
		}
	}
	check(t, s.Signal(syscall.SIGKILL))
	w.awaitEnd(s)
	w.runWith(w.resuming(home)).finish()
	w.holds("a.txt", "new\n")
}

func TestAFileThatANoticeHasShownIsReliedOn(t *testing.T) {
	w := newWorld(t, agents.Claude)
	s := w.run()
	s.do(agents.Shell("grep -rn frobnicate src"))
	first := w.change("src/new.txt", "frobnicate\n%s\n")
	w.tells(s.do(idle), first)
	s.do(idle)
	second := w.change("src/new.txt", "frobnicate\n"+first+"\n%s\n")
	w.tells(s.do(idle), second)
	w.lands(s)
}
