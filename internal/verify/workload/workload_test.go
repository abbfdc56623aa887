package workload_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

// A simulation needs the agents to let virtual time pass, and to leave no goroutine behind.
func TestUnreachableClusterBreaksNoPromiseAndProvesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unreachable := func(context.Context, string) (net.Conn, error) { return nil, errors.New("no route") }
		c, err := client.Dial([]string{"127.0.0.1:1"}, client.WithDialer(unreachable))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		var record bytes.Buffer
		recorder := history.NewRecorder("virtual", &record)
		w := workload.New(workload.Config{Client: c, Nodes: map[string]*client.Client{"n1": c}, Root: root, Recorder: recorder, Editors: 2, Contenders: true})

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		w.Run(ctx)
		if w.Finish(ctx) == nil {
			t.Error("Finish claims to have read the tree")
		}
		events, err := history.Load(&record)
		if err != nil {
			t.Fatal(err)
		}
		report := history.Check(events)
		if report.Err() != nil || report.Unanswered == 0 || w.Progress().Disrupted == 0 {
			t.Errorf("got %+v and %+v, want only failures that the promises allow", report, w.Progress())
		}
	})
}
