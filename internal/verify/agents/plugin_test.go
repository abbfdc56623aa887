package agents_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// TestPlugins has what is common to the two CLIs that mews follows with a plugin.
func TestPlugins(t *testing.T) {
	t.Parallel()
	for _, cli := range []*agents.CLI{agents.Gemini, agents.Opencode} {
		for name, scenario := range map[string]func(*world){
			"awkward-turn": pluginAwkwardTurn,
			"subagent":     pluginSubagent,
		} {
			t.Run(cli.Name+"/"+name, func(t *testing.T) { scenario(newWorld(t, cli)) })
		}
	}
}

// hearsNothing demands that a turn has no notice.
func (w *world) hearsNothing(turn *agents.Turn) {
	w.Helper()
	if strings.Contains(turn.News, "[mews ") {
		w.Fatal("the model was told of a change that does not concern it")
	}
}

// pluginAwkwardTurn has the rival commit in the middle of calls that fail, or print more than the CLI passes on.
// The notice must come whole and unescaped after them all, and stay in the conversation.
func pluginAwkwardTurn(w *world) {
	s := w.runWith(agents.Options{Env: []string{"NODE_OPTIONS=--no-warnings", `OPENCODE_CONFIG_CONTENT={"instructions": ["src/caller.txt"]}`}})
	turn := s.do(agents.Read("src/limit.txt"), agents.Shell(`echo "[$NODE_OPTIONS|$npm_config_fetch_retries]"`))
	if w.tells(turn, "[--no-warnings|]"); w.cli == agents.Opencode && !s.Sent("call frobnicate") {
		w.Error("the user's own configuration was lost")
	}
	text := "<b>&é" + token()
	rivals := fmt.Sprintf("echo '%s' | MEWS_TXN= MEWS_AUTHOR=%s mews put /%s/src/limit.txt", text, rival, w.dir)
	w.tells(s.do(agents.Shell(rivals+"; seq 100000"), agents.Read("absent")), "+"+text)
	w.hearsNothing(s.do(agents.Write("out.txt", "mine\n")))

	second := w.change("src/limit.txt", "%s\n")
	w.tells(s.stop(), second)
	if turn = s.do(idle); strings.Count(turn.Context, "+"+text) != 1 || strings.Count(turn.Context, "+"+second) != 1 {
		w.Errorf("each notice should be in the conversation once:\n%s", turn.Context)
	}
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// pluginSubagent shows that the tree stands still under a subagent, whose stop lands nothing, and that its conflict is put to the main conversation.
func pluginSubagent(w *world) {
	delegate := agents.Tool("task", map[string]any{"subagent_type": "general", "description": "Look", "prompt": "Look around."})
	var report []agents.Step
	if w.cli == agents.Gemini {
		delegate = agents.Tool("invoke_agent", map[string]any{"agent_name": "generalist", "prompt": "Look around."})
		report = append(report, agents.Tool("complete_task", map[string]any{"result": map[string]any{"response": "Seen."}}))
	}
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	if !s.do(delegate).Fresh {
		w.Fatal("no subagent started")
	}
	s.do(agents.Read("src/limit.txt"))
	word, unread := w.change("src/limit.txt", "limit is %s\n"), w.change("src/main.txt", "%s\n")
	s.do(idle)
	if w.tells(s.do(agents.Shell("cat src/limit.txt")), "limit is 10"); s.Sent(word) {
		w.Fatal("the tree moved while a subagent was at work")
	}
	if turn := s.do(report...); !strings.Contains(turn.Context, "Do the task.") || !strings.Contains(turn.News, word) {
		w.Fatal("the main conversation was not told")
	} else if s.Sent(unread) || strings.Contains(turn.News, "src/main.txt") {
		w.Error("the subagent relied on a file that it had only seen listed")
	}
	w.holds("out.txt", "")
	s.finish()
	w.holds("out.txt", "mine\n")
}

// cutNoticeIsNotHeard is for a project whose hook or plugin takes secrets out of each request.
func cutNoticeIsNotHeard(w *world, s *session) {
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("out.txt", "mine\n"))
	word := w.change("src/limit.txt", "secret %s\n")
	w.tells(s.do(idle), rival)
	for s.Stop() != nil {
	}
	if s.Sent(word) {
		w.Fatal("the notice was not cut")
	}
	w.holds("out.txt", "")
}
