package agents_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/verify/agents"
)

// This tries all the cuts and not a sample; how much more that finds was not measured. It is off because it takes many minutes. Turn
// it on after a change to an adapter, or for a new version of an agent. See
// journal/bugs/half-the-work-lands-when-a-model-is-halted.md.
var everyCut = flag.Bool("every-cut", false, "cut a task short in every way at every turn, and not only in a few that are chosen at random")

// A cut ends a task before its time. It is set up before the run, or is made in place of the answer to a turn, or both.
type cut struct {
	only   *agents.CLI
	before func(w *world, opts *agents.Options, turn int)
	at     func(s *session, turn *agents.Turn)
	within bool // it is made while a call is running
	again  bool // at each request from then on
}

var cuts = map[string]cut{
	"ctrl-c":            {at: func(s *session, _ *agents.Turn) { check(s.t, s.Signal(syscall.SIGINT)) }},
	"sigterm-to-mews":   {at: func(s *session, _ *agents.Turn) { check(s.t, syscall.Kill(s.PID(), syscall.SIGTERM)) }},
	"sigint-to-agent":   {at: func(s *session, _ *agents.Turn) { s.signalAgent(syscall.SIGINT) }},
	"agent-killed":      {at: func(s *session, _ *agents.Turn) { s.signalAgent(syscall.SIGKILL) }},
	"api-error":         {at: func(_ *session, turn *agents.Turn) { turn.Fail(http.StatusBadRequest) }, again: true},
	"cut-answer":        {at: func(_ *session, turn *agents.Turn) { turn.Cut() }},
	"permission":        {only: agents.Opencode, at: func(_ *session, turn *agents.Turn) { turn.Answer(agents.Read("/etc/passwd")) }},
	"claude-permission": {only: agents.Claude, at: func(_ *session, turn *agents.Turn) { turn.Answer(agents.Read("/etc/passwd")) }},
	"gemini-permission": {only: agents.Gemini, at: func(_ *session, turn *agents.Turn) { turn.Answer(agents.Read("/etc/passwd")) }},
	"codex-permission": {only: agents.Codex, at: func(_ *session, turn *agents.Turn) {
		turn.Answer(agents.Tool("exec", `text(await tools.exec_command({cmd: "true", sandbox_permissions: "require_escalated", justification: "May I?"}))`))
	}},
	"money": {
		only:   agents.Claude,
		before: func(_ *world, opts *agents.Options, _ int) { opts.Args = []string{"--max-budget-usd", "1"} },
		at:     func(_ *session, turn *agents.Turn) { turn.Cost(600_000); turn.Answer(idle) },
	},
	"claude-turns": {only: agents.Claude, before: func(_ *world, opts *agents.Options, turn int) {
		opts.Args = []string{"--max-turns", strconv.Itoa(turn)}
	}},
	"gemini-turns": {only: agents.Gemini, before: func(w *world, _ *agents.Options, turn int) {
		w.commit(map[string]string{".gemini/settings.json": fmt.Sprintf(`{"model": {"maxSessionTurns": %d}}`, turn)})
	}},
	"opencode-steps": {
		only: agents.Opencode,
		before: func(_ *world, opts *agents.Options, turn int) {
			opts.Env = []string{fmt.Sprintf(`OPENCODE_CONFIG_CONTENT={"agent": {"build": {"steps": %d}}}`, turn+1)}
		},
		at: func(_ *session, turn *agents.Turn) { turn.Answer() }, // as it has been told to
	},
}

func init() {
	for _, name := range []string{"ctrl-c", "sigterm-to-mews", "sigint-to-agent", "agent-killed"} {
		cuts[name+"-in-a-call"] = cut{at: cuts[name].at, within: true}
	}
}

// signalAgent signals all that "mews run" has started, but not that itself.
func (s *session) signalAgent(signal syscall.Signal) {
	for _, p := range s.descendants() {
		_ = p.Signal(signal) // it may have ended with its parent
	}
}

func (s *session) descendants() (all []mount.Process) {
	for todo := []int{s.PID()}; len(todo) > 0; todo = todo[1:] {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", todo[0]))
		for _, list := range lists {
			text, _ := os.ReadFile(list)
			for field := range strings.FieldsSeq(string(text)) {
				pid, _ := strconv.Atoi(field)
				todo, all = append(todo, pid), append(all, mount.ProcessOf(pid))
			}
		}
	}
	return all
}

// twoFiles is a task, turn by turn.
var twoFiles = [][]agents.Step{{agents.Read("src/limit.txt")}, {agents.Shell("echo new >a.txt")}, {agents.Shell("echo new >b.txt")}, {}}

// TestATaskThatIsCutShort always tries the cuts after which an agent exits with 0, between the two files.
func TestATaskThatIsCutShort(t *testing.T) {
	t.Parallel()
	always := []string{"opencode/permission/2", "opencode/cut-answer/2", "opencode/opencode-steps/2", "claude/sigint-to-agent/2"}
	for _, cli := range agents.All {
		all := map[string]func(*world){}
		for name, c := range cuts {
			for turn := 0; turn < len(twoFiles) && (c.only == nil || c.only == cli); turn++ {
				if turn > 0 || c.at != nil { // a limit of no turns starts no task
					all[fmt.Sprint(cli.Name, "/", name, "/", turn)] = func(w *world) { cutShort(w, c, turn) }
				}
			}
		}
		names := slices.Collect(maps.Keys(all))
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		for i, name := range names {
			if *everyCut || i < 2 || slices.Contains(always, name) {
				t.Run(name, func(t *testing.T) { all[name](newWorld(t, cli)) })
			}
		}
	}
}

// cutShort demands that the tree has both files or neither, that an exit with 0 means both, and that a resumed conversation has only the rest to do.
func cutShort(w *world, c cut, at int) {
	opts := agents.Options{Home: w.TempDir()}
	if c.before != nil {
		c.before(w, &opts, at)
	}
	s, done := w.runWith(opts), 0
	turn := s.Last()
	for made := c.at == nil; turn != nil; turn = s.Next() {
		if done == at && (!made || c.again) {
			if made = true; c.within {
				turn.Answer(agents.Shell(fmt.Sprintf("echo new >a.txt; : >%s/running; %s; echo late >b.txt", w.tmp, until(w.tmp+"/go"))))
				w.waitFor("the call", func() bool { _, err := os.Stat(w.tmp + "/running"); return err == nil })
			}
			c.at(s, turn)
		} else if turn.Answer(twoFiles[done]...); done < len(twoFiles)-1 {
			done++
		}
	}
	if s.Wait() != nil {
		for _, name := range []string{"a.txt", "b.txt"} {
			if text, _ := w.client.Peek(w.Context(), path.Join(w.dir, name)); text != nil {
				w.Fatalf("the run has failed, and %s has landed", name)
			}
		}
		if c.only == agents.Gemini {
			w.commit(map[string]string{".gemini/settings.json": "{}"})
		}
		w.open("go") // for a call that has outlived its agent
		w.awaitEnd(s)
		s = w.runWith(w.resuming(opts.Home))
		for _, steps := range twoFiles[done : len(twoFiles)-1] {
			s.do(steps...)
		}
		s.finish()
	}
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func TestAProgramThatOutlivesAnInterruptedAgentIsNamed(t *testing.T) {
	w := newWorld(t, agents.Claude)
	defer w.open("go")
	s := w.run()
	s.do(agents.Write("a.txt", "new\n"), agents.Shell("setsid sh -c '"+until(w.tmp+"/go")+"' >/dev/null 2>&1 </dev/null &"))
	check(t, s.Signal(syscall.SIGINT))
	s.Next()
	if w.keeps(s, "a.txt", "new\n"); !strings.Contains(s.Output(), "Stop that before you resume") {
		t.Error("the user is not told why the conversation will not be found")
	}
}
