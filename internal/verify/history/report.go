package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A Breach is a way of breaking a promise.
type Breach string

// The breaches. docs/testing.md maps the promises to them.
const (
	WrongRead       Breach = "wrong-read"       // an answer that is not the snapshot's, own changes included
	PartialCommit   Breach = "partial-commit"   // a wrong read, by one who saw other files of the same commit
	AbortedWrite    Breach = "aborted-write"    // a wrong read, of content that never committed
	LostCommit      Breach = "lost-commit"      // a wrong read, in an audit
	StaleSnapshot   Breach = "stale-snapshot"   // a begin, advance or retry that missed a commit already visible
	TornSnapshot    Breach = "torn-snapshot"    // a snapshot that moved unasked, or to where an earlier answer is untrue
	WrongPeek       Breach = "wrong-peek"       // a peek that shows what the file did not hold during the call
	WrongSwap       Breach = "wrong-swap"       // a swap that landed without its text, or was refused with it
	WrongWatch      Breach = "wrong-watch"      // a watch that skips, repeats, reorders or invents a change
	Laundered       Breach = "laundered"        // a conflict that was let go or written over after a retry, without being dealt with
	WrongOrder      Breach = "wrong-order"      // timestamps that tie, or go against real time
	NotSerializable Breach = "not-serializable" // a commit that would have had other answers, run alone in its place
	MissedConflict  Breach = "missed-conflict"  // a commit that should have aborted
	OmittedConflict Breach = "omitted-conflict" // an abort or a check that leaves out a path
	FalseConflict   Breach = "false-conflict"   // a conflict that did not happen, or not as described
	ChangedOutcome  Breach = "changed-outcome"  // two answers on how one transaction ended
	NoOutcome       Breach = "no-outcome"       // a commit whose fate stayed unknown
	WrongError      Breach = "wrong-error"      // a failure other than a delay or a refusal to serve
	BadRecord       Breach = "bad-record"       // a record that cannot be checked
)

// A Report is the verdict on a record, with the counts that show how much it proves.
type Report struct {
	Events     int `json:"events"`
	Commits    int `json:"commits"`
	Aborts     int `json:"aborts"`
	Unanswered int `json:"unanswered"` // calls that failed as a fault allows
	// Expired and Forgotten count the refusals that age allows.
	Expired   int `json:"expired"`
	Forgotten int `json:"forgotten"`
	// Conflicts counts those that were named and found real, by their reason.
	Conflicts map[workspace.Dependency]int `json:"conflicts"`
	Remedies  Remedies                     `json:"remedies"`
	// Unaudited counts the commits after the last complete Audit. Their loss might go unseen.
	Unaudited  int         `json:"unaudited"`
	Violations []Violation `json:"violations"`
}

// Remedies counts the uses of each remedy for contention, and the searches, that were checked: the calls that
// succeeded, by their Op; the snapshots that "moved"; and, after a retry, the changes "blocked" and the commits "repaired".
type Remedies map[string]int

// Add counts those of another record too.
func (r Remedies) Add(more Remedies) {
	for name, n := range more {
		r[name] += n
	}
}

// Err explains the first few violations, and is nil if there are none.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	const shown = 5
	counts := map[Breach]int{}
	for _, v := range r.Violations {
		counts[v.Breach]++
	}
	parts := []string{fmt.Sprintf("promises were broken: %v", counts)}
	for _, v := range r.Violations[:min(len(r.Violations), shown)] {
		parts = append(parts, v.String())
	}
	return errors.New(strings.Join(parts, "\n\n"))
}

// A Violation is one broken promise, with the calls that prove it.
type Violation struct {
	Breach   Breach          `json:"breach"`
	Txn      workspace.TxnID `json:"txn"`
	Detail   string          `json:"detail"`
	Evidence []*Event        `json:"evidence"` // grouped by transaction, Txn's first

	at workspace.Timestamp
}

func (v Violation) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s in %s: %s", v.Breach, v.Txn, v.Detail)
	for i, e := range v.Evidence {
		if i == 0 || e.Txn != v.Evidence[i-1].Txn {
			fmt.Fprintf(&b, "\n  transaction %s", e.Txn)
		}
		fmt.Fprintf(&b, "\n    %s", e)
	}
	return b.String()
}

// violate reports a breach by t. The result is good until the next call.
func (c *checker) violate(breach Breach, t *txn, format string, args ...any) *Violation {
	v := Violation{Breach: breach, Txn: t.id, Detail: fmt.Sprintf(format, args...), at: t.outcome().At}
	if t.begin != nil {
		v.at = max(v.at, t.snapshot())
	}
	c.report.Violations = append(c.report.Violations, v)
	return c.report.Violations[len(c.report.Violations)-1].show(t)
}

// show adds to the evidence how t began and ended, and the calls given.
func (v *Violation) show(t *txn, calls ...*Event) *Violation {
	if t == nil {
		return v
	}
	calls = slices.Concat(calls, []*Event{t.begin}, t.commits, t.told[:min(len(t.told), 1)])
	for _, e := range calls {
		if e != nil && !slices.Contains(v.Evidence, e) {
			v.Evidence = append(v.Evidence, e)
		}
	}
	rank := map[workspace.TxnID]int{}
	for i, e := range slices.Backward(v.Evidence) {
		rank[e.Txn] = i
	}
	slices.SortStableFunc(v.Evidence, func(a, b *Event) int {
		return cmp.Or(cmp.Compare(rank[a.Txn], rank[b.Txn]), cmp.Compare(a.Sent, b.Sent))
	})
	return v
}

// showPath adds to the evidence the first few of t's calls that bear on p.
func (v *Violation) showPath(t *txn, p workspace.Path) *Violation {
	if t == nil {
		return v
	}
	const shown = 8
	related := func(q workspace.Path) bool { return q != workspace.Root && (q.Contains(p) || p.Contains(q)) }
	var calls []*Event
	for _, e := range t.calls {
		if len(calls) < shown && (related(e.Path) || related(e.To)) {
			calls = append(calls, e)
		}
	}
	return v.show(t, calls...)
}
