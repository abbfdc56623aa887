package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

var longestMessage = strings.Repeat("m", workspace.MaxMessageBytes)

// commitNothing commits a transaction that has changed nothing.
func commitNothing(t *testing.T, c *client.Client, message string) (workspace.TxnID, error) {
	tx, err := c.Begin(t.Context())
	must(t, err)
	_, err = tx.Commit(message)
	return tx.ID(), err
}

func outcomeBytes(t *testing.T, n *node.Node) (bytes int) {
	for _, extent := range []keys.Extent{keys.Records(keys.Outcomes), keys.Bodies(keys.Outcomes)} {
		must(t, statepb.Each(n.Store(), extent, func(_, value []byte) error { bytes += len(value); return nil }))
	}
	return bytes
}

func TestLongMessagesCountAsContent(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) { c.DiskQuota = 1 << 20 }})
	cl := c.Client()
	must(t, writeFile(t, cl, "doomed"))
	var err error
	for i := 0; err == nil && i < 40; i++ {
		_, err = commitNothing(t, cl, longestMessage)
	}
	if !errors.Is(err, workspace.NoSpace) {
		t.Fatalf("messages of over twice the quota got %v", err)
	}
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Remove("doomed") }))
}

func TestALongMessageIsKeptOnlyWhileTheLogShowsIt(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 2000}})
	cl := c.Client()
	var id workspace.TxnID
	eventually(t, "a commit is shown with its message", func() bool {
		id, _ = commitNothing(t, cl, longestMessage)
		shown, _ := cl.Show(t.Context(), id)
		return shown.Message == longestMessage
	})
	eventually(t, "the message is dropped", func() bool { return outcomeBytes(t, c.Node(0)) < len(longestMessage) })
	if outcome, err := cl.Outcome(t.Context(), id); err != nil || !outcome.Committed {
		t.Errorf("the outcome is now %+v, %v", outcome, err)
	}
}

func TestOnAFullDiskAnIdentityEndsOnlySoManyTransactions(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1, Secure: true})
	admin := c.Client()
	must(t, writeFile(t, admin, "doomed"))
	var err error
	c.Token, err = c.Authority.Issue(&api.Grant{Identity: "metrics"}, time.Now(), time.Hour, 0)
	must(t, err)
	flood := c.Client()
	landed, err := commitNothing(t, flood, longestMessage)
	if must(t, err); outcomeBytes(t, c.Node(0)) >= len(longestMessage) {
		t.Error("a token that cannot write has stored a message")
	}

	disks[0].free.Store(1 << 20)
	awaitStatus(t, admin, "the disk is full", advises("is full"))
	for i := 0; err == nil && i < 600; i++ {
		_, err = commitNothing(t, flood, "")
	}
	if !errors.Is(err, workspace.NoSpace) {
		t.Fatalf("the last of many commits got %v", err)
	}
	if outcome, err := flood.Outcome(t.Context(), landed); err != nil || !outcome.Committed {
		t.Errorf("an outcome that is stored already is %+v, %v", outcome, err)
	}
	must(t, admin.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Remove("doomed") }))
}

func TestStatusSaysWhenSweepsKeepFailing(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 1000}})
	cl, manifest := c.Client(), keys.Manifest(keys.Entry("file"), 1)
	store := c.Node(0).Store().(*pebble.DB)
	must(t, store.Set(manifest, api.Pack([]byte{0xff}), nil))
	awaitStatus(t, cl, "status says so", advises("keep failing"))
	must(t, store.Delete(manifest, nil))
	awaitStatus(t, cl, "it no longer does", func(s *api.StatusResponse) bool { return !advises("keep failing")(s) })
}

func TestFoldsAreChargedToWhoeverPatches(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Configure: func(_ int, c *node.Config) { c.DiskQuota = 1 << 20 }})
	cl, raw := c.Client(), connect(t, c)
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		return tx.WriteFile("board", []byte("<a>"+strings.Repeat("x", 60<<10)), 0o644)
	}))
	// Each commit is about 1 KiB, and has the file written again, or shares that with a few others.
	swaps := &api.Patches{List: slices.Repeat([]*api.Patch{{Old: []byte("<a>"), New: []byte("<a>")}}, 70)}
	for range 500 {
		begun, err := raw.Begin(t.Context(), &api.BeginRequest{})
		must(t, err)
		_, err = raw.Commit(t.Context(), &api.CommitRequest{Txn: begun.Txn, Snapshot: begun.Snapshot, Changes: []*api.Change{{Path: "board", Op: &api.Change_Patches{Patches: swaps}}}})
		if errors.Is(api.FromStatus(err), workspace.NoSpace) {
			return
		}
		must(t, err)
	}
	t.Error("folds of many times the quota were not charged")
}

func TestOutcomesFromBeforeADiskFilledKeepNobodyFromDeleting(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	cl := c.Client()
	must(t, writeFile(t, cl, "doomed"))
	for range 120 {
		_, err := commitNothing(t, cl, strings.Repeat("m", shard.ShortMessageBytes))
		must(t, err)
	}
	disks[0].free.Store(1 << 20)
	awaitStatus(t, cl, "the disk is full", advises("is full"))
	must(t, cl.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Remove("doomed") }))
}

func TestAnIdentityWhoseCommitsAreRefusedStillLearnsOutcomes(t *testing.T) {
	c, disks := onSmallDisks(t, nodetest.Options{Nodes: 1})
	cl := c.Client()
	disks[0].free.Store(1 << 20)
	awaitStatus(t, cl, "the disk is full", advises("is full"))
	var id workspace.TxnID
	var err error
	for i := 0; err == nil && i < 600; i++ {
		id, err = commitNothing(t, cl, strings.Repeat("m", shard.ShortMessageBytes))
	}
	if !errors.Is(err, workspace.NoSpace) {
		t.Fatalf("the last of many commits got %v", err)
	}
	if outcome, err := cl.Outcome(t.Context(), id); err != nil || outcome.Committed {
		t.Fatalf("its outcome is %+v, %v", outcome, err)
	}
	for i := 0; err == nil || i == 0; i++ {
		if _, err = cl.Outcome(t.Context(), workspace.NewTxnID(id.Birth())); i == 3000 {
			t.Fatal("there is no limit to the outcomes that it can store by asking")
		}
	}
	if !errors.Is(err, workspace.NoSpace) {
		t.Errorf("the last of many questions got %v", err)
	}
}

func TestALongMessageThatAnEarlierVersionStoredIsDropped(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 1000}})
	cl, store := c.Client(), c.Node(0).Store().(*pebble.DB)
	tx, err := cl.Begin(t.Context())
	must(t, err)
	decided := map[workspace.TxnID]workspace.Timestamp{}
	for i := range 300 { // more than a page
		id, at := workspace.NewTxnID(tx.Snapshot()), tx.Snapshot()+workspace.Timestamp(i)
		record := &statepb.Outcome{State: api.Outcome_COMMITTED, Decision: &statepb.Decide{At: uint64(at), Message: longestMessage}}
		must(t, store.Set(keys.Record(keys.Outcome(id)), statepb.Encode(record), pebble.NoSync))
		decided[id] = at
	}
	must(t, store.Flush())
	c.Restart(0)
	eventually(t, "the messages are dropped", func() bool { return outcomeBytes(t, c.Node(0)) < len(longestMessage) })
	for id, at := range decided {
		if outcome, err := cl.Outcome(t.Context(), id); err != nil || !outcome.Committed || outcome.At != at {
			t.Fatalf("what committed at %v is now %+v, %v", at, outcome, err)
		}
	}
}

func TestOneTokensOutcomesCannotFillADisk(t *testing.T) {
	t.Parallel()
	// The last node's disk is far above its reserve, but a few hundred outcomes are a large part of it.
	disk := &smallDisk{FS: vfs.Default}
	disk.free.Store(24 << 10)
	c := nodetest.Start(t, nodetest.Options{Secure: true, Configure: func(i int, c *node.Config) {
		if i == 2 {
			c.World.Disk, c.DiskReserve = disk, 1<<10
		}
	}})
	admin := c.Client()
	var err error
	c.Token, err = c.Authority.Issue(&api.Grant{Identity: "flood", Write: []string{"flood"}}, time.Now(), time.Hour, 0)
	must(t, err)
	flood := c.Client()
	landed, err := commitNothing(t, flood, "")
	must(t, err)
	// It takes some hundreds of records to reach the limit, however slow the machine, and a few seconds for the leaders to hear of it.
	untilRefused := func(what string, store func() error) {
		for stored, end := 0, time.Now().Add(time.Minute); ; stored++ {
			if err := store(); errors.Is(err, workspace.NoSpace) {
				return
			} else if must(t, err); stored >= 1500 && time.Now().After(end) {
				t.Fatalf("%s have stored %d bytes, and are not refused", what, outcomeBytes(t, c.Node(2)))
			}
		}
	}
	untilRefused("commits", func() error {
		_, err := commitNothing(t, flood, strings.Repeat("m", shard.ShortMessageBytes))
		return err
	})
	untilRefused("questions", func() error {
		tx, err := flood.Begin(t.Context())
		if err == nil {
			_, err = tx.Outcome()
		}
		return err
	})

	must(t, admin.RevokeToken(t.Context(), "flood"))
	must(t, writeFile(t, admin, "honest"))
	if outcome, err := admin.Outcome(t.Context(), landed); err != nil || !outcome.Committed {
		t.Errorf("its first outcome is now %+v, %v", outcome, err)
	}
}

// A node keeps the page of a large commit for other watchers, which may be longer than the cluster keeps its message.
func TestAWatchNeverGivesACommitWithoutItsMessage(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 8000}})
		cl := c.Client()
		var before workspace.Timestamp
		watch := func() (commit client.Commit, err error) {
			for commit, err = range cl.Watch(t.Context(), "", before) {
				break
			}
			return commit, err
		}
		eventually(t, "a watcher has seen a large commit", func() bool {
			tx, err := cl.Begin(t.Context())
			must(t, err)
			before = tx.Snapshot()
			for i := 0; i < 1500 && err == nil; i++ {
				err = tx.WriteFile(fmt.Sprintf("%d/%0250d", before, i), nil, 0o644)
			}
			if _, commitErr := tx.Commit(longestMessage); err != nil || commitErr != nil { // a busy machine may outlast the retention
				return false
			}
			commit, _ := watch()
			return commit.Message == longestMessage
		})
		eventually(t, "the message is dropped", func() bool { return outcomeBytes(t, c.Node(0)) < len(longestMessage) })
		if commit, err := watch(); !errors.Is(err, workspace.Expired) {
			t.Errorf("got a message of %d bytes, and %v", len(commit.Message), err)
		}
	})
}

// Outcomes go by when their transactions began, and the log by when they committed.
func TestALongTransactionKeepsItsAuthorWhileTheLogShowsIt(t *testing.T) {
	t.Parallel()
	nodetest.OnVirtualTime(t, func(t *testing.T) {
		c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{RetentionMs: 6000, OutcomeRetentionMs: 6000}})
		cl := c.Client()
		var id workspace.TxnID
		eventually(t, "a transaction commits late in its life", func() bool {
			tx, err := cl.Begin(t.Context())
			must(t, err)
			time.Sleep(5 * time.Second)
			if err = tx.WriteFile(tx.ID().String(), nil, 0o644); err == nil {
				_, err = tx.Commit("why")
			}
			id = tx.ID()
			return err == nil
		})
		eventually(t, "the log no longer shows it", func() bool {
			for commit, err := range cl.History(t.Context(), id.String()) {
				if must(t, err); commit.Message != "why" {
					t.Fatalf("the log shows %+v", commit)
				}
				return false
			}
			return true
		})
	})
}
