package history

import (
	"bytes"
	"strings"
	"testing"
)

const (
	// b changes d/f and d/g, after a has begun.
	edited = `b begin 21; b write d/f f1; b write d/g g1; b commit 30;`
	// a and b both want row 1 of a board, and b gets it.
	claimed = `t begin 11; t write d/b [1][2]; t commit 12; a begin 20; a swap d/b [1] [a]; b begin 21; b swap d/b [1] [b]; b commit 30;`
	lostRow = ` d/b,modified,b@30,swapped,d/b;`
	// a has read d/f, and written d/g and e/x. Its retry is r.
	both    = ` d/f,modified,b@30,read,d/f d/g,modified,b@30,wrote,d/g;`
	retried = `a begin 20; a read d/f f0; a write d/g g2; a write e/x x1;` + edited + `a commit conflict` + both + `a retry r@35` + both
	mended  = `r read d/f f1; r given d/f content; r read d/g g1; r given d/g content; r write d/g g3;`
	// b moves d/f away and puts another there, after a has appended to it.
	rotated = `a begin 20; a append d/f +; b begin 21; b rename d/f e/f; b write d/f f1; b commit 30;`
	watched = `a begin 20;` + edited + `c begin 31; c rename d/f e/f; c commit 40; a watch d 20 `
	edits   = `d/f,modified,b@30 d/g,modified,b@30 `
)

func TestSoundRemediesPass(t *testing.T) {
	for name, text := range map[string]string{
		"appends land in commit order":      `a begin 20; a append n/l 1; b begin 21; b append n/l 2; b commit 30; a commit 40; c begin 41; c read n/l 21`,
		"an append outlasts a rewrite":      `a begin 20; a append d/f +;` + edited + `a commit 40; c begin 41; c read d/f f1+; c stat d/g b@30`,
		"but not a removal":                 `a begin 20; a append d/f +; b begin 21; b remove d/f; b commit 30; a commit conflict d/f,deleted,b@30,appended,d/f`,
		"nor a rotation":                    rotated + `a commit conflict d/f,moved,b@30,appended,d/f`,
		"own patches show":                  `a begin 20; a append d/f +; a swap d/f f0 x; a read d/f x+; a swap d/g zz x; a read d/g !no-match`,
		"a rename to itself reads no patch": `a begin 20; a append d/f +; a rename d/f d/f;` + edited + `a commit 40`,
		"a link takes no append":            `a begin 20; a link l t; a append l + !invalid`,
		"two rows":                          claimed + `c begin 31; c swap d/b [2] [c]; & c commit 40; z begin 41; z read d/b [b][c]`,
		"one row":                           claimed + `a check` + lostRow + `a notice` + lostRow + `a advance` + lostRow + `a commit conflict` + lostRow,
		"a notice that is seen late":        claimed + `a write d/b mine; a notice` + lostRow,
		"a row that comes back":             claimed + `c begin 31; c swap d/b [b] [1]; c commit 35; a commit 40`,
		"a swap rests on a peek":            `a begin 20;` + edited + `a peek d/f f1; a swap d/f f1 x; a commit 40`,
		"text that was never there":         `a begin 20; a swap d/f zz x; a commit !no-match; a outcome fenced`,
		"a peek beside a commit":            `a begin 20;` + edited + `& a peek d/f f0; & a peek d/f f1`,
		"advance":                           `a begin 20; a read d/sub/h h0; a append d/g +;` + edited + `a advance >35; a read d/f f1; a commit 40`,
		"follow":                            `a begin 20 follows; a list d f g sub/;` + edited + `a read d/f f1 >35; a commit 40`,
		"retry and repair":                  retried + mended + `r commit 40; z begin 41; z read e/x x1; z read d/g g3`,
		"retry and drop":                    retried + `r drop d/f; r drop d/g; r commit 40; z begin 41; z read e/x x1; z read d/g g1`,
		"retry and lose again":              retried + `r commit conflict` + both + `r retry q@36` + both + `q drop d/f; q drop d/g; q commit 40`,
		"a peek mends a swap":               claimed + `a retry r@35` + lostRow + `r peek d/b [b][2]; r given d/b newest; r swap d/b [2] [r]; r commit 40`,
		"a reservation holds":               `o begin 19 reserves; a begin 20; a write d/f f1; a commit !reserved; a outcome fenced`,
		"a watch":                           watched + edits + `d/f,moved,c@40 >45`,
		"a watch that stops":                watched + edits + `; a watch d 30 d/f,moved,c@40 !unavailable`,
	} {
		t.Run(name, func(t *testing.T) { expect(t, text) })
	}
}

func TestEachBreachOfARemedyIsCaught(t *testing.T) {
	const logged = `a begin 20; a append l 1; b begin 21; b append l 2; a commit 30; b commit 31; c begin 40;`
	type breaches = []Breach
	for name, test := range map[string]struct {
		text string
		want breaches
	}{
		"lost line":                {logged + `c read l 2`, breaches{WrongRead}},
		"doubled line":             {logged + `c read l 122`, breaches{WrongRead}},
		"lines out of order":       {logged + `c read l 21`, breaches{WrongRead}},
		"append to a lost file":    {`a begin 20; a append d/f +; b begin 21; b rename d/f e/f; b commit 30; a commit 40`, breaches{MissedConflict}},
		"append to a rotated file": {rotated + `a commit 40`, breaches{MissedConflict}},
		"rotated after a patch":    {`a begin 20; a append d/f +; b begin 21; b append d/f 1; b rename d/f e/f; b append d/f 2; b commit 30; a commit 40`, breaches{MissedConflict}},
		"append aborted by edits":  {`a begin 20; a append d/f +;` + edited + `a commit conflict d/f,modified,b@30,appended,d/f`, breaches{FalseConflict}},
		"append taken for a read":  {`a begin 20; a append d/f +;` + edited + `a commit conflict d/f,modified,b@30,read,d/f`, breaches{FalseConflict}},
		"read of a patch is lost":  {`a begin 20; a append d/f +; a read d/f f0+;` + edited + `a commit 40`, breaches{MissedConflict, NotSerializable}},

		"two winners of a row":     {claimed + `a commit 40`, breaches{WrongSwap}},
		"text that is there twice": {`a begin 20; a swap d/f f0 x; b begin 21; b append d/f f0; b commit 30; a commit 40`, breaches{WrongSwap}},
		"a lost row is no mistake": {claimed + `a commit !no-match; a outcome fenced`, breaches{WrongSwap}},
		"refused, yet landed":      {`a begin 20; a swap d/f zz x; a commit !no-match; a outcome 30`, breaches{ChangedOutcome, WrongSwap}},
		"a lost row is not named":  {claimed + `a check`, breaches{OmittedConflict}},
		"a swap refused early":     {`a begin 20; a swap d/f zz x !no-match`, breaches{WrongRead}},
		"swap aborted by another row": {
			`a begin 20; a swap d/f f x; b begin 21; b swap d/f 0 1; b commit 30; a commit conflict d/f,modified,b@30,swapped,d/f`, breaches{FalseConflict},
		},

		"stale peek":                {`a begin 20;` + edited + `a peek d/f f0`, breaches{WrongPeek}},
		"peek at the future":        {`a begin 20; a peek d/f f1;` + edited, breaches{WrongPeek}},
		"peek at own changes":       {`a begin 20; a write d/f f1; a peek d/f f1`, breaches{WrongPeek}},
		"peek that conflicts":       {`a begin 20; a peek d/f f0;` + edited + `a commit conflict d/f,modified,b@30,read,d/f`, breaches{FalseConflict}},
		"notice of nothing":         {`a begin 20; a read d/f f0; a notice`, breaches{FalseConflict}},
		"notice of a swap given up": {strings.Replace(claimed, "b begin", "a write d/b mine; b begin", 1) + `a notice` + lostRow, breaches{FalseConflict}},
		"notice of a swap given up before the retry": {
			`t begin 11; t write d/b [1][2]; t commit 12; a begin 20; a swap d/b [1] [a]; a write d/b mine;` +
				`^ b begin 21; ^ b swap d/b [1] [b]; ^ b commit 30; a retry r@25; r notice` + lostRow, breaches{FalseConflict},
		},
		"notice of a stranger": {`a begin 20;` + edited + `a notice d/f,modified,b@30,read,d/f`, breaches{FalseConflict}},
		"nobody has reserved":  {`a begin 20; a write d/f f1; a commit !reserved; a outcome fenced`, breaches{WrongError}},

		"advance past a read":        {`a begin 20; a read d/f f0;` + edited + `a advance >35`, breaches{MissedConflict, TornSnapshot}},
		"advance past a blind write": {`a begin 20; a write d/f f2;` + edited + `a advance >35; a commit 40`, breaches{MissedConflict}},
		"advance past a lost row":    {claimed + `a advance >35`, breaches{MissedConflict}},
		"follow past a read":         {`a begin 20 follows; a read d/f f0;` + edited + `a read d/g g1 >35`, breaches{MissedConflict, TornSnapshot}},
		"a snapshot moves unasked":   {`a begin 20;` + edited + `a read d/g g1 >35`, breaches{TornSnapshot}},
		"advance falls short":        {`a begin 20;` + edited + `a advance >25`, breaches{StaleSnapshot}},
		"advance stuck for nothing":  {`a begin 20;` + edited + `a advance d/f,modified,b@30,read,d/f`, breaches{FalseConflict}},
		"old read after advance":     {`a begin 20;` + edited + `a advance >35; a read d/f f0`, breaches{WrongRead}},
		"advance forgets the reads":  {`a begin 20; a read d/f f0; a advance >20;` + edited + `a commit 40`, breaches{MissedConflict, NotSerializable}},

		"retry hides a blind write": {`a begin 20; a write d/f f2;` + edited + `a retry r@35; r commit 40`, breaches{OmittedConflict}},
		"retry hides a read":        {`a begin 20; a read d/f f0;` + edited + `a retry r@35`, breaches{OmittedConflict, TornSnapshot}},
		"retry falls short":         {`a begin 20;` + edited + `a retry r@25`, breaches{StaleSnapshot}},
		"retry forgets the reads":   {`a begin 20; a read d/f f0; a retry r@20;` + edited + `r commit 40`, breaches{MissedConflict, NotSerializable}},
		"retry loses work":          {retried + mended + `r commit 40; z begin 41; z read e/x !not-exist`, breaches{WrongRead}},
		"commit without repair":     {retried + `r commit 40`, breaches{Laundered}},
		"written, but not given":    {retried + `r given d/f content; r write d/g g3; r commit 40`, breaches{Laundered, Laundered}},
		"given, but not written":    {retried + `r given d/f content; r given d/g content; r commit 40`, breaches{Laundered}},
		"written over what it saw":  {retried + `r drop d/g; r write d/f f2; r given d/f content; r commit 40`, breaches{Laundered}},
		"a peek mends no read":      {retried + `r drop d/g; r peek d/f f1; r given d/f newest; r commit 40`, breaches{Laundered}},
		"drop forgets a fresh read": {retried + `r drop d/f; r read d/g g1; r drop d/g; c begin 36; c write d/g g4; c commit 37; r commit 40`, breaches{MissedConflict, NotSerializable}},
		"a second retry forgets":    {retried + `r retry q@36`, breaches{Laundered}},
		"advance forgets":           {retried + `r advance >36`, breaches{Laundered}},
		"a repair is not honoured":  {retried + mended + `r commit conflict d/f,modified,b@30,read,d/f`, breaches{FalseConflict}},
		"a repair of a rename":      {`a begin 20; a rename d/f e/f;` + edited + `a retry r@35 d/f,modified,b@30,wrote,d/f; r list e`, breaches{BadRecord}},

		"watch skips a commit":  {watched + `d/f,moved,c@40`, breaches{WrongWatch}},
		"watch shows part":      {watched + `d/f,modified,b@30`, breaches{WrongWatch}},
		"watch ends early":      {watched + edits + `>45`, breaches{WrongWatch}},
		"watch repeats":         {watched + edits + edits, breaches{WrongWatch}},
		"watch reorders":        {watched + `d/f,moved,c@40 ` + edits, breaches{WrongWatch}},
		"watch resumes too far": {watched + edits + `; a watch d 30 ` + edits, breaches{WrongWatch}},
		"watch invents":         {watched + edits + `d/g,modified,x@35`, breaches{WrongWatch}},
	} {
		t.Run(name, func(t *testing.T) { expect(t, test.text, test.want...) })
	}
}

func TestAbridgedTextStandsForItsContent(t *testing.T) {
	const text = "a" + Filler + Filler + "b"
	content := Unabridged(text)
	if want := (Entry{Kind: File, Size: int64(len(content)), Digest: Digest(content)}); FileOf(text) != want {
		t.Errorf("got %v, want %v", FileOf(text), want)
	}
	if short := bytes.Replace(content, []byte("~"), nil, 1); Digest(short) == Digest(content) {
		t.Error("a missing byte of filler goes unseen")
	}
}
