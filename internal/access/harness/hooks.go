package harness

import "github.com/kestrel-works/mews/internal/access/repair"

// Claude Code and Codex have hooks of the same design. This is what their adapters share.

// A hookEvent has the fields that both give to every hook.
type hookEvent struct {
	Name       string `json:"hook_event_name"`
	Session    string `json:"session_id"`
	Transcript string `json:"transcript_path"`
	Agent      string `json:"agent_id"` // empty in the main conversation
}

// deny answers the event before a tool call, so that the model gets the reason in place of a result.
func (e hookEvent) deny(reason error) any {
	return e.reply(map[string]string{"permissionDecision": "deny", "permissionDecisionReason": reason.Error()})
}

// add puts text in the model's context.
func (e hookEvent) add(text string) any { return e.reply(map[string]string{"additionalContext": text}) }

func (e hookEvent) reply(output map[string]string) any {
	output["hookEventName"] = e.Name
	return map[string]any{"hookSpecificOutput": output}
}

// subagentFailed is for the main conversation, which may be about to stop without having looked at how a subagent ended.
const subagentFailed = "a subagent has ended before it had finished, and whatever it had changed is still there. See that the work is whole."

// subagents are those at work, with the calls that they have started.
type subagents map[string][]string

// running counts a subagent as a running call, even while it thinks, since no notice would reach it.
func (s subagents) running(task *repair.Task, agent string, calls ...string) error {
	s[agent] = append(s[agent], calls...)
	return task.Started(repair.Call{ID: agent, Conversation: agent})
}

// started starts a call of any conversation. A subagent's own start may have been missed, or it may have been set going again.
func (s subagents) started(task *repair.Task, call repair.Call) error {
	if call.Conversation != "" {
		if err := s.running(task, call.Conversation, call.ID); err != nil {
			return err
		}
	}
	return task.Started(call)
}

func (s subagents) stopped(task *repair.Task, agent string) {
	for _, id := range append(s[agent], agent) {
		task.Finished(id)
	}
	delete(s, agent)
}
