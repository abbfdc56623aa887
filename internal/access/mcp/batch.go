package mcp

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Without begin, changes that were sent together share one transaction. All of them are made when the first has its turn,
// with any reads between them, since no answer can be given before the commit. Each then gets its answer in its own turn.

// A batch is that transaction, while its calls are being made.
type batch struct {
	tx      *client.Txn
	checked bool // it relies on the files that are watched
}

// A batched call is one that has been made, or is to be, ahead of its turn.
type batched struct {
	*call
	params sdk.CallToolParamsRaw

	reply  *reply
	result sdk.Result
	err    error
}

func (b *batched) refuse(r *reply) { b.reply, b.result, b.err = r, r.result(), nil }

var errCallFailed = errors.New("a call of the batch has failed")

// gather returns the running call and those that were sent with it, up to the last change before any begin.
func (s *session) gather(ctx context.Context, running *call) (calls []*batched) {
	changes := 0
	for _, c := range s.conn.sentTogether(ctx, running) {
		b := &batched{call: c}
		_ = json.Unmarshal(c.request.Params, &b.params) // a malformed one names no tool, and so fails
		b.params.Arguments = withoutNulls(b.params.Arguments)
		if b.params.Name == "begin" {
			break
		} else if b.params.Name == "peek" || slices.Contains(transactionTools, b.params.Name) { // these see nothing of the batch, and so keep their turns
			continue
		} else if calls = append(calls, b); !s.readOnly[b.params.Name] {
			changes = len(calls)
		}
	}
	return calls[:changes]
}

// landTogether leaves each of the calls its answer. If the changes do not land, the reads get none, and are made again in their turns.
func (s *session) landTogether(ctx context.Context, calls []*batched, do func(*sdk.CallToolParamsRaw) (sdk.Result, error)) {
	var id workspace.TxnID
	var changes []client.Change
	var failed *batched
	err := s.client.Transact(ctx, func(_ context.Context, tx *client.Txn) error {
		if failed = s.stage(tx, calls, do); failed != nil {
			return errCallFailed
		}
		id, changes = tx.ID(), tx.Changes()
		return nil
	}, client.Plain())
	for _, b := range calls {
		switch {
		case err == nil || b == failed:
		case s.readOnly[b.params.Name]:
			continue
		case failed != nil:
			b.refuse(heldBack())
		case workspace.KindOf(err) == workspace.Unknown:
			b.refuse(outcomeUnknown(id, err))
		default:
			b.refuse(failure("Error: none of the changes that you sent together has landed: %v", err))
		}
		b.ahead = b
	}
	if err != nil {
		return
	}
	s.landedOwn(changes)
	for _, b := range calls {
		if b.reply != nil && b.reply.watch != nil {
			b.reply.watch.own = append(b.reply.watch.own, ownPaths(changes))
		}
	}
	if last := calls[len(calls)-1].reply; last != nil {
		for _, c := range changes {
			last.sightings = append(last.sightings, s.patched(ctx, id, c)...)
		}
	}
}

// stage makes the calls in tx, and returns the change that has failed, if any. What each change
// tells the client holds for those after it, but is not kept until its answer has been sent.
func (s *session) stage(tx *client.Txn, calls []*batched, do func(*sdk.CallToolParamsRaw) (sdk.Result, error)) *batched {
	known := s.known
	s.batch, s.known = &batch{tx: tx}, maps.Clone(known)
	defer func() { s.batch, s.known = nil, known }()
	for _, b := range calls {
		params := b.params
		b.result, b.err = do(&params)
		if b.reply, s.sending = s.sending, nil; s.readOnly[params.Name] {
			continue
		} else if hasFailed(b.result) || b.reply == nil || s.conn.isCancelled(b.call) {
			if !hasFailed(b.result) {
				b.refuse(failure("Nothing was done, because the call was cancelled."))
			}
			return b
		}
		for _, seen := range b.reply.sightings {
			s.remember(seen, task{})
		}
	}
	return nil
}

// patch stages an append or a swap, and returns what the client then knows, if a later call of the batch may need that.
// It looks only at a file on which the transaction relies already, or that it has itself changed.
func (s *session) patch(tx *client.Txn, p workspace.Path, stage func() error) ([]sighting, error) {
	k := s.known[p]
	if s.batch == nil || !k.part.seen || !k.watched.seen && !tx.Proxy().Staged(p) {
		return nil, stage()
	}
	before, err := sight(tx, p, false, wasWritten)
	if err == nil {
		err = stage()
	}
	if err != nil || before[0].hash != k.part.hash {
		return nil, err
	}
	return sight(tx, p, k.whole.is(k.part.hash), wasWritten)
}
