package chaos

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/internal/verify/workload"
	"github.com/kestrel-works/mews/workspace"
)

// roundLength bounds the record, which the checker holds in memory.
const roundLength = 3 * time.Minute

const editors = 6

// round works in a new directory for so long, and judges the record.
func (r *run) round(ctx context.Context, length time.Duration) error {
	r.report.Rounds++
	r.root = workspace.Path(fmt.Sprintf("%s/round%d", r.top, r.report.Rounds))
	record, err := os.Create(filepath.Join(r.Dir, "history.jsonl"))
	if err != nil {
		return err
	}
	defer record.Close()
	recorder := history.NewRecorder(string(r.root), record)
	w := workload.New(workload.Config{
		Client: r.agents, Nodes: r.probes, Root: r.root, Recorder: recorder, Seed: r.dice.Uint64(), Editors: editors,
		Retention: r.terms.Retention, Settler: r.admin, Contenders: true, Leisure: r.Leisure,
	})
	var litter *workload.Litter
	if r.cluster != nil {
		if err := persist(ctx, func() (err error) { litter, err = w.Litter(ctx); return err }); err != nil {
			return err
		}
	}

	var load sync.WaitGroup
	loading, halt := context.WithCancel(ctx)
	load.Go(func() { w.Run(loading) })
	err = r.torment(ctx, w, length)
	halt()
	load.Wait()
	if err == nil && litter != nil {
		err = r.demand(ctx, "collection", func(ctx context.Context) error { return errors.Join(w.Settle(ctx), litter.AwaitCollection(ctx)) })
	}
	if err == nil {
		err = r.demand(ctx, "final read", w.Finish)
	}
	// A record that a crash or a stall cut short may still hold a wrong answer.
	if err := errors.Join(recorder.Flush(), r.check(record, err == nil)); err != nil {
		return err
	}
	return err
}

// torment returns with the cluster healed, whole and working.
func (r *run) torment(ctx context.Context, w *workload.Workload, length time.Duration) error {
	progress := func(ctx context.Context) error { return awaitProgress(ctx, w) }
	if err := r.demand(ctx, "cut", func(ctx context.Context) error {
		return persist(ctx, func() error { return r.admin.Cut(ctx, workload.Cuts(r.root)...) })
	}); err != nil {
		return err
	}
	end := time.Now().Add(length) // only now, or on a slow machine the cut could leave no time for a fault
	if r.cluster == nil {
		r.watch(ctx, w, end)
		return progress(ctx)
	}
	for len(r.kinds) > 0 && ctx.Err() == nil && time.Now().Before(end) {
		if err := r.bout(ctx); err != nil {
			return err
		}
		// Replicas may still be catching up when the next bout comes.
		if err := r.demand(ctx, "progress", progress); err != nil {
			return err
		}
	}
	if err := r.putBackOldCopies(ctx, end); err != nil {
		return err
	}
	if err := r.demand(ctx, "full replication", r.makeWhole); err != nil {
		return err
	}
	if err := r.cutLinks(ctx, length, end); err != nil {
		return err
	}
	return r.damageStores(ctx, end)
}

// watch shows how the load fares under somebody else's faults.
func (r *run) watch(ctx context.Context, w *workload.Workload, end time.Time) {
	for time.Now().Before(end) && workload.Sleep(ctx, min(5*time.Second, time.Until(end))) {
		r.logf("%+v", w.Progress())
	}
}

// check adds the checker's verdict to the report.
func (r *run) check(record io.ReadSeeker, finished bool) error {
	if _, err := record.Seek(0, io.SeekStart); err != nil {
		return err
	}
	events, err := history.Load(record)
	if err != nil {
		return err
	}
	verdict := r.terms.Check(events)
	if !finished { // nobody has asked for the missing outcomes, and without them the model is a guess
		if slices.ContainsFunc(verdict.Violations, func(v history.Violation) bool { return v.Breach == history.NoOutcome }) {
			verdict.Violations = nil
		}
	}
	r.logf("round %d: %d calls, %d commits, %d aborts, %d unanswered, %d expired, %d forgotten, %d violations",
		r.report.Rounds, verdict.Events, verdict.Commits, verdict.Aborts, verdict.Unanswered, verdict.Expired, verdict.Forgotten, len(verdict.Violations))
	r.report.Calls += verdict.Events
	r.report.Commits += verdict.Commits
	r.report.Aborts += verdict.Aborts
	r.report.Expired += verdict.Expired
	r.report.Forgotten += verdict.Forgotten
	r.report.Remedies.Add(verdict.Remedies)
	if err := verdict.Err(); err != nil {
		r.report.Violations += len(verdict.Violations)
		r.report.Explanations = append(r.report.Explanations, err.Error())
	} else if finished && verdict.Unaudited > 0 {
		return violationf("%d commits landed after the final read", verdict.Unaudited)
	}
	return nil
}

// checkPast holds the trees of earlier rounds to what they were when their records
// were checked. Those records are gone, but their commits must last.
func (r *run) checkPast(ctx context.Context) error {
	r.past[r.root] = ""
	for root, was := range r.past {
		var is string
		if err := r.demand(ctx, "read of "+string(root), func(ctx context.Context) error {
			return persist(ctx, func() (err error) { is, err = fingerprint(ctx, r.agents, root); return err })
		}); err != nil {
			return err
		}
		if was != "" && is != was {
			return violationf("%s has changed since its last commit", root)
		}
		r.past[root] = is
	}
	return nil
}

// fingerprint covers every name, version and byte under root.
func fingerprint(ctx context.Context, c *client.Client, root workspace.Path) (string, error) {
	tx, err := c.Begin(ctx)
	if err != nil {
		return "", err
	}
	defer tx.Close()
	sum := sha256.New()
	err = tx.Scan(string(root), true, func(path string, e *api.Entry, content *api.Content) error {
		fmt.Fprintf(sum, "%q %v %d\n", path, e.GetKind(), e.GetVersion())
		if content == nil {
			return nil
		}
		return c.Download(ctx, content, sum)
	})
	return string(sum.Sum(nil)), err
}

// persist tries again for as long as the cluster only refuses to serve, or is too slow for one snapshot.
func persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if !refused(err) && !errors.Is(err, workspace.Expired) || !workload.Sleep(ctx, time.Second) {
			return err
		}
	}
}

func refused(err error) bool {
	return errors.Is(err, workspace.Unavailable) || errors.Is(err, workspace.Overloaded)
}
