package agents_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/verify/agents"
)

// waitFor polls, for as long as a session may take.
func (w *world) waitFor(what string, done func() bool) {
	w.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("gave up waiting for " + what)
		}
	}
}

// awaitEnd waits for all that a run has started, or the next would get another mount point, under which the CLI knows no conversation.
func (w *world) awaitEnd(s *session) {
	for s.Next() != nil {
	}
	w.awaitPrograms()
}

// awaitPrograms is that for runs which have exited.
func (w *world) awaitPrograms() {
	w.waitFor("the run's programs to end", func() bool {
		locks, _ := filepath.Glob(w.tmp + "/home/run/*/lock")
		return len(w.processesWith("MEWS_ROOT")) == 0 && !slices.ContainsFunc(locks, func(name string) bool {
			lock, err := os.Open(name)
			check(w.T, err)
			defer lock.Close()
			defer syscall.Flock(int(lock.Fd()), syscall.LOCK_UN) //nolint:errcheck // a child that another test is starting may have the descriptor too
			return syscall.Flock(int(lock.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil
		})
	})
}

// processesWith returns those in whose environment a variable leads into this world.
func (w *world) processesWith(variable string) (found []mount.Process) {
	for pid := range mount.Processes {
		if strings.HasPrefix((mount.Process{PID: pid}).Getenv(variable), w.tmp+"/") {
			found = append(found, mount.ProcessOf(pid))
		}
	}
	return found
}

// endPrograms is for the end of a test. An agent at a terminal, and a job, are not in the session's
// process group, and one that is still writing to its home would keep that from being removed.
func (w *world) endPrograms() {
	w.waitFor("all programs to end", func() bool {
		for _, p := range w.processesWith("MEWS_ROOT") {
			_ = p.Signal(syscall.SIGKILL) // it may have ended
		}
		return len(w.processesWith("MEWS_HOME")) == 0
	})
}

// failsAfter has the API fail for good after one turn.
func (w *world) failsAfter(s *session, steps ...agents.Step) {
	for turn := s.do(steps...); turn != nil; turn = s.Next() {
		turn.Fail(http.StatusBadRequest)
	}
}

func TestResumingAgainAndAgain(t *testing.T) {
	each(t, agents.All, map[string]func(*world){"killed-failed-landed": func(w *world) {
		home := w.TempDir()
		resume := func() *session {
			word := w.change("src/limit.txt", "%s\n")
			s := w.runWith(w.resuming(home))
			if !s.Sent("+" + word) {
				w.Fatal("the first request lacks a change to what the first run read")
			}
			return s
		}
		s := w.runWith(agents.Options{Home: home})
		s.do(agents.Read("src/limit.txt"), agents.Read("src/caller.txt"))
		early := w.change("src/caller.txt", "%s\n") // so that the record names a transaction that has been retried
		w.tells(s.do(agents.Write("a.txt", "new\n")), early)
		s.do(agents.Shell("rm src/main.txt; mv tests checks"))
		all := s.descendants()
		check(w.T, s.Signal(syscall.SIGKILL))
		for _, p := range all {
			_ = p.Signal(syscall.SIGKILL) // it may have been in the group
		}
		w.awaitEnd(s)

		s = resume()
		w.failsAfter(s, agents.Shell("echo new >b.txt"))
		w.holds("a.txt", "")
		w.awaitEnd(s)
		s = resume()
		s.finish()
		w.holds("a.txt", "new\n")
		w.holds("b.txt", "new\n")
		w.holds("src/main.txt", "")
		w.holds("checks/want.txt", "pass\n")
		w.awaitEnd(s)
		resume().finish()
	}})
}

// failsWithID has a conversation fail with a.txt staged, and returns what resumes it by its ID.
func (w *world) failsWithID() (*session, agents.Options) {
	flags := map[*agents.CLI][2]string{
		agents.Claude:   {"--output-format stream-json --verbose", "--permission-mode acceptEdits --resume ID -p Again."},
		agents.Codex:    {"--json", "exec resume ID Again."},
		agents.Opencode: {"--format json", "run -m anthropic/scripted --session ID Again."},
	}[w.cli]
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home, Args: strings.Fields(flags[0])})
	w.failsAfter(s, agents.Shell("cat tests/want.txt >a.txt"))
	id := regexp.MustCompile(`"(?:session_id|thread_id|sessionID)":"([^"]+)"`).FindStringSubmatch(s.Output())[1]
	return s, agents.Options{Home: home, Command: func(usual []string) []string {
		return append(usual[:1], strings.Fields(strings.Replace(flags[1], "ID", id, 1))...)
	}}
}

// otherTask takes the first mount point that is free.
func (w *world) otherTask() *session {
	opts := w.options(agents.Options{})
	opts.CLI = agents.Claude
	return start(w.T, opts)
}

func (w *world) doesNotStart(opts agents.Options) {
	w.Helper()
	opts = w.options(opts)
	opts.Bin = bin
	s, err := agents.Start(w.Context(), opts)
	check(w.T, err)
	if turn, err := s.Next(), s.Wait(); turn != nil || err == nil {
		w.Fatalf("it should not have started, but ended with %v, and printed:\n%s", err, s.Output())
	}
}

// goesOn resumes the conversation of failsWithID, which a second run may not have at the same time.
func (w *world) goesOn(opts agents.Options, moved bool) {
	word := w.change("tests/want.txt", "%s\n")
	s := w.runWith(opts)
	if !s.Sent("+"+word) || s.Sent("the tree is now at") != moved {
		w.Error("the model was not told what has changed")
	}
	s.do(agents.Shell("cat a.txt >b.txt"), agents.Write("c.txt", "new\n"))
	if w.cli != agents.Opencode { // which would first add its prompt to the conversation that is going on
		w.doesNotStart(opts)
	}
	s.finish()
	w.holds("b.txt", "pass\n")
	w.holds("c.txt", "new\n")
}

// TestResumingAmongOtherTasks is about the mount point, which a model remembers, and to which Codex and opencode go back.
func TestResumingAmongOtherTasks(t *testing.T) {
	each(t, []*agents.CLI{agents.Claude, agents.Codex, agents.Opencode}, map[string]func(*world){
		"its-own-is-free": func(w *world) {
			other := w.otherTask()
			s, opts := w.failsWithID()
			other.finish()
			w.awaitEnd(s)
			w.goesOn(opts, false)
		},
		"its-own-is-taken": func(w *world) {
			s, opts := w.failsWithID()
			w.awaitEnd(s)
			other := w.otherTask()
			if w.cli == agents.Opencode {
				w.doesNotStart(opts)
				other.finish()
				w.awaitEnd(other)
			}
			w.goesOn(opts, w.cli != agents.Opencode)
		},
	})
}

// serveOpencode starts its server, and returns a function that calls that.
func (w *world) serveOpencode(opts agents.Options) (*session, func(method, path, body string) []byte) {
	opts.Command = func(usual []string) []string { return append(usual[:1], "serve", "--port", "0") }
	s := w.launch(opts)
	var address string
	w.waitFor("the server", func() bool {
		address = regexp.MustCompile(`http://127.0.0.1:\d+\n`).FindString(s.Output())
		return address != ""
	})
	return s, func(method, path, body string) []byte {
		request, err := http.NewRequestWithContext(w.Context(), method, strings.TrimSpace(address)+path, strings.NewReader(body))
		check(w.T, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		if err != nil { // as when opencode is stopped at a prompt
			return nil
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body) // likewise
		return reply
	}
}

// TestOpencodeTurnsToAnEarlierConversation uses its server, as its terminal does, to prompt a new session and then an old one.
func TestOpencodeTurnsToAnEarlierConversation(t *testing.T) {
	w := newWorld(t, agents.Opencode)
	first, opts := w.failsWithID()
	w.awaitEnd(first)
	earlier := opts.Command([]string{""})[5]
	word := w.change("tests/want.txt", "%s\n")

	s, send := w.serveOpencode(opts)
	ask := func(method, path, body string) (reply map[string]any) {
		_ = json.Unmarshal(send(method, path, body), &reply) // a prompt has none
		return reply
	}
	const prompt = `{"model": {"providerID": "anthropic", "modelID": "scripted"}, "parts": [{"type": "text", "text": "Go on."}]}`
	turnTo := func(id string) *agents.Turn {
		w.waitFor("opencode to be idle", func() bool { return len(ask("GET", "/session/status", "")) == 0 })
		ask("POST", "/session/"+id+"/prompt_async", prompt)
		return s.Next()
	}
	newer := fmt.Sprint(ask("POST", "/session", "{}")["id"])
	for _, id := range []string{newer, earlier, newer} {
		turn := turnTo(id)
		if turn == nil || id == earlier && !strings.Contains(turn.Context, "+"+word) {
			t.Fatalf("the model was not told of a change to what it had read; the run printed:\n%s", s.Output())
		}
		turn.Answer()
	}

	// The earlier one was left with work staged, and the tree has moved since. That work must still be found through the newer.
	if turnTo(earlier) != nil {
		t.Fatal("a conversation has gone on with no record")
	}
	w.awaitEnd(s)
	w.runWith(agents.Options{Home: opts.Home, Args: []string{"--session", newer}}).finish()
	w.holds("a.txt", "pass\n")
}

func TestAResumedModelIsToldWhereItsStashIs(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	s := w.runWith(agents.Options{Home: home})
	w.failsAfter(s, agents.Shell("echo new >src/limit.txt; git stash"))
	archive := regexp.MustCompile(`\S+\.tar`).FindString(s.Output())
	w.awaitEnd(s)
	if s = w.runWith(w.resuming(home)); archive == "" || !s.Sent(archive) {
		t.Fatalf("the model was not told of %q", archive)
	}
	w.tells(s.do(agents.Shell("tar -tf "+archive)), "src/limit.txt")
}

func TestKeptWorkLandsWhenItIsResumedWithNoRepair(t *testing.T) {
	w, home := newWorld(t, agents.Claude), t.TempDir()
	w.failsAfter(w.runWith(agents.Options{Home: home}, "--no-repair"), agents.Write("a.txt", "new\n"))
	s := w.runWith(w.resuming(home), "--no-repair")
	s.do(agents.Write("b.txt", "new\n"))
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

// driver stands for a program that drives Claude Code through its standard input, as an SDK does. It sends each prompt once
// the last has its result. If it is given a file, it has a stop hook, which objects once, after that file has been made.
const driver = `
const [prompts, gate, ...command] = process.argv.slice(1), todo = JSON.parse(prompts);
const child = require("child_process").spawn(command[0], command.slice(1), {stdio: ["pipe", "pipe", "inherit"]});
const send = (message) => child.stdin.write(JSON.stringify(message) + "\n");
const id = (n) => "0b0b0b0b-1111-4222-8333-" + String(n).padStart(12, "0");
let sent = 0;
const next = () => {
	if (!todo.length) return child.stdin.end();
	const content = todo.shift(), [, restore] = /^restore (\d+)/.exec(content) ?? [];
	if (restore) return send({type: "control_request", request_id: "restore", request: {subtype: "rewind_files", user_message_id: id(restore)}});
	send({type: "user", message: {role: "user", content}, ...(process.env.CLAUDE_CODE_ENABLE_SDK_FILE_CHECKPOINTING && {uuid: id(++sent)})});
};
send({type: "control_request", request_id: "1", request: {subtype: "initialize", hooks: gate ? {Stop: [{hookCallbackIds: ["stop"]}]} : {}}});
next();
let asked = 0;
require("readline").createInterface({input: child.stdout}).on("line", async (line) => {
	const {type, request, request_id, response: reply} = JSON.parse(line);
	if (type === "result" || reply?.request_id === "restore") next();
	if (request?.subtype !== "hook_callback") return;
	while (!require("fs").existsSync(gate)) await new Promise((resolve) => setTimeout(resolve, 20));
	const response = asked++ ? {} : {decision: "block", reason: "b.txt is not done"};
	send({type: "control_response", response: {subtype: "success", request_id, response}});
});
process.on("SIGTERM", () => {});
child.on("exit", (code) => process.exit(code ?? 1));
`

func (w *world) driven(home, gate string, prompts []string, args ...string) agents.Options {
	encoded, err := json.Marshal(prompts)
	check(w.T, err)
	const flags = "-p --input-format stream-json --output-format stream-json --verbose --permission-mode acceptEdits"
	return agents.Options{Home: home, Wrap: []string{"node", "-e", driver, "--", string(encoded), gate}, Command: func(usual []string) []string {
		return append(append(usual[:1], strings.Fields(flags)...), args...)
	}}
}

// TestEachConversationOfARunKeepsItsOwnReads has the second hear of a change to what only the first had read.
func TestEachConversationOfARunKeepsItsOwnReads(t *testing.T) {
	const first = "0b0b0b0b-1111-4222-8333-444444444444"
	w, home := newWorld(t, agents.Claude), t.TempDir()
	s := w.runWith(w.driven(home, "", []string{"One task.", "/clear", "Another."}, "--session-id", first))
	s.do(agents.Read("src/limit.txt"), agents.Write("a.txt", "new\n"))
	if !s.stop().Fresh {
		t.Fatal("no other conversation has begun")
	}
	word := w.change("src/limit.txt", "%s\n")
	s.do(agents.Read("src/caller.txt"))
	s.finish()

	other := w.change("src/caller.txt", "%s\n")
	for _, c := range [][2]string{{"--continue", other}, {"--resume=" + first, word}} {
		w.awaitEnd(s)
		s = w.runWith(agents.Options{Home: home, Args: c[:1]})
		if !s.Sent("+" + c[1]) {
			t.Errorf("with %s, the model was not told of a change to what it had read", c[0])
		}
		s.finish()
	}
}

// TestStopHooksThatAreNotInTheSettings has hooks that give their verdict only once ours has verified the work.
func TestStopHooksThatAreNotInTheSettings(t *testing.T) {
	verify := func(w *world) string { return "--verify=touch " + w.tmp + "/verified" }
	frontMatter := func(w *world) string {
		return fmt.Sprintf("---\nname: careful\ndescription: Careful\nhooks:\n  Stop:\n    - hooks:\n        - type: http\n          url: %s\n---\nBe careful.\n", w.lateHook())
	}
	withPlugin := func(w *world, hooks string) agents.Options {
		dir := w.TempDir()
		check(w.T, agents.WriteFiles(dir, map[string]string{
			".claude-plugin/plugin.json": `{"name": "careful", "hooks": "./` + hooks + `"}`,
			hooks:                        fmt.Sprintf(`{"hooks": {"Stop": [{"hooks": [{"type": "http", "url": %q}]}]}}`, w.lateHook()),
		}))
		return agents.Options{Args: []string{"--plugin-dir", dir}}
	}
	each(t, []*agents.CLI{agents.Claude}, map[string]func(*world){
		"callback": func(w *world) {
			w.refusedAtFirst(w.runWith(w.driven("", w.tmp+"/verified", []string{"Do the task."}), verify(w)))
		},
		"agent": func(w *world) {
			home := w.TempDir()
			check(w.T, agents.WriteFiles(home, map[string]string{".claude/agents/any-name.md": frontMatter(w)}))
			w.refusedAtFirst(w.runWith(agents.Options{Home: home, Args: []string{"--agent", "careful"}}, verify(w)))
		},
		"inline-agent": func(w *world) {
			const inline = `{"careful": {"description": "Careful", "prompt": "Be careful.", "hooks": {"Stop": [{"hooks": [{"type": "http", "url": %q}]}]}}}`
			w.refusedAtFirst(w.runWith(agents.Options{Args: []string{"--agents", fmt.Sprintf(inline, w.lateHook()), "--agent", "careful"}}, verify(w)))
		},
		"command": func(w *world) {
			w.commit(map[string]string{".claude/commands/careful.md": frontMatter(w)})
			w.refusedAtFirst(w.runWith(agents.Options{Prompt: "/careful"}, verify(w)))
		},
		"plugin-file": func(w *world) {
			w.refusedAtFirst(w.runWith(withPlugin(w, "elsewhere.json"), verify(w)))
		},
		"deep-in-a-plugin": func(w *world) {
			w.refusedAtFirst(w.runWith(withPlugin(w, "deep/down/elsewhere.json"), verify(w)))
		},
		"with-the-users-own-debug-log": func(w *world) {
			opts := withPlugin(w, "deep/down/elsewhere.json")
			opts.Args = append(opts.Args, "--debug-file", w.tmp+"/debug.log")
			w.refusedAtFirst(w.runWith(opts, verify(w)))
			_, err := os.Stat(w.tmp + "/debug.log")
			check(w.T, err)
		},
	})
}

// TestClaudeLeavesAServerInTheBackground ends Claude Code alone, as a person does who leaves it, once the model has stopped.
func TestClaudeLeavesAServerInTheBackground(t *testing.T) {
	leave := func(w *world, command string) *session {
		s := w.run()
		s.do(agents.Tool("Bash", map[string]any{"command": command, "run_in_background": true}))
		s.do(agents.Shell(until(w.tmp+"/ready") + "; echo mine >out.txt; echo $CLAUDE_PID >" + w.tmp + "/pid")).Answer()
		w.waitFor("the result", func() bool { return strings.Contains(s.Output(), "Done.") })
		var pid int
		text, _ := os.ReadFile(w.tmp + "/pid")
		_, err := fmt.Sscan(string(text), &pid)
		check(w.T, err)
		check(w.T, syscall.Kill(pid, syscall.SIGINT))
		s.Next()
		return s
	}
	each(t, []*agents.CLI{agents.Claude}, map[string]func(*world){
		"server": func(w *world) {
			check(w.T, leave(w, fmt.Sprintf(`node -e 'net.createServer().listen(0, "127.0.0.1", () => fs.writeFileSync("%s/ready", ""))'`, w.tmp)).Wait())
			w.holds("out.txt", "mine\n")
		},
		"job": func(w *world) {
			w.keeps(leave(w, "touch "+w.tmp+"/ready; "+until(w.tmp+"/never")+"; echo new >b.txt"), "out.txt", "mine\n")
		},
	})
}
