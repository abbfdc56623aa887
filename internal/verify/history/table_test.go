package history

import (
	"slices"
	"strings"
	"testing"
)

// race has transaction a do mine, and then b do theirs and commit at 30.
func race(mine, theirs string) string {
	as := func(name, calls string) string {
		return name + " " + strings.ReplaceAll(calls, ";", ";"+name+" ") + ";"
	}
	return "a begin 20;" + as("a", mine) + "b begin 21;" + as("b", theirs) + "b commit 30;"
}

// abort has a name these conflicts with b, each as path,effect,why,via.
func abort(conflicts []string) string {
	text := "a commit conflict"
	for _, c := range conflicts {
		text += " " + strings.Join(slices.Insert(strings.Split(c, ","), 2, "b@30"), ",")
	}
	return text
}

func TestWhatMustConflict(t *testing.T) {
	for _, row := range []struct{ mine, theirs, conflicts string }{
		{"read d/f f0", "write d/f f1", "d/f,modified,read,d/f"},
		{"read d/f f0", "chmod d/f +x", "d/f,modified,read,d/f"},
		{"stat d/f s@10", "remove d/f", "d/f,deleted,read,d/f"},
		{"read d/sub/h h0", "rename d e/d", "d/sub/h,moved,read,d/sub/h"},
		{"rename d/f d/f", "remove d/f", "d/f,deleted,read,d/f"},
		{"read d/x !not-exist", "write d/x/y y1", "d/x,created,absent,d/x"},
		{"write n/x x1; read n/y !not-exist", "write n/y y1", "n/y,created,absent,n/y"},
		{"write n/x x1; list n x", "write n/y y1", "n/y,created,listed,n"},
		{"list d f g sub/", "rename d/f d/x", "d/f,moved,listed,d d/x,created,listed,d"},
		{"list d f g sub/", "remove d/f; mkdir d/f", "d/f,replaced,listed,d"},
		{"list e", "remove e", "e,deleted,listed,e"},
		{"walk d f g sub/ sub/h", "link d/sub/i t1", "d/sub/i,created,walked,d"},
		{"write d/f f2", "write d/f f1", "d/f,modified,wrote,d/f"},
		{"remove d/f", "write d/f f1", "d/f,modified,wrote,d/f"},
		{"remove-all x", "write x x1", "x,created,wrote,x"},
		{"rename d/f e/f", "write d/f f1; write e/f f2", "d/f,modified,wrote,d/f e/f,created,wrote,e/f"},
		{"mkdir n", "write n/y y1", "n,created,wrote,n"},
		{"write e/x x1", "remove e", "e,deleted,made-in,e"},
		{"write e/n/x x1", "rename e e2", "e,moved,made-in,e"},
		{"mkdir e/n", "remove e; mkdir e", "e,replaced,made-in,e"},
		{"write n/x x1", "write n n1", "n,created,made-in,n"},
		{"write e/x x1; remove e/x", "remove e", "e,deleted,read,e"},
		{"write n/x x1; remove-all n", "write n/x x2", "n,created,wrote,n"},
		{"remove d/sub/h; write d/sub/h h1", "remove-all d/sub", "d/sub/h,deleted,wrote,d/sub/h"},
		{"remove e", "write e/x x1", "e/x,created,took-tree,e"},
		{"remove-all d", "write d/sub/h h1", "d/sub/h,modified,took-tree,d"},
		{"rename d/sub e/sub; walk e sub/ sub/h", "write d/sub/i i1", "d/sub/i,created,walked,d/sub"},
		{"rename d n", "mkdir n", "n,created,wrote,n"},
		{"rename d/sub e/sub", "rename e d/sub/e", "e,moved,made-in,e d/sub/e,created,took-tree,d/sub"},
	} {
		t.Run(row.mine+" against "+row.theirs, func(t *testing.T) {
			text, conflicts := race(row.mine, row.theirs), strings.Fields(row.conflicts)
			expect(t, text+abort(conflicts))

			has := func(end string, want Breach) {
				report := Check(script(t, setup+text+end))
				if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Breach == want }) {
					t.Errorf("%s: no %s in %v", end, want, report.Err())
				}
			}
			has("a commit 40", MissedConflict)
			for i := range conflicts {
				has(abort(slices.Delete(slices.Clone(conflicts), i, i+1)), OmittedConflict)
			}
		})
	}
}

func TestWhatMustNotConflict(t *testing.T) {
	for _, row := range []struct{ mine, theirs, claimed string }{
		{"read d/f f0", "write d/g g1", "d/g,modified,read,d/f"},
		{"read n/x !not-exist", "write n/y y1", "n,created,absent,n"},
		{"list d f g sub/", "write d/f f1", "d/f,modified,listed,d"},
		{"list d f g sub/", "write d/sub/i i1", "d/sub/i,created,listed,d"},
		{"walk d f g sub/ sub/h", "write d/sub/h h1", "d/sub/h,modified,walked,d"},
		{"write e/x x1", "write e/y y1", "e/y,created,made-in,e"},
		{"write n/x x1", "write n/y y1", "n,created,made-in,n"},
		{"write n/x x1", "mkdir-all n", "n,created,wrote,n"},
		{"mkdir-all n", "rename d/f n/f", "n,created,absent,n"},
		{"write n/x x1; mkdir-all n", "write n/y y1", "n,created,absent,n"},
		{"rename d/sub e/sub", "write d/f f1", "d/f,modified,took-tree,d/sub"},
		{"read d/x !not-exist", "write d/x x1; remove d/x", "d/x,created,absent,d/x"},
	} {
		t.Run(row.mine+" against "+row.theirs, func(t *testing.T) {
			expect(t, race(row.mine, row.theirs)+"a commit 40")
			expect(t, race(row.mine, row.theirs)+abort([]string{row.claimed}), FalseConflict)
		})
	}
}

func TestWhatMayConflict(t *testing.T) {
	for _, row := range []struct{ mine, theirs, claimed string }{
		{"write n/x x1", "mkdir n", "n,created,made-in,n"},
		{"read d/f f0", "rename d/f d/x; rename d/x d/f", "d/f,modified,read,d/f"},
		{"list d f g sub/", "remove-all d/sub; mkdir d/sub", "d/sub,replaced,listed,d"},
		{"mkdir-all e", "remove e; mkdir e", "e,replaced,read,e"},
		{"mkdir d/f !exist", "write d/f f1", "d/f,modified,read,d/f"},
	} {
		t.Run(row.mine+" against "+row.theirs, func(t *testing.T) {
			expect(t, race(row.mine, row.theirs)+"a commit 40")
			expect(t, race(row.mine, row.theirs)+abort([]string{row.claimed}))
		})
	}
}

func TestAChangeMovesWithItsDirectory(t *testing.T) {
	expect(t, race("remove d/f; rename d n", "write n/f f1")+abort([]string{"n,created,wrote,n", "n/f,created,wrote,n/f"}))
}

func TestATreeMovedTwiceKeepsItsFirstName(t *testing.T) {
	expect(t, race("rename d n; rename n/sub m", "write d/sub/h h1")+abort([]string{"d/sub/h,modified,took-tree,d/sub"}))
}

func TestAChangeUndoneByAnotherCommitStillConflicts(t *testing.T) {
	expect(t, race("read d/x !not-exist", "write d/x x1")+"c begin 31; c remove d/x; c commit 35; a commit 40", MissedConflict)
}

func TestALaterCallExcusesNoEarlierCheck(t *testing.T) {
	text := race("write d/f f2", "write d/f f1")
	expect(t, text+"a check d/f,modified,b@30,wrote,d/f; a remove-all d")
	expect(t, text+"a check; a remove-all d", OmittedConflict)
}
