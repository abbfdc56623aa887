package mcp_test

import (
	"context"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mcp"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// A world is a cluster, and another agent who works in it.
type world struct {
	*testing.T
	addrs  []string
	other  *client.Client
	config mcp.Config
}

var twoShards = nodetest.Options{Nodes: 3, Cuts: []string{"b"}, Configure: func(_ int, c *node.Config) { c.World.Disk = vfs.NewMem() }}

// newWorld starts with these files, as put takes them.
func newWorld(t *testing.T, files ...string) *world {
	t.Parallel()
	return newWorldOn(t, nodetest.Start(t, twoShards), files...)
}

func newWorldOn(t *testing.T, cluster *nodetest.Cluster, files ...string) *world {
	w := &world{T: t, addrs: cluster.Addrs(), config: mcp.Config{Root: "/repo", StateDir: t.TempDir(), Log: io.Discard}}
	w.other = w.dial(client.WithTimeout(5 * time.Minute))
	w.put(files...)
	return w
}

func (w *world) check(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) dial(opts ...client.Option) *client.Client {
	c, err := client.Dial(w.addrs, opts...)
	w.check(err)
	w.Cleanup(func() { c.Close() })
	return c
}

// put commits files, each given as "path=content".
func (w *world) put(files ...string) {
	w.Helper()
	w.change(func(tx *client.Txn) error {
		for _, file := range files {
			name, content, _ := strings.Cut(file, "=")
			if err := tx.WriteFile(name, []byte(content), 0o644); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *world) change(fn func(*client.Txn) error) {
	w.Helper()
	w.check(w.other.Transact(w.Context(), func(_ context.Context, tx *client.Txn) error { return fn(tx) }, client.Plain()))
}

// holds demands what the newest commit has in a file, or "absent".
func (w *world) holds(name, want string) {
	w.Helper()
	data, err := w.other.Peek(w.Context(), name)
	if workspace.KindOf(err) == workspace.NotExist {
		data, err = []byte("absent"), nil
	}
	if w.check(err); string(data) != want {
		w.Fatalf("%s holds %q, want %q", name, data, want)
	}
}

// A model is a client of one server.
type model struct {
	*world
	session    *sdk.ClientSession
	disconnect func()
}

func (w *world) connect() *model { return w.connectThrough(w.other) }

func (w *world) connectThrough(c *client.Client) *model {
	near, far := sdk.NewInMemoryTransports()
	served, config := make(chan error, 1), w.config
	go func() { served <- mcp.Serve(w.Context(), c, config, far) }()
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(w.Context(), near, nil)
	w.check(err)
	m := &model{w, session, sync.OnceFunc(func() {
		session.Close()
		if err := <-served; err != nil {
			w.Errorf("serving: %v", err)
		}
	})}
	w.Cleanup(m.disconnect)
	return m
}

// A result is the body of a reply, and everything in it.
type result struct {
	*testing.T
	*sdk.CallToolResult
	body, all string
}

// call takes the names and values of arguments in turn.
func (m *model) call(tool string, pairs ...any) result {
	m.Helper()
	args := map[string]any{}
	for i := 0; i < len(pairs); i += 2 {
		args[pairs[i].(string)] = pairs[i+1]
	}
	got, err := m.session.CallTool(m.Context(), &sdk.CallToolParams{Name: tool, Arguments: args})
	m.check(err)
	texts := make([]string, len(got.Content))
	for i, c := range got.Content {
		if text, ok := c.(*sdk.TextContent); ok {
			texts[i] = text.Text
		}
	}
	r := result{m.T, got, texts[0], strings.Join(texts, "\n")}
	if m.Logf("%s %.200v\n%.1500s", tool, fmt.Sprint(args), r.all); len(r.body) > 65<<10 || len(r.all) > 96<<10 {
		m.Fatalf("the reply has %d bytes", len(r.all))
	}
	return r
}

func (m *model) does(tool string, pairs ...any) result {
	m.Helper()
	r := m.call(tool, pairs...)
	if r.IsError {
		m.Fatalf("%s failed", tool)
	}
	return r
}

func (m *model) fails(tool string, pairs ...any) result {
	m.Helper()
	r := m.call(tool, pairs...)
	if !r.IsError {
		m.Fatalf("%s did not fail", tool)
	}
	return r
}

func (r result) is(body string) result {
	r.Helper()
	if r.body != body {
		r.Fatalf("the body is %.300q, want %.300q", r.body, body)
	}
	return r
}

func (r result) says(words ...string) result {
	r.Helper()
	for _, word := range words {
		if !strings.Contains(r.all, word) {
			r.Fatalf("the reply lacks %q", word)
		}
	}
	return r
}

func (r result) omits(word string) result {
	r.Helper()
	if strings.Contains(r.all, word) {
		r.Fatalf("the reply has %q", word)
	}
	return r
}

var txnID = regexp.MustCompile(`[0-9a-f]{32}`)

func (r result) txn() string { return txnID.FindString(r.all) }

func edits(texts ...string) (list []map[string]string) {
	for i := 0; i < len(texts); i += 2 {
		list = append(list, map[string]string{"oldText": texts[i], "newText": texts[i+1]})
	}
	return list
}

func numbered(format string, n int) []string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprintf(format, i)
	}
	return names
}
