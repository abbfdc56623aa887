package mcp

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A model hears nothing between its calls. So whatever stands in the way of its commit is added to each result.

const (
	callRetry = "Next: call retry, with show set. It keeps your work, and says what is left to do."
	inDoubt   = "OUTCOME UNKNOWN: the commit may have landed, so do not do the work again. Call commit again, which is safe, until it says how it ended."
	expired   = "The transaction's snapshot has expired, so it cannot commit as it stands. Next: call retry, with show set. It keeps your work, and says what has changed."
)

// patience is how long a result waits for news.
var patience = 2 * time.Second

// A txn is the open transaction, and what is known of how it stands.
type txn struct {
	*client.Txn
	task     task
	doomed   <-chan struct{}
	checking chan struct{} // full while a glance is under way

	inDoubt  bool                 // a commit has been sent, and not answered
	current  bool                 // the last check was answered; if not, the next two may be out of date
	expired  bool                 // the snapshot is too old to check
	fresh    []workspace.Conflict // these doom it
	reported bool                 // the model has been shown the diffs of its doom
}

// learn takes in the result of a Check.
func (t *txn) learn(conflicts []workspace.Conflict, err error) {
	t.inDoubt = t.inDoubt || errors.Is(err, workspace.Unknown) // it may have landed, and whoever sent it has not heard
	if t.current, t.expired = err == nil, errors.Is(err, workspace.Expired); err == nil {
		t.fresh = slices.DeleteFunc(slices.Clone(conflicts), t.Clearable)
	}
}

// glance checks, since a notice may be late or lost. A check that is slow is left to run, and
// no other starts meanwhile: a large transaction or a sick cluster must not hold up every call.
func (t *txn) glance(ctx context.Context) {
	t.current = false
	select {
	case t.checking <- struct{}{}:
	default:
		return
	}
	var conflicts []workspace.Conflict
	done := make(chan error, 1)
	go func() {
		var err error
		conflicts, err = t.Check()
		<-t.checking
		done <- err
	}()
	select {
	case err := <-done:
		t.learn(conflicts, err)
	case <-time.After(patience):
	case <-ctx.Done():
	}
}

func (s *session) withNews(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, req sdk.Request) (sdk.Result, error) {
		result, err := next(ctx, method, req)
		call, _ := req.(*sdk.CallToolRequest)
		r, _ := result.(*sdk.CallToolResult)
		if call == nil || r == nil || s.txn == nil || s.txn.Ended() {
			return result, err
		}
		if name := call.Params.Name; name == "check" || name == "commit" || name == "retry" && !r.IsError {
			return result, err // it has said all this
		}
		if !s.txn.inDoubt {
			s.txn.glance(ctx)
		}
		if news := s.news(ctx); news != "" {
			r.Content = append(r.Content, &sdk.TextContent{Text: news})
		}
		return result, err
	}
}

// news is empty if all is well. It has the diffs only the first time.
func (s *session) news(ctx context.Context) string {
	const doomed = "CONFLICT: this transaction cannot commit, because others have changed what it relies on"
	switch t := s.txn; {
	case t.inDoubt:
		return inDoubt
	case t.expired:
		return expired
	case len(t.fresh) > 0 && !t.reported:
		t.reported = true
		return fmt.Sprintf("%s.\n%s\n%s", doomed, s.explain(ctx, t.fresh, 0).text, callRetry)
	case len(t.fresh) > 0:
		return fmt.Sprintf("%s, such as %s. %s", doomed, t.fresh[0].Path, callRetry)
	case !t.current && isClosed(t.doomed):
		return fmt.Sprintf("%s. %s", doomed, callRetry)
	}
	if s.sending != nil {
		return s.txn.chores(s.sending.views)
	}
	return s.txn.chores(nil)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func (s *session) check(ctx context.Context, _ struct{}) (*reply, error) {
	t, err := s.open()
	if err != nil {
		return nil, err
	}
	if !t.inDoubt {
		conflicts, err := t.Check()
		if t.learn(conflicts, err); err != nil && !t.expired && !t.inDoubt {
			return nil, err
		}
	}
	t.reported = false
	if news := s.news(ctx); news != "" {
		return say("%s", news), nil
	}
	return say("No conflicts so far in transaction %s.", t.ID()), nil
}
