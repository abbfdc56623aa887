package history

import (
	"strings"
	"testing"
)

func TestOnlyTheRightViewClosesAConflict(t *testing.T) {
	const (
		retry   = edited + `a retry r@35 d/f,modified,b@30,read,d/f;`
		read    = `a begin 20; a read d/f f0;` + retry
		statted = `a begin 20; a stat d/f s@10;` + retry
		listed  = `a begin 20; a list e; b begin 21; b write e/x x1; b write e/y y1; b commit 30;` +
			`a retry r@35 e/x,created,b@30,listed,e e/y,created,b@30,listed,e;`
	)
	for _, enough := range []string{
		read + `r given d/f content`, read + `r given d/f diff`, statted + `r given d/f attributes`,
		listed + `r given e listing`, listed + `r given e subtree`, listed + `r given e/x diff; r given e/y diff`,
	} {
		expect(t, enough+`; r commit 40`)
	}
	for _, tooLittle := range []string{
		read + `r read d/f f1`, read + `r given d/f attributes`, read + `r given d/g content`, read + `r given d subtree`,
		read + `r given d/f content !unavailable`, statted + `r stat d/f b@30`, listed + `r list e x y`,
		listed + `r given e content`, listed + `r given e/x content; r given e/y content`, listed + `r given e/x diff`,
		claimed + `a retry r@35` + lostRow + `r peek d/b [b][2]`,
		retried + `r drop d/f; r given d/g content; r append d/g`,
	} {
		expect(t, tooLittle+`; r commit 40`, Laundered)
	}
}

func TestARetryShowsTheNewSnapshotAndBlocksChangesToIt(t *testing.T) {
	const renamed = `a begin 20; a rename d/f e/f;` + edited + `a retry r@35 d/f,modified,b@30,wrote,d/f;`
	expect(t, retried+`r write d/g g3 !conflict; r remove d !conflict; r read d/g g1; r write d/new x; r drop d/f; r drop d/g; r commit 40`)
	expect(t, renamed+`r read d/f f1; r rename d/g d/f !conflict`)

	expect(t, retried+`r read d/g g2`, AbortedWrite)
	expect(t, renamed+`r read d/f !not-exist`, WrongRead)
	expect(t, retried+`r write d/g g3 !conflict; r read d/g g3`, WrongRead)
	expect(t, retried+`r write d/g g3 !conflict; r drop d/f; r drop d/g; r commit 40; z begin 41; z read d/g g3`, WrongRead)
	expect(t, retried+`r write d/g g3 !conflict; r drop d/f; r given d/g content; r commit 40`, Laundered)
	expect(t, retried+`r read d/g g1; r write d/g g3`, Laundered)
	expect(t, renamed+`r rename d/g d/f`, Laundered)
	expect(t, `a begin 20; a read d/f f0; b begin 21; b remove d/f; b commit 30; a retry r@35 d/f,deleted,b@30,read,d/f; r write d/f/x x1`, Laundered)
	expect(t, retried+`r given d/g content; r write d/g g3 !conflict`, FalseConflict)
	expect(t, retried+`r write d/new x !conflict`, FalseConflict)
	expect(t, `a begin 20; a write d/f f1 !conflict`, FalseConflict)
}

func TestWhatWasGivenIsReliedOn(t *testing.T) {
	const again = `c begin 36; c write d/f f4; c commit 37; r commit 40`
	expect(t, retried+`r drop d/g; r given d/f diff;`+again, MissedConflict)
	expect(t, retried+`r drop d/g; r drop d/f;`+again)
	const written = `a begin 20; a write d/f f2;` + edited + `a retry r@35 d/f,modified,b@30,wrote,d/f;`
	expect(t, written+`r given d/f diff; r drop d/f;`+again, MissedConflict)
	expect(t, written+`r drop d/f;`+again)
}

func TestWhatIsDroppedDoesNotLand(t *testing.T) {
	const patched = `a begin 20; a read d/f f0; a append d/f x;` + edited + `a retry r@35 d/f,modified,b@30,read,d/f;`
	expect(t, patched+`r drop d/f; r commit 40; z begin 41; z read d/f f1`)
	expect(t, patched+`r drop d/f; r commit 40; z begin 41; z read d/f f1x`, WrongRead)
	expect(t, patched+`r read d/f f1x; r drop d/f; r commit 40; z begin 41; z read d/f f1`)
	expect(t, patched+`r drop d/f; r read d/f f1x`, WrongRead)
	expect(t, patched+`r given d/f content; r commit 40; z begin 41; z read d/f f1x`)

	const swapped = `a begin 20; a read d/f f0; a swap d/f f x;` + edited + `a retry r@35 d/f,modified,b@30,read,d/f;`
	expect(t, swapped+`r drop d/f; r commit 40; z begin 41; z read d/f f1`)
	expect(t, swapped+`r drop d/f; r commit 40; z begin 41; z read d/f x1`, WrongRead)

	const own = `a begin 20; a append d/f x; a drop d/f;`
	expect(t, own+`a append d/f y; a commit 40; z begin 41; z read d/f f0y`)
	expect(t, own+`a commit 40; z begin 41; z read d/f f0x`, WrongRead)
}

func TestAPatchShowsUntilItIsDropped(t *testing.T) {
	const patched = `a begin 20; a read d/f f0; a append d/f x;` + edited + `a retry r@35 d/f,modified,b@30,read,d/f;`
	expect(t, patched+`r read d/f f1; r drop d/f`, WrongRead)
	expect(t, patched+`r read d/f f0x; r drop d/f`, WrongRead)
	expect(t, patched+`r grep d x f=f1x; r drop d/f; r grep d x`)
	expect(t, patched+`r grep d x; r drop d/f`, WrongRead)

	expect(t, `a begin 20; a append e/n x; a list e n; a drop e/n; a list e; a commit 30; z begin 31; z list e`)
	expect(t, `a begin 20; a append e/n x; a list e; a drop e/n`, WrongRead)
}

func TestWhatWasCarriedMayFillADirectoryThatIsInConflict(t *testing.T) {
	const rest = `a walk e; b begin 21; b mkdir e/s; b commit 30; a retry r@35 e/s,created,b@30,walked,e; r remove e/s !not-empty`
	expect(t, `a begin 20; a write e/s/x x1;`+strings.Replace(rest, "walk e", "walk e s/ s/x", 1))
	expect(t, `a begin 20;`+rest, WrongRead)
	expect(t, `a begin 20; a write e/s/x x1;`+strings.NewReplacer("walk e", "walk e s/ s/x", "!not-empty", "!conflict").Replace(rest), WrongRead)
	expect(t, `a begin 20;`+strings.Replace(rest, "!not-empty", "!conflict", 1))
	expect(t, `a begin 20; a write e/s/x x1; a rename e/s/x x;`+strings.Replace(rest, "walk e", "walk e s/", 1), WrongRead)
	expect(t, `a begin 20; a write e/s/x x1; a remove-all e/s;`+rest, WrongRead)
	expect(t, `a begin 20; a write d/sub/x x1; a walk e; b begin 21; b remove-all d/sub; b mkdir d/sub; b commit 30;
		a retry r@35 d/sub,replaced,b@30,made-in,d/sub; r remove d/sub !not-empty`, WrongRead)
}

func TestEachPatchThatWasSetAsideIsOwed(t *testing.T) {
	const redone = claimed + `a append d/b x; a retry r@35` + lostRow + `r given d/b newest; r swap d/b [2] [a];`
	expect(t, redone+`r commit 40`, Laundered)
	expect(t, redone+`r commit conflict`+lostRow)
	expect(t, redone+`r append d/b y; r commit 40`)
	expect(t, redone+`r append d/b y; r commit conflict`+lostRow, FalseConflict)
}
