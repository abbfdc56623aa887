package bench

import (
	"context"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAids(t *testing.T) {
	c, err := client.Dial(nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	// until plays scripts until the run has come so far.
	until := func(t *testing.T, aid Aid, enough func(Progress) bool, scripts ...string) Report {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		without, _ := AllBut(string(aid))
		report, err := Run(ctx, c, Options{Trace: script(t, "a b", scripts...), Without: without, Progress: func(p Progress) {
			if enough(p) {
				stop()
			}
		}})
		if err != nil || report.Err() != nil || report.Errors+report.Unchecked > 0 {
			t.Fatalf("%v, %v\n%s", err, report.Err(), report)
		}
		return report
	}
	often := func(task string) string { return strings.Repeat(";"+task, 2000)[1:] }

	t.Run("notice cuts thinking short, unless the task changes nothing", func(t *testing.T) {
		report := until(t, Notice, func(p Progress) bool { return p.Aborts >= 3 },
			"read a, think 3600, edit b", "read a, think 3600", often("think 0.05, edit a"))
		if report.Classes["0"].Aborts < 3 || report.Classes["1"].Aborts > 0 {
			t.Errorf("got:\n%s", report)
		}
	})

	t.Run("a retry lands the thinking of the attempt that aborted", func(t *testing.T) {
		rival := often("read b, think 0.001, edit a")
		report := until(t, Retry, func(p Progress) bool { return p.Aborts >= 20 }, rival, rival, rival)
		if report.Retries < report.Aborts-3 { // the end may catch each agent between the two
			t.Errorf("got %d retries:\n%s", report.Retries, report)
		}
	})

	// If an answer were not given, the retry would name its old conflict again, and the ledger would find that false.
	const churn = "think 0.05, create d/x; think 0.05, delete d/x"
	for task, rival := range map[string]string{
		"stat a, edit b": "think 0.05, edit a",
		"list d, edit b": churn,
		"walk d, edit b": churn,
		"claim a 0":      "claim a 0",
	} {
		t.Run("a retry is given the answers to "+task, func(t *testing.T) {
			report := until(t, Retry, func(p Progress) bool { return p.Aborts >= 8 }, often("think 0.03, "+task), often(rival))
			if report.Retries == 0 {
				t.Errorf("got no retries:\n%s", report)
			}
		})
	}
}

func TestATaskThatCannotLoseThinkingDoesNotListen(t *testing.T) {
	for text, want := range map[string]bool{"read a, think 1, append b": true, "read a, walk d, think 1": false, "edit a": false} {
		for task, err := range script(t, "a", text).Tasks(0) {
			if got := new(Options).listens(task); err != nil || got != want {
				t.Errorf("%q: got %v, %v", text, got, err)
			}
		}
	}
}
