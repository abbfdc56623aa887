package harness

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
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
	sound      string // the last that has been checked for a rewind
	subagents  subagents
	children   map[string]*codexChild // each subagent that there has been
	results    results

	newAnswer bool   // no call of the model's latest answer has started
	stopped   bool   // the last event of the main conversation was a stop
	checked   bool   // at which the work was not committed, since one of the user's hooks might object
	asked     string // the scripts for which the last stop was refused
	goal      bool   // the model has set itself one, and has neither ended it nor been asked about it
}

// A codexChild follows a subagent's own rollout, which is all that tells of its end if it fails or is interrupted.
type codexChild struct {
	path       string
	transcript Transcript
	rollout    *rollout
	endedIn    string   // the turn in which it was last seen to end
	spawned    []string // its own subagents
}

type codexEvent struct {
	hookEvent
	Cwd      string
	Child    string          `json:"agent_transcript_path"` // at a subagent's stop, where Transcript is its parent's
	Call     string          `json:"tool_use_id"`
	Tool     string          `json:"tool_name"`
	Input    json.RawMessage `json:"tool_input"`
	Response json.RawMessage `json:"tool_response"`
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
		if err := c.mainEvent(ctx, task, e); err != nil {
			return nil, err
		}
	} else {
		c.child(e.Agent).path = cmp.Or(e.Child, e.Transcript)
	}
	switch e.Name {
	case "PreToolUse":
		return c.beforeCall(ctx, task, e)
	case "PostToolUse", "UserPromptSubmit":
		if task.Finished(e.Call); e.Agent == "" && e.Call != "" {
			var output string
			_ = json.Unmarshal(e.Response, &output) // an image has none
			c.results.succeeded(e.Call, output)
			if strings.HasSuffix(e.Tool, "_goal") && !strings.HasSuffix(e.Tool, "get_goal") {
				c.goal = slices.Contains(stringsIn(string(e.Response)), "active")
			}
		}
		if e.Agent != "" && strings.HasSuffix(e.Tool, "spawn_agent") {
			c.countSpawned(task, c.child(e.Agent))
		}
		// A subagent that this call has set going has yet to announce itself.
		if e.Agent == "" && !c.rollout.midScript() && !strings.HasSuffix(e.Tool, "spawn_agent") && !strings.HasSuffix(e.Tool, "followup_task") {
			return c.news(ctx, task, e)
		}
	case "SubagentStart":
		if err := c.subagents.running(task, e.Agent); err != nil {
			c.dropStale(task, e.Agent)
			return nil, err
		}
	case "SubagentStop":
		child := c.child(e.Agent)
		if child.catchUp() == nil && len(child.rollout.scripts) > 0 {
			task.Warn(subagentLeftScript)
		}
		child.endedIn, child.rollout.objected = child.rollout.turn, false
		c.subagents.stopped(task, e.Agent)
	case "Stop":
		return c.stop(ctx, task)
	}
	return nil, nil
}

// mainEvent catches up with the main conversation and its subagents.
func (c *codexRun) mainEvent(ctx context.Context, task *repair.Task, e codexEvent) error {
	if err := c.catchUp(task, e.Transcript); err != nil {
		return err
	}
	c.reapSubagents(task)
	if e.Name == "UserPromptSubmit" && c.checked && c.rollout.lastFinished && len(c.subagents) == 0 {
		_, _ = task.Land(ctx, codexRoom) // whatever stands in its way comes up again as news, or at the next stop
	}
	c.stopped, c.checked = e.Name == "Stop", false
	prompt := e.Name == "UserPromptSubmit"
	if err := c.converse(ctx, task, Conversation{e.Session, c.rollout.based || c.rollout.answered > 0 && prompt, e.Cwd}); err != nil {
		return err
	} else if prompt {
		task.Remind()
	}
	if !c.rollout.based || c.sound == e.Transcript {
		return nil
	} else if c.sound = e.Transcript; codexLostNotice(e.Session, e.Transcript) {
		return c.rewound(ctx, task)
	}
	return nil
}

// beforeCall gives news before a script of several calls, since no event tells which of those is the last.
func (c *codexRun) beforeCall(ctx context.Context, task *repair.Task, e codexEvent) (reply any, _ error) {
	if e.Agent == "" {
		if c.newAnswer && c.rollout.midScript() {
			reply, _ = c.news(ctx, task, e) // the next news tries again, and reports a failure
		}
		c.newAnswer = false
	}
	if err := c.subagents.started(task, repair.Call{ID: e.Call, Conversation: e.Agent, Command: e.command()}); err != nil {
		c.dropStale(task, e.Agent) // the main conversation is never refused
		return e.deny(err), nil
	}
	return reply, nil
}

func (c *codexRun) child(agent string) *codexChild {
	if c.children[agent] == nil {
		c.children[agent] = &codexChild{transcript: Transcript{Root: c.Root}, rollout: newRollout()}
	}
	return c.children[agent]
}

// findRollout looks beside the main conversation's first. Codex files each under the year, month and day on which it began.
func (c *codexRun) findRollout(agent string) string {
	day, name := filepath.Dir(c.path), "*"+agent+".jsonl"
	found, _ := filepath.Glob(filepath.Join(day, name))
	if len(found) == 0 {
		found, _ = filepath.Glob(filepath.Join(day, "../../..", "[0-9][0-9][0-9][0-9]/[0-9][0-9]/[0-9][0-9]", name))
	}
	return strings.Join(found, "")
}

// remember notes where a subagent of an earlier run left off, since the resumed conversation may give it more work.
func (c *codexRun) remember(agent string) {
	child := c.child(agent)
	if child.path = c.findRollout(agent); child.catchUp() == nil {
		child.rollout.settle() // what it had running is long gone
		child.endedIn, child.rollout.objected = child.rollout.turn, false
	}
	for _, spawned := range child.spawned {
		if c.children[spawned] == nil {
			c.remember(spawned)
		}
	}
}

func (c *codexChild) catchUp() error {
	return c.transcript.Read(c.path, func(line []byte) {
		if p := c.rollout.read(line); p.spawned != "" {
			c.spawned = append(c.spawned, p.spawned)
		}
	})
}

// goesOn reports whether it has begun another turn since it was seen to end, or one of the user's hooks has objected to that end.
func (c *codexChild) goesOn() bool {
	return c.rollout.turn != c.endedIn || c.rollout.objected && !c.rollout.ended
}

// countSpawned counts as running the subagent that another has just started, which may be slow to announce itself.
func (c *codexRun) countSpawned(task *repair.Task, parent *codexChild) {
	if parent.catchUp() != nil || len(parent.spawned) == 0 {
		return
	} else if agent := parent.spawned[len(parent.spawned)-1]; c.children[agent] == nil {
		c.child(agent)
		_ = c.subagents.running(task, agent) // which cannot fail for a new one
	}
}

// countFollowUps counts as running each subagent that had ended and has been given more work, for which there is no event.
func (c *codexRun) countFollowUps(task *repair.Task) {
	for agent, child := range c.children {
		if _, running := c.subagents[agent]; running || child.endedIn == "" || !strings.Contains(child.path, agent) {
			continue
		} else if child.catchUp() != nil || !child.goesOn() {
			continue
		}
		if c.subagents.running(task, agent) != nil {
			c.dropStale(task, agent)
		}
	}
}

// dropStale stops counting a subagent whose calls are refused. It holds back no commit, so
// it must not fail the run when the exit cuts it off. The main model is warned once for each of its turns.
func (c *codexRun) dropStale(task *repair.Task, agent string) {
	child := c.child(agent)
	if child.catchUp() != nil || child.goesOn() {
		task.Warn(subagentIsStale)
	}
	child.endedIn, child.rollout.objected = child.rollout.turn, false
	c.subagents.stopped(task, agent)
}

// reapSubagents ends those whose turn has ended with no event.
func (c *codexRun) reapSubagents(task *repair.Task) {
	c.countFollowUps(task)
	for agent := range c.subagents {
		child := c.child(agent)
		if child.path == "" { // it has run no hook
			child.path = c.findRollout(agent)
		}
		if child.catchUp() != nil || !child.rollout.ended {
			continue
		}
		child.endedIn = child.rollout.turn
		if c.subagents.stopped(task, agent); !child.rollout.lastFinished {
			task.Warn(subagentFailed)
		}
	}
}

// finished is needed because Codex exits with 0 when a person interrupts the model and leaves, and while a subagent is at work.
func (c *codexRun) finished(task *repair.Task) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.catchUp(task, c.path) != nil {
		return false
	}
	c.reapSubagents(task)
	return len(c.subagents) == 0 && c.asked == "" && c.rollout.finished(c.stopped)
}

// catchUp reads the rollout, which Codex has brought up to date before it runs a hook.
func (c *codexRun) catchUp(task *repair.Task, path string) error {
	past := path != c.path
	if c.outbox.Sent(task.Collect()...); past { // another conversation, whose items are numbered afresh
		c.path, c.rollout = path, newRollout()
		defer c.rollout.settle() // if it is resumed, what it had running is long gone
	}
	return c.transcript.Read(path, func(line []byte) {
		p := c.rollout.read(line)
		if isNew := p.spawned != "" && c.children[p.spawned] == nil; isNew && past {
			c.remember(p.spawned)
		} else if isNew {
			c.child(p.spawned)
			_ = c.subagents.running(task, p.spawned) // which cannot fail for a new one
		}
		c.apply(task, p)
	})
}

func (c *codexRun) apply(task *repair.Task, p progress) {
	if p.dir != "" {
		task.RanIn(p.call, p.dir)
	}
	if p.failed {
		c.results.failed(p.call)
	}
	if !p.idle {
		return
	}
	c.newAnswer = true
	c.results.reached(task, p.heard)
	task.Heard(task.Reruns())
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

const subagentIsStale = "a subagent has been given more work, but the tree has changed since it last read it, so its calls will be refused. " +
	"Give that work to a new one, and see that the work is whole."

// A script runs inside Codex, where no process shows that it is at work, and is cut off at the exit.
const (
	scriptRunning = "mews: your work has not landed, because a script may still be running (cell ID %s). " +
		"Call `wait` until it has ended, or with `terminate`, see that the work is whole, and stop again."
	subagentLeftScript = "a subagent has ended without waiting for its script, which may have done only part of its work. See that the work is whole."
	goalActive         = "your goal is still active, but your work lands as soon as you stop. Stop only once what you have changed is whole."
)

// stop lands the work. A command that is still running, such as a server, is one that the model has no more use for, unless it changes the tree.
func (c *codexRun) stop(ctx context.Context, task *repair.Task) (any, error) {
	// The model is asked once, and the tree stays as it is for the script's next call.
	if cells := strings.Join(slices.Sorted(maps.Keys(c.rollout.scripts)), ", "); cells != "" && cells != c.asked {
		c.asked, c.stopped = cells, false
		return map[string]string{"decision": "block", "reason": fmt.Sprintf(scriptRunning, cells)}, nil
	} else if c.goal {
		task.Warn(goalActive)
	}
	c.asked, c.goal = "", false
	c.apply(task, c.rollout.settle())
	step := task.Land
	if c.checked = c.awaitUsersHooks(ctx) || c.unawaitable(); c.checked {
		step = task.Check
	}
	notice, err := step(ctx, codexRoom)
	if notice == nil {
		return nil, err
	}
	c.stopped, c.checked = false, false
	c.outbox.Sent(notice)
	return map[string]string{"decision": "block", "reason": notice.Text}, nil
}

// awaitUsersHooks keeps a commit from falling in the middle of the user's own stop hooks, such as a formatter,
// which run alongside ours. They are the only other programs that Codex starts after the model's last word. It reports whether there was one.
func (c *codexRun) awaitUsersHooks(ctx context.Context) (seen bool) {
	const longest, tick = 10 * time.Minute, 10 * time.Millisecond // the first is Codex's own default for a hook
	now := mount.Now()
	stopped := now - min(now, mount.Tick(time.Since(c.rollout.answeredAt)/tick)+2)
	poll(ctx, longest, func() bool {
		running := !c.rollout.answeredAt.IsZero() && slices.ContainsFunc(children(c.PID()), func(p mount.Process) bool {
			return p.Started >= stopped && p.Exe != "" && !strings.Contains(strings.Join(p.Args, " "), c.key)
		})
		seen = seen || running
		return !running
	})
	return seen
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
