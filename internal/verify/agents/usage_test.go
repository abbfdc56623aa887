package agents_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// lesserCall has a change too large to show, and then calls that look like those that read it, but do not show it.
func lesserCall(w *world) {
	type object = map[string]any
	const command = "tail -n 1 limit.txt"
	in := func(dir string) agents.Step {
		switch w.cli {
		case agents.Claude: // whose shell stays where the last command left it
			return agents.Shell(command)
		case agents.Codex:
			return agents.CodexTool("exec_command", object{"cmd": command, "workdir": dir, "yield_time_ms": 30_000})
		case agents.Gemini:
			return agents.Tool("run_shell_command", object{"command": command, "dir_path": dir})
		}
		return agents.Tool("bash", object{"command": command, "workdir": dir, "description": "Run it"})
	}
	w.commit(map[string]string{"lib/limit.txt": "another\n"})
	s := w.run()
	runIn := func(dir string) *agents.Turn {
		if w.cli == agents.Claude {
			s.do(agents.Shell("cd $MEWS_ROOT/" + w.dir + "/" + dir))
		}
		return s.do(in(dir))
	}
	s.do(agents.Write("out.txt", "mine\n"))
	runIn("src")
	word := w.change("src/limit.txt", large)
	s.do(idle)
	w.tells(runIn("lib"), "another")
	w.tells(s.stop(), command)
	w.tells(runIn("src"), word)

	if firstLine, ok := map[*agents.CLI]agents.Step{
		agents.Gemini:   agents.Tool("read_file", object{"file_path": "src/caller.txt", "start_line": 1, "end_line": 1}),
		agents.Opencode: agents.Tool("read", object{"filePath": "src/caller.txt", "limit": 1}),
	}[w.cli]; ok {
		s.do(agents.Read("src/caller.txt"))
		word = w.change("src/caller.txt", strings.Repeat("a line of no great interest\n", 1400)+"%s\n")
		s.do(idle)
		s.do(firstLine)
		w.tells(s.stop(), "src/caller.txt` again")
		w.tells(s.do(agents.Read("src/caller.txt")), word)
	}
	w.holds("out.txt", "")
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// modelFails has the vendor's API fail for a moment at a request that holds a notice, and later for good, with the work half done.
func modelFails(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	word := w.change("src/limit.txt", "limit is %s\n")
	s.do(agents.Write("out.txt", "mine\n")).Fail(http.StatusServiceUnavailable)
	if turn := s.Next(); turn == nil || !strings.Contains(turn.Context, word) {
		w.Fatal("the request was not made again with the notice")
	}
	for turn := s.do(agents.Write("half.txt", "done\n")); turn != nil; turn = s.Next() {
		turn.Fail(http.StatusBadRequest)
	}
	if s.Wait() == nil {
		w.Error("the run has succeeded")
	}
	w.holds("out.txt", "")
}

// pipedAndResumed runs the CLI as a script would: behind another program, with the prompt on its standard input, printing JSON.
// A second run then goes on with that conversation.
func pipedAndResumed(w *world) {
	first := map[*agents.CLI]string{
		agents.Claude:   "-p --output-format stream-json --verbose --permission-mode acceptEdits",
		agents.Codex:    "-c hide_agent_reasoning=true exec --json -c model_verbosity=low -",
		agents.Gemini:   "--yolo -m gemini-2.5-pro --output-format stream-json",
		agents.Opencode: "run -m anthropic/scripted --format json",
	}[w.cli]
	opts := agents.Options{Home: w.TempDir(), Stdin: token()}
	repaired := func(s *session, name string) {
		s.do(agents.Shell("cat src/limit.txt"))
		word := w.change("src/limit.txt", "limit is %s\n")
		w.tells(s.do(agents.Write(name, "mine\n")), word)
		word = w.change("src/limit.txt", "limit is %s\n")
		w.tells(s.stop(), word)
		s.finish()
		w.holds(name, "mine\n")
	}

	opts.Command = func(usual []string) []string {
		return slices.Concat([]string{"env", "A=b", usual[0]}, strings.Fields(first))
	}
	s := w.runWith(opts, "--harness", w.cli.Name)
	if repaired(s, "first.txt"); !s.Sent(opts.Stdin) || strings.Contains(s.Output(), "--strict") {
		w.Error("the prompt was lost, or the version was not recognised")
	}
	if !slices.ContainsFunc(strings.Split(s.Output(), "\n"), func(line string) bool { return json.Valid([]byte(line)) }) {
		w.Error("no JSON was printed")
	}

	s = w.runWith(w.resuming(opts.Home))
	if repaired(s, "second.txt"); !s.Sent(opts.Stdin) {
		w.Error("the conversation was not resumed")
	}
}

// TestLongTasks has a task think for three retention times, and then has all its processes stopped for as long.
func TestLongTasks(t *testing.T) {
	t.Parallel()
	const retention = 3 * time.Second
	for _, cli := range agents.All {
		t.Run(cli.Name, func(t *testing.T) {
			t.Parallel()
			cluster, letExpire := nodetest.StartExpiring(t, retention, nodetest.Options{Nodes: 1})
			w := newWorldOn(t, cli, cluster.Addrs())
			pause := func() { // a snapshot lasts for about two retention times, so this ends all that can have expired
				time.Sleep(retention)
				letExpire()
				time.Sleep(2 * retention)
			}
			s := w.run()
			s.do(agents.Read("src/limit.txt"), agents.Grep("frobnicate", "src"), agents.Write("out.txt", "mine\n"))
			pause()
			w.change("tests/want.txt", "%s\n")
			w.hearsNothing(s.do(agents.Shell("cat src/main.txt")))

			check(t, s.Signal(syscall.SIGSTOP))
			word := token()
			err := w.tryCommit(map[string]string{"src/limit.txt": word + "\n"})
			pause()
			check(t, s.Signal(syscall.SIGCONT))
			check(t, err)
			turn := s.do(agents.Write("late.txt", "mine\n"))
			if w.tells(turn, "src/limit.txt", word); strings.Contains(turn.News, "Run them again") { // some CLIs look at the file before any hook
				s.do(agents.Write("late.txt", "mine\n"))
			}
			w.lands(s)
			w.holds("out.txt", "mine\n")
			w.holds("late.txt", "mine\n")
		})
	}
}
