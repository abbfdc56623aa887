package repair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A Notice is something for the model to read.
type Notice struct {
	Text string
	Mark string // which ends Text, and is in no other

	txn    workspace.TxnID
	views  []client.View    // what it shows in full
	lapses []workspace.Path // the failed reads that it owns up to

	warnings []string
	printed  bool           // by a command, so that it comes to the model as part of a call's result
	pages    map[diffID]int // how far it takes the model through each diff
}

const markBytes = 32

func (t *Task) notice(tx *client.Txn, text string, views []client.View) *Notice {
	mark := "[mews " + rand.Text()[:12] + "]"
	return &Notice{Text: strings.ToValidUTF8(strings.TrimSpace(text), "?") + "\n" + mark, Mark: mark, txn: tx.ID(), views: views}
}

const (
	changed   = "mews: other agents have changed files that you relied on. The tree now has their changes, and nothing was merged. "
	goOn      = "Take them into account, and go on.\n"
	lapsed    = "Before that, your last commands got \"Stale file handle\" for %s, such as %.200s. Run them again, and check whatever they wrote.\n"
	notLanded = "Your work has not landed yet. Check that it still holds, do what is asked below, and stop again.\n"
)

// A report is a notice being written.
type report struct {
	*Task
	ctx     context.Context
	tx      *client.Txn
	authors map[workspace.TxnID]string

	room  int
	diffs strings.Builder
	views []client.View
	// left is what is not shown, by the commands that would show it. Those with none must be read.
	left map[string][]workspace.PathConflict
}

// describe tells of the open conflicts, with as many diffs as fit, and of the changes that must be made again. It is nil if there are none.
func (t *Task) describe(ctx context.Context, room int, atStop bool) *Notice {
	tx := t.mount.Txn()
	warnings, head := t.warnings(room / 4)
	underway := t.unheard.underway()
	if atStop {
		underway = nil
	}
	ungiven := tx.Ungiven(underway...)
	if len(ungiven) > 0 || setsAside(tx) {
		head += changed
	} else if len(warnings) == 0 {
		return nil
	}
	if atStop {
		head += notLanded
	} else if strings.HasSuffix(head, changed) {
		head += goOn
	}
	lapses := tx.Proxy().Lapses()
	if len(lapses) > 0 {
		head += fmt.Sprintf(lapsed, paths(len(lapses)), (&report{Task: t}).relative(lapses[0]))
	}
	// A quarter of the room is kept for what is left to do.
	r := report{Task: t, ctx: ctx, tx: tx, room: room*3/4 - len(head), authors: map[workspace.TxnID]string{}, left: map[string][]workspace.PathConflict{}}
	ranAgain := 0
	for _, account := range r.accounts(ungiven) {
		commands := t.reruns(tx, workspace.ByPath(account.Conflicts)[0])
		due := t.due(tx, commands, account.Path)
		if len(commands) > 0 && len(due) == 0 {
			r.views, ranAgain = append(r.views, client.View{Kind: client.Diff, Path: account.Path}), ranAgain+1
		} else if !r.show(account) {
			key := r.toRun(due, account.Path)
			r.left[key] = append(r.left[key], workspace.ByPath(account.Conflicts)[0])
		}
	}
	text := head + r.diffs.String()
	if ranAgain > 0 {
		text += fmt.Sprintf("\nBy running a command again you have seen the changes to %s.\n", paths(ranAgain))
	}
	text += r.toDo(room - len(text) - markBytes)
	notice := t.notice(tx, text+r.ownChanges(room-len(text)-markBytes), r.views)
	notice.lapses, notice.warnings = lapses, warnings
	return notice
}

// accounts puts first the paths that the agent has changed too, for which nothing but the diff will do.
func (r *report) accounts(ungiven []workspace.Conflict) []diff.Account {
	var mine, others []diff.Account
	for _, account := range diff.Accounts(r.tx, ungiven) {
		if r.reruns(r.tx, workspace.ByPath(account.Conflicts)[0]) == nil {
			mine = append(mine, account)
		} else {
			others = append(others, account)
		}
	}
	return append(mine, others...)
}

// show adds a path's diff, if all of it fits.
func (r *report) show(account diff.Account) bool {
	const smallest, mostMisses = 150, 50
	misses := 0
	for _, left := range r.left {
		misses += len(left)
	}
	if r.room < smallest || misses > mostMisses || r.told.in(r.tx.ID()).shown[account.Path] {
		return false
	}
	account.Name = r.name
	text, complete := account.Diff(r.ctx, r.client, r.tx.Snapshot())
	if !complete {
		return false
	} else if r.unheard.pagedTo(idOf(account, text)) > 0 && r.unheard.pagedTo(idOf(account, text)) == len(text) {
		text = "You have read this diff.\n"
	}
	if text = r.headline(account.AsOf(r.ctx, r.client, r.tx.Snapshot())) + text; len(text) > r.room || r.readFound(account) != nil {
		return false
	}
	r.room, r.views = r.room-len(text), append(r.views, account.View())
	r.diffs.WriteString(text)
	return true
}

// readFound relies on a file that a search for the names of matching files has come to find. A tool that
// prints more than the matching lines is served by such a search, and would by now have read the file.
func (r *report) readFound(account diff.Account) error {
	for _, c := range account.Conflicts {
		if c.Why != workspace.Searched || !strings.Contains(c.Search, " -l ") {
			continue
		}
		for _, command := range r.tx.Readers(c) {
			if _, err := r.tx.As(command).Lstat(account.Path.String()); err != nil && !errors.Is(err, workspace.NotExist) && !errors.Is(err, workspace.NotDir) {
				return err
			}
		}
	}
	return nil
}

func (r *report) headline(account diff.Account) string {
	path := workspace.ByPath(account.Conflicts)[0]
	var commands []string
	for _, c := range account.Conflicts {
		commands = append(commands, r.tx.Readers(c)...)
	}
	commands = slices.DeleteFunc(commands, func(c string) bool { return strings.HasSuffix(c, mount.Glance) })
	slices.Sort(commands)
	line := fmt.Sprintf("\n%s: %s after %s", r.relative(path.Path), path.Deed(r.author(path.By)), account.Reason(path.Conflict))
	if len(commands) > 0 {
		line += ", through " + quoted(slices.Compact(commands))
	}
	return line + ".\n"
}

func (r *report) author(txn workspace.TxnID) string {
	if r.authors[txn] == "" && txn != (workspace.TxnID{}) {
		commit, _ := r.client.Show(r.ctx, txn) // the diff is of use without it
		r.authors[txn] = fmt.Sprintf("%.80s", workspace.OneLine(cmp.Or(commit.Identity, commit.Author, "another agent")))
		if subject, _, _ := strings.Cut(commit.Message, "\n"); subject != "" {
			r.authors[txn] += fmt.Sprintf(" (%.80q)", subject)
		}
	}
	return r.authors[txn]
}

// toRun names commands, with the directories of any that has run in several.
func (r *report) toRun(commands []string, p workspace.Path) string {
	var names []string
	for _, command := range commands {
		name := quoted([]string{command})
		if dirs := r.yetToRunIn(r.tx, command, p); len(dirs) > 0 && len(r.ranIn[command]) > 1 {
			for i, dir := range dirs {
				dirs[i] = ShellWord(dir)
			}
			name += " (in " + strings.Join(dirs, " and in ") + ")"
		}
		names = append(names, name)
	}
	return strings.Join(names, " and ")
}

// toDo lists what the agent must do before its work can land, as far as there is room.
func (r *report) toDo(room int) string {
	var items []string
	for _, c := range r.tx.Changes() {
		if c.SetAside {
			items = append(items, fmt.Sprintf("Your own change to %s is no longer there. Read it, and make that change again on top of theirs. "+
				"(`mews cat --mine %[2]s` prints your version, and `mews drop %[2]s` gives the change up.)", r.relative(c.Path), argument(c.Path)))
		}
	}
	for _, commands := range slices.Sorted(maps.Keys(r.left)) {
		if left := r.left[commands]; commands != "" {
			items = append(items, fmt.Sprintf("Run %s again, exactly so, or else `mews retry --show`. It read %s whose changes are not shown here, such as %s, by %s. "+
				"To run it again counts only if it succeeds, and none of its output is cut.",
				commands, paths(len(left)), r.relative(left[0].Path), r.author(left[0].By)))
		}
	}
	for _, c := range r.left[""] {
		if slices.ContainsFunc(append(c.Also, c.Conflict), func(c workspace.Conflict) bool { return c.Why == workspace.Searched }) { // which the file's content does not clear
			items = append(items, fmt.Sprintf("The change to %s by %s is not shown here. Run `mews retry --show`, by itself.", r.relative(c.Path), r.author(c.By)))
			continue
		}
		items = append(items, fmt.Sprintf("The change to %s by %s is not shown here. Run `mews cat %s`, by itself, or `mews retry --show` for all the diffs, a page at a time.",
			r.relative(c.Path), r.author(c.By), argument(c.Path)))
	}
	var text string
	for i, item := range items {
		if more := fmt.Sprintf("\n- And %d more, which `mews check` lists.", len(items)-i); len(text)+len(item)+2*len(more) > room {
			return text + more + "\n"
		}
		text += "\n- " + item
	}
	return text + "\n"
}

// ownChanges reminds the agent of what was set aside, as far as there is room.
func (r *report) ownChanges(room int) (text string) {
	for _, c := range r.tx.Changes() {
		if !c.SetAside || c.Content.Len() > 1<<20 {
			continue
		}
		own, _ := diff.OfChange(r.ctx, r.client, c, c.Path) // it is only a reminder
		if own == "" {
			continue
		} else if own = "\nYour change was:\n" + r.shorten(own, c.Path); len(text)+len(own) > room {
			break
		}
		text += own
	}
	return text
}

func (r *report) relative(p workspace.Path) string {
	return workspace.OneLine(string(r.name(p)))
}

// name is what the agent calls a path.
func (r *report) name(p workspace.Path) workspace.Path {
	relative, _ := filepath.Rel("/"+string(r.Dir), "/"+string(p)) // which cannot fail for two absolute paths
	return workspace.Path(relative)
}

// shorten gives the two header lines of a diff the path that the agent knows.
func (r *report) shorten(text string, p workspace.Path) string {
	for _, prefix := range []string{"--- a/", "+++ b/"} {
		if at := strings.Index(text, prefix+string(p)+"\n"); at >= 0 && at <= len(p)+len("--- /dev/null\n") {
			text = text[:at] + prefix + r.relative(p) + text[at+len(prefix)+len(p):]
		}
	}
	return text
}

func quoted(commands []string) string {
	if len(commands) == 0 {
		return ""
	}
	return "`" + strings.Join(commands, "` and `") + "`"
}

func paths(n int) string {
	if n == 1 {
		return "1 path"
	}
	return fmt.Sprintf("%d paths", n)
}
