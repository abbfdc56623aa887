package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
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
// That may be before any hook has run, so Claude Code is known here as a process that has the launch's mark, and is no tool's.
func claudeIndexes(l *Launch, p mount.Process) bool {
	return slices.Equal(p.Args[max(0, len(p.Args)-2):], []string{"ls-files", "--recurse-submodules"}) &&
		p.Parent().Getenv(claudeMark) == l.Scratch && p.Parent().Getenv("CLAUDE_PID") == "" && claudesOwn(p)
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
		"UserPromptSubmit", "PreToolUse", "PostToolUse", "PostToolUseFailure", "PostToolBatch", "SubagentStart", "SubagentStop", "Stop",
	} {
		hooks[event] = []object{{"hooks": []object{{"type": "command", "command": "exec " + l.HookCommand(), "timeout": HookTimeout.Seconds()}}}}
	}
	manifest, err := json.Marshal(object{"name": "mews-run", "hooks": hooks})
	dir := filepath.Join(l.Scratch, ".claude-plugin")
	l.addFlags("--plugin-dir", l.Scratch)
	l.Env = append(l.Env, claudeMark+"="+l.Scratch)
	c := &claudeRun{Launch: l, transcript: Transcript{Root: l.Root}, subagents: subagents{}}
	l.Interrupted = c.interrupted
	return c.handle, errors.Join(err, os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "plugin.json"), manifest, 0o600))
}

// A claudeRun is what is remembered between the events of one run.
type claudeRun struct {
	*Launch

	mu        sync.Mutex // one event at a time
	subagents subagents
	turnBegan mount.Tick

	outbox     Outbox
	transcript Transcript
	objected   bool // one of the user's hooks has refused to let the model stop

	transcriptPath string
	// Either of these shows that the model has finished: the last event was a stop, or the last answer in the transcript ended its turn.
	stopped, endedTurn bool
}

type claudeEvent struct {
	hookEvent
	claudeCall
	Cwd        string
	Batch      []claudeCall     `json:"tool_calls"`
	Background []backgroundTask `json:"background_tasks"`
}

type backgroundTask struct{ ID string }

type claudeCall struct {
	ID    string         `json:"tool_use_id"`
	Tool  string         `json:"tool_name"`
	Input map[string]any `json:"tool_input"`
}

func (c *claudeRun) handle(ctx context.Context, task *repair.Task, data []byte) (any, error) {
	var e claudeEvent
	if err := json.Unmarshal(data, &e); err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Agent == "" {
		c.transcriptPath, c.stopped = e.Transcript, e.Name == "Stop"
	}
	if e.Agent == "" && e.Name != "UserPromptSubmit" { // any other event follows an answer from the model
		if err := c.awaitEvidence(ctx, task, e.Transcript); err != nil {
			return nil, err
		}
	}
	switch {
	case e.Name == "PreToolUse":
		if err := c.subagents.started(task, repair.Call{ID: e.ID, Conversation: e.Agent, Command: e.command(c.Dir)}); err != nil {
			return e.deny(err), nil
		} else if e.Tool == "Bash" || e.Tool == "Grep" || e.Tool == "Glob" { // which start where the last command left the shell
			task.RanIn(e.ID, e.Cwd)
		}
	case e.Name == "PostToolUse", e.Name == "PostToolUseFailure":
		task.Finished(e.ID)
	case e.Name == "SubagentStart":
		return nil, c.subagents.running(task, e.Agent)
	case e.Name == "SubagentStop":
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

// betweenTurns gives the main conversation its news, or at the stop, lands its work.
func (c *claudeRun) betweenTurns(ctx context.Context, task *repair.Task, e claudeEvent) (any, error) {
	defer func() { c.turnBegan = mount.Now() }()
	step := task.News
	if task.Idle(); e.Name == "Stop" && c.finished(ctx, task, e) {
		step = task.Land
	} else if c.outbox.Pending() { // a prompt has come straight after a batch, and the next request has the notice already
		return nil, nil
	}
	notice, err := step(ctx, claudeRoom-len(noTranscript))
	if notice == nil {
		return nil, err
	}
	c.stopped = false
	c.outbox.Sent(notice)
	text := notice.Text
	if _, missing := os.Stat(e.Transcript); missing != nil && e.Name != "UserPromptSubmit" {
		text += noTranscript
	}
	// At the stop, this keeps the model going just as "decision": "block" does, which would show it the text twice.
	return e.add(text), nil
}

// interrupted is needed because Claude Code exits with 0 on SIGINT, even in the middle of a tool call.
func (c *claudeRun) interrupted(task *repair.Task) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.transcriptPath != "" && !c.stopped && (c.readTranscript(task, c.transcriptPath) != nil || !c.endedTurn)
}

// finished reports whether a stop is the end of the task. It is not if Claude Code is going to wake the model.
func (c *claudeRun) finished(ctx context.Context, task *repair.Task, e claudeEvent) bool {
	for agent := range c.subagents { // one that was killed has no event of its own
		if !slices.Contains(e.Background, backgroundTask{agent}) {
			c.subagents.stopped(task, agent)
		}
	}
	return len(e.Background) == 0 && !c.usersHooksObject(ctx, task, e.Transcript)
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
