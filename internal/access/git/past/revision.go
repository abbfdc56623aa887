package past

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

var (
	isHash = regexp.MustCompile(`^[0-9a-f]{4,40}$`)
	// firstParent matches one step of a revision that stays on the line of first parents.
	firstParent = regexp.MustCompile(`^(?:~(\d{0,9})|\^\{(?:commit)?\}|\^([01]?))`)

	headNames     = []string{"HEAD", "@", "main", "heads/main", mini.Branch}
	snapshotNames = []string{"origin", "origin/main", "origin/HEAD", "@{u}", "@{upstream}"}
)

// idOf is git's name for a kept commit, and the same on every host: eight digits of a hash, so that
// abbreviations differ, and then the ID of the transaction with its halves swapped, for the same reason.
func idOf(txn workspace.TxnID) string {
	hash := workspace.HashOf(txn[:])
	return fmt.Sprintf("%x%x%x", hash[:4], txn[8:], txn[:8])
}

// txnOf returns the transaction that a word is the whole ID of, in git's spelling or the cluster's.
func txnOf(word string) (workspace.TxnID, bool) {
	if len(word) == 40 {
		txn, err := workspace.ParseTxnID(word[24:] + word[8:24])
		return txn, err == nil && idOf(txn) == word
	}
	txn, err := workspace.ParseTxnID(word)
	return txn, err == nil
}

// madeUp is the ID of a commit that stands for something else.
func (h *History) madeUp(what string) string {
	return fmt.Sprintf("%.40s", workspace.HashOf([]byte(what+"\x00"+string(h.Top))))
}

// describe returns a kept commit as git is to show it.
func describe(c client.Commit) mini.Commit {
	who := mini.Signature(gitrepo.Signature(cmp.Or(c.Author, c.Identity), c.At.Time()))
	message := strings.TrimSpace(strings.ReplaceAll(c.Message, "\x00", "\uFFFD"))
	return mini.Commit{ID: idOf(c.Txn), Author: who, Committer: who, Message: cmp.Or(message, "(no message)") + "\n"}
}

// A resolver says what revisions name.
type resolver struct {
	*look
	local []mini.Commit
	base  point // the commit that the snapshot is at
}

func (h *History) resolve(ctx context.Context, tx *client.Txn, names []name) (resolution, error) {
	l, err := h.look(ctx, tx.Snapshot())
	if err != nil {
		return resolution{}, err
	}
	r := resolver{look: l, local: h.Commits()}
	if r.base, err = l.head(); err != nil {
		return resolution{}, err
	}
	answer := resolution{Snapshot: l.snapshot, Head: r.own(len(r.local)), Base: r.base}
	for _, n := range names {
		isPath := n.Path != "" && h.exists(tx, n.Path)
		p, err := r.revision(n.Word, isPath)
		if err != nil {
			return resolution{}, err
		}
		p.Current = p.Layer == own || p.Layer != nowhere && strings.HasPrefix(r.base.Text, p.Text)
		answer.Points, answer.IsPath = append(answer.Points, p), append(answer.IsPath, isPath)
	}
	answer.Warnings = l.warnings
	return answer, nil
}

func (h *History) exists(tx *client.Txn, name string) bool {
	p, err := h.pathOf(name)
	if err == nil {
		_, err = tx.Lstat(p.String())
	}
	return err == nil
}

// own is the nth of the task's own commits. The one before the first is the snapshot's.
func (r resolver) own(n int) point {
	if n == 0 {
		return r.base
	}
	return point{Layer: own, Text: r.local[n-1].ID, Current: true}
}

// revision finds what a word such as HEAD~2 names. If the word is a path too, it does not search far.
func (r resolver) revision(word string, isPath bool) (point, error) {
	if word == indexName || word == workName {
		return point{Layer: own, Text: r.madeUp(word)}, nil
	}
	end := strings.IndexAny(word+"~", "~^")
	p, err := r.start(word[:end], isPath)
	back, rest := parseSteps(word[end:])
	if err != nil || p.Layer == nowhere {
		return point{}, err
	}
	if p.Layer == own {
		n := 1 + slices.IndexFunc(r.local, func(c mini.Commit) bool { return c.ID == p.Text })
		p, back = r.own(max(n-back, 0)), max(back-n, 0)
	}
	if p.Layer == kept && back > 0 {
		if p, err = r.before(p.At, back); err != nil {
			return point{}, err
		}
	} else if back > 0 {
		p.Text += fmt.Sprint("~", back)
	}
	if p.Text += rest; rest != "" && p.Layer < gap {
		return point{}, nil // such a commit has no second parent, and its tree has no hash
	}
	return p, nil
}

// parseSteps counts the first parents that a suffix such as ~2^ goes back by, and returns the rest of it.
func parseSteps(suffix string) (back int, rest string) {
	for {
		step := firstParent.FindStringSubmatch(suffix)
		if step == nil || len(step[0]) < len(suffix) && !strings.ContainsAny(suffix[len(step[0]):][:1], "~^") {
			return back, suffix
		}
		if n, err := strconv.Atoi(step[1] + step[2]); err == nil {
			back += n
		} else if len(step[0]) == 1 {
			back++
		}
		suffix = suffix[len(step[0]):]
	}
}

// start finds a branch, a tag or a hash. It tries what is at hand before what takes a search.
func (r resolver) start(word string, isPath bool) (point, error) {
	switch {
	case slices.Contains(headNames, word):
		return r.own(len(r.local)), nil
	case slices.Contains(snapshotNames, word):
		return r.base, nil
	case isHash.MatchString(word):
		if p, err := r.known(word); p.Layer != nowhere || err != nil {
			return p, err
		}
	}
	found, err := r.isImported(word)
	if !found && err == nil && !isPath {
		if err = r.survey(); err == nil {
			found, err = r.isImported(word)
		}
	}
	if found || err != nil {
		return point{Layer: older, Text: word}, err
	} else if isPath || !isHash.MatchString(word) {
		return point{}, nil
	}
	w := r.walk(r.snapshot, r.Top)
	defer w.close()
	for {
		if c, ok, err := w.next(); !ok || strings.HasPrefix(idOf(c.Txn), word) {
			return pointOf(c, ok), err
		}
	}
}

// known finds a hash among the commits that the task has made or been shown, or by the transaction that it spells out.
func (r resolver) known(digits string) (point, error) {
	starts := func(id string) bool { return strings.HasPrefix(id, digits) }
	if i := slices.IndexFunc(r.local, func(c mini.Commit) bool { return starts(c.ID) }); i >= 0 {
		return r.own(i + 1), nil
	}
	for _, id := range []string{r.madeUp(gapName), r.madeUp(joinName)} {
		if starts(id) {
			return point{Layer: gap, Text: id}, r.survey()
		}
	}
	ids := r.shown.Keys()
	var at workspace.Timestamp
	if i := slices.IndexFunc(ids, starts); i >= 0 {
		at, _ = r.shown.Get(ids[i])
	} else if txn, ok := txnOf(digits); ok {
		var err error
		if at, err = r.Client.Landed(r.ctx, txn); err != nil && !errors.Is(err, workspace.NotExist) {
			return point{}, err
		}
	}
	if at == 0 || at > r.snapshot {
		return point{}, nil
	}
	c, ok, err := r.newestKept(at)
	return pointOf(c, ok && c.At == at), err
}

func pointOf(c client.Commit, ok bool) point {
	if !ok {
		return point{}
	}
	return point{Layer: kept, Text: idOf(c.Txn), At: c.At}
}

// head is the commit that the snapshot is at. If nothing at all is known, that is an empty gap.
func (l *look) head() (point, error) {
	p, err := l.before(l.snapshot, 0)
	if p.Layer == nowhere {
		p = point{Layer: gap, Text: l.madeUp(gapName)}
	}
	p.Current = true
	return p, err
}

// before is the commit n first parents back from the newest one at or before a timestamp.
func (l *look) before(at workspace.Timestamp, n int) (point, error) {
	w := l.walk(at, l.Top)
	defer w.close()
	for ; ; n-- {
		if c, ok, err := w.next(); err != nil || ok && n == 0 {
			return pointOf(c, ok), err
		} else if !ok {
			break
		}
	}
	p, err := l.belowKept()
	if n > 0 {
		p.Text += fmt.Sprint("~", n)
	}
	return p, err
}

// newestKept returns the newest commit under the top at or before a timestamp, if the cluster keeps any.
func (l *look) newestKept(at workspace.Timestamp) (client.Commit, bool, error) {
	w := l.walk(at, l.Top)
	defer w.close()
	return w.next()
}

// belowKept is the parent of the oldest kept commit. It lies nowhere if that is the first commit of all.
func (l *look) belowKept() (point, error) {
	b, err := l.build(query{Points: []point{{Layer: kept, Current: true}}, Depth: everything, Sparse: true})
	return b.bottom, err
}
