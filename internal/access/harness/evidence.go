package harness

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/internal/access/repair"
)

// An Outbox follows notices from a hook's reply to the model's answer. A notice is sent, then shown
// in the conversation, and then answered. Only at that last step has it been heard.
type Outbox struct {
	mu          sync.Mutex
	sent, shown []*repair.Notice
}

// A hearer is a [repair.Task].
type hearer interface{ Heard(*repair.Notice) }

// mostSent bounds the notices that are watched for. Each repeats whatever those before it failed to say.
const mostSent = 64

// Sent notes that notices, but for any that is nil, are on their way to the harness.
func (o *Outbox) Sent(notices ...*repair.Notice) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, n := range notices {
		if n != nil {
			o.sent = append(o.sent[max(0, len(o.sent)+1-mostSent):], n)
		}
	}
}

// Shown takes a record, in JSON or plain text, of something that the harness has put in the main
// conversation's context. It counts for each notice whose whole text is within one string of it.
func (o *Outbox) Shown(record []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.sent) == 0 {
		return
	}
	texts := stringsIn(string(record))
	o.sent = slices.DeleteFunc(o.sent, func(n *repair.Notice) bool {
		whole := slices.ContainsFunc(texts, n.In)
		if whole {
			o.shown = append(o.shown, n)
		}
		return whole
	})
}

// stringsIn returns a text, and if it is JSON, the strings in it, at any depth.
func stringsIn(value any) (all []string) {
	switch value := value.(type) {
	case string:
		var inner any
		if all = []string{value}; json.Unmarshal([]byte(value), &inner) == nil {
			all = append(all, stringsIn(inner)...)
		}
	case []any:
		for _, v := range value {
			all = append(all, stringsIn(v)...)
		}
	case map[string]any:
		for _, v := range value {
			all = append(all, stringsIn(v)...)
		}
	}
	return all
}

// Forgotten notes that the context has been replaced, as by a summary, so that what was shown must be shown again.
func (o *Outbox) Forgotten() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sent, o.shown = append(o.sent, o.shown...), nil
}

// Answered notes that the model has answered a request that held all that was shown, and tells the task so.
func (o *Outbox) Answered(task hearer) {
	o.mu.Lock()
	defer o.mu.Unlock() // so that a concurrent hook does not go on before the task knows
	for _, n := range o.shown {
		task.Heard(n)
	}
	o.shown = nil
}

// Pending reports whether any notice that was sent has yet to be heard.
func (o *Outbox) Pending() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.sent)+len(o.shown) > 0
}

// Clear gives up on the notices that are pending. The task will say the same again.
func (o *Outbox) Clear() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sent, o.shown = nil, nil
}

// A Transcript reads the file, one record a line, to which a harness appends its conversation.
type Transcript struct {
	// Root is the mount point. A transcript under it is refused: this process must not wait on its own mount.
	Root string

	mu     sync.Mutex
	path   string
	offset int64
}

// Read calls record for each whole line that the file has gained since the last Read. A missing file is empty.
func (t *Transcript) Read(path string, record func(line []byte)) error {
	if t.Root != "" && strings.HasPrefix(filepath.Clean(path), t.Root+"/") {
		return fmt.Errorf("the agent keeps its transcript at %s, in the tree; give it a home outside", path)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	} else if path != t.path || info.Size() < t.offset {
		t.path, t.offset = path, 0
	}
	for lines := bufio.NewReader(io.NewSectionReader(f, t.offset, info.Size()-t.offset)); ; {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil // the rest of this line has yet to be written
		} else if err != nil {
			return err
		}
		t.offset += int64(len(line))
		record(line)
	}
}
