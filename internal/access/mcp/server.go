// Package mcp serves the tree to a model, over the Model Context Protocol.
//
// The file tools have the names and arguments of the protocol's reference filesystem server, so a
// client that knows nothing of transactions works as it is: each of its calls is one. After begin,
// or in a transaction that the server was started in, calls are staged until commit.
//
// Whoever reads the replies cannot look anything up, and pays for each word. So every reply is
// bounded, says when it has been cut, and if something is wrong, says which tool to call next.
package mcp

import (
	"context"
	"fmt"
	"io"
	"path"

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
}

// Serve talks to one client until it disconnects. A transaction that is still open stays on disk.
func Serve(ctx context.Context, c *client.Client, config Config, transport sdk.Transport) error {
	if !path.IsAbs(config.Root) {
		return workspace.Errorf(workspace.Invalid, "the root must be an absolute path, and %q is not", config.Root)
	}
	s := &session{ctx: ctx, client: c, root: root(path.Clean(config.Root)), stateDir: config.StateDir, known: map[workspace.Path]known{}}
	if config.Join != (workspace.TxnID{}) {
		if err := s.join(config.Join); err != nil {
			return err
		}
	}
	defer func() {
		if s.txn != nil && !s.txn.Ended() && s.txn.ID() != config.Join {
			fmt.Fprintf(config.Log, "transaction %[1]s is kept; to carry on with it, set MEWS_TXN=%[1]s\n", s.txn.ID())
		}
		s.leave()
	}()

	s.server = sdk.NewServer(&sdk.Implementation{Name: "mews", Version: "1"}, &sdk.ServerOptions{Instructions: instructions})
	s.addReferenceTools()
	s.addSharingTools()
	s.addTransactionTools()
	s.server.AddReceivingMiddleware(s.withNews)
	if err := s.server.Run(ctx, inOrder{transport, s.answered}); ctx.Err() == nil {
		return err
	}
	return nil
}

const instructions = `These files are shared with other agents, who change them while you work.

Call begin before you read anything for a task, and commit when it is done. In between you see one
consistent state of the tree, and nobody sees your changes. They land together, and only if nothing that you
looked at has changed, so look at no more than you need. If something has changed, a tool result says so:
call retry with show set, which keeps your work, deal with each path that it names, and commit again.

Outside a transaction each change lands at once, and is refused only if that same file has changed since you read it.`

// A session is the state of one client. Its calls come one at a time: see inOrder.
type session struct {
	ctx      context.Context // a transaction outlasts the call that began it
	server   *sdk.Server
	client   *client.Client
	root     root
	stateDir string

	txn    *txn            // nil while each call is a transaction of its own
	landed workspace.TxnID // the last transaction, if it committed
	wanted bool            // begin has failed, and what follows it must not land singly

	known   map[workspace.Path]known
	task    int    // counts the calls of begin that opened a transaction; a retry stays in its task
	sending *reply // to the call that is under way
}

// answered is the one place where a reply counts as having been given to the model: after it has been sent.
// Whatever would let a later write through waits for the function that it returns.
func (s *session) answered(delivered bool) (given func()) {
	r, t, task := s.sending, s.txn, s.task
	if s.sending = nil; r == nil || !delivered {
		return func() {}
	}
	var news []sighting
	for _, seen := range r.sightings {
		if k, before := s.known[seen.path]; r.onlyLooked && before && k.whole != seen.hash {
			news = append(news, seen)
		} else {
			s.remember(seen, task)
		}
	}
	return func() {
		for _, seen := range news {
			s.remember(seen, task)
		}
		if t != nil && len(r.views) > 0 {
			_ = t.Given(r.views...) // if that fails, the next reply asks for them again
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
			return failure("OUTCOME UNKNOWN: this change may have landed, so do not make it again yet. Call outcome with txn %s.\n%v", id, err), nil
		case err == nil && len(changes) > 0:
			r.sightings = append(r.sightings, s.patched(ctx, id, changes[len(changes)-1])...)
			r.note("No transaction is open, so this was committed at once.")
		}
		return r, err
	}
}
