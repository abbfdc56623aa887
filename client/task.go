package client

import "github.com/kestrel-works/mews/workspace"

// A task is what carries over from one transaction to the next attempt at the same work.
type task struct {
	// Age is when the first attempt began. Of two tasks, the older goes first.
	Age     workspace.Timestamp `json:"age"`
	Attempt int                 `json:"attempt"`

	Follow      bool `json:"follow,omitempty"`
	Plain       bool `json:"plain,omitempty"`
	ReserveFrom int  `json:"reserve_from,omitempty"`
}

func newTask() task { return task{ReserveFrom: 2} }

func (t task) reserves() bool { return t.ReserveFrom > 0 && t.Attempt >= t.ReserveFrom }

// tentative is true after one loss, which may be bad luck. Writers then wait only so long: see journal/reservations.md.
func (t task) tentative() bool { return t.Attempt == 2 }

// A TxnOption adjusts a transaction, and those that retry it.
type TxnOption func(*task)

// Follow makes the transaction [Txn.Advance] before it reads something that has changed
// since its snapshot. Where it cannot, it reads from the snapshot as it stands.
func Follow() TxnOption { return func(t *task) { t.Follow = true } }

// Plain turns off following, reserving, and [Client.Transact]'s early notice.
func Plain() TxnOption { return func(t *task) { t.Follow, t.Plain, t.ReserveFrom = false, true, 0 } }

// Reserving says from which attempt a task holds what it relies on against younger
// tasks, while it listens for [Txn.Doomed]. The default is the second, and zero is never.
func Reserving(from int) TxnOption { return func(t *task) { t.ReserveFrom = from } }
