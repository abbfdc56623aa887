package client

import (
	"time"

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
