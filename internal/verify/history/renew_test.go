package history

import "testing"

func TestARenewalIsHeldToWhatAnAdvanceIs(t *testing.T) {
	const (
		begun    = `a begin 20 follows renews;`
		disputed = begun + `a read d/f f0; a write d/g g2;` + edited + `a retry r@35` + both
		again    = `c begin 36; c write d/f f2; c commit 37;`
	)
	type breaches = []Breach
	for name, test := range map[string]struct {
		text string
		want breaches
	}{
		"past other files":           {begun + `a read d/sub/h h0;` + edited + `a renew >35; a read d/f f1; a commit 40`, nil},
		"during the commit":          {begun + `a write e/x x1;` + edited + `a renew >35; & a commit 40`, nil},
		"past open conflicts":        {disputed + `r renew >38;` + mended + `r commit 40`, nil},
		"which stay open":            {disputed + `r renew >38; r commit 40`, breaches{Laundered}},
		"past a further change":      {disputed + again + `r renew >38`, breaches{MissedConflict}},
		"past a read":                {begun + `a read d/f f0;` + edited + `a renew >35`, breaches{MissedConflict, TornSnapshot}},
		"past a write":               {begun + `a write d/f f2;` + edited + `a renew >35`, breaches{MissedConflict}},
		"short of the present":       {begun + edited + `a renew >25`, breaches{StaleSnapshot}},
		"with the old content after": {begun + edited + `a renew >35; a read d/f f0`, breaches{WrongRead}},
		"unasked":                    {`a begin 20 follows; a renew >25`, breaches{TornSnapshot}},
	} {
		t.Run(name, func(t *testing.T) { expect(t, test.text, test.want...) })
	}
}
