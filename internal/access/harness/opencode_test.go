package harness

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAResumptionKeepsTheFlagsButNotThePrompt(t *testing.T) {
	const then = " --session new Your work has not landed yet."
	for command, want := range map[string]string{
		"opencode run -m a/b run the tests --auto":                     "opencode run -m a/b --auto" + then,
		"opencode --log-level DEBUG run --format=json -s old --fork x": "opencode --log-level DEBUG run --format=json" + then,
		"opencode run -c --title run --command c -f a b -- --agent x":  "opencode run" + then,
		"npx opencode run --agent plan go":                             "npx opencode run --agent plan" + then,
		"opencode --agent run":                                         "",
	} {
		if got := strings.Join(opencodeResumption(strings.Fields(command), "new"), " "); got != want {
			t.Errorf("%q is resumed with %q, want %q", command, got, want)
		}
	}
}

func TestEachSessionKeepsAllItsNoticesAndNoOthers(t *testing.T) {
	nodetest.NeedFUSE(t)
	c, root, notes := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client(), t.TempDir(), t.TempDir()
	theyWrite := func(text string) {
		check(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.WriteFile("f", []byte(text), 0o644) }))
	}
	theyWrite("old\n")
	tx, err := c.BeginIn(t.Context(), t.TempDir(), client.Follow())
	check(t, err)
	m, err := mount.New(t.Context(), c, tx, root, mount.Options{Scratch: t.TempDir(), Cache: &mount.Cache{Dir: t.TempDir()}})
	check(t, err)
	defer m.Close()
	check(t, m.AllowOwnUse())
	task := repair.New(c, m, repair.Options{Message: func() string { return "" }, Notef: t.Logf})
	start := func() *opencodeRun {
		return &opencodeRun{pluginHooks: newPluginHooks(&Launch{
			Conversation: func(_ *repair.Task, c Conversation) (string, error) { return filepath.Join(notes, c.ID), nil },
		})}
	}
	turn := func(r *opencodeRun, session, after string) (afters []string) {
		reply, err := r.handle(t.Context(), task, pluginEvent{Kind: "turn", Session: session, After: after})
		check(t, err)
		for _, n := range reply.Notices {
			afters = append(afters, n.After)
		}
		return afters
	}

	run := start()
	for _, message := range []string{"a1", "b1", "a2"} {
		check(t, exec.CommandContext(t.Context(), "cat", filepath.Join(root, "f")).Run())
		theyWrite(message + "\n")
		for tries := 0; !slices.Contains(turn(run, message[:1], message), message); tries++ { // news waits while the mount is busy
			if tries == 100 {
				t.Fatalf("no notice came after %s", message)
			}
		}
	}
	for session, want := range map[string][]string{"a": {"a1", "a2"}, "b": {"b1"}} {
		if got := slices.DeleteFunc(turn(start(), session, "now"), func(after string) bool { return after == "now" }); !slices.Equal(got, want) {
			t.Errorf("session %s is resumed with the notices after %q, want %q", session, got, want)
		}
	}
}
