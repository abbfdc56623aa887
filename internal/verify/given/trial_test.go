package given

import (
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// TestNoCommitLandsOverWhatWasNotGiven ends each trial by dealing with only the conflicts that mews still
// names. So the commit must land, and if some command has cleared a conflict without showing it, the oracle objects.
func TestNoCommitLandsOverWhatWasNotGiven(t *testing.T) {
	t.Parallel()
	nodetest.NeedFUSE(t)
	cluster := nodetest.Start(t, nodetest.Options{})
	for i := range 4 {
		t.Run(fmt.Sprint("agent", i), func(t *testing.T) {
			t.Parallel()
			d := newDesk(t, cluster)
			rapid.Check(t, func(rt *rapid.T) {
				t := newTrial(rt, d, fmt.Sprint("agent", i))
				t.begin()
				defer t.end()
				t.play()
			})
		})
	}
}

// A trial is one task, from begin to commit, in a directory of its own.
type trial struct {
	*rapid.T
	*desk
	oracle
	dir   string
	focus string // the path that most steps are about
	marks int
	log   []string

	txn, joined workspace.TxnID // ours, and the one that the MCP server is in
	mount       *exec.Cmd
	slotsTaken  []string
	over        bool

	newest     tree
	theirLast  string // the others' last commit
	theirPaths []string
}

func newTrial(rt *rapid.T, d *desk, agent string) *trial {
	d.counter++
	d.startServer() // or it would tell this agent of changes to what the last one read
	t := &trial{T: rt, desk: d, dir: fmt.Sprint(agent, "-", d.counter)}
	t.focus = pick(t, paths)
	t.plant()
	return t
}

func (t *trial) begin() {
	tx, err := t.client.BeginIn(t.Context(), t.stateDir(), client.Reserving(0)) // or the others' commits would wait for ours
	t.must(err)
	t.txn = tx.ID()
	t.must(tx.Close())
	t.oracle = oracle{snapshot: t.newest, work: map[string]*work{}, expendable: map[string]bool{}, discarded: map[string]bool{}}
}

func (t *trial) end() {
	if t.unmount(); !t.over {
		t.sh("mews abort", false)
	}
}

func (t *trial) play() {
	t.some(2, 5, func() { pick(t, []func(){t.fullLook, t.fullLook, t.change, t.change, t.partialLook})() })
	for round := rapid.IntRange(1, 3).Draw(t.T, "rounds"); round > 0 && !t.over; round-- {
		t.some(1, 3, t.otherCommits)
		t.some(0, 1, t.anyStep)
		t.some(0, 1, func() { pick(t, []func(){t.advance, t.advance, t.tryCommit})() })
		t.some(1, 1, func() { t.retry(pick(t, retries)) })
		t.some(0, 1, t.moveAside)
		t.some(2, 8, t.anyStep)
	}
	t.some(1, 1, t.finish)
}

func (t *trial) some(least, most int, step func()) {
	for n := least + pick(t, []int{0, 1, 2, 3, 4, 5, 6}[:most-least+1]); n > 0 && !t.over; n-- {
		step()
	}
}

func (t *trial) anyStep() {
	pick(t, []func(){
		t.partialLook, t.partialLook, t.partialLook, t.partialLook, t.partialLook,
		t.fullLook, t.fullLook, t.change, t.change, t.change, t.oddStep,
	})()
}

func (t *trial) fullLook()    { t.lookAround(pick(t, fullLooks)) }
func (t *trial) partialLook() { t.lookAround(pick(t, partialLooks)) }

// lookAround mostly points a listing or a search at a directory.
func (t *trial) lookAround(l look) {
	p := t.somePath()
	if wide := []aspect{listing, subtree, matches, names}; t.snapshot[p] != directory &&
		(slices.Contains(wide, l.relies) || slices.Contains(wide, l.complete)) && pick(t, []bool{true, true, false}) {
		p = path.Dir(p)
	}
	t.look(l, p)
}

func (t *trial) look(l look, p string) {
	if strings.Contains(string(l.step), "$D/l") {
		p = "l"
	}
	r := t.do(l.step, p, pick(t, paths), "")
	if !r.ok {
		t.looked(l.relies, p, "", false)
		return
	} else if r.cut {
		if l.complete = nothing; l.relies != content {
			l.relies = nothing
		}
	}
	t.handed(l.complete, p, r.output)
	t.looked(l.relies, p, r.output, true)
}

func (t *trial) change() {
	switch p := t.someEntry(); pick(t, strings.Fields("put put put append swap rm mv mv reorganize replace patch")) {
	case "put":
		t.write(written, pick(t, puts), p, "")
	case "replace": // MCP replaces only what it has shown
		t.look(look{wholeReads[0], content, content}, p)
		t.write(written, puts[1], p, "")
	case "patch": // a conflict over the read leaves the append staged
		t.look(look{"cli: mews cat $P", content, content}, p)
		t.write(appended, pick(t, appends), p, "")
	case "append":
		t.write(appended, pick(t, appends), p, "")
	case "swap": // only of text that is there, since any other would keep the commit from landing
		slot := lineOf(t.snapshot[p], "slot")
		if slot != "" && !slices.Contains(t.slotsTaken, slot) && (t.pristine(p) || t.mustChangeAgain(p)) && t.write(swapped, pick(t, swaps), p, slot).ok {
			t.slotsTaken = append(t.slotsTaken, slot)
		}
	case "rm":
		t.remove(pick(t, removals), p)
	case "mv":
		t.rename(p, pick(t, paths))
	case "reorganize": // an edit under a renamed directory must outlast a conflict over the rename
		if t.do(pick(t, renames), "d", "r", "").ok {
			t.tookAway("d", "r")
			t.some(0, 1, func() { t.rename(pick(t, []string{"r/b", "r/e"}), pick(t, []string{"r/x", "x", "d"})) })
			t.write(written, pick(t, puts), pick(t, []string{"r/a", "r/x", "r/e/a", "d/x"}), "")
		}
	}
}

func (t *trial) rename(from, to string) {
	if to != from && t.do(pick(t, renames), from, to, "").ok {
		t.tookAway(from, to)
	}
}

// moveAside moves the other's version of a file out of the way, as a first step of merging ours with it.
func (t *trial) moveAside() {
	if _, aside := t.standing(); len(aside) > 0 && isFile(t.snapshot[aside[0]]) {
		t.look(look{"cli: mews cat $P", content, content}, aside[0])
		t.rename(aside[0], pick(t, paths))
	}
}

func (t *trial) mustChangeAgain(p string) bool {
	return slices.ContainsFunc(t.uses, func(u *use) bool { return u.aspect == swapped && u.path == p && len(u.debts) > 0 })
}

func (t *trial) write(a aspect, s step, p, old string) result {
	mark := t.mark("m")
	r := t.do(s, p, old, mark)
	if r.ok {
		patched := a != written && !strings.HasPrefix(string(s), "mount") && t.pristine(p) && isFile(t.snapshot[p])
		if t.changed(a, p, mark); patched {
			t.work[mark].patch = true
		}
	}
	return r
}

func (t *trial) remove(s step, p string) result {
	r := t.do(s, p, "", "")
	if r.ok {
		t.tookAway(p, "")
	} else if strings.HasPrefix(string(s), "mount") && !isFile(t.snapshot[p]) { // it may have removed some of the files
		t.mayHaveChanged(p, true)
	}
	return r
}

func (t *trial) oddStep() {
	switch p := t.someEntry(); pick(t, strings.Fields("touch touch revert drop drop restart")) {
	case "restart":
		t.restartServer()
	case "touch":
		if t.do(pick(t, touches), p, "", "").ok {
			t.mayHaveChanged(p, false)
		}
	case "revert":
		if t.do("cli: mews revert $THEIRS", p, "", "").ok {
			for _, changed := range t.theirPaths {
				t.mayHaveChanged(changed, true)
			}
		}
	case "drop":
		t.drop(p)
	}
}

func (t *trial) drop(p string) result {
	r := t.do(pick(t, drops), p, "", "")
	if r.ok {
		t.droppedPatches(p)
		t.dropped(p)
	}
	return r
}

func (t *trial) advance() {
	if t.do("cli: mews advance", "", "", "").ok {
		t.moved(t.newest)
	}
}

var (
	showingRetries = []step{"cli: mews retry --show 2>&1", `mcp: retry {"show": true}`}
	retries        = append([]step{
		"cli: mews retry", "cli: mews retry", "mcp: retry {}", "sdk: retry", "cli: mews --json retry",
		"cli: mews retry --show >/dev/full 2>&1", "cli: mews retry --show 2>/dev/full", "cli: mews --json retry --show >/dev/full",
	}, showingRetries...)
)

func (t *trial) retry(s step) {
	r := t.do(s, "", "", "")
	// A retry whose output could not be written may have happened all the same, so look for its file.
	files, err := filepath.Glob(filepath.Join(t.stateDir(), "*.txn"))
	if t.must(err); len(files) != 1 {
		t.fail("after a retry the home has these transactions: %v", files)
	}
	next, err := workspace.ParseTxnID(strings.TrimSuffix(filepath.Base(files[0]), ".txn"))
	if t.must(err); next == t.txn {
		t.fail("the retry has failed")
	}
	t.unmount()
	if t.txn = next; strings.HasPrefix(string(s), "mcp") {
		t.joined = next
	}
	if t.moved(t.newest); r.ok && strings.Contains(string(s), "show") {
		t.handed(diffs, "", r.output)
	}
}

func (t *trial) tryCommit() {
	if t.over = t.do(pick(t, []step{"cli: mews commit", "mcp: commit {}", "sdk: commit"}), "", "", "").ok; !t.over {
		return
	}
	if wrong := t.landed(t.newest, t.committed()); len(wrong) > 0 {
		t.fail("the commit has landed, but %s", strings.Join(wrong[:min(len(wrong), 5)], "; "))
	}
}

// somePath favours the paths that are in conflict, and then those that could be.
func (t *trial) somePath() string {
	var used, owed []string
	for _, u := range t.uses {
		if used = append(used, u.path); len(u.debts) > 0 {
			owed = append(owed, u.path, slices.Min(slices.Collect(maps.Keys(u.debts))))
		}
	}
	for _, likely := range [][]string{owed, used, {t.focus, t.focus, path.Dir(t.focus)}} {
		if len(likely) > 0 && pick(t, []bool{false, true, true}) {
			return pick(t, likely)
		}
	}
	return pick(t, paths)
}

// someEntry is somePath for a change, which the trial's own directory must not suffer.
func (t *trial) someEntry() string {
	if p := t.somePath(); p != "." && p != "l" {
		return p
	}
	return pick(t, paths)
}

// pick chooses evenly, where rapid would favour the first few.
func pick[T any](t *trial, choices []T) T {
	return choices[rapid.Custom(func(t *rapid.T) (n int) {
		for range 10 {
			if n *= 2; rapid.Bool().Draw(t, "bit") {
				n++
			}
		}
		return n % len(choices)
	}).Draw(t.T, "choice")]
}

func (t *trial) full(p string) string { return path.Join(t.dir, p) }

func (t *trial) note(format string, args ...any) { t.log = append(t.log, fmt.Sprintf(format, args...)) }

func (t *trial) fail(format string, args ...any) {
	t.Helper()
	steps := strings.Join(t.log, "\n")
	// A failure that comes of a race may not recur, and rapid would then print nothing of it.
	t.firstFailure.Do(func() { t.test.Logf("the steps of the first failure were:\n%s", steps) })
	t.Logf("the steps were:\n%s", steps)
	t.Fatalf(format, args...)
}

func (t *trial) must(err error, allowed ...error) {
	t.Helper()
	if err != nil && !slices.ContainsFunc(allowed, func(e error) bool { return errors.Is(err, e) }) {
		t.fail("%v", err)
	}
}
