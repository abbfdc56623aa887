package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/access/repair"
)

type heard []*repair.Notice

func (h *heard) Heard(n *repair.Notice) { *h = append(*h, n) }

// These are rows of Claude Code's transcript.
const (
	whole  = `{"type":"attachment","attachment":{"type":"hook_additional_context","content":["a \u003c diff\n[mark]"]}}` + "\n"
	answer = `{"type":"assistant","message":{"model":"m"}}` + "\n"
)

func TestOnlyAWholeNoticeThatWasAnsweredIsHeard(t *testing.T) {
	edit := func(row, old, text string) string { return strings.Replace(row, old, text, 1) }
	for name, c := range map[string]struct {
		transcript string
		want       int
	}{
		"shown and answered":       {whole + answer + answer, 1},
		"not shown":                {answer, 0},
		"not answered":             {answer + whole, 0},
		"cut short":                {edit(whole, " diff", "") + answer, 0},
		"printed but not attached": {edit(whole, "hook_additional_context", "hook_success") + answer, 0},
		"shown to a subagent":      {edit(whole, "{", `{"isSidechain":true,`) + answer, 0},
		"answered by a subagent":   {whole + edit(answer, "{", `{"isSidechain":true,`), 0},
		"answered by an error":     {whole + edit(answer, "{", `{"isApiErrorMessage":true,`), 0},
		"answered by the harness":  {whole + edit(answer, `"m"`, `"<synthetic>"`), 0},
		"summarised first":         {whole + `{"type":"system","subtype":"compact_boundary"}` + "\n" + answer, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var run claudeRun
			var got heard
			run.outbox.Sent(&repair.Notice{Text: "a < diff\n[mark]"})
			path := filepath.Join(t.TempDir(), "transcript")
			for i := range len(c.transcript) + 1 { // it may be read in the middle of any write
				check(t, os.WriteFile(path, []byte(c.transcript[:i]), 0o600))
				check(t, run.readTranscript(&got, path))
			}
			if len(got) != c.want {
				t.Errorf("heard %d times, want %d", len(got), c.want)
			}
		})
	}
}

func TestACallWaitsForATranscriptThatLags(t *testing.T) {
	path := filepath.Join(t.TempDir(), "transcript")
	check(t, os.WriteFile(path, nil, 0o600))
	synctest.Test(t, func(t *testing.T) {
		var run claudeRun
		var got heard
		run.outbox.Sent(&repair.Notice{Text: "a < diff\n[mark]"})
		time.AfterFunc(time.Second, func() { _ = os.WriteFile(path, []byte(whole+answer), 0o600) })
		if check(t, run.awaitEvidence(t.Context(), &got, path)); len(got) != 1 {
			t.Error("the call went ahead before the notice was known to have been heard")
		}
	})
}

func TestATranscriptInTheTreeIsRefused(t *testing.T) {
	transcript := Transcript{Root: t.TempDir()}
	if transcript.Read(transcript.Root+"/.claude/log", nil) == nil {
		t.Error("it was read")
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
