package node_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func TestOnlyALargePageOfHistoryWaitsForATurn(t *testing.T) {
	t.Parallel()
	const files, messages = 4000, 12
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	cl, mews := c.Client(), rawClient(t, c)
	commit := func(dir, message string, files int) {
		tx, err := cl.Begin(t.Context())
		must(t, err)
		for i := range files {
			must(t, tx.WriteFile(fmt.Sprint(dir, "/", i), []byte(message[:1]), 0o644))
		}
		_, err = tx.Commit(message)
		must(t, err)
	}
	commit("small", "one", 10)
	commit("wide", "many", files)
	for i := range messages {
		commit("wordy", strings.Repeat(string(rune('a'+i)), 60<<10), 1)
	}
	watch := func(path string, patience time.Duration) ([]*api.Commit, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		now, err := mews.Begin(t.Context(), &api.BeginRequest{})
		must(t, err)
		page, err := mews.Watch(ctx, &api.WatchRequest{Path: path, Until: now.Snapshot})
		return page.GetCommits(), err
	}

	release := c.Node(0).TakeAllTurns(t.Context())
	if commits, err := watch("small", time.Minute); err != nil || len(commits) != 1 {
		t.Errorf("a small page has %d commits: %v", len(commits), err)
	}
	for _, path := range []string{"wide", "wordy"} {
		if _, err := watch(path, time.Second); err == nil {
			t.Errorf("the page for %s was made without a turn", path)
		}
	}
	release()
	if commits, err := watch("wide", time.Minute); err != nil || len(commits) != 1 || len(commits[0].Changes) != files+1 {
		t.Errorf("the large commit is not whole: %v", err)
	}
	if commits, err := watch("wordy", time.Minute); err != nil || len(commits) != messages || len(commits[0].Message) != 60<<10 {
		t.Errorf("the messages are not whole: %v", err)
	}
}

func TestAWatcherOutlastsItsTimeoutInAQueueThatMoves(t *testing.T) {
	t.Parallel()
	const files, timeout = 4000, 4 * time.Second
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	tx, err := c.Client().Begin(t.Context())
	must(t, err)
	for i := range files {
		must(t, tx.WriteFile(fmt.Sprint(i), nil, 0o644))
	}
	_, err = tx.Commit("")
	must(t, err)
	watcher, err := client.Dial(c.Addrs(), client.WithTimeout(timeout))
	must(t, err)
	defer watcher.Close()

	// Its host has both of the turns that it may have, while another identity's come and go.
	release := []func(){c.Node(0).TakeTurn(t.Context(), "127.0.0.1"), c.Node(0).TakeTurn(t.Context(), "127.0.0.1")}
	go func() {
		for end := time.Now().Add(timeout * 3 / 2); time.Now().Before(end) && t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			c.Node(0).TakeTurn(t.Context(), "other")()
		}
		release[0]()
		release[1]()
	}()
	for commit, err := range watcher.Watch(t.Context(), ".", tx.Snapshot()) {
		if err != nil || len(commit.Changes) != files {
			t.Errorf("it got %d changes, %v", len(commit.Changes), err)
		}
		break
	}
}

func TestWatchersThatShareALargePageEachGetExactlyTheirOwnCommits(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	cl, sizes := c.Client(), []int{1, 2, 4000, 3, 4}
	var ats []workspace.Timestamp
	for n, files := range sizes {
		tx, err := cl.Begin(t.Context())
		must(t, err)
		for i := range files {
			must(t, tx.WriteFile(fmt.Sprint("f", n, "-", i), nil, 0o644))
		}
		at, err := tx.Commit(fmt.Sprint(n))
		must(t, err)
		ats = append(ats, at)
	}
	// The first makes the page. The others start before it, in it and after it, and end in each.
	for _, span := range [][2]int{{1, 3}, {0, 4}, {0, 1}, {1, 2}, {2, 4}, {3, 4}, {1, 4}} {
		next := span[0] + 1
		for commit, err := range cl.Log(t.Context(), ".", ats[span[0]], ats[span[1]]) {
			if must(t, err); next > span[1] || commit.At != ats[next] || len(commit.Changes) != sizes[next] || commit.Message != fmt.Sprint(next) {
				t.Fatalf("after %d and up to %d, commit %q came for %d, with %d changes", span[0], span[1], commit.Message, next, len(commit.Changes))
			}
			next++
		}
		if next <= span[1] {
			t.Errorf("after %d and up to %d, commit %d was left out", span[0], span[1], next)
		}
	}
}

func TestAPageOfHistoryIsBoundedHoweverManyShardsHaveLargeCommits(t *testing.T) {
	t.Parallel()
	const files = 2400
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	cl, mews, dirs := c.Client(), rawClient(t, c), []string{"c", "a", "d", "b"}
	must(t, cl.Cut(t.Context(), dirs...))
	deep := strings.Repeat("/"+strings.Repeat("\xff", 250), 5) // each commit has 9 MB of paths, as they are sent
	var ats []uint64
	for _, dir := range dirs {
		tx, err := cl.Begin(t.Context())
		must(t, err)
		for i := range files {
			must(t, tx.WriteFile(fmt.Sprint(dir, deep, "/", i), nil, 0o644))
		}
		at, err := tx.Commit("")
		must(t, err)
		ats = append(ats, uint64(at))
	}
	var got []uint64
	take := func(commits []*api.Commit) {
		if len(commits) > 2 {
			t.Errorf("a page has %d of them", len(commits))
		}
		for _, commit := range commits {
			if got = append(got, commit.At); len(commit.Changes) != files+6 {
				t.Errorf("a commit has %d changes", len(commit.Changes))
			}
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for after, last := ats[0]-1, ats[len(ats)-1]; after < last; {
		page, err := mews.Watch(ctx, &api.WatchRequest{After: after, Until: last})
		must(t, err)
		take(page.Commits)
		after = page.Through
	}
	if !slices.Equal(got, ats) {
		t.Errorf("a watcher got %v, want %v", got, ats)
	}
	got = nil
	for until := ats[len(ats)-1]; until != 0; {
		page, err := mews.Log(ctx, &api.LogRequest{Until: until})
		must(t, err)
		take(page.Commits)
		until = page.Next
	}
	if slices.Reverse(got); !slices.Equal(got, ats) {
		t.Errorf("the log has %v, want %v", got, ats)
	}
}

// A watch from the beginning is held up for so long that one shard has collected a commit when it is asked, and the other had not.
func TestAWatchFromTheBeginningGivesNoPartOfACommit(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"m"}})
	cl, n := c.Client(), c.Node(0)
	tx, err := cl.Begin(t.Context())
	must(t, err)
	must(t, errors.Join(tx.WriteFile("a/f", nil, 0o644), tx.WriteFile("m/f", nil, 0o644)))
	at, err := tx.Commit("both")
	must(t, err)
	for _, err := range cl.Log(t.Context(), "", 0, at) { // which waits for its intents
		must(t, err)
	}

	n.Clock().Observe(at.Add(time.Hour)) // the call finds the time as it was, and the floor as it is an hour on
	_, err = n.Router().Command(t.Context(), keys.Subtree("m"), &statepb.Command{Op: &statepb.Command_Collect{Collect: &statepb.Collect{Floor: uint64(at)}}})
	must(t, err)
	for commit, err := range cl.Log(t.Context(), "", 0, at) {
		if must(t, err); len(commit.Changes) != 4 {
			t.Errorf("it gave %+v", commit)
		}
	}
}
