package history

import "testing"

func TestASearchIsHeldToItsSnapshotAndItsOwnChanges(t *testing.T) {
	expect(t, `a begin 20; a grep d ^[fh] f=f0 sub/h=h0; a glob d d/* f g sub/; a glob d d/**/h sub/h; a glob x x/*; a grep x f !not-exist`)
	expect(t, `a begin 20; a rename d/sub e/sub; a append d/g h; a grep d h g=g0h; a grep e h sub/h=h0`)
	for _, wrong := range []string{"grep d ^[fh] f=f0", "grep d f f=f0 f=f0", "grep d f f=f0 x=f0", "grep d f f=f1", "grep x f", "glob d d/* f g sub", "glob d d/*/* f sub/h"} {
		expect(t, `a begin 20; a `+wrong, WrongRead)
	}
}

func TestASearchConflictsOnlyOverItsResult(t *testing.T) {
	const (
		grep    = `a begin 20; a grep d f f=f0; b begin 21;`
		glob    = `a begin 20; a glob d d/* f g sub/; b begin 21;`
		aborted = `b commit 25; a commit conflict `
	)
	expect(t, grep+`b write d/g g1; b write d/new x; b commit 25; a commit 30`)
	expect(t, glob+`b write d/g g1; b write d/sub/new x; b commit 25; a commit 30`)
	expect(t, grep+`b write d/g f1;`+aborted+`d/g,modified,b@25,searched,d,f`)
	expect(t, grep+`b write d/g f1; b commit 25; a commit 30`, MissedConflict, NotSerializable)
	expect(t, glob+`b write d/new x; b commit 25; a commit 30`, MissedConflict, NotSerializable)
	expect(t, `a begin 20; a grep e f; b begin 21; b remove e; b commit 25; a commit 30`, MissedConflict, NotSerializable)
	expect(t, grep+`b write d/g f1; b commit 25; c begin 26; c write d/g g0; c commit 27; a commit 30`, MissedConflict)
	expect(t, grep+`b write d/g f1; b remove d/f;`+aborted+`d/g,modified,b@25,searched,d,f`, OmittedConflict)
	expect(t, grep+`b write d/g g1;`+aborted+`d/g,modified,b@25,searched,d,f`, FalseConflict)
	expect(t, grep+`b write d/g f1;`+aborted+`d/g,modified,b@25,searched,d,other`, FalseConflict)
	expect(t, grep+`b write d/g f1;`+aborted+`d/g,modified,b@25,read,d/g`, FalseConflict)

	const seam = `a begin 20; a append d/g y; a grep d xy; b begin 21; b write d/g x;`
	expect(t, seam+aborted+`d/g,modified,b@25,searched,d/g,xy`)
	expect(t, seam+`b commit 25; a commit 30`, NotSerializable)
}

func TestOnlyTheSameSearchRepairsASearch(t *testing.T) {
	const retried = `a begin 20; a grep d f f=f0; b begin 21; b write d/g f1; b commit 25; a retry r@26 d/g,modified,b@25,searched,d,f;`
	expect(t, retried+`r grep d f f=f0 g=f1; r given d matches f; r commit 30`)
	expect(t, retried+`r grep d f f=f0 g=f1; r commit 30`, Laundered)
	expect(t, retried+`r grep d x; r given d matches x; r list d f g sub/; r given d subtree; r commit 30`, Laundered)
	expect(t, retried+`r given d/g matches f; r given d/g content; r commit 30`, Laundered)
	expect(t, retried+`r given d/g diff; c begin 27; c write d/new f2; c commit 28; r commit 30`, MissedConflict)
}
