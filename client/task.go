package client

import (
	"github.com/kestrel-works/mews/client/internal/txn"
)

// A TxnOption adjusts a transaction, and those that retry it.
type TxnOption func(*txn.Task)

func newTask(opts []TxnOption) txn.Task {
	task := txn.Task{ReserveFrom: 2}
	for _, opt := range opts {
		opt(&task)
	}
	return task
}

// Follow makes the transaction [Txn.Advance] before it reads something that has changed since its snapshot.
// Where it cannot, it reads from the snapshot as it stands. It also advances before its snapshot
// expires, for as long as the caller holds it, so it may last any time.
//
// Following alone cut fleet's lost time from 36.6% to 27.5% at high sharing, and from 10.2% to 8.0% at low. [Client.Begin] leaves it
// off, so that a snapshot does not move unasked. Use it for a task that is long, or reads as it goes. See journal/contention.md.
func Follow() TxnOption { return func(t *txn.Task) { t.Follow = true } }

// Expiring keeps a transaction that follows from advancing to outlast its snapshot.
// The snapshot then moves only during a call, which suits a caller that has to account for each move.
//
// It is off because a task then dies at the retention time, and it gains no measured speed. See journal/long-tasks.md.
func Expiring() TxnOption { return func(t *txn.Task) { t.Expiring = true } }

// Repairing says that the task advances before each of its steps, and mends a conflict without starting again.
// So [Client.Hot] counts as lost only the time since its snapshot.
//
// That keeps its advice true, a gain that was not measured. It is off because most tasks do start again, and lose all their time. Use
// it only for one that is repaired in place. See journal/repair-in-place.md.
func Repairing() TxnOption { return func(t *txn.Task) { t.Repairs = true } }

// Plain turns off following, reserving, and [Client.Transact]'s early notice. A later [Reserving] turns that on again.
//
// That saves a stream to the cluster, a gain that was not measured. It is off because fleet then lost 36.6% of its time at high
// sharing, and not 21.3%. Use it for a transaction that is over in a moment, or as a baseline. See journal/contention.md.
func Plain() TxnOption {
	return func(t *txn.Task) { t.Follow, t.Plain, t.ReserveFrom = false, true, 0 }
}

// Reserving says from which attempt a task holds what it relies on against younger
// tasks, while it listens for [Txn.Doomed]. The default is the second, and zero is never.
func Reserving(from int) TxnOption { return func(t *txn.Task) { t.ReserveFrom = from } }

// firstTxn is the proof of the task's age, which its first transaction does not need. It needs the lock.
func (t *Txn) firstTxn() string {
	if first := t.draft.Task.First; first != t.id && first.Birth() != 0 {
		return first.String()
	}
	return ""
}
