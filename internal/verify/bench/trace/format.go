package trace

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// The two files of a trace.
const (
	treeFile  = "tree.jsonl"
	tasksFile = "tasks.jsonl"
)

// longestThink keeps sums of think times far from overflow.
const longestThink = 24 * time.Hour

// Lines as they are written. A pointer tells a missing field from a zero.
type (
	taskLine struct {
		Agent *int64     `json:"agent"`
		Class string     `json:"class"`
		Steps []stepLine `json:"steps"`
	}
	stepLine struct {
		Op   Op       `json:"op"`
		MS   *float64 `json:"ms,omitempty"`
		Path *string  `json:"path,omitempty"`
		To   *string  `json:"to,omitempty"`
		Size *int64   `json:"size,omitempty"`
		Row  *int64   `json:"row,omitempty"`
	}
)

// fieldsOf says which fields each kind of step needs.
var fieldsOf = map[Op]struct{ ms, path, to, size, row, changes bool }{
	Think:  {ms: true},
	Read:   {path: true},
	Stat:   {path: true},
	List:   {path: true},
	Walk:   {path: true},
	Edit:   {path: true, changes: true, size: true},
	Create: {path: true, changes: true, size: true},
	Delete: {path: true, changes: true},
	Rename: {path: true, changes: true, to: true},
	Append: {path: true, changes: true, size: true},
	Claim:  {path: true, changes: true, row: true},
}

func parseFile(line []byte) (File, error) {
	var l stepLine
	if err := json.Unmarshal(line, &l); err != nil {
		return File{}, err
	}
	path, badPath := parsePath("path", l.Path, true)
	size, badSize := inRange("size", l.Size, workspace.MaxFileBytes)
	return File{path, size}, cmp.Or(badPath, badSize)
}

func parseTask(line []byte) (agent int64, task Task, err error) {
	var l taskLine
	if err := json.Unmarshal(line, &l); err != nil {
		return 0, task, err
	}
	if l.Agent == nil || l.Steps == nil {
		return 0, task, errors.New(`a task needs an "agent" and "steps"`)
	}
	task = Task{Class: cmp.Or(l.Class, "task"), Steps: make([]Step, len(l.Steps))}
	for i, s := range l.Steps {
		if task.Steps[i], err = s.parse(); err != nil {
			return 0, task, fmt.Errorf("step %d (%.20q): %w", i+1, s.Op, err)
		}
	}
	return *l.Agent, task, nil
}

func (l stepLine) parse() (Step, error) {
	needs, ok := fieldsOf[l.Op]
	if !ok {
		return Step{}, errors.New(`"op" must be think, read, stat, list, walk, edit, create, delete, rename, append or claim`)
	}
	s := Step{Op: l.Op}
	if needs.ms {
		ms, err := inRange("ms", l.MS, float64(longestThink.Milliseconds()))
		s.Think = time.Duration(math.Round(ms * float64(time.Millisecond)))
		return s, err
	}
	var badPath, badOther error
	s.Path, badPath = parsePath("path", l.Path, needs.changes)
	switch {
	case needs.to:
		s.To, badOther = parsePath("to", l.To, true)
	case needs.size:
		s.Size, badOther = inRange("size", l.Size, workspace.MaxFileBytes)
	case needs.row:
		s.Row, badOther = inRange("row", l.Row, workspace.MaxFileBytes/RowBytes)
	}
	return s, cmp.Or(badPath, badOther)
}

func parsePath(field string, s *string, changed bool) (workspace.Path, error) {
	if s == nil {
		return "", fmt.Errorf("%q is missing", field)
	}
	p, err := workspace.ParsePath(*s)
	if err == nil && changed && p == workspace.Root {
		err = fmt.Errorf("%q cannot be the root", field)
	}
	return p, err
}

func inRange[N int64 | float64](field string, n *N, most N) (N, error) {
	if n == nil {
		return 0, fmt.Errorf("%q is missing", field)
	}
	if *n < 0 || *n > most {
		return 0, fmt.Errorf("%q is %v, and must be from 0 to %d", field, *n, int64(most))
	}
	return *n, nil
}

func formatTask(agent int, task Task) taskLine {
	line := taskLine{Agent: new(int64(agent)), Class: task.Class, Steps: make([]stepLine, len(task.Steps))}
	for i, s := range task.Steps {
		needs := fieldsOf[s.Op]
		line.Steps[i] = stepLine{
			Op:   s.Op,
			MS:   given(needs.ms, float64(s.Think)/float64(time.Millisecond)),
			Path: given(needs.path, s.Path.String()),
			To:   given(needs.to, s.To.String()),
			Size: given(needs.size, s.Size),
			Row:  given(needs.row, s.Row),
		}
	}
	return line
}

func given[T any](needed bool, value T) *T {
	if !needed {
		return nil
	}
	return &value
}
