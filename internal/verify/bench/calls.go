package bench

import (
	"errors"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/workspace"
)

// Each call that a step makes goes to the SDK, is timed, and is recorded for the ledger.

func (a *attempt) Read(p workspace.Path) (workspace.Kind, error) {
	_, kind, err := a.read(p)
	return kind, err
}

func (a *attempt) read(p workspace.Path) ([]byte, workspace.Kind, error) {
	start := time.Now()
	data, err := a.tx.ReadFile(a.name(p))
	if missed := failure(err); len(data) > smallReadBytes {
		a.meter.time(largeReads, start, missed)
	} else {
		a.meter.time(reads, start, missed)
	}
	answer, err := answerOf(data, err)
	return data, answer.Kind, a.called(ledger.Call{Op: ledger.Read, Path: p, Answer: answer}, err)
}

func (a *attempt) Stat(p workspace.Path) (workspace.Kind, error) {
	start := time.Now()
	info, err := a.tx.Lstat(a.name(p))
	var answer ledger.Answer
	if err == nil {
		e := info.Sys().(*api.Entry)
		answer = ledger.Answer{Kind: workspace.Kind(e.Kind), Size: int64(e.Size), Version: workspace.Timestamp(e.Version)}
	} else if errors.Is(err, workspace.NotExist) {
		err = nil
	} else if errors.Is(err, workspace.IsDir) {
		// That is right only where a claim rests on a peek. No right stat is blocked, so the ledger finds the others wrong.
		answer.Kind, answer.Blocked, err = workspace.Dir, !a.claimed(p), nil
	}
	a.meter.time(reads, start, failure(err))
	return answer.Kind, a.called(ledger.Call{Op: ledger.Stat, Path: p, Answer: answer}, err)
}

func (a *attempt) List(p workspace.Path, deep bool) error {
	op, list := ledger.List, a.readDir
	if deep {
		op, list = ledger.Walk, a.walk
	}
	start := time.Now()
	answer := ledger.Answer{Kind: workspace.Dir}
	err := list(p, &answer)
	if errors.Is(err, workspace.NotDir) {
		answer.Kind, err = workspace.File, nil
	} else if errors.Is(err, workspace.NotExist) {
		answer.Kind, err = workspace.None, nil
	}
	a.meter.time(lists, start, err)
	return a.called(ledger.Call{Op: op, Path: p, Answer: answer}, err)
}

func (a *attempt) readDir(dir workspace.Path, answer *ledger.Answer) error {
	entries, err := a.tx.ReadDir(a.name(dir))
	for _, e := range entries {
		kind := workspace.Symlink
		if e.IsDir() {
			kind = workspace.Dir
		} else if e.Type().IsRegular() {
			kind = workspace.File
		}
		answer.AddName(dir.Join(e.Name()), kind)
	}
	return err
}

func (a *attempt) walk(dir workspace.Path, answer *ledger.Answer) error {
	return a.tx.Walk(a.name(dir), func(name string, kind workspace.Kind) error {
		answer.AddName(a.path(workspace.Path(name)), kind)
		return nil
	})
}

func (a *attempt) Write(p workspace.Path, size int64) error {
	file := a.content(a.tx.ID().String(), p, size)
	data := file.Bytes()
	answer := ledger.Answer{Size: int64(len(data)), Sum: content.Sum(data)}
	return a.placed(ledger.Call{Op: ledger.Write, Path: p, Answer: answer, Content: file}, a.tx.WriteFile(a.name(p), data, 0o644))
}

func (a *attempt) Rename(from, to workspace.Path) error {
	return a.placed(ledger.Call{Op: ledger.Rename, Path: from, To: to}, a.tx.Rename(a.name(from), a.name(to)))
}

func (a *attempt) Remove(p workspace.Path) error {
	return a.called(ledger.Call{Op: ledger.Remove, Path: p}, a.tx.RemoveAll(a.name(p)))
}

// claimed reports whether the task has a swap staged in p.
func (a *attempt) claimed(p workspace.Path) bool {
	return slices.ContainsFunc(a.calls, func(c madeCall) bool { return c.Path == p && c.Op == ledger.Swap })
}

// placed records a call that may find a file where a parent should be.
func (a *attempt) placed(c ledger.Call, err error) error {
	if errors.Is(err, workspace.NotDir) {
		c.Answer.Blocked, err = true, nil
	}
	return a.called(c, err)
}

// called records c unless it failed.
func (a *attempt) called(c ledger.Call, err error) error {
	if errors.Is(err, workspace.NoMatch) {
		return workspace.Errorf(workspace.Conflicted, "it read a file that has changed, after claiming a row of it")
	}
	if err != nil {
		return err
	}
	a.record.Advanced(a.tx.Snapshot())
	a.record.Called(c)
	a.calls = append(a.calls, madeCall{c, a.step})
	if kind, shown := viewOf(c); shown {
		return a.give(kind, c.Path)
	}
	return nil
}

// failure is err, unless that is an answer to a read.
func failure(err error) error {
	if errors.Is(err, workspace.IsDir) || errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NoMatch) {
		return nil
	}
	return err
}

// name is where a path of the trace is in the cluster.
func (a *attempt) name(p workspace.Path) string { return string(a.root.Join(string(p))) }

// path is the inverse of name. What lies outside the run's directory stays as it is, and matches nothing.
func (a *attempt) path(name workspace.Path) workspace.Path {
	if !a.root.Contains(name) {
		return name
	}
	return name.Rebase(a.root, workspace.Root)
}
