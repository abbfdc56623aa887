package history

import (
	"bytes"
	"strings"
	"testing"
)

func TestSoundHistoriesPass(t *testing.T) {
	for name, text := range map[string]string{
		"a snapshot stays fixed": `
			a begin 20; b begin 21; b write d/f f1; b remove d/g; b commit 30
			a read d/f f0; a stat d/f s@10; a list d f g sub/; a walk d f g sub/ sub/h
			c begin 31; c read d/f f1; c stat d/f b@30; c read d/g !not-exist`,
		"own changes show": `
			a begin 20; a rename d x/y; a write x/y/sub/i i1; a remove x/y/f
			a read x/y/sub/h h0; a read d/f !not-exist; a walk x y/ y/g y/sub/ y/sub/h y/sub/i`,
		"refusals": `
			a begin 20; a mkdir e !exist; a remove d !not-empty; a write d v1 !is-dir; a write d/f/x v1 !not-dir
			a rename d d/sub/x !invalid; a link d/f t1 !exist; a list d/f !not-dir; a remove-all nothing`,
		"a begin beside a commit may miss it": `a begin 20; a write d/f f1; a commit 30; & b begin 25; b read d/f f0`,
		"or see it":                           `a begin 20; a write d/f f1; b begin 31; & a commit 30; b read d/f f1`,
		"clocks are not compared":             `a begin 20; a write d/f f1; a commit 30; ^ b begin 25; ^ b read d/f f0`,
		"a lost reply is settled":             `a begin 20; a write d/f f1; a commit !unknown; a outcome 30; b begin 31; b read d/f f1`,
		"a commit may land after its call":    `a begin 20; a write d/f f1; a commit !unknown; b begin 25; b read d/f f0; a outcome 30`,
		"asking fences":                       `a begin 20; a write d/f f1; a outcome fenced; a commit fenced; b begin 30; b read d/f f0`,
		"faults delay":                        `a begin !unavailable; b begin 20; b read d/f !unavailable; b write d/f f1 !overloaded; b read d/f f0`,
		"an abort may omit a commit beside it": `
			a begin 20; a read d/f f0; a read d/g g0; b begin 21; c begin 22; b write d/f f1; c write d/g g1
			b commit 30; c commit 31; & a commit conflict d/f,modified,b@30,read,d/f`,
		"a check covers only earlier calls": `
			a begin 20; b begin 21; b write d/f f1; b commit 30; a check; a read d/f f0; a check d/f,modified,b@30,read,d/f`,
	} {
		t.Run(name, func(t *testing.T) { expect(t, text) })
	}
}

func TestEachBreachIsCaught(t *testing.T) {
	// a has read d/f, and then b has changed it and d/g.
	const raced = `a begin 20; a read d/f f0; b begin 21; b write d/f f1; b write d/g g1; b commit 30;`
	type breaches = []Breach
	for name, test := range map[string]struct {
		text string
		want breaches
	}{
		"stale read":          {raced + `c begin 31; c read d/f f0`, breaches{WrongRead}},
		"read of the future":  {raced + `a read d/g g1`, breaches{WrongRead}},
		"invented content":    {`a begin 20; a read d/f zz`, breaches{WrongRead}},
		"false absence":       {`a begin 20; a read d/f !not-exist`, breaches{WrongRead}},
		"deleted file shown":  {`a begin 20; a remove d/f; a commit 30; b begin 31; b read d/f f0`, breaches{WrongRead}},
		"stale stat":          {raced + `c begin 31; c stat d/f s@10`, breaches{WrongRead}},
		"stat loses the mode": {`a begin 20; a chmod d/f +x; a commit 30; b begin 31; b stat d/f a@30`, breaches{WrongRead}},
		"listing skips":       {`a begin 20; a list d f sub/`, breaches{WrongRead}},
		"listing repeats":     {`a begin 20; a list d f g g sub/`, breaches{WrongRead}},
		"listing's kind":      {`a begin 20; a list d f g sub`, breaches{WrongRead}},
		"walk invents":        {`a begin 20; a walk d f g sub/ sub/h sub/i`, breaches{WrongRead}},
		"own write unseen":    {`a begin 20; a write d/f f1; a read d/f f0`, breaches{WrongRead}},
		"own rename unseen":   {`a begin 20; a rename d/sub e/sub; a list e`, breaches{WrongRead}},
		"refusal withheld":    {`a begin 20; a remove d`, breaches{WrongRead}},
		"half a commit":       {raced + `c begin 31; c read d/f f1; c read d/g g0`, breaches{PartialCommit}},
		"aborted write":       {`a begin 20; a write d/f f1; a commit fenced; b begin 30; b read d/f f1`, breaches{AbortedWrite}},
		"staged write":        {`a begin 20; a write d/f f1; b begin 30; b read d/f f1`, breaches{AbortedWrite}},
		"lost edit":           {raced + `z begin 40; z audit d f g sub/ sub/h; z read d/f f0`, breaches{LostCommit}},
		"lost name":           {`z begin 40; z audit d f g sub/`, breaches{LostCommit}},

		"begin misses an acknowledged commit": {raced + `c begin 25`, breaches{StaleSnapshot}},
		"begin misses a settled commit":       {`a begin 20; a write d/f f1; a commit !unknown; a outcome 30; b begin 25`, breaches{StaleSnapshot}},
		"begin misses what another saw":       {`^ a begin 20; ^ a write d/f f1; ^ a commit 30; b begin 31; c begin 25`, breaches{StaleSnapshot}},
		"commits against real time":           {`a begin 20; b begin 21; a commit 40; b commit 30`, breaches{WrongOrder}},
		"commit below a snapshot in use":      {`a begin 20; b begin 35; a commit 30`, breaches{WrongOrder}},
		"commits tie":                         {`a begin 20; b begin 21; a commit 30; & b commit 30`, breaches{WrongOrder}},

		"lost update":              {raced + `a write d/f f2; a commit 40`, breaches{MissedConflict, NotSerializable}},
		"write skew":               {raced + `a write e/x x1; a commit 40`, breaches{MissedConflict, NotSerializable}},
		"a refusal that has ended": {`a begin 20; a mkdir e !exist; b begin 21; b remove e; b commit 30; a commit 40`, breaches{NotSerializable}},
		"abort names nothing":      {`a begin 20; a commit conflict`, breaches{OmittedConflict}},
		"abort omits a path":       {raced + `a read d/g g0; a commit conflict d/f,modified,b@30,read,d/f`, breaches{OmittedConflict}},
		"check omits a path":       {raced + `a check`, breaches{OmittedConflict}},

		"conflict by the wrong commit": {raced + `a commit conflict d/f,modified,s@10,read,d/f`, breaches{FalseConflict}},
		"conflict at the wrong time":   {raced + `a commit conflict d/f,modified,b@29,read,d/f`, breaches{FalseConflict}},
		"conflict's effect":            {raced + `a commit conflict d/f,moved,b@30,read,d/f`, breaches{FalseConflict}},
		"conflict's reason":            {raced + `a commit conflict d/f,modified,b@30,wrote,d/f`, breaches{FalseConflict}},
		"conflict over an unread file": {raced + `a commit conflict d/f,modified,b@30,read,d/f d/g,modified,b@30,read,d/g`, breaches{FalseConflict}},
		"conflict over an unchanged file": {
			raced + `a read d/sub/h h0; a commit conflict d/f,modified,b@30,read,d/f d/sub/h,modified,b@30,read,d/sub/h`, breaches{FalseConflict},
		},
		"conflict with an aborted commit": {
			`a begin 20; a read d/f f0; b begin 21; b write d/f f1; b commit fenced; a commit conflict d/f,modified,b@30,read,d/f`, breaches{FalseConflict},
		},
		"conflict with a commit not yet sent": {
			`a begin 20; a read d/f f0; b begin 21; b write d/f f1; a commit conflict d/f,modified,b@30,read,d/f; b commit 30`, breaches{FalseConflict},
		},
		"conflict with nobody, learned later": {`a begin 20; a read d/f f0; a commit !unknown; a outcome conflict`, breaches{FalseConflict}},

		"commit after a fence":    {`a begin 20; a outcome fenced; a commit 30`, breaches{ChangedOutcome}},
		"outcome denies a commit": {`a begin 20; a commit 30; a outcome fenced`, breaches{ChangedOutcome}},
		"outcome moves":           {`a begin 20; a commit 30; ^ a outcome 31`, breaches{ChangedOutcome}},
		"commit never sent":       {`a begin 20; a outcome 30`, breaches{ChangedOutcome}},
		"never settled":           {`a begin 20; a commit !unknown; a outcome !unavailable`, breaches{NoOutcome}},
		"young snapshot refused":  {`a begin 20; a read d/f !expired`, breaches{WrongError}},
		"young outcome forgotten": {`a begin 20; a commit 30; a outcome !forgotten`, breaches{WrongError}},
		"internal error":          {`a begin !internal`, breaches{WrongError}},
		"unknown call":            {`a begin 20; a frobnicate`, breaches{BadRecord}},
		"no begin":                {`a read d/f f0`, breaches{BadRecord}},
	} {
		t.Run(name, func(t *testing.T) { expect(t, test.text, test.want...) })
	}
}

func TestAuditCountsOnlyIfComplete(t *testing.T) {
	const walked = `z begin 20; z audit d f g sub/ sub/h; z read d/f f0; z read d/g g0;`
	for text, want := range map[string]int{
		walked:                                 1,
		walked + `z read d/sub/h h0`:           0,
		walked + `z read d/sub/h !unavailable`: 1,
		walked + `z read d/sub/h h0; a begin 21; a commit 30`: 1,
	} {
		if got := expect(t, text).Unaudited; got != want {
			t.Errorf("%s: %d commits unaudited, want %d", text, got, want)
		}
	}
}

func TestViolationShowsOnlyThoseInvolved(t *testing.T) {
	report := expect(t, `
		a begin 20; a read d/f f0; a read d/g g0
		b begin 21; b write d/f f1; b write e/x x1; b commit 30
		c begin 31; c write e/y y1; c commit 35
		a commit 40`, MissedConflict, NotSerializable)
	for _, v := range report.Violations {
		text := v.String()
		for _, want := range []string{id("a").String(), id("b").String(), "read d/f: file f0", "write d/f: file f1", "committed at 30"} {
			if !strings.Contains(text, want) {
				t.Errorf("no %q in:\n%s", want, text)
			}
		}
		for _, noise := range []string{id("c").String(), "d/g", "e/x"} {
			if strings.Contains(text, noise) {
				t.Errorf("needless %q in:\n%s", noise, text)
			}
		}
	}
}

func TestRecordsMergeByConcatenation(t *testing.T) {
	var merged bytes.Buffer
	for _, part := range []struct{ clock, text string }{
		{"reader", `a begin 20; a list d f g sub/; a stat d/f s@10; a commit 30; b begin 25`},
		{"writer", setup},
	} {
		recorder := NewRecorder(part.clock, &merged)
		for _, e := range script(t, part.text) {
			recorder.Record(e, func() {})
		}
		if err := recorder.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	events, err := Load(&merged)
	if err != nil {
		t.Fatal(err)
	}
	// The reads need the other record to pass, and the stale begin needs the recorder's times to fail.
	if report := Check(events); report.Commits != 2 || len(report.Violations) != 1 || report.Violations[0].Breach != StaleSnapshot {
		t.Errorf("got %d commits and %v, want 2 and a stale snapshot", report.Commits, report.Err())
	}
}

func TestLoadRefusesWhatItCannotCheck(t *testing.T) {
	for _, record := range []string{`{"op":"begin","snap`, `{"op":"read","offset":3}`} {
		if _, err := Load(strings.NewReader(record)); err == nil {
			t.Errorf("loaded %s", record)
		}
	}
}
