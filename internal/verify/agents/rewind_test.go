package agents_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestAConversationThatIsRewound goes back to before its second prompt, so that the model has only the text that it read at the first.
func TestAConversationThatIsRewound(t *testing.T) {
	t.Parallel()
	for _, cli := range agents.All {
		for name, scenario := range map[string]func(*world){"past-a-change": rewoundPastAChange, "past-nothing": rewoundPastNothing} {
			t.Run(cli.Name+"/"+name, func(t *testing.T) {
				t.Parallel()
				// At a terminal Gemini CLI lists the top of the tree, where other tests would keep making their projects.
				scenario(newWorldOn(t, cli, nodetest.Start(t, nodetest.Options{}).Addrs()))
			})
		}
	}
}

func rewoundPastAChange(w *world) {
	var word string
	opts := w.rewound(func() { word = w.change("src/limit.txt", "%s\n") })
	for range 2 { // a refusal is not forgotten
		s := w.launch(opts)
		for turn := s.Next(); turn != nil; turn = s.Stop() {
			if strings.Contains(turn.Context, word) {
				w.Fatal("the conversation was not rewound")
			} else if s.Do(agents.Shell("echo limit is 11 >src/limit.txt")) == nil {
				break
			}
		}
		err := s.Wait()
		if w.holds("src/limit.txt", word+"\n"); err == nil || !strings.Contains(s.Output(), "rewound") {
			w.Fatalf("it ended with %v, and printed:\n%s", err, s.Output())
		}
		w.awaitEnd(s)
		opts = w.resuming(opts.Home)
	}

	s := w.runWith(opts, "--resume-anyway")
	if s.do(idle); !s.Sent("Read each file again") {
		w.Fatal("the model was not warned")
	}
	s.finish()
	w.awaitEnd(s)
	s = w.runWith(opts) // the user need insist only once
	s.do(agents.Write("out.txt", "mine\n"))
	s.finish()
	w.holds("out.txt", "mine\n")
}

func rewoundPastNothing(w *world) {
	s := w.runWith(w.rewound(func() {}))
	if s.Sent("Understood") || !s.Sent("limit is 10") {
		w.Fatal("the conversation was not rewound to its second prompt")
	}
	s.do(agents.Shell("echo limit is 11 >src/limit.txt"))
	s.finish()
	w.holds("src/limit.txt", "limit is 11\n")
}

// launch starts a run whose model may never be asked.
func (w *world) launch(opts agents.Options) *session {
	opts = w.options(opts)
	opts.Bin = bin
	s, err := agents.Start(w.Context(), opts)
	check(w.T, err)
	w.Cleanup(func() {
		if _ = s.Wait(); w.Failed() {
			w.Logf("a run printed:\n%s", s.Output())
		}
	})
	return &session{s, w.T}
}

// rewound makes a conversation of two runs, takes the second back as that agent's user would, and returns the options that go on from there.
func (w *world) rewound(between func()) agents.Options {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Shell("cat src/limit.txt"))
	s.finish()
	w.awaitEnd(s)
	opts := w.resuming(home)
	var last []string
	if w.cli == agents.Claude {
		last = w.lastMatch(home+"/.claude/projects/*/*.jsonl", `"type":"assistant".*"uuid":"([^"]+)".*"sessionId":"([^"]+)"`)
	}
	between()
	s = w.runWith(opts)
	s.do(agents.Shell("echo Understood"))
	s.finish()
	w.awaitEnd(s)

	switch w.cli {
	case agents.Claude:
		opts.Command = func(usual []string) []string {
			return append(usual[:1], "--permission-mode", "acceptEdits", "--resume", last[2], "--resume-session-at", last[1], "-p", "Again.")
		}
	case agents.Codex:
		w.revertCodex(home)
	case agents.Gemini:
		w.rewindGemini(home)
	case agents.Opencode:
		w.revertOpencode(home)
	}
	return opts
}

// lastMatch is the last in the files that match a pattern.
func (w *world) lastMatch(pattern, expression string) (match []string) {
	names, _ := filepath.Glob(pattern)
	for _, name := range names {
		text, err := os.ReadFile(name)
		check(w.T, err)
		for _, match = range regexp.MustCompile(expression).FindAllStringSubmatch(string(text), -1) {
		}
	}
	if match == nil {
		w.Fatalf("nothing in %s matches %s", pattern, expression)
	}
	return match
}

// revertCodex asks its server, as its terminal does.
func (w *world) revertCodex(home string) {
	rollouts := home + "/.codex/sessions/*/*/*/*.jsonl"
	thread, turn := w.lastMatch(rollouts, `"session_meta".*?"id":"([^"]+)"`)[1], w.lastMatch(rollouts, `"task_started".*?"turn_id":"([^"]+)"`)[1]
	server := exec.CommandContext(w.Context(), filepath.Join(bin, "codex"), "app-server")
	server.Dir, server.Env = home, append(agents.DeadProxies(), "HOME="+home, "PATH="+os.Getenv("PATH"), "SCRIPTED_KEY=dummy")
	in, err := server.StdinPipe()
	check(w.T, err)
	out, err := server.StdoutPipe()
	check(w.T, err)
	check(w.T, server.Start())
	replies := json.NewDecoder(bufio.NewReader(out))
	for i, request := range []string{
		`"initialize", "params": {"clientInfo": {"name": "test", "version": "1"}, "capabilities": {"experimentalApi": true}}`,
		fmt.Sprintf(`"thread/resume", "params": {"threadId": %q}`, thread),
		fmt.Sprintf(`"thread/revert", "params": {"threadId": %q, "beforeTurnId": %q}`, thread, turn),
	} {
		_, err := fmt.Fprintf(in, `{"id": %d, "method": %s}`+"\n", i+1, request)
		check(w.T, err)
		var reply struct {
			ID    int
			Error any
		}
		for reply.ID != i+1 {
			check(w.T, replies.Decode(&reply))
		}
		if reply.Error != nil {
			w.Fatalf("%s: %v", request, reply.Error)
		}
	}
	check(w.T, in.Close())
	check(w.T, server.Wait())
}

// geminiAtTerminal resumes the last conversation, and returns a function that presses keys.
func (w *world) geminiAtTerminal(home string) (*session, func(keys string, done func() bool)) {
	keys := filepath.Join(w.tmp, "keys")
	check(w.T, syscall.Mkfifo(keys, 0o600))
	keyboard, err := os.OpenFile(keys, os.O_RDWR, 0)
	check(w.T, err)
	w.Cleanup(func() { keyboard.Close() })
	const atTerminal = `exec script -qefc "stty rows 50 cols 120; exec ${*@Q}" /dev/null <"$0"`
	s := w.launch(agents.Options{Home: home, Wrap: []string{"bash", "-c", atTerminal, keys}, Env: []string{"TERM=xterm"}, Command: func(usual []string) []string {
		return append(usual[:1], "--yolo", "-m", "gemini-2.5-pro", "--resume", "latest")
	}})
	// A screen is drawn a moment before it takes keys, so each is pressed until it has had its effect.
	return s, func(keys string, done func() bool) {
		var pressed time.Time
		w.waitFor(fmt.Sprintf("the effect of %q", keys), func() bool {
			if done() {
				return true
			} else if time.Since(pressed) > 5*time.Second {
				_, err := keyboard.WriteString(keys)
				check(w.T, err)
				pressed = time.Now()
			}
			return false
		})
	}
}

func (s *session) shows(text string) func() bool {
	return func() bool { return strings.Contains(s.Output(), text) }
}

func (w *world) rewindGemini(home string) {
	s, press := w.geminiAtTerminal(home)
	w.waitFor("the conversation", s.shows("Understood"))
	press("\x15/rewind", s.shows("Jump back"))
	press("\r", s.shows("Stay at current"))
	press("\x1b[A", func() bool { return regexp.MustCompile(`●[^\n]*Again`).MatchString(s.Output()) })
	press("\r", s.shows("Confirm Rewind"))
	drawn := strings.Count(s.Output(), "limit is 10")
	press("\r", func() bool { return strings.Count(s.Output(), "limit is 10") > drawn }) // what is left is drawn afresh
	check(w.T, s.Signal(syscall.SIGTERM))
	w.awaitEnd(s)
}

func (w *world) onlySession(ask func(method, path, body string) []byte) string {
	var sessions []struct{ ID string }
	check(w.T, json.Unmarshal(ask("GET", "/session", ""), &sessions))
	return sessions[0].ID
}

func (w *world) revertOpencode(home string) {
	s, ask := w.serveOpencode(agents.Options{Home: home})
	id := w.onlySession(ask)
	var messages []struct{ Info struct{ ID, Role string } }
	check(w.T, json.Unmarshal(ask("GET", "/session/"+id+"/message", ""), &messages))
	var prompt string
	for _, m := range messages {
		if m.Info.Role == "user" {
			prompt = m.Info.ID
		}
	}
	ask("POST", "/session/"+id+"/revert", fmt.Sprintf(`{"messageID": %q}`, prompt))
	check(w.T, s.Signal(syscall.SIGTERM))
	w.awaitEnd(s)
}

// TestAForkOfCodexIsNotTakenForANewConversation is needed because a fork's own record starts empty.
func TestAForkOfCodexIsNotTakenForANewConversation(t *testing.T) {
	w, home := newWorld(t, agents.Codex), t.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Shell("cat src/limit.txt"))
	s.finish()
	w.awaitEnd(s)
	thread := w.lastMatch(home+"/.codex/sessions/*/*/*/*.jsonl", `"session_meta".*?"id":"([^"]+)"`)[1]
	s = w.launch(agents.Options{Home: home, Command: func(usual []string) []string { return append(usual[:1], "exec", "fork", thread, "Again.") }})
	if s.Next() != nil || !strings.Contains(s.Output(), "is a fork") {
		t.Fatal("it has gone on with no record of what it has read")
	}
}

// TestARewindIsNoticedBehindASummary has the summary written from the old text alone.
func TestARewindIsNoticedBehindASummary(t *testing.T) {
	each(t, []*agents.CLI{agents.Claude, agents.Opencode}, map[string]func(*world){"compact": func(w *world) {
		var word string
		opts := w.rewound(func() { word = w.change("src/limit.txt", "%s\n") })
		if w.cli == agents.Claude {
			opts = w.driven(opts.Home, "", []string{"/compact", "Again."}, opts.Command([]string{""})[3:7]...)
		} else {
			s, ask := w.serveOpencode(agents.Options{Home: opts.Home})
			ask("POST", "/session/"+w.onlySession(ask)+"/summarize", `{"providerID": "anthropic", "modelID": "scripted"}`)
			check(w.T, s.Signal(syscall.SIGTERM))
			w.awaitEnd(s)
		}
		s := w.launch(opts)
		for turn, wrote := s.Next(), false; turn != nil; {
			if wrote || !strings.Contains(turn.News, "Again.") || strings.Contains(turn.News, "create a detailed summary") {
				turn = s.Stop()
			} else {
				turn, wrote = s.Do(agents.Shell("echo limit is 11 >src/limit.txt")), true
			}
		}
		err := s.Wait()
		if w.holds("src/limit.txt", word+"\n"); err == nil || !strings.Contains(s.Output(), "rewound") {
			w.Fatalf("it ended with %v", err)
		}
	}})
}

func TestFilesThatClaudePutsBack(t *testing.T) {
	each(t, []*agents.CLI{agents.Claude}, map[string]func(*world){"undo-no-other": restoresOverARival, "undo-its-own": restoresAlone})
}

// restoring has two prompts, of which the first has changed a file. Then the user has that put back, and leaves.
func (w *world) restoring() *session {
	opts := w.driven(w.TempDir(), "", []string{"One.", "Two.", "restore 1"})
	opts.Env = []string{"CLAUDE_CODE_ENABLE_SDK_FILE_CHECKPOINTING=1"}
	s := w.runWith(opts)
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("src/limit.txt", "mine\n"))
	s.stop()
	return s
}

func restoresOverARival(w *world) {
	s := w.restoring()
	word := w.change("src/limit.txt", "mine\n%s\n")
	w.tells(s.do(idle), word)
	if s.Stop() != nil || s.Wait() == nil || !strings.Contains(s.Output(), "put back its own copy") {
		w.Error("the commit was not refused")
	}
	w.holds("src/limit.txt", "mine\n"+word+"\n")
}

func restoresAlone(w *world) {
	w.restoring().finish()
	w.holds("src/limit.txt", project["src/limit.txt"])
}

// TestAChatThatGeminiHasSavedIsAFork has one that has made no call, and so lacks nothing that the present one has.
func TestAChatThatGeminiHasSavedIsAFork(t *testing.T) {
	w, home := newWorld(t, agents.Gemini), t.TempDir()
	first := w.runWith(agents.Options{Home: home})
	first.do(agents.Shell("echo Understood"))
	first.finish()
	w.awaitEnd(first)
	chats, _ := filepath.Glob(home + "/.gemini/tmp/*/chats")
	check(t, os.WriteFile(filepath.Dir(chats[0])+"/checkpoint-zebra.json", []byte(`{"history": [{"role": "user", "parts": [{"text": "Hello."}]},
		{"role": "user", "parts": [{"text": "limit is 9"}]}, {"role": "model", "parts": [{"text": "Remembered."}]}]}`), 0o600))
	s, press := w.geminiAtTerminal(home)
	w.waitFor("the conversation", s.shows("Understood"))
	press("\x15/chat resume z", s.shows("zebra"))
	press("\r", s.shows("Remembered"))
	press("\x15Go ahead", s.shows("Go ahead"))
	press("\r", func() bool { return s.shows("--resume-anyway")() || s.Sent("Go ahead") })
	if s.Sent("Go ahead") {
		t.Error("the model was asked")
	}
}

func TestAUsersHookIsNotTakenForClaudePuttingFilesBack(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	w.commit(map[string]string{".claude/settings.json": `{"hooks": {"SessionStart": [{"hooks": [{"type": "command", "command": "echo began >>src/main.txt"}]}]}}`})
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Read("src/limit.txt"))
	w.change("src/limit.txt", "%s\n")
	s.do(idle)
	s.finish()
	w.runWith(w.resuming(home)).finish()
	w.holds("src/main.txt", project["src/main.txt"]+"began\nbegan\n")
}
