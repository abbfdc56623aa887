package agents_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestClaudeStopsWithSomethingStillToCome(t *testing.T) {
	each(t, []*agents.CLI{agents.Claude}, map[string]func(*world){
		"commands-report":  claudeCommandEndsDuringTheAnswer,
		"subagents-report": claudeSubagentEndsDuringTheAnswer,
		"subagents-job":    claudeKillsASubagentsJob,
		"subagents-server": claudeKillsASubagentsServer,
		"cron":             claudeSchedulesAPrompt,
	})
}

func inBackground(command string) agents.Step {
	return agents.Tool("Bash", map[string]any{"command": command, "run_in_background": true})
}

// awaitFile returns once a file that matches the pattern has this text in it.
func (w *world) awaitFile(pattern, text string) {
	w.Helper()
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			if data, err := os.ReadFile(file); err == nil && strings.Contains(string(data), text) {
				return
			}
		}
	}
	w.Fatalf("%s never held %q", pattern, text)
}

// waitsForReport has the model stop to wait for a task that has ended since it was last asked, and then do the other half.
func (w *world) waitsForReport(s *session, home string, turn *agents.Turn) {
	w.awaitFile(home+"/.claude/projects/*/*.jsonl", `"content":"<task-notification>`)
	if turn.Answer(); s.Next() == nil {
		w.Fatal("the model was not woken")
	}
	w.holds("a.txt", "")
	s.do(agents.Write("b.txt", "new\n"))
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func claudeCommandEndsDuringTheAnswer(w *world) {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Write("a.txt", "new\n"))
	turn := s.do(inBackground(until(w.tmp + "/go")))
	w.open("go")
	w.waitsForReport(s, home, turn)
}

func claudeSubagentEndsDuringTheAnswer(w *world) {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	s.do(agents.Write("a.txt", "new\n"))
	sub, main := s.delegate(agents.Tool("Agent", map[string]any{"description": "Look", "prompt": "Look around.", "run_in_background": true}))
	sub.Answer()
	w.waitsForReport(s, home, main)
}

func claudeKillsASubagentsJob(w *world) {
	s := w.run()
	s.do(agents.Tool("Agent", map[string]any{"description": "Change", "prompt": "Change both.", "run_in_background": false}))
	s.do(inBackground("echo new >a.txt; " + until(w.tmp+"/never") + "; echo new >b.txt"))
	s.do(agents.Shell(until("a.txt")))
	w.tells(s.stop(), "echo new >b.txt", "was killed")
	s.do(agents.Write("b.txt", "new\n"))
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

// claudeKillsASubagentsServer has the whole task done by a skill, so there is no main model that could hear a warning.
func claudeKillsASubagentsServer(w *world) {
	w.commit(map[string]string{".claude/skills/fix/SKILL.md": "---\nname: fix\ndescription: Fix it\ncontext: fork\n---\nChange it.\n"})
	s := w.runWith(agents.Options{Prompt: "/fix"})
	s.do(inBackground(fmt.Sprintf(`node -e 'net.createServer().listen("%s/socket")'`, w.tmp)))
	s.do(agents.Shell(until(w.tmp+"/socket") + "; echo mine >out.txt"))
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

func claudeSchedulesAPrompt(w *world) {
	s := w.runWith(agents.Options{Args: []string{"--allowedTools", "CronCreate"}})
	s.do(agents.Write("a.txt", "new\n"), agents.Tool("ToolSearch", map[string]any{"query": "select:CronCreate", "max_results": 1}))
	cron := fmt.Sprintf("0 0 1 %d *", (time.Now().Month()+5)%12+1) // in half a year
	w.tells(s.do(agents.Tool("CronCreate", map[string]any{"cron": cron, "prompt": "Do the rest.", "recurring": false})), "Scheduled", "lands when you next stop")
	s.do(agents.Write("b.txt", "new\n"))
	w.lands(s)
	w.holds("b.txt", "new\n")
}

func TestCodexStopsWithSomethingStillToCome(t *testing.T) {
	each(t, []*agents.CLI{agents.Codex}, map[string]func(*world){
		"script":            codexStopsBeforeItsScript,
		"script-given-up":   codexGivesUpOnItsScript,
		"subagents-script":  codexSubagentStopsBeforeItsScript,
		"refused-wait":      codexStopsAfterARefusedWait,
		"follow-up":         codexStopsBeforeAFollowUp,
		"resumed-follow-up": codexResumesAndStopsBeforeAFollowUp,
		"goal":              codexStopsBeforeItsGoal,
		"goal-reached":      codexReachesItsGoal,
	})
}

// endlessScript outlives its call, and runs no process.
var endlessScript = agents.Tool("exec", "// @exec: {\"yield_time_ms\": 250}\nawait new Promise(r => setTimeout(r, 3600000))")

func cellOf(turn *agents.Turn) string {
	return strings.TrimPrefix(regexp.MustCompile(`cell ID \w+`).FindString(turn.News), "cell ID ")
}

func waitForScript(turn *agents.Turn, terminate bool) agents.Step {
	return agents.Tool("wait", map[string]any{"cell_id": cellOf(turn), "yield_time_ms": 300_000, "terminate": terminate})
}

func codexStopsBeforeItsScript(w *world) {
	s := w.run()
	s.do(agents.Shell("echo new >a.txt"))
	s.do(agents.Tool("exec", fmt.Sprintf(`// @exec: {"yield_time_ms": 250}
		while (!(await tools.exec_command({cmd: "ls %s", yield_time_ms: 30000})).output.includes("proceed")) await new Promise(r => setTimeout(r, 500));
		await tools.exec_command({cmd: "echo new >b.txt", yield_time_ms: 30000})`, w.tmp)))
	turn := s.stop()
	w.tells(turn, "a script may still be running")
	w.holds("a.txt", "")
	w.open("proceed")
	s.do(waitForScript(turn, false))
	s.do(agents.Shell(until("b.txt")))
	w.lands(s)
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func codexGivesUpOnItsScript(w *world) {
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	s.do(waitForScript(s.do(endlessScript), true))
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

func codexStopsAfterARefusedWait(w *world) {
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	turn := s.do(endlessScript)
	w.tells(s.do(agents.Tool("wait", map[string]any{"cell_id": cellOf(turn), "yield_time_ms": 0.5})), "failed to parse")
	w.tells(s.stop(), "a script may still be running")
	w.holds("out.txt", "")
	s.do(waitForScript(turn, true))
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

func codexStopsBeforeAFollowUp(w *world) {
	s := w.run()
	w.delegateAndWait(s, idle)
	w.stopBeforeFollowUp(s)
}

func codexResumesAndStopsBeforeAFollowUp(w *world) {
	home := w.TempDir()
	s := w.runWith(agents.Options{Home: home})
	w.delegateAndWait(s, idle)
	s.finish()
	w.stopBeforeFollowUp(w.runWith(w.resuming(home)))
}

// stopBeforeFollowUp stops while a subagent that had finished thinks about its next task, and has yet to make a call.
func (w *world) stopBeforeFollowUp(s *session) {
	s.do(agents.Write("a.txt", "new\n"))
	sub := s.do(agents.Tool("collaboration.followup_task", map[string]any{"target": "change", "message": "Now the other half."}))
	main := s.Next()
	if !strings.Contains(sub.News, "Now the other half.") {
		main, sub = sub, main
	}
	main.Answer()
	if main = s.Next(); main == nil || !s.Sent("subagent or a call was still at work") {
		w.Fatal("the model was not told to wait")
	}
	w.holds("a.txt", "")
	sub.Answer(agents.Write("b.txt", "new\n"))
	sub = s.Next()
	main.Answer(agents.Tool("collaboration.wait_agent", map[string]any{"timeout_ms": 300_000}))
	sub.Answer()
	s.Next()
	s.finish()
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func codexSubagentStopsBeforeItsScript(w *world) {
	s := w.run()
	w.delegateAndWait(s, endlessScript)
	if s.do(agents.Write("out.txt", "mine\n")); !s.Sent("without waiting for its script") {
		w.Fatal("the model was not told")
	}
	s.finish()
	w.holds("out.txt", "mine\n")
}

var (
	setGoal   = agents.CodexTool("goals__create_goal", map[string]any{"objective": "Change both."})
	reachGoal = agents.CodexTool("goals__update_goal", map[string]any{"status": "complete"})
)

func codexStopsBeforeItsGoal(w *world) {
	s := w.run()
	s.do(setGoal)
	s.do(agents.Write("a.txt", "new\n"))
	w.tells(s.stop(), "your goal is still active")
	w.holds("a.txt", "")
	s.do(agents.Write("b.txt", "new\n"))
	s.do(reachGoal)
	w.lands(s)
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func codexReachesItsGoal(w *world) {
	s := w.run()
	s.do(setGoal)
	s.do(agents.Write("out.txt", "mine\n"))
	s.do(reachGoal)
	w.lands(s)
	w.holds("out.txt", "mine\n")
}
