package client

import (
	"time"
	"weak"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/txn"
	"github.com/kestrel-works/mews/workspace"
)

// A transaction that follows renews its snapshot: it advances four times in each retention time, even if it is idle.
//
// The local clock says only when to try. If it stops or jumps, a renewal comes early or late, and one that
// comes too late finds that the snapshot has expired. A kept transaction then compares content: see compare.go.
const renewalsPerRetention, glancesPerRenewal = 4, 4

// keepRenewing is for a transaction that is ready for use. Until then it lacks the reads that would keep it from advancing.
func (t *Txn) keepRenewing() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.draft.Task.Renews() {
		return
	}
	// The timer must not keep alive a transaction that its caller has simply dropped.
	held, pause := weak.Make(t.state), t.draft.Task.Retention/(renewalsPerRetention*glancesPerRenewal)
	t.renewal = time.AfterFunc(pause, func() {
		if s := held.Value(); s != nil {
			(&Txn{state: s}).glance(pause)
		}
	})
}

// glance renews the snapshot if that is due, and sets the timer again.
func (t *Txn) glance(pause time.Duration) {
	if t.ctx.Err() != nil || t.client.open.Err() != nil {
		return
	}
	t.catchUp()
	t.renewIfDue()
	_ = t.describe(t.draft.Undescribed) // the next glance tries again
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.renewal != nil {
		t.renewal.Reset(pause)
	}
}

// stopRenewing needs the lock.
func (t *Txn) stopRenewing() {
	if t.renewal != nil {
		t.renewal.Stop()
		t.renewal = nil
	}
}

// renewalDue goes by the wall clock, which other processes share, and which runs on while the machine sleeps.
func (t *Txn) renewalDue() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	period := t.draft.Task.Retention / renewalsPerRetention
	recent := func(at time.Time) bool { return time.Since(at.Round(0)).Abs() < period }
	return t.draft.Task.Renews() && !recent(t.draft.Renewed) && (t.refused.snapshot != t.draft.Snapshot || !recent(t.refused.at))
}

// Overdue reports whether the snapshot has missed its renewals, for a conflict or a pause, and has expired or soon will.
func (x Proxy) Overdue() bool {
	t := x.tx
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.draft.Task.Renews() && time.Since(t.draft.Renewed.Round(0)) > t.draft.Task.Retention*3/4
}

// A refusal is a renewal that met a conflict. That is likely to last, so the next one waits.
type refusal struct {
	snapshot workspace.Timestamp
	at       time.Time
	compared bool // the snapshot had expired
}

// Renew is for a caller that is about to read at the snapshot through [Client.At], which cannot renew it.
func (x Proxy) Renew() { x.tx.renewIfDue() }

func (t *Txn) renewIfDue() {
	if from := t.Snapshot(); t.renewalDue() {
		t.renew(from)
	}
}

// outlive is for a read that has found a snapshot expired. It reports whether there is now a newer one to ask about.
func (t *Txn) outlive(expired workspace.Timestamp) bool {
	t.mu.Lock()
	hopeful := t.draft.Task.Renews() && (!t.refused.compared || t.refused.snapshot != expired)
	t.mu.Unlock()
	return hopeful && t.renew(expired)
}

// renew is [Txn.Advance], but for the conflicts that a retry has carried over, which stay open and do not hold it back.
// Nothing that they concern has changed again, or that would be a new conflict.
func (t *Txn) renew(from workspace.Timestamp) (moved bool) {
	err := t.revalidate(func() (*api.CheckRequest, error) {
		if moved = t.draft.Snapshot != from; moved {
			return nil, nil
		}
		return &api.CheckRequest{Advancing: true}, t.checkUnsent()
	}, func(now workspace.Timestamp, found []workspace.Conflict) error {
		if moved = len(found) == 0; !moved {
			t.refused = refusal{from, time.Now(), found[0].Compared}
			return nil
		}
		t.stuck = false
		return t.record(txn.Edit{Advance: now, Renewed: time.Now()})
	})
	return moved && err == nil
}

// checkAge refuses to send a commit whose ID the cluster may have forgotten by now, since no answer
// could then say that it had not landed. If the local clock is wrong, that costs only a retry. It needs the lock.
func (t *Txn) checkAge() error {
	task := t.draft.Task
	age := t.draft.Snapshot.Time().Sub(t.id.Birth().Time()) + time.Since(t.draft.Renewed.Round(0))
	if (task.Renews() || t.journal != nil) && task.OutcomeRetention > 0 && age > task.OutcomeRetention && t.draft.Sends == 0 {
		return workspace.Errorf(workspace.Expired, "an ID can commit only for %v after it began; retry, which carries the work to a new one", task.OutcomeRetention)
	}
	return nil
}
