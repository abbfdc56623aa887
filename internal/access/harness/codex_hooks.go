package harness

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
)

// A codexRun is what is remembered between the events of one run.
type codexRun struct {
	*Launch

	mu         sync.Mutex // one event at a time
	outbox     Outbox
	transcript Transcript
	rollout    *rollout
	path       string // of the rollout
	subagents  subagents
}

type codexEvent struct {
	hookEvent
	Call  string          `json:"tool_use_id"`
	Tool  string          `json:"tool_name"`
	Input json.RawMessage `json:"tool_input"`
}

func (c *codexRun) handle(ctx context.Context, task *repair.Task, data []byte) (any, error) {
	var e codexEvent
	if err := json.Unmarshal(data, &e); err != nil {
		return nil, err
	} else if e.Transcript == "" && e.Agent == "" { // an aside that keeps no record, whose stop is not the task's
		return nil, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.Agent == "" {
		if err := c.catchUp(task, e.Transcript); err != nil {
			return nil, err
		}
	}
	switch e.Name {
	case "PreToolUse":
		if err := c.subagents.started(task, repair.Call{ID: e.Call, Conversation: e.Agent, Command: e.command()}); err != nil {
			return e.deny(err), nil
		}
	case "PostToolUse", "UserPromptSubmit":
		task.Finished(e.Call)
		// A subagent that this call has set going has yet to announce itself.
		if e.Agent == "" && !strings.HasSuffix(e.Tool, "spawn_agent") && !strings.HasSuffix(e.Tool, "followup_task") {
			return c.news(ctx, task, e)
		}
	case "SubagentStart":
		return nil, c.subagents.running(task, e.Agent)
	case "SubagentStop":
		c.subagents.stopped(task, e.Agent)
	case "Stop":
		return c.stop(ctx, task)
	}
	return nil, nil
}

// catchUp reads the rollout, which Codex has brought up to date before it runs a hook.
func (c *codexRun) catchUp(task *repair.Task, path string) error {
	if path != c.path { // another conversation, whose items are numbered afresh
		c.path, c.rollout = path, newRollout()
		defer c.rollout.settle() // if it is resumed, what it had running is long gone
	}
	return c.transcript.Read(path, func(line []byte) { c.apply(task, c.rollout.read(line)) })
}

func (c *codexRun) apply(task *repair.Task, p progress) {
	if p.dir != "" {
		task.RanIn(p.call, p.dir)
	}
	if !p.idle {
		return
	}
	task.Idle()
	for _, text := range p.heard {
		c.outbox.Shown([]byte(text))
	}
	c.outbox.Answered(task)
}

func (c *codexRun) news(ctx context.Context, task *repair.Task, e codexEvent) (any, error) {
	notice, err := task.News(ctx, codexRoom)
	if notice == nil || c.rollout.awaitsAnswer(strings.TrimSuffix(notice.Text, notice.Mark)) { // an earlier call of this turn has said it
		return nil, err
	}
	c.outbox.Sent(notice)
	return e.add(notice.Text), nil
}

// stop lands the work. A command that is still running, such as a server, is one that the model has no more use for.
func (c *codexRun) stop(ctx context.Context, task *repair.Task) (any, error) {
	c.apply(task, c.rollout.settle())
	c.awaitUsersHooks(ctx)
	notice, err := task.Land(ctx, codexRoom)
	if notice == nil {
		return nil, err
	}
	c.outbox.Sent(notice)
	return map[string]string{"decision": "block", "reason": notice.Text}, nil
}

// awaitUsersHooks keeps a commit from falling in the middle of the user's own stop hooks, such as a formatter,
// which run alongside ours. They are the only other programs that Codex starts after the model's last word.
func (c *codexRun) awaitUsersHooks(ctx context.Context) {
	const longest, tick = 10 * time.Minute, 10 * time.Millisecond // the first is Codex's own default for a hook
	now := mount.Now()
	stopped := now - min(now, mount.Tick(time.Since(c.rollout.answeredAt)/tick)+2)
	poll(ctx, longest, func() bool {
		return c.rollout.answeredAt.IsZero() || !slices.ContainsFunc(children(c.PID()), func(p mount.Process) bool {
			return p.Started >= stopped && p.Exe != "" && !strings.Contains(strings.Join(p.Args, " "), c.key)
		})
	})
}

var patchedFile = regexp.MustCompile(`(?m)^\*\*\* (?:\w+ File|Move to): (.+)$`)

// command is the name under which the model will recognise the call.
func (e codexEvent) command() string {
	var input struct{ Command string }
	_ = json.Unmarshal(e.Input, &input) // another tool's input may have any shape
	switch {
	case e.Tool == "Bash":
		return input.Command
	case e.Tool == "apply_patch":
		words := []string{e.Tool}
		for _, match := range patchedFile.FindAllStringSubmatch(input.Command, -1) {
			words = append(words, repair.ShellWord(match[1]))
		}
		return strings.Join(words, " ")
	case strings.HasSuffix(e.Tool, "_agent"):
		return "" // the subagent's own calls do the reading
	}
	return e.Tool + " " + string(e.Input)
}
