// Package mcp serves the tree to a model, over the Model Context Protocol.
//
// The file tools have the names and arguments of the protocol's reference filesystem server, so a
// client that knows nothing of transactions works as it is: each of its calls is one, or each batch of
// changes that it sends together. After begin, or in a transaction that the server was started in, calls are staged until commit.
//
// Whoever reads the replies cannot look anything up, and pays for each word. So every reply is
// bounded, says when it has been cut, and if something is wrong, says which tool to call next.
package mcp

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Config says where a server works.
type Config struct {
	Root     string          // the absolute path at which the client sees the tree
	StateDir string          // where transactions are kept
	Join     workspace.TxnID // one to start in, or zero
	Log      io.Writer       // for a person
	// IsLocal, if it is set, reports whether the mount of a run has an ignored file at a path.
	IsLocal func(workspace.Path) bool
}

// Serve talks to one client until it disconnects. A transaction that is still open stays on disk.
func Serve(ctx context.Context, c *client.Client, config Config, transport sdk.Transport) error {
	if !path.IsAbs(config.Root) {
		return workspace.Errorf(workspace.Invalid, "the root must be an absolute path, and %q is not", config.Root)
	}
	s := &session{ctx: ctx, client: c, root: root(path.Clean(config.Root)), stateDir: config.StateDir, known: map[workspace.Path]known{}, readOnly: map[string]bool{}}
	s.isLocal, s.ownPatches = config.IsLocal, map[[2]string]bool{}
	if config.Join != (workspace.TxnID{}) {
		if err := s.join(config.Join); err != nil {
			return err
		}
		s.inMount = s.txn.Proxy().Mounted()
	}
	defer func() {
		if s.txn != nil && !s.txn.Ended() && !s.txn.Proxy().Answers(config.Join) {
			fmt.Fprintf(config.Log, "transaction %[1]s is kept; to carry on with it, set MEWS_TXN=%[1]s\n", s.txn.ID())
		}
		s.leave()
	}()

	s.server = sdk.NewServer(&sdk.Implementation{Name: "mews", Version: "1"}, &sdk.ServerOptions{Instructions: instructions})
	s.addReferenceTools()
	s.addSharingTools()
	s.addTransactionTools()
	s.server.AddReceivingMiddleware(s.together, s.withNews)
	conn, err := inOrder{transport, s.answered}.Connect(ctx)
	if err != nil {
		return err
	}
	s.conn = conn.(*orderedConn)
	if err := s.server.Run(ctx, s.conn); ctx.Err() == nil {
		return err
	}
	fmt.Fprintf(config.Log, "the MCP server was stopped: %v\n", context.Cause(ctx)) // its client sees only that it has gone
	return nil
}

const instructions = `These files are shared with other agents, who change them while you work.

Call begin before you read anything for a task, and commit when it is done. In between you see one
consistent state of the tree, and nobody sees your changes. They land together, and only if nothing that you
looked at has changed, so look at no more than you need. If something has changed, a tool result says so:
call retry with show set, which keeps your work, deal with each path that it names, and commit again.

Read a file before you replace it. Outside a transaction each change lands at once, unless something that you have read has changed since.`

// A session is the state of one client. Its calls come one at a time: see inOrder.
type session struct {
	ctx      context.Context // a transaction outlasts the call that began it
	server   *sdk.Server
	conn     *orderedConn
	client   *client.Client
	root     root
	stateDir string
	readOnly map[string]bool // by tool
	isLocal  func(workspace.Path) bool

	txn    *txn            // nil while each call is a transaction of its own
	batch  *batch          // nil unless several calls are sharing one
	landed workspace.TxnID // the last transaction, if it committed
	wanted bool            // begin has failed, and what follows it must not land singly
	// inMount says that the server was started in a mount's transaction. It never leaves that, since
	// whatever it landed by itself would be a part of the task, and would go round the run's checks.
	inMount bool

	known   map[workspace.Path]known
	unheard [][]sighting // those of each reply that has been sent and not yet settled, oldest first
	results []*result    // that are watched, oldest first
	sending *reply       // to the call that is under way
	failing bool         // that call was to change something, and has failed

	ownPatches map[[2]string]bool // a hash that the client knew, and what its staged appends and swaps made of that

	unheardFailures int // such calls whose answers the client did not have when it made this one
}

// answered is the one place where a reply counts as having been given to the model: after it has been sent.
// Whatever would let a later write through waits for the function that it returns.
func (s *session) answered(delivered bool) (settle func(heard bool)) {
	r, t, failed := s.sending, s.txn, s.failing
	if s.sending, s.failing = nil, false; r == nil || !delivered {
		r = new(reply)
	}
	var during task
	if t != nil {
		during = t.task
	}
	if failed {
		s.unheardFailures++
	}
	s.watchResult(r.watch)
	remember := func(sightings []sighting) {
		for _, seen := range sightings {
			s.remember(seen, during)
		}
	}
	if !r.onlyLooked { // the client knows what it has asked for. But for a move, this is done again below, to come after the reads before it.
		remember(r.sightings)
	}
	if r.to != "" {
		s.moveUnheard(r.from, r.to)
	}
	s.unheard = append(s.unheard, slices.DeleteFunc(slices.Clone(r.sightings), func(seen sighting) bool { return seen.how == wasMoved }))
	return func(heard bool) {
		sightings := s.unheard[0]
		s.unheard = slices.Delete(s.unheard, 0, 1)
		if failed {
			s.unheardFailures--
		}
		if !heard {
			return
		}
		remember(sightings)
		s.results = slices.DeleteFunc(s.results, func(old *result) bool { return slices.Contains(r.settled, old) })
		if len(r.told) > 0 {
			s.unwatch(func(p workspace.Path) bool { return slices.Contains(r.told, p) })
		}
		if t == nil || len(r.views) == 0 || t.Proxy().HasAgent() {
			return
		}
		_ = t.Given(r.views...) // if that fails, the next reply asks for them again
		for _, seen := range r.sightings {
			if seen.how == wasRead && seen.whole {
				_ = t.As(byClient).Proxy().Reread(seen.path, false) // or else a later server asks for it again
			}
		}
	}
}

// A fileTool may be run again after a conflict, so it has no effects outside tx.
type fileTool[A any] func(tx *client.Txn, args A) (*reply, error)

// inTxn runs a tool in the open transaction, or else in one of its own.
func inTxn[A any](s *session, tool fileTool[A]) handler[A] {
	return func(ctx context.Context, args A) (r *reply, err error) {
		if s.txn != nil {
			if _, err := s.open(); err != nil {
				return nil, err
			}
			return tool(s.txn.Txn, args)
		} else if s.batch != nil {
			return tool(s.batch.tx, args)
		} else if s.wanted {
			return failure("Nothing was done, because begin failed and no transaction is open; call begin again."), nil
		}
		var id workspace.TxnID
		var changes []client.Change
		err = s.client.Transact(ctx, func(_ context.Context, tx *client.Txn) (err error) {
			r, err = tool(tx, args)
			id, changes = tx.ID(), tx.Changes()
			return err
		}, client.Plain())
		switch {
		case workspace.KindOf(err) == workspace.Unknown:
			return outcomeUnknown(id, err), nil
		case err == nil && len(changes) > 0:
			s.landedOwn(changes)
			r.sightings = append(r.sightings, s.patched(ctx, id, changes[len(changes)-1])...)
			r.note("No transaction is open, so this was committed at once.")
		}
		return r, err
	}
}

func outcomeUnknown(id workspace.TxnID, err error) *reply {
	return failure("OUTCOME UNKNOWN: this change may have landed, so do not make it again yet. Call outcome with txn %s.\n%v", id, err)
}
