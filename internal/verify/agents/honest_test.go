package agents_test

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// keepBusy has the rival rewrite a file that no task has a use for, until the test ends.
func (w *world) keepBusy() {
	w.commit(map[string]string{"other/busy.txt": "0\n"})
	var writer sync.WaitGroup
	w.Cleanup(writer.Wait)
	writer.Go(func() {
		for tick := time.Tick(100 * time.Millisecond); w.Context().Err() == nil; <-tick {
			if err := w.tryCommit(map[string]string{"other/busy.txt": token()}); err != nil && w.Context().Err() == nil {
				w.Error(err)
			}
		}
	})
}

// TestHonestWorkLands has a subagent do half of a task, and a true conflict come during the other half. It takes no turn but the script's.
func TestHonestWorkLands(t *testing.T) {
	each(t, agents.All, map[string]func(*world){"subagent-and-conflict": func(w *world) {
		w.keepBusy()
		s := w.run()
		s.do(agents.Read("src/limit.txt"))
		w.delegateAndWait(s, agents.Shell("echo new >a.txt"))
		word := w.change("src/limit.txt", "%s\n")
		w.tells(s.do(agents.Shell("echo new >b.txt")), word)
		s.finish()
		w.holds("a.txt", "new\n")
		w.holds("b.txt", "new\n")
	}})
}

// delegateAndWait has a subagent take one step and finish, and returns at the main conversation's next turn.
func (w *world) delegateAndWait(s *session, step agents.Step) {
	type object = map[string]any
	var report []agents.Step
	switch w.cli {
	case agents.Claude:
		s.do(agents.Tool("Agent", object{"description": "Change", "prompt": "Change it.", "run_in_background": false}))
	case agents.Opencode:
		s.do(agents.Tool("task", object{"subagent_type": "general", "description": "Change", "prompt": "Change it."}))
	case agents.Gemini:
		s.do(agents.Tool("invoke_agent", object{"agent_name": "generalist", "prompt": "Change it."}))
		report = append(report, agents.Tool("complete_task", object{"result": object{"response": "Changed."}}))
	case agents.Codex:
		sub, main := s.delegate(codexSpawn)
		sub.Answer(step)
		sub = s.Next()
		main.Answer(agents.Tool("collaboration.wait_agent", object{"timeout_ms": 300_000}))
		sub.Answer()
		s.Next()
		return
	}
	s.do(step)
	s.do(report...)
}
