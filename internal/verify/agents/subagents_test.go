package agents_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestSubagentsThatGoOn(t *testing.T) {
	each(t, []*agents.CLI{agents.Codex}, map[string]func(*world){
		"changed-between-runs": func(w *world) { w.resumesSubagent("between") },
		"changed-in-first-run": func(w *world) { w.resumesSubagent("during") },
		"unchanged":            func(w *world) { w.resumesSubagent("never") },
		"stale-and-thinking":   func(w *world) { w.stopsBesideAStaleSubagent(false) },
		"stale-and-refused":    func(w *world) { w.stopsBesideAStaleSubagent(true) },
		"only-verified":        func(w *world) { w.resumesSubagent("never", "--verify=cat src/checked.txt") },
		"read-and-verified":    func(w *world) { w.resumesSubagent("between", "--verify=cat src/limit.txt") },
		"users-hook":           codexHookKeepsASubagentGoing,
		"nested":               codexResumesASubagentsSubagent,
		"nested-and-slow":      codexStopsBeforeASubagentsSubagent,
		"older-model":          codexResumesAnOlderModelsSubagent,
	})
}

var waitForAgent = agents.Tool("collaboration.wait_agent", map[string]any{"timeout_ms": 300_000})

func (s *session) followUp(target string) (sub, main *agents.Turn) {
	sub, main = s.do(agents.Tool("collaboration.followup_task", map[string]any{"target": target, "message": "Now the rest."})), s.Next()
	if !strings.Contains(sub.News, "Now the rest.") {
		return main, sub
	}
	return sub, main
}

// resumesSubagent has a subagent write, in a second run, a file that it read in the first. The rival may have changed that.
func (w *world) resumesSubagent(changed string, flags ...string) {
	home, want := w.TempDir(), "mine\n"
	w.commit(map[string]string{"src/checked.txt": "old\n"})
	s := w.runWith(agents.Options{Home: home}, flags...)
	w.delegateAndWait(s, agents.Shell("cat src/limit.txt; echo mine >out.txt"))
	if changed == "during" {
		word := w.change("src/limit.txt", "%s\n")
		want = word + "\n"
		w.tells(s.do(idle), word)
	}
	if s.finish(); changed == "between" {
		want = w.change("src/limit.txt", "%s\n") + "\n"
	}
	w.commit(map[string]string{"src/checked.txt": "new\n"}) // which no model has read

	s = w.runWith(w.resuming(home), flags...)
	sub, main := s.followUp("change")
	sub.Answer(agents.Shell("echo mine >src/limit.txt"))
	sub = s.Next()
	if refused := strings.Contains(sub.News, "the tree has changed since this conversation last read it"); refused != (changed != "never") {
		w.Errorf("the subagent was told:\n%s", sub.News)
	}
	main.Answer(waitForAgent)
	sub.Answer()
	s.Next()
	s.do(idle) // so that it has heard whatever mews says of that subagent
	s.finish()
	w.holds("src/limit.txt", want)
}

// isToldToWait stops while a subagent thinks, and a.txt has been written.
func (w *world) isToldToWait(s *session, main *agents.Turn) *agents.Turn {
	main.Answer()
	if main = s.Next(); main == nil || !s.Sent("subagent or a call was still at work") {
		w.Fatal("the model was not told to wait")
	}
	w.holds("a.txt", "")
	return main
}

func codexHookKeepsASubagentGoing(w *world) {
	hook := fmt.Sprintf(`{"hooks": {"SubagentStop": [{"hooks": [{"type": "command", "command": "mkdir %s/once 2>/dev/null || exit 0; echo Do the rest. >&2; exit 2"}]}]}}`, w.tmp)
	w.commit(map[string]string{".codex/hooks.json": hook})
	s := w.runWith(agents.Options{Args: []string{"--dangerously-bypass-hook-trust", "--trust"}})
	sub, main := s.delegate(codexSpawn)
	sub.Answer(agents.Write("a.txt", "new\n"))
	s.Next().Answer()
	sub = s.Next()
	w.tells(sub, "Do the rest.")
	main = w.isToldToWait(s, main)
	sub.Answer(agents.Write("b.txt", "new\n"))
	sub = s.Next()
	main.Answer(waitForAgent)
	sub.Answer()
	s.Next()
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func codexResumesASubagentsSubagent(w *world) {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	outer, main := s.delegate(codexSpawn)
	outer.Answer(codexSpawn)
	inner, outer := s.Next(), s.Next()
	if outer.Fresh {
		inner, outer = outer, inner
	}
	inner.Answer(idle)
	inner = s.Next()
	outer.Answer(waitForAgent)
	inner.Answer()
	outer = s.Next()
	main.Answer(waitForAgent)
	outer.Answer()
	s.Next()
	s.finish()

	s = w.runWith(w.resuming(home))
	s.do(agents.Write("a.txt", "new\n"))
	_, main = s.followUp("/root/change/change")
	w.isToldToWait(s, main)
	for s.Stop() != nil {
	}
	w.keeps(s, "a.txt", "new\n")
}

// stopsBesideAStaleSubagent stops while a subagent that can change nothing is still thinking.
func (w *world) stopsBesideAStaleSubagent(calls bool) {
	s := w.run()
	w.delegateAndWait(s, agents.Shell("cat src/limit.txt"))
	word := w.change("src/limit.txt", "%s\n")
	w.tells(s.do(agents.Write("out.txt", "mine\n")), word)
	sub, main := s.followUp("change")
	if calls {
		sub.Answer(agents.Shell("echo mine >src/limit.txt"))
		w.tells(s.Next(), "the tree has changed since this conversation last read it")
	}
	if main.Answer(); s.Next() == nil || !s.Sent("its calls will be refused") {
		w.Fatal("the model was not warned")
	}
	w.holds("out.txt", "")
	s.finish()
	w.holds("out.txt", "mine\n")
	w.holds("src/limit.txt", word+"\n")
}

// codexResumesAnOlderModelsSubagent uses the tools of the older models, whose subagents Codex records in another way.
func codexResumesAnOlderModelsSubagent(w *world) {
	type object = map[string]any
	home, model := w.TempDir(), []string{"--model", "gpt-5.5"}
	s := w.runWith(agents.Options{Home: home, Args: model})
	sub, main := s.delegate(agents.Tool("multi_agent_v1.spawn_agent", object{"message": "Change it."}))
	id := strings.TrimPrefix(regexp.MustCompile(`agent_id":"[^"]+`).FindString(main.News), `agent_id":"`)
	wait := agents.Tool("multi_agent_v1.wait_agent", object{"targets": []string{id}, "timeout_ms": 300_000})
	main.Answer(wait)
	sub.Answer()
	s.Next()
	s.finish()

	opts := w.resuming(home)
	resume := opts.Command
	opts.Command = func(usual []string) []string { return append(resume(usual), model...) }
	s = w.runWith(opts)
	s.do(agents.Write("a.txt", "new\n"))
	s.do(agents.Tool("multi_agent_v1.resume_agent", object{"id": id}))
	sub, main = s.do(agents.Tool("multi_agent_v1.send_input", object{"target": id, "message": "Now the rest."})), s.Next()
	if !strings.Contains(sub.News, "Now the rest.") {
		main, sub = sub, main
	}
	main = w.isToldToWait(s, main)
	sub.Answer(agents.Write("b.txt", "new\n"))
	sub = s.Next()
	main.Answer(wait)
	sub.Answer()
	s.Next()
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

// codexStopsBeforeASubagentsSubagent has an MCP server that never answers, which holds up the start of each subagent.
// The inner one is never answered, so the work must not land whether or not it has begun.
func codexStopsBeforeASubagentsSubagent(w *world) {
	s := w.runWith(agents.Options{Args: []string{"-c", `mcp_servers.slow={command="sh",args=["-c","cat >/dev/null; exit"]}`}})
	answer := func(turn *agents.Turn, steps ...agents.Step) *agents.Turn {
		turn.Answer(steps...)
		for {
			if turn = s.Next(); turn == nil || !turn.Fresh {
				return turn
			}
		}
	}
	s.do(agents.Write("a.txt", "new\n"))
	outer, main := s.delegate(codexSpawn)
	outer = answer(outer, codexSpawn)
	main.Answer(waitForAgent)
	for main = answer(outer); main != nil; {
		main = answer(main)
	}
	if !s.Sent("subagent or a call was still at work") {
		w.Fatal("the model was not told to wait")
	}
	w.keeps(s, "a.txt", "new\n")
}
