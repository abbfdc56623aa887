package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/content"
	"github.com/kestrel-works/mews/internal/verify/bench/ledger"
	"github.com/kestrel-works/mews/internal/verify/bench/model"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
	"github.com/kestrel-works/mews/workspace"
)

// The steps on hot files. Each line that they write is unlike any other, so one that is lost or doubled shows.

func (a *attempt) Append(p workspace.Path, size int64) error {
	call := ledger.Call{Op: ledger.Append, Path: p, Patch: a.patch(p, nil, size)}
	err := a.tx.Append(a.name(p), call.Patch.Text)
	if errors.Is(err, workspace.IsDir) {
		call.Answer.Blocked, err = true, nil
	}
	return a.placed(call, err)
}

// Claim does nothing to a row that a swap could not name, because it is in the file twice.
func (a *attempt) Claim(p workspace.Path, row int64) error {
	board, err := a.board(p)
	start := row * trace.RowBytes
	if err != nil || int64(len(board)) < start+trace.RowBytes || model.Once(board, board[start:][:trace.RowBytes]) < 0 {
		return err
	}
	patch := a.patch(p, bytes.Clone(board[start:][:trace.RowBytes]), trace.RowBytes)
	return a.called(ledger.Call{Op: ledger.Swap, Path: p, Patch: patch}, a.tx.Swap(a.name(p), patch.Old, patch.Text))
}

// board is what a claim should expect to find at commit: the newest commit, under the task's own swaps.
// If the task has itself replaced or moved the file, it is just what the task sees.
func (a *attempt) board(p workspace.Path) (data []byte, err error) {
	name, changes := a.root.Join(string(p)), a.tx.Changes()
	if slices.ContainsFunc(changes, func(c client.Change) bool { return c.Op != client.Patch && !c.SetAside && c.Path.Contains(name) }) {
		data, _, err = a.read(p)
		return data, err
	}
	if data, err = a.peek(p); err != nil {
		return nil, err
	}
	for _, c := range changes {
		for _, own := range c.Patches.GetList() {
			if c.Path == name && !c.SetAside && own.IsSwap() {
				data = bytes.Replace(data, own.Old, own.New, 1)
			}
		}
	}
	return data, nil
}

func (a *attempt) peek(p workspace.Path) ([]byte, error) {
	answered, start := a.record.Peeking(p), time.Now()
	data, err := a.tx.Peek(a.name(p))
	a.meter.time(peeks, start, failure(err))
	answer, err := answerOf(data, err)
	if err != nil {
		return nil, err
	}
	answered(answer)
	return data, a.give(client.Newest, p)
}

func (a *attempt) patch(p workspace.Path, old []byte, size int64) *ledger.Patch {
	a.patched.Store(p, true)
	return &ledger.Patch{Old: old, Text: a.content(a.tx.ID().String(), p, 0).Line(a.lines.Add(1), size)}
}

func answerOf(data []byte, err error) (ledger.Answer, error) {
	switch {
	case err == nil:
		return ledger.Answer{Kind: workspace.File, Size: int64(len(data)), Sum: content.Sum(data)}, nil
	case errors.Is(err, workspace.IsDir):
		return ledger.Answer{Kind: workspace.Dir}, nil
	case errors.Is(err, workspace.NotExist):
		return ledger.Answer{}, nil
	}
	return ledger.Answer{}, err
}

// readPatched gives the ledger one last read of each file that was patched, which no task may ever have read.
func (r *run) readPatched(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	var tx *client.Txn
	var record *ledger.Attempt
	for p := range r.patched.Range {
		if tx == nil {
			if record, err = r.ledger.Open(ctx); err != nil {
				return err
			}
			defer record.End()
			if tx, err = r.client.Begin(ctx); err != nil {
				return err
			}
			record.Began(tx.ID(), tx.Snapshot())
		}
		call := ledger.Call{Op: ledger.Read, Path: p.(workspace.Path)}
		if call.Answer, err = answerOf(tx.ReadFile(string(r.root.Join(string(call.Path))))); err != nil {
			return fmt.Errorf("the last check of the hot files failed: %w", err)
		}
		record.Called(call)
	}
	return nil
}
