package trace

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/workspace"
)

// A Dir is a trace on disk. It remembers only where each agent's tasks lie, and
// reads them as they are wanted, so a trace may be far larger than memory.
type Dir struct {
	tree, tasks *os.File
	spans       [][]span // for each agent, in order of first appearance
	boards      map[workspace.Path]bool
}

// A span is a run of whole lines, starting at a line number and a byte offset.
type span struct{ line, start, end int64 }

var wholeFile = span{line: 1, end: math.MaxInt64}

// Open checks every task of the trace in dir, so that a bad line is reported
// before the run and not an hour into it.
func Open(dir string) (_ *Dir, err error) {
	d := &Dir{boards: map[workspace.Path]bool{}}
	if d.tree, err = os.Open(filepath.Join(dir, treeFile)); err == nil {
		d.tasks, err = os.Open(filepath.Join(dir, tasksFile))
	}
	if err != nil {
		err = fmt.Errorf("%w; a trace is a directory that holds %s and %s", err, treeFile, tasksFile)
	} else {
		err = d.index()
	}
	if err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close lets go of the trace's files.
func (d *Dir) Close() error { return errors.Join(d.tree.Close(), d.tasks.Close()) }

// Agents implements Trace.
func (d *Dir) Agents() int { return len(d.spans) }

// IsBoard implements Trace.
func (d *Dir) IsBoard(p workspace.Path) bool { return d.boards[p] }

// Files implements Trace.
func (d *Dir) Files() iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		for l, err := range lines(d.tree, wholeFile) {
			var file File
			if err == nil {
				file, err = parseFile(l.text)
			}
			if !yield(file, l.blame(d.tree, err)) || err != nil {
				return
			}
		}
	}
}

// Tasks implements Trace.
func (d *Dir) Tasks(agent int) iter.Seq2[Task, error] {
	return func(yield func(Task, error) bool) {
		for l, err := range lines(d.tasks, d.spans[agent]...) {
			var task Task
			if err == nil {
				_, task, err = parseTask(l.text)
			}
			if !yield(task, l.blame(d.tasks, err)) || err != nil {
				return
			}
		}
	}
}

// index finds each agent's spans, and the boards. Parsing is nearly all of the
// work, so it is done a batch of lines at a time, on every core.
func (d *Dir) index() error {
	const batchBytes = 16 << 20
	var (
		numbers = map[int64]int{}
		batch   []line
	)
	for l, err := range lines(d.tasks, wholeFile) {
		if err != nil {
			return l.blame(d.tasks, err)
		}
		if batch = append(batch, l); l.end-batch[0].start >= batchBytes {
			if err := d.indexBatch(batch, numbers); err != nil {
				return err
			}
			batch = batch[:0]
		}
	}
	if err := d.indexBatch(batch, numbers); err != nil || len(d.spans) > 0 {
		return err
	}
	return fmt.Errorf("%s holds no tasks", d.tasks.Name())
}

func (d *Dir) indexBatch(batch []line, numbers map[int64]int) error {
	parsed := make([]struct {
		agent int64
		task  Task
		err   error
	}, len(batch))
	var parsers errgroup.Group
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for i, l := range batch {
		parsers.Go(func() error {
			parsed[i].agent, parsed[i].task, parsed[i].err = parseTask(l.text)
			return nil
		})
	}
	_ = parsers.Wait() // errors are kept by line, so that the first is the one reported

	for i, p := range parsed {
		if p.err != nil {
			return batch[i].blame(d.tasks, p.err)
		}
		if _, seen := numbers[p.agent]; !seen {
			numbers[p.agent] = len(d.spans)
			d.spans = append(d.spans, nil)
		}
		agent := numbers[p.agent]
		d.spans[agent] = extend(d.spans[agent], batch[i].span)
		for _, s := range p.task.Steps {
			if s.Op == Claim {
				d.boards[s.Path] = true
			}
		}
	}
	return nil
}

func extend(spans []span, next span) []span {
	if n := len(spans); n > 0 && spans[n-1].end == next.start {
		spans[n-1].end = next.end
		return spans
	}
	return append(spans, next)
}

type line struct {
	span
	text []byte
}

// blame says where err was met. It is nil if err is.
func (l line) blame(f *os.File, err error) error {
	if err == nil {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, "%s:%d: %v", f.Name(), l.line, err)
}

// lines yields the lines in the spans that are not blank. Any number may read f at once.
func lines(f *os.File, spans ...span) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		r := bufio.NewReaderSize(nil, 16<<10)
		for _, s := range spans {
			r.Reset(io.NewSectionReader(f, s.start, s.end-s.start))
			for number, at := s.line, s.start; ; number++ {
				text, err := r.ReadBytes('\n')
				l := line{span{number, at, at + int64(len(text))}, text}
				at = l.end
				if err != nil && !errors.Is(err, io.EOF) {
					yield(l, err)
					return
				}
				if len(bytes.TrimSpace(text)) > 0 && !yield(l, nil) {
					return
				}
				if err != nil {
					break
				}
			}
		}
	}
}
