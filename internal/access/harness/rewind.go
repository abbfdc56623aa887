package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/kestrel-works/mews/internal/access/repair"
)

// A user can take a conversation back to an earlier prompt. If that drops a notice, the model again has only the old text
// of a file whose conflict has been cleared. So a conversation may go on only while it still has the last notice that it was given.

// ReadAgain ends the warning that a model gets if its user insists on going on.
const ReadAgain = "Read each file again before you rely on it."

var noticeMark = regexp.MustCompile(`\[mews [A-Z2-7]{12}\]`)

// rewound stops the harness, unless the user has insisted.
func (l *Launch) rewound(ctx context.Context, task *repair.Task) error {
	l.mu.Lock()
	if l.refusal == nil {
		l.refusal = l.Rewound(task)
	}
	l.mu.Unlock()
	return l.stopIfRefused(ctx)
}

// claudeBranches follows a transcript, in which a rewind leaves the dropped rows, and the next one names an earlier parent.
type claudeBranches struct {
	transcript Transcript
	path       string
	rows       map[string]int // the number of each, by its ID
	// The last row with a notice, and the last such that the model has answered.
	shown, heard int
	rewound      bool
}

func (b *claudeBranches) lostNotice(path string) bool {
	if path != b.path {
		b.path, b.rows, b.shown, b.heard, b.rewound = path, map[string]int{}, 0, 0, false
	}
	_ = b.transcript.Read(path, func(line []byte) { // without a transcript, there is nothing to tell by
		var row struct {
			claudeRow
			UUID, ParentUUID string
			// A summary has no parent. It names the last row that it stands for, and the last that is kept beside it.
			LogicalParentUUID string
			CompactMetadata   struct{ PreservedSegment struct{ TailUUID string } }
			ToolUseResult     json.RawMessage // which names its call as its parent, whatever has come between
		}
		if json.Unmarshal(line, &row) != nil || row.UUID == "" || row.IsSidechain || b.rows[row.UUID] > 0 {
			return
		}
		b.rows[row.UUID] = len(b.rows) + 1
		parent := max(b.rows[row.ParentUUID], b.rows[row.LogicalParentUUID], b.rows[row.CompactMetadata.PreservedSegment.TailUUID])
		if parent > 0 && parent < b.heard && row.ToolUseResult == nil {
			b.rewound = true
		}
		if row.Type == "assistant" && row.Message.Model != "<synthetic>" {
			b.heard = b.shown
		} else if noticeMark.Match(line) {
			b.shown, b.rewound = len(b.rows), b.rewound && !bytes.Contains(line, []byte(ReadAgain))
		}
	})
	return b.rewound
}

// A codexBase is where a rollout starts, after a rewind or a fork: with so many bytes of another.
type codexBase struct {
	Rollout string `json:"thread_id"`
	Bytes   int    `json:"end_byte_offset"`
}

// codexLostNotice looks through a thread's rollouts, of which each rewind starts a new one.
func codexLostNotice(thread, path string) bool {
	days := filepath.Join(filepath.Dir(path), "../../../*/*/*")
	all, _ := filepath.Glob(filepath.Join(days, "*"+thread+"*.jsonl"))
	var last []byte
	texts := map[string][]byte{}
	slices.SortFunc(all, func(a, b string) int { return bytes.Compare(codexRolloutID(a), codexRolloutID(b)) })
	for _, name := range all {
		text, err := os.ReadFile(name)
		if err != nil {
			return true
		} else if marks := noticeMark.FindAll(text, -1); len(marks) > 0 {
			last = marks[len(marks)-1]
		}
		texts[string(codexRolloutID(name))] = text
	}
	text := texts[string(codexRolloutID(path))]
	for range all {
		if last == nil || bytes.Contains(text, last) {
			return false
		}
		var first rolloutLine
		line, _, _ := bytes.Cut(text, []byte("\n"))
		_ = json.Unmarshal(line, &first) // or it has no base
		text = texts[first.Payload.Base.Rollout]
		text = text[:min(len(text), first.Payload.Base.Bytes)]
	}
	return last != nil
}

// codexRolloutID is the UUID that ends a rollout's name. These sort by age.
func codexRolloutID(path string) []byte {
	const length = 36
	end := max(0, len(path)-len(".jsonl"))
	return []byte(path[max(0, end-length):end])
}

// geminiRewinds keeps a sign of one in the conversation's notes, since Gemini CLI keeps no trace of what it has dropped.
func geminiRewinds(ctx context.Context, task *repair.Task, l *Launch, e pluginEvent) error {
	if e.Kind != "turn" && e.Kind != "rewind" {
		return nil
	} else if err := l.converse(ctx, task, Conversation{e.Session, e.Resumed, e.Dir}); err != nil {
		return err
	} else if e.Kind == "rewind" {
		return os.WriteFile(l.notes, nil, 0o600)
	} else if _, err := os.Stat(l.notes); !e.Rewound && errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err := l.rewound(ctx, task); err != nil {
		return err
	}
	return os.RemoveAll(l.notes)
}

// opencodeLostNotice goes by the IDs of the stored messages, which ascend. A rewind removes the latest, and a summary none.
func opencodeLostNotice(notices []pluginNotice, messages []string) bool {
	if len(notices) == 0 {
		return false
	}
	last := notices[len(notices)-1].After
	return !slices.Contains(messages, last) && slices.ContainsFunc(messages, func(id string) bool { return id < last })
}
