package bench

import (
	"bytes"
	"encoding/json"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/client"
)

func TestATimelineShowsAStallWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lines bytes.Buffer
		over := make(chan struct{})
		r := &run{Options: Options{Timeline: &lines}, client: new(client.Client), meter: newMeter(), over: over}
		go func() {
			defer close(over)
			time.Sleep(500 * time.Millisecond)
			r.meter.commit()
			r.meter.time(reads, time.Now().Add(-100*time.Millisecond), nil)
			time.Sleep(2200 * time.Millisecond)
			r.meter.commit()
			time.Sleep(1400 * time.Millisecond)
		}()
		r.chronicle(time.Now())

		decoder := json.NewDecoder(&lines)
		for _, want := range []Second{{Commits: 1, Reads: 1, Gap: 500}, {Gap: 1500}, {Commits: 1, Gap: 2200}, {Gap: 1300}} {
			var got Second
			if err := decoder.Decode(&got); err != nil {
				t.Fatal(err)
			}
			if got.Commits != want.Commits || got.Reads != want.Reads || got.Gap != want.Gap ||
				len(got.ReadTimes) != want.Reads || (got.ReadP99 >= 100) != (want.Reads > 0) {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
	})
}

func TestAWaitCountsInItsCommitAndAlsoApart(t *testing.T) {
	m := newMeter()
	m.timeCommit(1, time.Millisecond, 0, nil)
	m.timeCommit(1, time.Minute+2*time.Millisecond, time.Minute, nil)
	if all, wait, rest := m.latency(commits), m.latency(waits), m.latency(commitsLessWait); all.Count != 2 || all.Max < 60_000 ||
		wait.Count != 1 || wait.P50 < 60_000 || rest.Count != 2 || rest.Max != 2 {
		t.Errorf("got commits %+v, waits %+v and the rest %+v", all, wait, rest)
	}
}
