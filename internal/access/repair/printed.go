package repair

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/workspace"
)

// What "mews cat" or "mews retry --show" prints may be piped to head, and each harness cuts a long result. So under an agent
// such output is a notice like any other: it ends with a mark, and clears nothing until the model is known to have had all of it.

// unheard is what is on its way to the model, or has yet to be sent. It has a lock of its own,
// since the commands that use it may be run by the verifying command, while the task's lock is held.
type unheard struct {
	mu       sync.Mutex
	printed  []*Notice     // that no adapter has collected
	recent   []client.View // that commands have printed since the last notice
	paged    map[diffID]int
	lastPage *Notice // until it is heard
	shrunk   int     // how often pages have been halved

	warnings []string
	refused  map[refusal]bool
	named    map[program]bool // that a warning has been about
}

// A diffID is one change of one path. It stays the same across retries, unless the path changes again.
type diffID [sha256.Size]byte

func idOf(account diff.Account, text string) diffID {
	return sha256.Sum256(fmt.Appendln(nil, account.Path, account.Conflicts[0].At, text))
}

func (u *unheard) pagedTo(id diffID) int {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.paged[id]
}

// underway returns, once, what has just been printed. The model is about to read that, so news need not repeat it.
func (u *unheard) underway() []client.View {
	u.mu.Lock()
	defer u.mu.Unlock()
	views := u.recent
	u.recent = nil
	return views
}

func (u *unheard) heard(n *Notice) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.paged == nil {
		u.paged = map[diffID]int{}
	}
	for id, to := range n.pages {
		u.paged[id] = max(u.paged[id], to)
	}
	if u.lastPage == n {
		u.lastPage = nil
	}
	u.warnings = slices.DeleteFunc(u.warnings, func(w string) bool { return slices.Contains(n.warnings, w) })
}

func (u *unheard) add(n *Notice) {
	const mostKept = 64
	u.mu.Lock()
	defer u.mu.Unlock()
	n.printed = true
	u.printed, u.recent = append(u.printed[max(0, len(u.printed)+1-mostKept):], n), append(u.recent, n.views...)
	if n.pages != nil {
		u.lastPage = n
	}
}

// Printed notes that a command has printed all of these views as that text. It returns the mark that the command must print next.
func (t *Task) Printed(tx *client.Txn, text string, views []client.View) (mark string) {
	n := t.notice(tx, text, views)
	t.unheard.add(n)
	return n.Mark
}

// Collect returns what commands have printed since it was last called, for the adapter to look for in the results of calls.
func (t *Task) Collect() []*Notice {
	u := &t.unheard
	u.mu.Lock()
	defer u.mu.Unlock()
	printed := u.printed
	u.printed = nil
	return printed
}

// In reports whether a text that was put before the model holds all of the notice.
func (n *Notice) In(text string) bool {
	if !n.printed {
		return strings.Contains(text, string([]rune(n.Text))) // on its way as JSON, each byte that was not UTF-8 became a replacement character
	}
	// The mark may have gone to another stream than the rest, and so come before it or within it.
	before, after, marked := strings.Cut(text, n.Mark)
	if !marked {
		return false
	}
	before, after, body := Visible(before), Visible(after), Visible(strings.TrimSuffix(n.Text, n.Mark))
	return strings.Contains(before[max(0, len(before)-len(body)):]+after[:min(len(after), len(body))], body)
}

// Visible is a text without its spaces and control characters, which a harness may change in a result that it does not cut.
func Visible(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || unicode.IsControl(r) {
			return -1
		}
		return r
	}, text)
}

// A page is short enough for any of the harnesses to pass it on whole, with their default settings.
const pageBytes, pageLines = 24_000, 1_500

// pageRoom is halved whenever a page has gone unheard, in case the harness has been set to cut sooner.
func (u *unheard) pageRoom() int {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.lastPage != nil {
		u.shrunk = min(u.shrunk+1, 3)
	}
	return pageBytes >> u.shrunk
}

// Page returns the next part of the open conflicts' diffs, which a command must print.
func (t *Task) Page(ctx context.Context, tx *client.Txn) string {
	r := report{Task: t, ctx: ctx, tx: tx, room: t.unheard.pageRoom(), authors: map[workspace.TxnID]string{}}
	warnings, head := t.warnings(r.room / 4)
	r.diffs.WriteString(head)
	pages, end := map[diffID]int{}, "\nThere are no more diffs."
	for _, account := range diff.Accounts(tx, tx.Ungiven()) {
		if !r.page(account, pages) {
			end = "\nThere is more. Run `mews retry --show` again, by itself, for the next page."
			break
		}
	}
	// A harness may take a terminal's escape sequences out.
	n := t.notice(tx, strings.ReplaceAll(r.diffs.String(), "\x1b", `\x1b`)+end, r.views)
	n.pages, n.warnings = pages, warnings
	t.unheard.add(n)
	return n.Text
}

// page adds as much of a path's diff as fits, from where the model has got to. It returns false if the page is full.
func (r *report) page(account diff.Account, pages map[diffID]int) bool {
	const least = 500
	lines := pageLines - strings.Count(r.diffs.String(), "\n")
	if r.room-r.diffs.Len() < least || lines < least/10 {
		return false
	}
	account.Name = r.name
	text, complete := account.Diff(r.ctx, r.client, r.tx.Snapshot())
	id := idOf(account, text)
	from := r.unheard.pagedTo(id)
	if !complete || r.readFound(account) != nil {
		fmt.Fprintf(&r.diffs, "%s%.200sThis change cannot be shown. To go on without having seen it, run `mews drop %s`.\n", r.headline(account), text, argument(account.Path))
		return true
	} else if from == 0 {
		r.diffs.WriteString(r.headline(account.AsOf(r.ctx, r.client, r.tx.Snapshot())))
	} else if from < len(text) {
		fmt.Fprintf(&r.diffs, "\n%s, continued:\n", r.relative(account.Path))
	}
	part := firstPart(text[from:], max(r.room-r.diffs.Len(), least), lines)
	r.diffs.WriteString(part)
	if pages[id] = from + len(part); pages[id] < len(text) {
		return false
	}
	r.views = append(r.views, account.View())
	return true
}

// firstPart is as many whole lines as fit, or if none does, as many characters.
func firstPart(text string, bytes, lines int) string {
	end := 0
	for line := range strings.Lines(text) {
		if lines--; lines < 0 || end+len(line) > bytes {
			break
		}
		end += len(line)
	}
	if end > 0 || text == "" {
		return text[:end]
	}
	for i := range text {
		if i > bytes {
			break
		}
		end = i
	}
	return text[:end]
}
