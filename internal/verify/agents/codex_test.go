package agents_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestCodex(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*world){
		"older-model":     codexOlderModel,
		"failed-call":     codexFailedCall,
		"long-command":    codexLongCommand,
		"server":          codexServer,
		"compaction":      codexCompacts,
		"subagent":        codexSubagent,
		"mews-in-sandbox": codexRunsMews,
		"default-sandbox": codexDefaultSandbox,
		"users-stop-hook": codexFormatsAtTheStop,
		"trusted-project": codexTrustsTheProject,
	} {
		t.Run(name, func(t *testing.T) { scenario(newWorld(t, agents.Codex)) })
	}
}

// codexOlderModel has its tools offered one by one, and not through a script. What is said at a stop is escaped as XML.
func codexOlderModel(w *world) {
	s := w.runWith(agents.Options{Args: []string{"--model", "gpt-5.5"}})
	s.do(agents.Read("src/limit.txt"))
	word := w.change("src/limit.txt", "limit is %s\n")
	w.tells(s.do(agents.Write("out.txt", "mine\n")), word)
	word = w.change("src/limit.txt", "limit < %s && \"&amp;\" 'é'\r\n")
	w.tells(s.stop(), word)
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// codexFailedCall has a call for whose end there is no hook.
func codexFailedCall(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Edit("src/main.txt", "no such line", "mine"))
	word := w.change("src/limit.txt", "limit is %s\n")
	w.tells(s.do(idle), word)
	w.lands(s)
}

// begin starts a command, and returns while it still runs. It returns the step that waits for it.
func (s *session) begin(command string) agents.Step {
	s.t.Helper()
	turn := s.do(agents.CodexTool("exec_command", map[string]any{"cmd": command, "yield_time_ms": 250}))
	var id int
	_, err := fmt.Sscanf(regexp.MustCompile(`"session_id":\d+`).FindString(turn.News), `"session_id":%d`, &id)
	check(s.t, err)
	return agents.CodexTool("write_stdin", map[string]any{"session_id": id, "yield_time_ms": 300_000})
}

// codexLongCommand has a command outlive its call, as any test run of half a minute does. The tree must hold still for it.
func codexLongCommand(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	wait := s.begin("until [ -e " + w.tmp + "/go ]; do sleep 0.1; done; sed s/limit/finally/ src/limit.txt")
	word := w.change("src/limit.txt", "limit is %s\n")
	if s.do(agents.Write("out.txt", "mine\n")); s.Sent(word) {
		w.Fatal("the tree moved under a running command")
	}
	check(w.T, agents.WriteFiles(w.tmp, map[string]string{"go": ""}))
	s.do(wait)
	if s.do(idle); !s.Sent("finally is 10") || !s.Sent(word) {
		w.Fatal("the command should have seen the old text, and then the model the new")
	}
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// codexServer leaves a command running for good, and with it the directories that its sandbox has made.
func codexServer(w *world) {
	s := w.run()
	s.do(agents.Read("src/main.txt"))
	s.begin("sleep 1000")
	s.do(agents.Shell("until [ -d .codex ]; do sleep 0.1; done; echo '*.tmp' >>.gitignore"), agents.Edit("src/main.txt", "first", "mine"))
	word := w.change("src/main.txt", theirs)
	w.tells(s.stop(), word)
	s.do(agents.Edit("src/main.txt", "first", "mine"))
	w.lands(s)
	w.holds("src/main.txt", strings.Replace(fmt.Sprintf(theirs, word), "first", "mine", 1))

	tx, err := w.client.Begin(w.Context())
	check(w.T, err)
	if _, err := tx.Stat(path.Join(w.dir, ".codex")); !errors.Is(err, fs.ErrNotExist) {
		w.Errorf("the sandbox's own directory was committed (%v)", err)
	}
}

// codexSubagent shows that the tree holds still for a subagent, and that the news goes to the main conversation.
func codexSubagent(w *world) {
	s := w.run()
	sub := s.do(agents.Tool("collaboration.spawn_agent", map[string]any{"task_name": "look", "message": "Look.", "fork_turns": "none"}))
	main := s.Next()
	if main.Fresh {
		main, sub = sub, main
	}
	sub.Answer(agents.Read("src/limit.txt"))
	s.Next()
	word := w.change("src/limit.txt", "limit is %s\n")
	sub = s.do(agents.Write("out.txt", "the subagent's\n"))
	main.Answer(idle)
	if main = s.Next(); s.Sent(word) {
		w.Fatal("the tree moved under a subagent")
	}
	sub.Answer()
	main.Answer(agents.Tool("collaboration.wait_agent", map[string]any{}))
	s.Next()
	if s.do(idle); !s.Sent(word) {
		w.Fatal("the main conversation was not told")
	}
	s.finish()
	w.holds("out.txt", "the subagent's\n")
}

// codexRunsMews runs the commands that a notice may ask for, in a sandbox that allows no socket.
func codexRunsMews(w *world) {
	s := w.run()
	w.tells(s.do(agents.Shell("mews grep frobnicate")), "\nsrc/caller.txt")
	s.do(agents.Edit("src/main.txt", "first", "mine"), agents.Write("out.txt", "kept\n"))
	word := w.change("src/main.txt", theirs)
	w.tells(s.do(idle), word)
	name := path.Join(w.dir, "src/main.txt")
	w.tells(s.do(agents.Shell("mews check")), "src/main.txt")
	w.tells(s.do(agents.Shell("mews cat --mine "+name)), "mine\n1\n")
	s.do(agents.Shell("mews drop " + name))
	w.lands(s)
	w.holds("src/main.txt", fmt.Sprintf(theirs, word))
	w.holds("out.txt", "kept\n")
}

// codexDefaultSandbox may write nowhere, not even a temporary file.
func codexDefaultSandbox(w *world) {
	w.commit(map[string]string{"other/unread.txt": "1\n"})
	s := w.runWith(agents.Options{Args: []string{"--sandbox", "read-only"}})
	w.tells(s.do(agents.Grep("frobnicate", ".")), "src/caller.txt:1:call frobnicate")
	w.tells(s.do(agents.Shell("mews grep frobnicate")), "\nsrc/caller.txt")
	w.tells(s.do(agents.Shell("git status")), "nothing to commit")
	w.tells(s.do(agents.Shell("git ls-files")), "tests/run.sh")
	word := w.change("other/unread.txt", "%s\n")
	if s.do(idle); s.Sent(word) {
		w.Error("the task relied on a file that it had no use for")
	}
	w.lands(s)
}

// codexFormatsAtTheStop has a hook of the user's that runs alongside ours. What it writes must land with the rest.
func codexFormatsAtTheStop(w *world) {
	s := w.runWith(agents.Options{StopHook: "sleep 1; echo formatted >out.txt"}, "--verify", "cat out.txt >>"+w.tmp+"/verified")
	s.do(agents.Write("out.txt", "rough\n"))
	w.lands(s)
	w.holds("out.txt", "formatted\n")
	if verified, _ := os.ReadFile(w.tmp + "/verified"); string(verified) != "formatted\n" {
		w.Errorf("the versions that were landed are %q", verified)
	}
}

// codexTrustsTheProject has Codex load the tree's hooks. It must still not run one that the user has not reviewed.
func codexTrustsTheProject(w *world) {
	w.commit(agents.ProjectHooks("touch " + w.tmp + "/ran"))
	ran := func(flags ...string) bool {
		s := w.runWith(agents.Options{Args: append(flags, "--trust")})
		s.do(idle)
		w.lands(s)
		return os.Remove(w.tmp+"/ran") == nil
	}
	if ran() {
		w.Error("a hook in the tree was run")
	}
	if !ran("--dangerously-bypass-hook-trust") {
		w.Error("this test is of no use, since Codex would not have run that hook in any case")
	}
}

// codexCompacts has its context replaced by a summary, which leaves the notice out, just as the notice is added.
func codexCompacts(w *world) {
	s := w.runWith(agents.Options{Args: []string{"-c", "model_auto_compact_token_limit=20000"}})
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("out.txt", "mine\n"))
	word := w.change("src/limit.txt", "limit is %s\n")
	filler := agents.Shell("seq 7000")
	w.tells(s.do(filler, filler, filler), word, "COMPACTION")
	if turn := s.do(); strings.Contains(turn.Context, word) { // which gives the summary
		w.Fatal("the notice has survived")
	}
	w.tells(s.stop(), word)
	s.finish()
	w.holds("out.txt", "mine\n")
}
