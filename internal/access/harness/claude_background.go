package harness

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/repair"
)

// A stop lists only what is still running. That leaves out a task which ended while the model was answering, whose report
// is about to wake it, and one which Claude Code has killed together with the subagent that started it.

// backgroundWork follows those two kinds of task, by their IDs.
type backgroundWork struct {
	unreported []string          // the main conversation has started these, and has not been told of their end
	waiting    []string          // the subagents whose latest report was an interim one
	endsWith   map[string]string // the subagent at whose last answer each is killed
}

// taskReport matches a prompt that comes from a background task. It has a status only if the task has ended,
// but a monitor that Claude Code has ended says so in a last event instead.
var taskReport = regexp.MustCompile(`(?s)^<task-notification>\s*<task-id>([^<]+)</task-id>(.*?(?:<status>|\[Monitor (?:expired|timed out|stopped)))?`)

// cronWarning goes with the call's result. The prompt may as well be a mere reminder, for which no work should wait, and only the model knows.
const cronWarning = "your work lands when you next stop. It does not wait for the prompt that you have scheduled, " +
	"which never runs if Claude Code exits first. Leave no part of this change for that."

// afterCall notes what a call has started or stopped.
func (b *backgroundWork) afterCall(task *repair.Task, e claudeEvent) {
	var r struct {
		BackgroundTaskID, TaskID, AgentID, ResumedAgentID               string
		Stopped                                                         string `json:"task_id"`
		IsAsync, BackgroundEndsWithFinalResponse, EndsWithFinalResponse bool
	}
	_ = json.Unmarshal(e.Response, &r) // most tools answer otherwise
	id := cmp.Or(r.BackgroundTaskID, r.ResumedAgentID)
	switch {
	case e.Tool == "Monitor", e.Tool == "Workflow":
		id = r.TaskID
	case r.IsAsync:
		id = r.AgentID
	case e.Tool == "TaskStop": // after which there is no report
		b.forget(r.Stopped)
	case e.Tool == "CronCreate":
		task.Warn(cronWarning)
	}
	if id != "" && e.Agent == "" {
		b.unreported = append(b.unreported, id)
	} else if id != "" && (r.BackgroundEndsWithFinalResponse || r.EndsWithFinalResponse) {
		b.endsWith[id] = e.Agent
	}
}

func (b *backgroundWork) forget(id string) {
	b.unreported = slices.DeleteFunc(b.unreported, func(other string) bool { return other == id })
}

// isReport takes a prompt, and tells a background task's from the user's.
func (b *backgroundWork) isReport(prompt string) bool {
	m := taskReport.FindStringSubmatch(prompt)
	if m == nil {
		return false
	}
	// A subagent reports once for each time that it was given work, and before that if it stops to wait for a command of its own.
	heading, _, _ := strings.Cut(prompt, "<result>")
	id, interim := m[1], strings.Contains(heading, "may be interim")
	i := slices.Index(b.unreported, id)
	if i < 0 || m[2] == "" {
		return true
	}
	// Work that it is given while it waits brings only another interim report, and one last report follows for the whole.
	if !interim || slices.Contains(b.waiting, id) && slices.Contains(b.unreported[i+1:], id) {
		b.unreported = slices.Delete(b.unreported, i, i+1)
	}
	if b.waiting = slices.DeleteFunc(b.waiting, func(other string) bool { return other == id }); interim {
		b.waiting = append(b.waiting, id)
	}
	return true
}

// subagentStops warns of the commands that Claude Code is about to kill, unless they are servers.
func (b *backgroundWork) subagentStops(task *repair.Task, e claudeEvent) {
	killed := slices.DeleteFunc(slices.Clone(e.Background), func(t backgroundTask) bool { return e.Agent == "" || b.endsWith[t.ID] != e.Agent })
	if len(killed) > 0 && task.Servers() < len(killed) {
		task.Warn(fmt.Sprintf("a subagent has ended while its command %.200q was running, so that was killed, and may have done only part of its work. "+
			"See that the work is whole.", killed[0].Command))
	}
}
