package client

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// What a program makes from an answer may outlast the transaction. So a handle can sum its answers up,
// staged changes included, and any later transaction can tell whether it would give the same.

// A Question is a read, a listing or a search, in a form that can be kept.
type Question struct {
	Path workspace.Path
	// Of a listing.
	Lists, Recursive, All, WithHashes bool
	// Of a search.
	Query Query
}

// A Sum stands for an answer, whatever its order. It is zero if the answer is not known in full.
type Sum uint64

// A Listener is told of each question before any of its answer is given. The function that it returns is told the sum.
type Listener func(Question) (answered func(Sum))

// Telling returns the same transaction, with a listener for what is asked through it.
func (x Proxy) Telling(l Listener) *Txn {
	t := *x.tx
	t.listener = l
	return &t
}

// Ask returns the sum of the answer that the transaction gives now.
func (x Proxy) Ask(q Question) (sum Sum, err error) {
	t := x.Telling(func(Question) func(Sum) { return func(s Sum) { sum = s } })
	switch {
	case q.Lists:
		how := listing{recursive: q.Recursive, all: q.All}
		if q.WithHashes {
			how.detail = api.ListRequest_ENTRIES
		}
		err = t.walk("list", q.Path.String(), how, func(item) error { return nil })
	case q.Query != Query{}:
		err = t.search("search", q.Path, q.Query, func(*api.Match) error { return nil })
	default:
		_, err = t.read(q.Path, false)
	}
	if isAbsence(err) {
		err = nil
	}
	return sum, err
}

func isAbsence(err error) bool {
	return errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir)
}

// An answer is one that is being summed up. It is nil if nobody listens.
type answer struct {
	sum      Sum
	unknown  bool
	answered func(Sum)
}

func (t *Txn) answer(q Question) *answer {
	if t.listener == nil {
		return nil
	}
	return &answer{answered: t.listener(q)}
}

func (a *answer) add(parts ...any) {
	hash := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	a.sum += Sum(binary.LittleEndian.Uint64(hash[:]))
}

func (a *answer) addItem(it item, withHash bool) {
	switch kind := kindOf(it.entry); {
	case a == nil:
	case withHash && kind != workspace.Dir:
		a.unknown = a.unknown || len(it.entry.GetHash()) == 0
		a.add(it.path, kind, it.entry.GetHash())
	default:
		a.add(it.path, kind)
	}
}

func (a *answer) addMatch(m *api.Match) {
	if a != nil {
		a.add(m.Path, m.Line, m.Text, m.PassedOver)
	}
}

// end takes the error with which the answer ended, or was cut short.
func (a *answer) end(err error) {
	if a != nil && !a.unknown && (err == nil || isAbsence(err)) {
		a.answered(cmp.Or(a.sum, 1))
	}
}
