package given

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A tree has the text of each file by its path. What is absent is the empty string, since no file is empty.
type tree map[string]string

const (
	directory = "(directory)"
	link      = "(link)"
)

// paths are those that both sides work on. The first six are files at the start.
var paths = []string{"a", "b", ".gitignore", "d/a", "d/b", "d/e/a", "d", "d/e", "d/x", "r", "r/a", "x", "x/a"}

var marker = regexp.MustCompile(`\b[mv]\d+x\b`)

func markers(text string) []string { return marker.FindAllString(text, -1) }

func isFile(entry string) bool { return entry != "" && entry != directory && entry != link }

func isPrintable(entry string) bool { return len(entry) < 1000 && !strings.Contains(entry, "\x00") }

func kindOf(entry string) string {
	if isFile(entry) {
		return "(file)"
	}
	return entry
}

func within(p, dir string) bool { return dir == "." || p == dir || strings.HasPrefix(p, dir+"/") }

func overlap(p, q string) bool { return within(p, q) || within(q, p) }

// changedIn returns the paths at which two trees differ.
func (t tree) changedIn(next tree) []string {
	all := maps.Clone(t)
	maps.Copy(all, next)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(p string) bool { return t[p] == next[p] })
}

// places says which file has each marker.
func (t tree) places() map[string]string {
	places := map[string]string{}
	for p, text := range t {
		for _, m := range markers(text) {
			places[m] = p
		}
	}
	return places
}

// committed reads the newest tree, in a transaction of its own.
func (t *trial) committed() tree {
	tx, err := t.client.Begin(t.Context())
	t.must(err)
	found := tree{".": directory}
	t.must(tx.Walk(t.dir, func(name string, kind workspace.Kind) (err error) {
		entry := []byte(directory)
		switch kind {
		case workspace.File:
			entry, err = tx.ReadFile(name)
		case workspace.Symlink:
			entry = []byte(link)
		}
		found[strings.TrimPrefix(name, t.dir+"/")] = string(entry)
		return err
	}))
	return found
}

// mark returns a new marker, which starts with v in the others' work and with m in ours.
func (t *trial) mark(whose string) string {
	t.marks++
	return fmt.Sprintf("%s%dx", whose, t.marks)
}

// newText keeps its three marked lines so far apart that the diff of one does not show another.
func (t *trial) newText() string {
	gap := strings.Repeat("-\n", 5)
	return "head " + t.mark("v") + "\n" + gap + "slot " + t.mark("v") + "\n" + gap + "tail " + t.mark("v") + "\n"
}

// lineOf returns the line that starts with a word.
func lineOf(text, word string) string {
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, word+" ") {
			return strings.TrimSuffix(line, "\n")
		}
	}
	return ""
}

func (t *trial) plant() {
	t.must(t.client.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		for _, p := range paths[:6] {
			t.must(tx.WriteFile(t.full(p), []byte(t.newText()), 0o644))
		}
		return tx.Symlink("a", t.full("l"))
	}))
	t.newest = t.committed()
}

var theirChanges = strings.Fields("head head head tail tail slot slot append replace long big binary rm rm mv sibling child crowd")

// otherCommits has someone else change a path. A change that the tree does not allow is passed over.
func (t *trial) otherCommits() { t.otherChanges(pick(t, theirChanges), t.someEntry()) }

func (t *trial) otherChanges(how, p string) {
	tx, err := t.client.Begin(t.Context())
	t.must(err)
	if err := t.stageTheirs(tx, how, p); err != nil || len(tx.Changes()) == 0 {
		return
	}
	_, err = tx.Commit("")
	t.must(err)
	before := t.newest
	t.newest, t.theirLast = t.committed(), tx.ID().String()
	t.theirPaths = before.changedIn(t.newest)
	t.theirs = append(t.theirs, t.theirPaths...)
	t.note("another commits: %s %s", how, p)
}

func (t *trial) stageTheirs(tx *client.Txn, how, p string) error {
	const mode fs.FileMode = 0o644
	write := func(p, text string) error { return tx.WriteFile(t.full(p), []byte(text), mode) }
	text := t.newest[p]
	switch {
	case how == "rm":
		return tx.RemoveAll(t.full(p))
	case how == "mv":
		return tx.Rename(t.full(p), t.full(pick(t, paths)))
	case how == "sibling":
		return write(path.Dir(p)+"/"+t.mark("n"), t.newText())
	case how == "crowd" && pick(t, []bool{false, false, true}): // more names than an MCP reply holds, and more diffs than a retry prints
		for range 270 {
			t.must(write("d/"+t.mark("n")+"."+strings.Repeat("n", 240), "head "+t.mark("v")+"\n"), workspace.NotDir)
		}
		return nil
	case how == "child" || how == "crowd" || text == directory:
		if isFile(text) {
			t.must(tx.Remove(t.full(p)))
		}
		return write(p+"/"+t.mark("n"), t.newText())
	case how == "replace" || lineOf(text, "slot") == "":
		return write(p, t.newText())
	case how == "append":
		return tx.Append(t.full(p), []byte("more "+t.mark("v")+"\n"))
	case how == "long": // a line that an MCP search cuts
		return write(p, strings.Replace(text, lineOf(text, "head"), "head "+strings.Repeat("-", 600)+" "+t.mark("v"), 1))
	case how == "big":
		return write(p, text+strings.Repeat(strings.Repeat("-", 99)+"\n", 700)+"more "+t.mark("v")+"\n")
	case how == "binary":
		return write(p, "\x00 "+t.mark("v")+"\n"+text)
	}
	return write(p, strings.Replace(text, lineOf(text, how), how+" "+t.mark("v"), 1))
}
