package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
)

// transcriptLag is how long Claude Code may hold a row before it writes it: 100 ms, and some to spare.
const transcriptLag = 150 * time.Millisecond

// noTranscript follows a notice in a session that keeps none, as with --no-session-persistence.
const noTranscript = "\nThis session keeps no transcript, so mews cannot tell that you have seen this. Run `mews retry --show`, by itself, before you go on."

// A claudeRow is a line of the transcript. The rows are in the order of the conversation.
type claudeRow struct {
	Type, Subtype, RowSource       string
	IsSidechain, IsAPIErrorMessage bool
	Message                        struct {
		Model      string
		StopReason string `json:"stop_reason"`
		Content    json.RawMessage
	}
	Attachment struct {
		Type, HookEvent string
		Content         json.RawMessage // as the model is given it, after any cut
	}
}

// readTranscript catches up with the conversation. A notice is only ever attached between two turns, or is in a call's result,
// so any later row from the model is part of an answer to a request that had it.
func (c *claudeRun) readTranscript(task hearer, path string) error {
	return c.transcript.Read(path, func(line []byte) {
		var row claudeRow
		switch {
		case json.Unmarshal(line, &row) != nil, row.IsSidechain:
		case row.Attachment.Type == "hook_additional_context":
			c.outbox.Shown(row.Attachment.Content)
			c.objected = c.objected || row.Attachment.HookEvent == "Stop"
		case row.Type == "user" && row.RowSource == "hook":
			c.objected = true
		case row.Type == "user":
			c.outbox.Shown(row.Message.Content)
			c.stopReason = ""
		case row.Subtype == "compact_boundary":
			c.outbox.Forgotten()
		case row.Type == "assistant" && !row.IsAPIErrorMessage && row.Message.Model != "<synthetic>":
			c.outbox.Answered(task)
			c.objected, c.stopReason = false, row.Message.StopReason
		}
	})
}

// awaitEvidence holds up the model's answer until the transcript shows whether it had the last notice.
// Otherwise it would mend a file before mews knew that it had been told to, and have to mend it again.
func (c *claudeRun) awaitEvidence(ctx context.Context, task hearer, path string) (err error) {
	const longest = 5 * time.Second // all of which a lost notice costs
	if _, missing := os.Stat(path); missing == nil && c.outbox.Pending() {
		poll(ctx, longest, func() bool {
			err = c.readTranscript(task, path)
			return err != nil || !c.outbox.Pending()
		})
	} else if missing != nil {
		c.outbox.Answered(task) // which is for what a command has printed
	}
	if ctx.Err() == nil {
		c.outbox.Clear()
	}
	return err
}

// awaitUsersHooks waits for the user's own stop hooks, which run alongside ours, so that a commit does not fall in the middle
// of a formatter's work, or land what a check has refused. It reports whether all have ended, and their verdicts are in the transcript.
func (c *claudeRun) awaitUsersHooks(ctx context.Context) (ended bool) {
	const longest = 10 * time.Minute // which is Claude Code's own default for a hook
	poll(ctx, longest, func() bool { return !slices.ContainsFunc(children(c.PID()), c.isUsersHook) })
	ended = c.stopHooks.await(ctx)
	time.Sleep(transcriptLag)
	return ended
}

// isUsersHook recognises a hook by its environment: a tool's shell has only the first of these, and an MCP server only the second.
func (c *claudeRun) isUsersHook(p mount.Process) bool {
	return p.Started >= c.turnBegan && p.Getenv("CLAUDE_PID") == strconv.Itoa(c.PID()) && p.Getenv("CLAUDE_PROJECT_DIR") != "" &&
		p.Getenv("CLAUDE_PLUGIN_ROOT") != c.Scratch
}

func children(pid int) (all []mount.Process) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		pids, _ := os.ReadFile(list)
		for field := range strings.FieldsSeq(string(pids)) {
			child, _ := strconv.Atoi(field)
			all = append(all, mount.ProcessOf(child))
		}
	}
	return all
}

func poll(ctx context.Context, longest time.Duration, done func() bool) {
	for deadline := time.Now().Add(longest); !done() && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}
