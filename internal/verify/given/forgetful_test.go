package given

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// TestMCPDestroysOnlyWhatItHasShown is about a client that goes in and out of transactions, and whose server comes and goes.
func TestMCPDestroysOnlyWhatItHasShown(t *testing.T) {
	t.Parallel()
	d := newDesk(t, nodetest.Start(t, nodetest.Options{}))
	rapid.Check(t, func(rt *rapid.T) {
		m := &model{trial: newTrial(rt, d, "model"), shown: map[string]bool{}}
		m.focus = pick(m.trial, paths[:6])
		defer m.call("abort", args{})
		for range 30 {
			pick(m.trial, []func(){
				m.rival, m.rival, m.read, m.read, m.sample, m.edit, m.replace, m.replace, m.move, m.together, m.batch,
				m.beginOrEnd, m.beginOrEnd, m.restart, m.task, m.task,
			})()
		}
	})
}

// A model is an MCP client that replaces files whatever it knows of them.
type model struct {
	*trial
	shown   map[string]bool // the markers that it has written, or that a reply has had
	retried bool            // so it holds reservations, for which others would wait
}

var samples = []step{
	`mcp: read_text_file {"path": "$P", "head": 1}`, `mcp: read_text_file {"path": "$P", "head": 99, "tail": 95}`,
	`mcp: peek {"path": "$P"}`, `mcp: get_file_info {"path": "$P"}`,
}

// step makes a call, and if it is told of a change to some file that it has read, makes it again regardless.
func (m *model) step(s step, q string) result {
	mark := m.mark("m")
	m.shown[mark] = true
	r := m.do(s, m.focus, q, mark)
	if strings.Contains(r.output, "something that you have read") {
		r = m.do(s, m.focus, q, mark)
	}
	m.checkLosses()
	m.see(r.output)
	return r
}

func (m *model) see(output string) {
	for _, marker := range markers(output) {
		m.shown[marker] = true
	}
}

func (m *model) checkLosses() {
	before := m.newest.places()
	m.newest = m.committed()
	after := m.newest.places()
	for marker, p := range before {
		if after[marker] == "" && !m.shown[marker] {
			m.fail("%s is gone from %s, and was never shown", marker, p)
		}
	}
}

func (m *model) rival() {
	if !m.retried {
		m.otherChanges(pick(m.trial, strings.Fields("head tail tail append append replace big rm")), m.focus)
	}
}

func (m *model) read()    { m.step(pick(m.trial, wholeReads), "") }
func (m *model) sample()  { m.step(pick(m.trial, samples), "") }
func (m *model) edit()    { m.step(pick(m.trial, []step{rewrites[1], rewrites[1], patches[0]}), "") }
func (m *model) replace() { m.step(rewrites[0], "") }

func (m *model) move() {
	if to := pick(m.trial, paths); m.step(`mcp: move_file {"source": "$P", "destination": "$Q"}`, to).ok {
		m.focus = to
	}
}

// together sends a read and a write at once, so they arrive in any order. The read counts only if it was answered first.
func (m *model) together() {
	m.tool("list_allowed_directories", args{}) // which joins the transaction
	mark, path := m.mark("m"), m.full(m.focus)
	m.shown[mark] = true
	var calls sync.WaitGroup
	var read *mcp.CallToolResult
	calls.Go(func() {
		read, _ = m.server.CallTool(m.Context(), &mcp.CallToolParams{Name: "read_text_file", Arguments: args{"path": path}})
	})
	wrote := m.call("write_file", args{"path": path, "content": "head " + mark + "\nslot \ntail \n"})
	if calls.Wait(); read == nil {
		m.fail("the read got no answer")
	}
	m.note("mcp: read and write %s together => ok=%t", m.focus, wrote.ok)
	m.see(read.Content[0].(*mcp.TextContent).Text)
	m.checkLosses()
}

// batch sends several changes at once. However the server groups them, each reply must say truly whether its change has landed.
func (m *model) batch() {
	m.tool("list_allowed_directories", args{}) // which joins the transaction
	var calls sync.WaitGroup
	replies, marks := make([]*mcp.CallToolResult, 3), make([]string, 3)
	for i, p := range []string{m.focus, m.focus, m.mark("n")} {
		marks[i] = m.mark("m")
		m.shown[marks[i]] = true
		tool := pick(m.trial, []string{"write_file", "edit_file", "append"})
		arguments := args{"path": m.full(p), "content": marks[i] + "\n", "edits": []args{{"oldText": "head ", "newText": "head " + marks[i] + " "}}}
		m.note("mcp: %s %s %s, in a batch", tool, p, marks[i])
		calls.Go(func() {
			replies[i], _ = m.server.CallTool(m.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
		})
	}
	if calls.Wait(); slices.Contains(replies, nil) {
		m.fail("a call got no answer")
	}
	for _, reply := range replies {
		m.see(reply.Content[0].(*mcp.TextContent).Text)
	}
	m.checkLosses()
	for i, reply := range replies {
		landed, alone := m.newest.places()[marks[i]] != "", m.txn == workspace.TxnID{}
		if landed && (reply.IsError || !alone) || !landed && !reply.IsError && alone && i == 2 { // of the other two, one may replace the other
			m.fail("%s has landed: %t, but its reply was %q", marks[i], landed, reply.Content[0].(*mcp.TextContent).Text)
		}
	}
}

func (m *model) beginOrEnd() {
	if m.txn == (workspace.TxnID{}) {
		m.enter(m.step("mcp: begin {}", ""))
		return
	}
	switch pick(m.trial, strings.Fields("commit commit commit retry abort")) {
	case "retry":
		m.retried = true
		m.enter(m.step(pick(m.trial, []step{"mcp: retry {}", `mcp: retry {"show": true}`}), ""))
		return
	case "commit":
		if m.step("mcp: commit {}", "").ok {
			break
		}
		fallthrough
	case "abort":
		m.step("mcp: abort {}", "")
	}
	m.txn, m.joined, m.retried = workspace.TxnID{}, workspace.TxnID{}, false
}

// task reads before it begins, as models often do.
func (m *model) task() {
	if m.txn != (workspace.TxnID{}) {
		m.beginOrEnd()
		return
	}
	m.read()
	m.some(0, 1, m.rival)
	m.beginOrEnd()
	m.some(1, 3, func() { pick(m.trial, []func(){m.move, m.move, m.sample, m.sample, m.edit, m.rival, m.rival})() })
	m.replace()
	m.beginOrEnd()
}

// enter takes the transaction that a reply names first.
func (m *model) enter(r result) {
	_, rest, _ := strings.Cut(r.output, "transaction ")
	id, _, _ := strings.Cut(rest, ".")
	var err error
	m.txn, err = workspace.ParseTxnID(id)
	m.must(err)
	m.joined = m.txn
}

func (m *model) restart() {
	if m.restartServer(); m.txn != (workspace.TxnID{}) {
		m.step("mcp: check {}", "")
	}
}
