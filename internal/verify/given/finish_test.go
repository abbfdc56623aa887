package given

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// finish does as the guide says: it sees or drops each conflict, makes each change that was set aside again
// or drops it, and commits. It takes each conflict once, so one that outlasts its remedy keeps the commit from landing.
func (t *trial) finish() {
	conflicts, _ := t.standing()
	if len(conflicts) > 20 { // a crowd, for which a program's calls are quicker than commands
		t.finishQuickly(conflicts)
	} else {
		for _, c := range conflicts {
			if t.stands(c) {
				t.remedy(c, "look look look show drop")
			}
		}
	}
	for done := []string{}; ; {
		_, aside := t.standing()
		if aside = slices.DeleteFunc(aside, func(p string) bool { return slices.Contains(done, p) }); len(aside) == 0 {
			break
		}
		t.changeAgain(aside[0])
		done = append(done, aside[0])
	}
	if t.tryCommit(); !t.over {
		t.fail("every conflict has been dealt with, and still the commit does not land")
	}
}

// standing asks mews what is left to do. The oracle never hears the answer.
func (t *trial) standing() (conflicts []workspace.Conflict, aside []string) {
	t.sdk(func(tx *client.Txn) (_ string, err error) {
		conflicts, err = tx.Check()
		t.must(err)
		for _, c := range tx.Changes() {
			if c.SetAside {
				aside = append(aside, t.short(c.Path))
			}
		}
		return "", nil
	})
	return conflicts, aside
}

func (t *trial) stands(c workspace.Conflict) bool {
	open, _ := t.standing()
	return slices.ContainsFunc(open, func(o workspace.Conflict) bool { return o.Path == c.Path && o.Why == c.Why && o.Via == c.Via })
}

func (t *trial) short(p workspace.Path) string {
	if rest, ok := strings.CutPrefix(string(p), t.dir+"/"); ok {
		return rest
	}
	return "."
}

func (t *trial) finishQuickly(conflicts []workspace.Conflict) {
	t.note("sdk: drop %d conflicts", len(conflicts))
	t.sdk(func(tx *client.Txn) (string, error) {
		for _, c := range conflicts {
			if err := tx.Drop(c.Path.String()); err == nil {
				t.dropped(t.short(c.Path))
			} else if setAsideWithIt.MatchString(err.Error()) {
				t.giveUp(t.short(c.Path))
			}
		}
		return "", nil
	})
}

func (t *trial) remedy(c workspace.Conflict, ways string) {
	p, via := t.short(c.Path), t.short(c.Via)
	t.note("to do: %s", c)
	entry := t.snapshot[p]
	printable := isPrintable(entry)
	switch how := pick(t, strings.Fields(ways)); {
	case how == "show" && printable:
		// Nor can a diff be shown that starts from a binary version, or in an MCP reply from a long one.
		s, old := pick(t, showingRetries), t.diffStart(c.Path)
		if t.retry(s); (strings.Contains(old, "\x00") || strings.HasPrefix(string(s), "mcp") && !isPrintable(old)) && t.stands(c) {
			t.remedy(c, "look")
		}
	case how == "drop" || c.Why == workspace.Searched:
		t.giveUp(p)
	case (c.Why == workspace.Listed || c.Why == workspace.Walked) && t.snapshot[via] != directory:
		t.giveUp(via)
	case c.Why == workspace.Listed:
		t.look(look{pick(t, []step{"cli: mews ls $P", "sdk: list and acknowledge"}), listing, listing}, via)
	case c.Why == workspace.Walked:
		t.look(look{"cli: mews ls -R $P", subtree, subtree}, via)
	case entry == directory:
		t.look(look{"cli: mews stat $P", attributes, attributes}, p)
	case entry == "":
		t.look(look{"sdk: read and acknowledge", content, content}, p)
	case printable:
		t.look(look{pick(t, []step{"cli: mews cat $P", `mcp: read_text_file {"path": "$P"}`, "sdk: read and acknowledge"}), content, content}, p)
	default:
		t.look(look{"cli: mews cat $P", content, content}, p)
	}
}

// diffStart is the text that p had before the first change that is in conflict, or that a swap in conflict was made on.
func (t *trial) diffStart(p workspace.Path) string {
	return t.sdk(func(tx *client.Txn) (string, error) {
		conflicts, err := tx.Check()
		t.must(err)
		since := tx.Snapshot()
		for _, c := range slices.DeleteFunc(conflicts, func(c workspace.Conflict) bool { return c.Path != p }) {
			since = min(since, c.At-1)
			for _, change := range tx.Changes() {
				if c.Why == workspace.Swapped && change.Path == p && change.Op == client.Patch {
					since = min(since, change.Since)
				}
			}
		}
		text, err := t.client.At(t.Context(), since).ReadFile(p.String())
		t.must(err, fs.ErrNotExist, workspace.IsDir, workspace.NotDir)
		return string(text), nil
	}).output
}

var setAsideWithIt = regexp.MustCompile(`what you wrote at "([^"]+)", which is set aside`)

// giveUp drops p, and first whatever mews names as work that would go with it.
func (t *trial) giveUp(p string) {
	for last := ""; ; {
		named := setAsideWithIt.FindStringSubmatch(t.drop(p).output)
		if named == nil {
			return
		}
		other := t.short(workspace.Path(named[1]))
		if _, aside := t.standing(); other == p || other == last || !slices.Contains(aside, other) {
			t.fail("%s cannot be dropped because of %s, and to drop that is no remedy", p, other)
		}
		t.giveUp(other)
		last = other
	}
}

// changeAgain drops the path only if the tree no longer allows a file there.
func (t *trial) changeAgain(p string) {
	var r result
	if t.snapshot[p] == directory {
		r = t.remove("cli: mews rm -r $P", p)
	} else {
		r = t.write(written, pick(t, puts[:3]), p, "")
	}
	if !r.ok && strings.Contains(r.output, "conflict") {
		t.fail("every conflict has been seen or dropped, and still %s cannot be changed", p)
	} else if !r.ok {
		t.giveUp(p)
	}
}
