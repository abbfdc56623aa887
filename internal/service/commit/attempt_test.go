package commit

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// slowFiles counts the files that are being asked of it, and does not answer until it is up.
type slowFiles struct {
	up    chan struct{}
	asked atomic.Int32
}

func (s *slowFiles) Call(_ context.Context, r *peerpb.Request) (*peerpb.Response, error) {
	response := new(peerpb.Response)
	for range r.GetGet().GetKeys() {
		s.asked.Add(1)
		response.Items = append(response.Items, new(router.Item))
	}
	<-s.up
	return response, nil
}

func TestRenamesFetchOnlyAFewLargeFilesAtOnce(t *testing.T) {
	const commits, files, turns = 16, 15, 4
	known := oneShard(t)
	synctest.Test(t, func(t *testing.T) {
		shards := &slowFiles{up: make(chan struct{})}
		c := &Coordinator{Router: &router.Router{Directory: known, Local: shards}, LargeMoves: admission.NewTurns(turns)}
		c.Clock = oracle.NewClock(t.Context(), c.Router)
		var part []*write
		for i := range files {
			part = append(part, &write{source: workspace.Path(fmt.Sprint(i)), version: &statepb.Version{Size: 15 << 20}})
		}
		var running sync.WaitGroup
		errs := make([]error, commits)
		for i := range commits {
			a := &attempt{job: &job{Coordinator: c, Txn: new(Txn)}, name: new(statepb.Attempt)}
			running.Go(func() { _, errs[i] = a.encode(t.Context(), part) })
		}
		synctest.Wait()
		if asked := shards.asked.Load(); asked > turns {
			t.Errorf("%d files of 15 MiB are being fetched at once", asked)
		}
		close(shards.up)
		running.Wait()
		if err := errors.Join(errs...); err != nil || shards.asked.Load() != commits*files {
			t.Errorf("in the end %d files were fetched: %v", shards.asked.Load(), err)
		}
		time.Sleep(time.Minute) // for the hedges
	})
}
