package main

import (
	"os"
	"path/filepath"
	"testing"
)

// runAsClaude runs a script in place of Claude Code. It gives "event NAME FIELDS", which calls the hook
// as Claude Code 2.1.358 does, so that a test can order what the real one leaves to its timers.
func runAsClaude(t *testing.T, script string) {
	s := startForRuns(t).newShell(t)
	const helpers = `
		test "$1" != --version || { echo 2.1.358; exit; }
		hook=$(grep -o '"command":"[^"]*"' $MEWS_CLAUDE/.claude-plugin/plugin.json | sed -n '1s/.*:"\(.*\)"/\1/p')
		event() { echo "{\"session_id\":\"s\",\"transcript_path\":\"$T/transcript\",\"hook_event_name\":\"$1\"${2:+,$2}}" > $T/event; sh -c "$hook" < $T/event > $T/told; }
		call() { event PreToolUse "\"tool_use_id\":\"c\",\"tool_name\":\"$1\""; event PostToolUse "\"tool_use_id\":\"c\",\"tool_name\":\"$1\",\"tool_response\":$2"; event PostToolBatch; }
		stop() { printf '0 [VERBOSE] %s\n' 'Getting matching hook commands for Stop now' 'Matched 1 unique hooks now' >> $MEWS_CLAUDE/debug.log; event Stop "$1"; }
		: > $T/transcript; event SessionStart; event UserPromptSubmit
	`
	program := filepath.Join(s.temp, "claude.sh")
	if err := os.WriteFile(program, []byte(prelude+helpers+script+"\n: > $T/passed"), 0o644); err != nil {
		t.Fatal(err)
	}
	// A hook's owner is the nearest program that is no shell.
	got := s.start(t, "sh", "-c", `printf '#!/bin/sh\nexec timeout --foreground 1h sh $T/claude.sh "$@"\n' > claude; chmod +x claude; mews run -C $D -- $T/claude`)
	if _, err := os.Stat(filepath.Join(s.temp, "passed")); err != nil {
		t.Fatal(got)
	}
}

func TestTheTreeStandsStillUnderAWorkflow(t *testing.T) {
	t.Parallel()
	runAsClaude(t, `
		call Workflow '{"status":"async_launched","taskId":"w","taskType":"local_workflow"}'
		event SubagentStart '"agent_id":"a"'; holds f 1; meanwhile 'echo 2 > f'
		stop '"background_tasks":[{"id":"w","type":"workflow"}]'; refused grep mews: $T/told; holds f 1
		event SubagentStop '"agent_id":"a"'; call Bash '{}'; holds f 1
		event UserPromptSubmit '"prompt":"<task-notification><task-id>w</task-id><status>completed</status>"'; call Bash '{}'; holds f 2`)
}

func TestAWorkflowIsNotResumedAfterNews(t *testing.T) {
	t.Parallel()
	runAsClaude(t, `
		launched() { event PostToolUse '"tool_use_id":"c","tool_name":"Workflow","tool_response":{"taskId":"'$1'","taskType":"local_workflow","runId":"'$2'"}'; event PostToolBatch; }
		fails() { event UserPromptSubmit '"prompt":"<task-notification><task-id>'$1'</task-id><status>failed</status>"'; }
		launch() { event PreToolUse '"tool_use_id":"c","tool_name":"Workflow","tool_input":{"resumeFromRunId":"'$1'"}'; }
		launch ''; launched w1 wf_1; holds f 1; fails w1
		meanwhile 'echo 1 > unrelated'; call Bash '{}'
		launch wf_1; refused grep deny $T/told; launched w2 wf_1; meanwhile 'echo 2 > f'; fails w2; holds f 2
		launch wf_1; grep 'deny.*without resumeFromRunId' $T/told; event PostToolBatch
		launch ''; refused grep deny $T/told; launched w3 wf_2; fails w3
		launch wf_2; refused grep deny $T/told`)
}

func TestNothingLandsWhileClaudeWaitsForItsOwnWakeup(t *testing.T) {
	t.Parallel()
	runAsClaude(t, `
		landed() { test "$(MEWS_TXN= mews cat /$D/f)" = $1; }
		pending='"session_crons":[{"id":"c","recurring":false,"loop":true}]'
		echo half > f; call ScheduleWakeup '{"outsideLoop":true}'; stop "$pending"; landed 1
		event UserPromptSubmit; echo whole > f; stop '"session_crons":[{"id":"d","recurring":true}]'; landed whole
		event UserPromptSubmit; echo round > f; call ScheduleWakeup '{}'; stop "$pending"; landed round`)
}
