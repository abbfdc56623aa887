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
func Follow() TxnOption { return func(t *txn.Task) { t.Follow = true } }

// Expiring keeps a transaction that follows from advancing to outlast its snapshot.
// The snapshot then moves only during a call, which suits a caller that has to account for each move.
func Expiring() TxnOption { return func(t *txn.Task) { t.Expiring = true } }

// Repairing says that the task advances before each of its steps, and mends a conflict without starting again.
// So [Client.Hot] counts as lost only the time since its snapshot.
func Repairing() TxnOption { return func(t *txn.Task) { t.Repairs = true } }

// Plain turns off following, reserving, and [Client.Transact]'s early notice. A later [Reserving] turns that on again.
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
