package history

import (
	"slices"
	"testing"
	"time"
)

// Each call of a script is sent a second after the last, and takes half of one.
func TestAgeExcusesOnlyRefusals(t *testing.T) {
	terms := Terms{Retention: 2500 * time.Millisecond, OutcomeRetention: 3500 * time.Millisecond}
	const wait = "a read d/g g0;"
	const overtaken = "a begin 20; a read d/f f0; a read d/g g0; b begin 21; b write d/f f1; b write d/g g1; b commit 30;"
	for name, test := range map[string]struct {
		text string
		want []Breach
	}{
		"young snapshot":             {"a begin 20; a read d/f !expired", []Breach{WrongError}},
		"old snapshot":               {"a begin 20;" + wait + "a read d/f !expired", nil},
		"old, and wrong":             {"a begin 20;" + wait + wait + "a read d/x x1", []Breach{WrongRead}},
		"young abort":                {"a begin 20; a commit expired", []Breach{WrongError}},
		"old abort":                  {"a begin 20;" + wait + "a commit expired", nil},
		"young chunk":                {"a begin 20; a read d/f !missing-chunk", []Breach{WrongError}},
		"old chunk":                  {overtaken + "a read d/f !missing-chunk", nil},
		"old chunk, still live":      {overtaken + "a read d/sub/h !missing-chunk", []Breach{WrongError}},
		"old chunk, live till later": {"a begin 20;" + wait + "a read d/f !missing-chunk; b begin 21; b write d/f f1; b commit 30", []Breach{WrongError}},
		"old upload, read":           {"a begin 20; a write d/x x1; a read d/x !missing-chunk", nil},
		"old upload, committed":      {"a begin 20; a write d/x x1; a commit !missing-chunk; a outcome fenced", nil},
		"old upload, patched":        {"a begin 20; a write d/x x1; a swap d/x x1 x2 !missing-chunk", nil},
		"old patch of a live file":   {"a begin 20; a append d/f +; a stat d/f !missing-chunk", []Breach{WrongError}},
		"nor a write over a patch":   {"a begin 20; a write d/x x1; a append d/x +; a write d/x x2 !missing-chunk", []Breach{WrongError}},
		"a stat needs no chunk":      {overtaken + "a stat d/f !missing-chunk", []Breach{WrongError}},
		"young since it advanced":    {"a begin 20;" + wait + "a advance >25; a read d/f !expired", []Breach{WrongError}},
		"a peek is always young":     {"a begin 20;" + wait + "a peek d/f !expired", []Breach{WrongError}},
		"old, with no upload":        {"a begin 20;" + wait + "a commit !missing-chunk; a outcome fenced", []Breach{WrongError}},
		"refused, yet landed":        {"a begin 20;" + wait + "a commit !expired; a outcome 30", []Breach{ChangedOutcome}},
		"shed, yet landed":           {"a begin 20; a commit !overloaded; a outcome 30", []Breach{ChangedOutcome}},
		"refused, then landed":       {"a begin 20; a commit !overloaded; a commit 30", nil},
		"forgotten, yet seen":        {"a begin 20; a write d/f f1; a commit !unknown; a outcome !forgotten; b begin 40; b read d/f f1", []Breach{AbortedWrite}},
		"young outcome":              {"a begin 20; a commit 30; a outcome !forgotten", []Breach{WrongError}},
		"old outcome":                {"a begin 20;" + wait + "a commit 30; a outcome !forgotten", nil},
		"old outcome, guessed":       {"a begin 20;" + wait + "a commit 30; a outcome expired", []Breach{ChangedOutcome}},
		"age on another clock":       {"a begin 20;" + wait + "a commit 30; ^ a outcome !forgotten", []Breach{WrongError}},
		"forgotten, never known":     {"a begin 20;" + wait + "a commit !unknown; a outcome !forgotten", nil},
		"old, and missed a write":    {overtaken + "a commit 40", []Breach{MissedConflict, NotSerializable}},
		"old, and names nothing":     {overtaken + "a commit conflict", nil},
		"old, and names some":        {overtaken + "a commit conflict d/f,modified,b@30,read,d/f", []Breach{OmittedConflict}},
		"old, with no conflict":      {"a begin 20;" + wait + "a commit conflict", []Breach{FalseConflict}},
	} {
		var got []Breach
		for _, v := range terms.Check(script(t, setup+test.text)).Violations {
			got = append(got, v.Breach)
		}
		if slices.Sort(got); !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}

func TestAnAuditMayChangeSnapshotsButNotAcrossACommit(t *testing.T) {
	const first, second = "a begin 20; a audit d f g sub/ sub/h; a read d/f f0; a read d/g g0;", "c begin 40; c audit d f g sub/ sub/h; c read d/sub/h h0"
	for between, want := range map[string]int{"": 0, "b begin 21; b write d/f f1; b commit 30;": 2} {
		if got := expect(t, first+between+second).Unaudited; got != want {
			t.Errorf("with %q between: %d commits unaudited, want %d", between, got, want)
		}
	}
}
