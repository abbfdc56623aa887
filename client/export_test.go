package client

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// RetryByComparing is Retry as it goes once the snapshot has expired, without the wait for that.
func (t *Txn) RetryByComparing() (*Txn, []workspace.Conflict, error) {
	next, err := t.successor()
	if err != nil {
		return nil, nil, err
	}
	_, found, err := t.compare(t.draft.Premises(), t.Snapshot(), next.Snapshot())
	if err == nil {
		err = t.locked(func() error { return t.handOver(next, t.draft.Retry(found)) })
	}
	return next, next.draft.Conflicts(), err
}

// Describe does what a renewal does besides advancing.
func (t *Txn) Describe() error { return t.describe(t.draft.Undescribed) }

// Glance is a tick of the timer of a transaction that follows.
func (t *Txn) Glance() { t.glance(time.Hour) }

// Renew is a renewal, whether or not one is due.
func (t *Txn) Renew() bool { return t.renew(t.Snapshot()) }

var synced struct {
	sync.Mutex
	files []os.FileInfo
}

func init() {
	syncFile = func(f *os.File) error {
		if info, err := f.Stat(); err == nil {
			synced.Lock()
			synced.files = append(synced.files, info)
			synced.Unlock()
		}
		return f.Sync()
	}
}

// WasSynced reports whether a spare copy, or a directory above one, has been synced as it now is.
func WasSynced(path string) bool {
	now, err := os.Stat(path)
	synced.Lock()
	defer synced.Unlock()
	return err == nil && slices.ContainsFunc(synced.files, func(then os.FileInfo) bool {
		return os.SameFile(then, now) && (now.IsDir() || then.Size() == now.Size())
	})
}

// Released reports whether the client has heard that the transaction may reserve no more.
func (t *Txn) Released() bool {
	_, released := t.client.listener.released.Load(t.id)
	return released
}

// A commitWatcher notes each transaction for which a try to commit has got neither an outcome nor the refusal of a swap.
type commitWatcher struct {
	api.MewsClient
	unanswered *sync.Map
}

func (w commitWatcher) Commit(ctx context.Context, req *api.CommitRequest, opts ...grpc.CallOption) (*api.CommitResponse, error) {
	resp, err := w.MewsClient.Commit(ctx, req, opts...)
	refusals := []workspace.ErrorKind{workspace.NoMatch, workspace.NotDir, workspace.IsDir, workspace.Invalid}
	if err != nil && !slices.Contains(refusals, workspace.KindOf(api.FromStatus(err))) {
		w.unanswered.Store(req.Txn, true)
	}
	return resp, err
}

// WatchCommits must come before the client is used.
func (c *Client) WatchCommits() {
	unanswered := new(sync.Map)
	for _, n := range c.nodes {
		n.mews = commitWatcher{n.mews, unanswered}
	}
}

// WentUnanswered reports whether a try to commit has, as seen on the wire. It needs [Client.WatchCommits].
func (t *Txn) WentUnanswered() bool {
	_, ok := t.client.nodes[0].mews.(commitWatcher).unanswered.Load(t.id.String())
	return ok
}
