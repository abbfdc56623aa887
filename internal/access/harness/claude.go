package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// claude is Claude Code. It has a hook for the end of a whole batch of tool calls, which is exactly when there can be news.
var claude = &Harness{
	Name: "claude", Tested: []string{"2.1.358"}, Attach: attachClaude,
	Scans: claudeIndexes, Needless: claudeCountsFiles, Greps: claudeGreps,
}

// claudeRoom is under the 10,000 characters past which Claude Code gives the model only the start of a hook's text.
const claudeRoom = 9900

// claudeMark is a variable that Claude Code is started with, and the verifying command is not.
const claudeMark = "MEWS_CLAUDE"

// claudeCountsFiles recognises the search with which Claude Code measures a project for its telemetry.
// To turn telemetry off would stop it, but would also turn off feature flags, and so change the model's prompt.
// No tool of the model's has these arguments, and a shell stands between Claude Code and any command.
func claudeCountsFiles(p mount.Process) bool {
	return len(p.Args) == 5 && slices.Equal(p.Args[:4], []string{"rg", "--no-config", "--files", "--hidden"}) && p.Exe == p.Parent().Exe
}

// claudeIndexes recognises the listing from which Claude Code, at a terminal, completes the names that a person types.
// That may be before any hook has run, so Claude Code is known here as a process that has the launch's mark, and is no tool's and no MCP server's.
func claudeIndexes(l *Launch, p mount.Process) bool {
	return slices.Equal(p.Args[max(0, len(p.Args)-2):], []string{"ls-files", "--recurse-submodules"}) &&
		p.Parent().Getenv(claudeMark) == l.Scratch && p.Parent().Getenv("CLAUDE_PID")+p.Parent().Getenv("CLAUDE_PROJECT_DIR") == "" && claudesOwn(p)
}

func claudeGreps(l *Launch, p mount.Process) bool { return p.Parent().PID == l.PID() && claudesOwn(p) }

// claudesOwn tells a child that Claude Code has started for itself from a tool's shell that has become another program.
func claudesOwn(p mount.Process) bool { return p.Getenv("CLAUDE_PID") != strconv.Itoa(p.Parent().PID) }

// attachClaude brings the hook in as a plugin for this session. Unlike --settings, that flag may be given
// many times, so it displaces nothing of the user's. It has no bearing on which other hooks are trusted.
func attachClaude(l *Launch) (Hooks, error) {
	type object = map[string]any
	hooks := object{}
	for _, event := range []string{
		"SessionStart", "UserPromptSubmit", "PreToolUse", "PostToolUse", "PostToolUseFailure", "PostToolBatch", "SubagentStart", "SubagentStop", "Stop",
	} {
		hooks[event] = []object{{"hooks": []object{{"type": "command", "command": "exec " + l.HookCommand(), "timeout": HookTimeout.Seconds()}}}}
	}
	manifest, err := json.Marshal(object{"name": "mews-run", "hooks": hooks})
	dir := filepath.Join(l.Scratch, ".claude-plugin")
	l.addFlags("--plugin-dir", l.Scratch)
	l.Env = append(l.Env, claudeMark+"="+l.Scratch)
	c := &claudeRun{Launch: l, transcript: Transcript{Root: l.Root}, subagents: subagents{}, results: results{}, announced: map[string]bool{}, workflows: map[string]bool{}}
	l.Finished, c.branches.transcript.Root = c.finished, l.Root
	c.tasks.endsWith = map[string]string{}
	c.stopHooks.attach(l)
	return c.handle, errors.Join(err, os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "plugin.json"), manifest, 0o600))
}

// A claudeRun is what is remembered between the events of one run.
type claudeRun struct {
	*Launch

	mu        sync.Mutex // one event at a time
	subagents subagents
	tasks     backgroundWork
	turnBegan mount.Tick

	outbox     Outbox
	transcript Transcript
	branches   claudeBranches
	stopHooks  stopHookLog
	objected   bool // one of the user's hooks has refused to let the model stop

	results   results
	succeeded []string         // the calls of this batch that have, and have left nothing out
	denials   []*repair.Notice // with which its calls have been denied

	transcriptPath string
	resumed        bool
	announced      map[string]bool // the subagents that do the task's work, unlike those of a hook
	workflows      map[string]bool

	stop       stopState
	background bool   // something has been started there since a stop last showed that nothing was
	paused     bool   // the model's last wake-up was for going on with its task, and not for the next round of a user's /loop
	structured bool   // the model has given its result, after which Claude Code exits whatever a hook says
	stopReason string // of the model's last answer, if nothing follows that in the transcript
}

// A stopState says whether the last event of the main conversation was a stop, and what came of it.
type stopState int

const (
	working  stopState = iota
	declined           // the model had not finished, or was kept going
	serving            // it has finished, unless a server that it has left in the background ends and wakes it
	checked            // it has finished, unless one of the user's hooks objects, or a background task's report wakes it
	accepted
)

type claudeEvent struct {
	hookEvent
	claudeCall
	Cwd, Source string
	Prompt      string
	Wakeups     []wakeup         `json:"session_crons"`
	Batch       []claudeCall     `json:"tool_calls"`
	Background  []backgroundTask `json:"background_tasks"`
}

type backgroundTask struct{ ID, Type, Command string }

// A wakeup is a prompt that is scheduled. Loop is set on one from ScheduleWakeup, even outside a /loop.
type wakeup struct{ Loop, Recurring bool }

// workflowEnded matches the prompt that tells the model so.
var workflowEnded = regexp.MustCompile(`(?s)^<task-notification>\s*<task-id>([^<]+)</task-id>.*?<status>(\w+)</status>`)

type claudeCall struct {
	ID       string          `json:"tool_use_id"`
	Tool     string          `json:"tool_name"`
	Input    map[string]any  `json:"tool_input"`
	Response json.RawMessage `json:"tool_response"` // after a batch, as the model is given it
}

// These match a tool's own account of a call that has not ended, and of one that has left something out.
var (
	claudeBackground = regexp.MustCompile(`"(backgroundTaskId|taskId)":|"isAsync":true`)
	claudePartial    = regexp.MustCompile(`"(truncated\w*|interrupted)":true|"appliedLimit":|"type":"file_unchanged"`)
)

func (c *claudeRun) handle(ctx context.Context, task *repair.Task, data []byte) (any, error) {
	var e claudeEvent
	if err := json.Unmarshal(data, &e); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Name == "SessionStart" || e.Name == "UserPromptSubmit" {
		c.checkRestored(task)
	}
	if e.Name == "SessionStart" {
		c.transcriptPath = cmp.Or(c.transcriptPath, e.Transcript)
		c.resumed = e.Source == "resume" || e.Source == "fork"
		return nil, nil
	} else if e.Agent == "" {
		if err := c.mainEvent(ctx, task, e); err != nil {
			return nil, err
		}
	}
	if strings.HasPrefix(e.Name, "PostToolUse") && (e.Input["file_path"] != nil || e.Input["notebook_path"] != nil) && e.Tool != "Read" {
		task.Accounted() // since the user may interrupt the batch, and a subagent's is not told of
	}
	switch {
	case e.Name == "PreToolUse":
		return c.beforeCall(ctx, task, e)
	case e.Name == "PostToolUse":
		err := c.noteStarted(task, e)
		task.Finished(e.ID)
		c.tasks.afterCall(task, e)
		if claudeBackground.Match(e.Response) {
			c.background = true
		} else if e.Agent == "" && !claudePartial.Match(e.Response) {
			c.succeeded = append(c.succeeded, e.ID)
		}
		c.structured = c.structured || e.Agent == "" && e.Tool == "StructuredOutput"
		return nil, err
	case e.Name == "PostToolUseFailure":
		task.Finished(e.ID)
	case e.Name == "SubagentStart":
		c.announced[e.Agent], c.background = true, true
		return nil, c.subagents.running(task, e.Agent)
	case e.Name == "SubagentStop":
		c.tasks.subagentStops(task, e)
		c.subagents.stopped(task, e.Agent)
	case e.Agent != "": // the end of a subagent's batch, and all that is heard of a call that was denied
		for _, call := range e.Batch {
			task.Finished(call.ID)
		}
	default:
		return c.betweenTurns(ctx, task, e)
	}
	return nil, nil
}

// noteStarted notes what a call has left to happen. A workflow counts as a subagent, since between two of its agents it holds what they have read.
func (c *claudeRun) noteStarted(task *repair.Task, e claudeEvent) error {
	var r struct {
		TaskID, TaskType, RunID string
		OutsideLoop             bool
	}
	_ = json.Unmarshal(e.Response, &r) // most tools answer otherwise
	if e.Tool == "ScheduleWakeup" {
		c.paused = r.OutsideLoop
	} else if e.Tool == "Workflow" && r.TaskType == "local_workflow" && r.TaskID != "" {
		c.workflows[r.TaskID] = true
		return errors.Join(c.subagents.running(task, r.TaskID), checkWorkflowRun(task, r.RunID))
	}
	return nil
}

// checkWorkflowRun fails if the tree has moved since a workflow's run was first seen here.
// Each launch is a task of its own, but one that resumes a run is given that run's results in place of reading again.
func checkWorkflowRun(task *repair.Task, run string) error {
	if run == "" {
		return nil
	} else if task.Started(repair.Call{ID: run, Conversation: run}) != nil {
		return errors.New("mews: the tree has changed since this workflow's agents read it, so their saved results may be stale; " +
			"run it again without resumeFromRunId. What they wrote is still there, so leave out the steps that must not be done twice")
	}
	task.Finished(run)
	return nil
}

// mainEvent catches up with the main conversation.
func (c *claudeRun) mainEvent(ctx context.Context, task *repair.Task, e claudeEvent) error {
	if e.Name == "UserPromptSubmit" && !c.tasks.isReport(e.Prompt) && c.stop == checked && c.hasFinished(task) {
		c.tasks.unreported = nil          // or one whose report never comes would put off every commit
		_, _ = task.Land(ctx, claudeRoom) // whatever stands in its way comes up again as news, or at the next stop
	}
	if err := c.converse(ctx, task, Conversation{ID: e.Session, Resumed: c.resumed}); err != nil {
		return err
	} else if err := c.checkRewind(ctx, task, e.Transcript); err != nil {
		return err
	}
	c.transcriptPath, c.stop = e.Transcript, working
	if e.Name != "UserPromptSubmit" { // any other event follows an answer from the model
		return c.awaitEvidence(ctx, task, e.Transcript)
	}
	if m := workflowEnded.FindStringSubmatch(e.Prompt); m != nil && c.workflows[m[1]] && slices.Contains([]string{"completed", "failed", "killed"}, m[2]) {
		c.subagents.stopped(task, m[1]) // any other end shows at the next stop
	}
	c.structured = false
	return nil
}

// checkRewind can tell only once the prompt is in the transcript, by when the model has been asked.
func (c *claudeRun) checkRewind(ctx context.Context, task *repair.Task, transcript string) error {
	if !c.branches.lostNotice(transcript) {
		return nil
	}
	return c.rewound(ctx, task)
}

// checkRestored is for when the user may have had Claude Code put its copies of files back. Those lack whatever a notice has told of since.
func (c *claudeRun) checkRestored(task *repair.Task) {
	if c.branches.lostNotice(c.transcriptPath); c.branches.heard > 0 {
		task.TaintUnasked(c.PID(), func(p workspace.Path) bool { return strings.Contains("/"+string(p), "/.claude/settings") })
	}
}

func (c *claudeRun) beforeCall(ctx context.Context, task *repair.Task, e claudeEvent) (any, error) {
	if e.Tool == "StructuredOutput" && e.Agent == "" { // which is the last moment at which the model can be kept going
		notice, err := task.Check(ctx, claudeRoom-len(noTranscript))
		if notice == nil {
			return nil, err
		}
		c.denials = append(c.denials, notice)
		return e.deny(errors.New(c.text(notice, e))), nil
	}
	if err := c.subagents.started(task, repair.Call{ID: e.ID, Conversation: e.Agent, Command: e.command(c.Dir)}); err != nil {
		return e.deny(err), nil
	} else if e.Tool == "Bash" || e.Tool == "Grep" || e.Tool == "Glob" { // which start where the last command left the shell
		task.RanIn(e.ID, e.Cwd)
	} else if run, _ := e.Input["resumeFromRunId"].(string); e.Tool == "Workflow" {
		if err := checkWorkflowRun(task, run); err != nil { // only now, since the start of a call may move the tree
			task.Finished(e.ID)
			return e.deny(err), nil
		}
	}
	return nil, nil
}

// afterBatch looks at the results as the model will be given them. It reports whether one is a notice that stands in for any news.
func (c *claudeRun) afterBatch(task *repair.Task, e claudeEvent) (denied bool) {
	var records, texts []string
	for _, call := range e.Batch {
		var text string
		_ = json.Unmarshal(call.Response, &text) // an image has none
		if slices.Contains(c.succeeded, call.ID) && !cutMark.Match(call.Response) {
			c.results.succeeded(call.ID, text)
		}
		records, texts = append(records, string(call.Response)), append(texts, stringsIn(string(call.Response))...)
	}
	c.results.reached(task, records)
	// To watch for one that has been cut would hold the next call up.
	c.outbox.Sent(slices.DeleteFunc(append(task.Collect(), c.denials...), func(n *repair.Notice) bool { return !slices.ContainsFunc(texts, n.In) })...)
	if _, missing := os.Stat(e.Transcript); missing != nil { // then this event is all the record that there is
		for _, record := range records {
			c.outbox.Shown([]byte(record))
		}
	}
	denied, c.denials, c.succeeded = len(c.denials) > 0, nil, nil
	return denied
}

// betweenTurns gives the main conversation its news, or at the stop, lands its work.
func (c *claudeRun) betweenTurns(ctx context.Context, task *repair.Task, e claudeEvent) (any, error) {
	defer func() { c.turnBegan = mount.Now() }()
	defer task.Accounted()
	// If a prompt has come straight after a batch, the next request has the notice already.
	told := c.outbox.Pending() || c.afterBatch(task, e)
	step := task.News
	if task.Idle(); e.Name == "Stop" {
		if c.stop = c.judgeStop(ctx, task, e); c.stop == accepted {
			step = task.Land
		} else if c.stop == checked {
			step = task.Check
		}
	} else if told {
		return nil, nil
	}
	notice, err := step(ctx, claudeRoom-len(noTranscript))
	if notice == nil {
		return nil, err
	} else if e.Name == "Stop" && !c.structured {
		c.stop = declined
	}
	c.outbox.Sent(notice)
	// At the stop, this keeps the model going just as "decision": "block" does, which would show it the text twice.
	return e.add(c.text(notice, e)), nil
}

func (c *claudeRun) text(notice *repair.Notice, e claudeEvent) string {
	if _, missing := os.Stat(e.Transcript); missing != nil && e.Name != "UserPromptSubmit" {
		return notice.Text + noTranscript
	}
	return notice.Text
}

// cutShort are the reasons for which an answer ends before the model meant it to.
var cutShort = []string{"pause_turn", "max_tokens", "model_context_window_exceeded", "refusal"}

// judgeStop says whether a stop is the end of the task. It is not if Claude Code is going to wake the model.
func (c *claudeRun) judgeStop(ctx context.Context, task *repair.Task, e claudeEvent) stopState {
	if slices.ContainsFunc(e.Background, func(b backgroundTask) bool { return b.Type == "workflow" }) { // whose agents are not listed
		c.background = true
		return declined
	}
	for agent := range c.subagents { // one that was killed, or whose request failed, has no event of its own
		if slices.ContainsFunc(e.Background, func(b backgroundTask) bool { return b.ID == agent }) {
			continue
		} else if c.subagents.stopped(task, agent); c.announced[agent] {
			task.Warn(subagentFailed)
		}
	}
	wakes := c.paused && slices.Contains(e.Wakeups, wakeup{Loop: true})
	c.background = len(e.Background) > 0 || wakes
	if wakes || c.background && (slices.ContainsFunc(e.Background, func(b backgroundTask) bool { return b.Type != "shell" }) || task.Servers() < len(e.Background)) {
		return declined
	}
	ended := c.awaitUsersHooks(ctx)
	if c.checkRewind(ctx, task, e.Transcript) != nil || c.readTranscript(task, e.Transcript) == nil && c.objected || slices.Contains(cutShort, c.stopReason) {
		return declined
	} else if c.background {
		return serving
	} else if !ended || len(c.tasks.unreported) > 0 {
		return checked
	}
	return accepted
}

// finished is needed because Claude Code exits with 0 on SIGINT, and when it gives up on a subagent.
func (c *claudeRun) finished(task *repair.Task) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	finished := c.hasFinished(task)
	if c.stop != working || !finished { // or else the hooks have been lost, which would have accounted for its last calls
		c.checkRestored(task)
	}
	return finished
}

func (c *claudeRun) hasFinished(task *repair.Task) bool {
	if c.stop == accepted {
		return true
	} else if c.stop == declined || c.branches.lostNotice(c.transcriptPath) {
		return false
	} else if c.readTranscript(task, c.transcriptPath) != nil || c.objected || slices.Contains(cutShort, c.stopReason) {
		return false
	}
	return c.stop == checked || c.stop == serving || c.stopReason == "end_turn" && !c.background // then the hook at the stop has been lost
}

// command names a call, so that two have the same name only if they show the model the same things.
func (call claudeCall) command(dir string) string {
	text := func(key string) string { s, _ := call.Input[key].(string); return s }
	path := strings.TrimPrefix(cmp.Or(text("file_path"), text("notebook_path")), dir+"/")
	switch {
	case call.Tool == "Bash", call.Tool == "Monitor":
		return text("command")
	case call.Tool == "Agent":
		return "" // the subagent's own calls do the reading
	case path != "" && (call.Tool != "Read" || len(call.Input) == 1):
		return call.Tool + " " + repair.ShellWord(path)
	}
	input, _ := json.Marshal(call.Input) // it came from JSON, and the keys are sorted
	return call.Tool + " " + strings.ReplaceAll(string(input), `"`+dir+"/", `"`)
}
