package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func land(t *testing.T, c *client.Client, name, text string) {
	t.Helper()
	tx := begin(t, c)
	check(t, tx.WriteFile(name, []byte(text), 0o644))
	commit(t, tx)
}

func peek(t *testing.T, c *client.Client, name string) string {
	t.Helper()
	data, err := c.Peek(t.Context(), name)
	check(t, err)
	return string(data)
}

// The board is large enough to be in chunks, and changes often enough to be folded several times.
//
// It runs alone. The race detector maps memory afresh for each copy of a board, which stalls the whole process.
func TestAgentsShareABoardAndAJournal(t *testing.T) {
	const agents, rounds = 16, 25
	_, c := start(t)
	row := func(agent, round int) string { return fmt.Sprintf("agent %02d round %02d\n", agent, round) }
	board := func(round int) string {
		var b strings.Builder
		for agent := range agents {
			b.WriteString(row(agent, round) + strings.Repeat(".", 5000) + "\n")
		}
		return b.String()
	}
	land(t, c, "a/board", board(0))
	before := begin(t, c)
	var running sync.WaitGroup
	for agent := range agents {
		running.Go(func() {
			for round := range rounds {
				tx, err := c.Begin(t.Context())
				if err == nil {
					err = errors.Join(tx.Swap("a/board", []byte(row(agent, round)), []byte(row(agent, round+1))), tx.Append("b/journal", []byte(row(agent, round))))
				}
				if err == nil {
					_, err = tx.Commit("")
				}
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	running.Wait()
	if peek(t, c, "a/board") != board(rounds) {
		t.Error("the board is wrong")
	}
	journal := peek(t, c, "b/journal")
	for i := range agents * rounds {
		if n := strings.Count(journal, row(i%agents, i/agents)); n != 1 {
			t.Errorf("the journal has %q %d times", row(i%agents, i/agents), n)
		}
	}
	if old, err := before.ReadFile("a/board"); err != nil || string(old) != board(0) {
		t.Errorf("the old snapshot has changed (%v)", err)
	}
}

func TestOfManyClaimsOnOneRowExactlyOneWins(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	land(t, c, "a/board", "free\n")
	var claims []*client.Txn
	for i := range 20 {
		tx := begin(t, c)
		check(t, tx.Swap("a/board", []byte("free"), fmt.Append(nil, "agent ", i)))
		claims = append(claims, tx)
	}
	var wins atomic.Int32
	var running sync.WaitGroup
	for _, tx := range claims {
		running.Go(func() {
			if _, err := tx.Commit(""); err == nil {
				wins.Add(1)
			} else if !errors.Is(err, workspace.Conflicted) {
				t.Error(err)
			}
		})
	}
	if running.Wait(); wins.Load() != 1 {
		t.Errorf("%d claims won", wins.Load())
	}
}

func TestAFileGrownByAppendsIsLikeOneWrittenWhole(t *testing.T) {
	t.Parallel()
	c := dial(t, nodetest.Start(t, nodetest.Options{Nodes: 1}).Addrs(), client.WithTimeout(5*time.Minute))
	var want []byte
	for i, size := range []int{10, 70_000, 1 << 20, 3, 5 << 20, 400_000, 1} { // one is past the limit on patches
		piece := bytes.Repeat([]byte{'a' + byte(i)}, size)
		want = append(want, piece...)
		tx := begin(t, c)
		check(t, tx.Append("a/log", piece))
		commit(t, tx)
	}
	tx := begin(t, c)
	check(t, errors.Join(tx.Rename("a/log", "b/log"), tx.WriteFile("c/whole", want, 0o644)))
	commit(t, tx)

	tx = begin(t, c)
	hash := func(name string) []byte {
		info, err := tx.Stat(name)
		check(t, err)
		return info.Sys().(*api.Entry).Hash
	}
	if peek(t, c, "b/log") != string(want) || !bytes.Equal(hash("b/log"), hash("c/whole")) {
		t.Error("they differ")
	}
}

func TestEachKindOfConflictIsNoticed(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for mine, theirs := range map[string]string{
		"read a/x": "append a/x 2", "stat a/none": "put a/none 1", "ls a": "put a/new 1", "walk a": "rm a/sub/y",
		"put a/x 2": "put a/x 3", "put b/new 1": "rm b", "mv a c": "put a/sub/y 2", "append a/x 2": "rm a/x", "swap a/x 1 2": "swap a/x 1 3",
	} {
		plant(t, c, "a/x=1", "a/sub/y=1", "b/")
		tx, other := begin(t, c), begin(t, c)
		doomed := tx.Doomed()
		_, _ = perform(tx, mine)
		_, err := perform(other, theirs)
		check(t, err)
		commit(t, other)
		<-doomed
		check(t, tx.Discard())
	}
}

// A notice may name the second conflict only once that can no longer be dropped.
func TestASecondConflictOverAPathDoomsOnlyOnceTheFirstIsGiven(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for _, mine := range []string{"read a/x", "put a/x 2"} {
		plant(t, c, "a/x=1", "a/y=1")
		retry := func() *client.Txn {
			tx := begin(t, c)
			_, _ = perform(tx, mine)
			_, _ = perform(tx, "read a/y")
			land(t, c, "a/x", "theirs")
			tx, _, err := tx.Retry()
			check(t, err)
			land(t, c, "a/x", "theirs again")
			return tx
		}
		tx := retry()
		land(t, c, "a/y", "theirs")
		ctx, stop := tx.UntilDoomed()
		<-ctx.Done()
		if abort, _ := errors.AsType[*workspace.AbortError](context.Cause(ctx)); len(abort.Conflicts) != 1 || abort.Conflicts[0].Path != "a/y" {
			t.Errorf("after %s, the notice was of %v", mine, abort.Conflicts)
		}
		stop()

		tx = retry()
		doomed := tx.Doomed()
		check(t, tx.Given(client.View{Kind: client.Content, Path: "a/x"}))
		<-doomed
	}
}

func TestTransactIsCutShortWhenDoomed(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	land(t, c, "a/x", "old")
	check(t, c.Transact(t.Context(), func(ctx context.Context, tx *client.Txn) error {
		data, err := tx.ReadFile("a/x")
		if string(data) == "old" {
			land(t, c, "a/x", "new")
			<-ctx.Done()
			return ctx.Err()
		}
		return errors.Join(err, tx.WriteFile("a/copy", data, 0o644))
	}))
	hot, err := c.Hot(t.Context())
	check(t, err)
	if peek(t, c, "a/copy") != "new" || len(hot.Paths) != 1 || hot.Paths[0].Path != "a/x" || hot.Paths[0].Aborts != 1 {
		t.Errorf("the copy is %q, and the hot paths are %v", peek(t, c, "a/copy"), hot.Paths)
	}
}

func TestARepairCostsOnlyTheTimeSinceItsSnapshot(t *testing.T) {
	t.Parallel()
	_, c := startSingle(t)
	land(t, c, "a/x", "old")
	tx, err := c.Begin(t.Context(), client.Repairing())
	check(t, err)
	_, err = tx.ReadFile("a/x")
	check(t, err)
	const earlier = 500 * time.Millisecond
	for began := tx.Snapshot().Time(); err == nil && tx.Snapshot().Time().Sub(began) < earlier; {
		_, err = tx.Advance()
	}
	land(t, c, "a/x", "new")
	conflicts, err := tx.Check()
	check(t, err)
	hot, err := c.Hot(t.Context())
	check(t, err)
	now, err := c.Begin(t.Context())
	check(t, err)
	if since := now.Snapshot().Time().Sub(tx.Snapshot().Time()); len(conflicts) != 1 || len(hot.Paths) != 1 || int64(hot.Paths[0].LostMs) > since.Milliseconds() {
		t.Errorf("%v after the snapshot, the hot paths are %v", since, hot.Paths)
	}
}

// hold reads a/x in a transaction that reserves, and returns once the cluster has heard.
func hold(t *testing.T, cluster *nodetest.Cluster, c *client.Client) *client.Txn {
	holder, err := c.Begin(t.Context(), client.Reserving(1))
	check(t, err)
	holder.Doomed()
	_, err = holder.ReadFile("a/x")
	check(t, err)
	for !reserved(t, cluster, c) {
		time.Sleep(20 * time.Millisecond) // a hub that is kept busy is moved
	}
	return holder
}

// reserved asks whether a new task would have to wait to write a/x. It is always the same task that asks.
func reserved(t *testing.T, cluster *nodetest.Cluster, c *client.Client) bool {
	conn, err := grpc.NewClient(cluster.Addrs()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), nodetest.GRPCNetwork())
	check(t, err)
	defer conn.Close()
	now := uint64(begin(t, c).Snapshot())
	resp, err := api.NewMewsClient(conn).Check(t.Context(), &api.CheckRequest{
		Txn: workspace.TxnID{}.String(), Snapshot: now, Age: now, Changes: []*api.Change{{Path: "a/x", Op: &api.Change_Remove_{}}},
	})
	check(t, err)
	return resp.Reserved
}

func TestAYoungerWriterWaitsForAReservationAndAnOlderDoesNot(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		cluster, c := start(t)
		land(t, c, "a/x", "0")
		elder := begin(t, c)
		holder := hold(t, cluster, c)
		young := begin(t, dial(t, cluster.Addrs(), client.WithTimeout(3*time.Second)))
		check(t, young.WriteFile("a/x", []byte("young"), 0o644))
		_, err := young.Commit("")
		wantError(t, err, workspace.Reserved, holder.ID().String(), "a/x")
		if young.Waited() == 0 {
			t.Error("its wait was not counted")
		}

		check(t, holder.WriteFile("a/y", nil, 0o644))
		commit(t, holder)
		for errors.Is(err, workspace.Reserved) {
			_, err = young.Commit("")
		}
		check(t, err)

		holder = hold(t, cluster, c)
		_, err = elder.Advance()
		check(t, errors.Join(err, elder.WriteFile("a/x", []byte("elder"), 0o644)))
		commit(t, elder)
		if elder.Waited() != 0 {
			t.Errorf("the elder is said to have waited for %v", elder.Waited())
		}
		<-holder.Doomed()
	})
}

func TestAReservationEndsWithItsHolder(t *testing.T) {
	t.Parallel()
	cluster, c := start(t)
	land(t, c, "a/x", "0")
	mortal := dial(t, cluster.Addrs())
	hold(t, cluster, mortal)
	check(t, mortal.Close())
	land(t, c, "a/x", "1")
}

func TestOneTaskCannotFreezeEveryWriterOfAFile(t *testing.T) {
	t.Parallel()
	onOneAndThree(t, writeBesideAHolder)
}

func writeBesideAHolder(t *testing.T, cluster *nodetest.Cluster, c *client.Client, single bool) {
	land(t, c, "a/x", "0")
	holder := hold(t, cluster, c)
	var writers sync.WaitGroup
	for range 20 {
		writers.Go(func() {
			if err := c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Append("a/x", []byte("1")) }); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	<-holder.Doomed()
	if conflicts, err := holder.Check(); err != nil || len(conflicts) == 0 || single && !strings.Contains(conflicts[0].Advice, "append or swap") {
		t.Errorf("the holder is told %v, %v", conflicts, err)
	}
}

// The text may be back by the time that the conflicts are gathered.
func TestALostSwapIsNamedEvenIfItsTextComesBack(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	c.WatchCommits()
	land(t, c, "a/lock", "free")
	swap := func(old, text string) error {
		tx, err := c.Begin(t.Context())
		if err == nil {
			_ = tx.Swap("a/lock", []byte(old), []byte(text))
			err = commitSwaps(tx)
		}
		return err
	}
	var running sync.WaitGroup
	for range 8 {
		running.Go(func() {
			for range 30 {
				err := swap("free", "held")
				if err == nil {
					err = swap("held", "free")
				}
				if abort, ok := errors.AsType[*workspace.AbortError](err); ok && conflictPaths(abort.Conflicts) != "a/lock" {
					t.Errorf("the abort (%s) names %v", abort.Reason, abort.Conflicts)
				}
			}
		})
	}
	running.Wait()
}

func TestPruningClearsNoConflict(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "f=1")
	tx, other := begin(t, c), begin(t, c)
	_, err := tx.ReadFile("f")
	check(t, errors.Join(err, other.WriteFile("f", []byte("2"), 0o644)))
	commit(t, other)
	tx, _, err = tx.Retry()
	check(t, err)
	if needsCommit, err := tx.Proxy().Prune(); err != nil || !needsCommit {
		t.Errorf("pruning says that a commit is needed: %v (%v)", needsCommit, err)
	}
	if _, err := tx.Commit(""); !errors.Is(err, workspace.Conflicted) {
		t.Errorf("after pruning: got %v, want a conflict", err)
	}
}
