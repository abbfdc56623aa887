package given

import (
	"bufio"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

var binary string

// TestMain makes the search short, since each step starts a process. For a longer one, pass -rapid.checks=1000.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.checks", "10"); err != nil {
		panic(err)
	}
	nodetest.MainWithBinary(m, &binary)
}

// A desk is what one agent has: a home for its transactions, a client, and an MCP server.
type desk struct {
	client  *client.Client
	home    string
	env     []string
	server  *mcp.ClientSession
	counter int // of trials, each of which has a directory of its own

	test         *testing.T
	firstFailure sync.Once
}

func newDesk(t *testing.T, cluster *nodetest.Cluster) *desk {
	d := &desk{test: t, client: cluster.Client(), home: t.TempDir()}
	if err := os.Symlink(binary, filepath.Join(d.home, "mews")); err != nil {
		t.Fatal(err)
	}
	d.env = append(os.Environ(), "MEWS_ADDR="+strings.Join(cluster.Addrs(), ","), "MEWS_HOME="+d.home, "MEWS_TXN=", "MEWS_TOKEN=",
		"PATH="+d.home+":"+os.Getenv("PATH"), "GORACE="+os.Getenv("GORACE")+" atexit_sleep_ms=0")
	t.Cleanup(d.stopServer)
	return d
}

// startServer takes the place of any server that is running. The new one knows nothing.
func (d *desk) startServer() {
	d.stopServer()
	cmd := d.command("mcp")
	cmd.Stderr = d.test.Output() // in case it dies
	var err error
	d.server, err = mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(d.test.Context(), &mcp.CommandTransport{Command: cmd}, nil)
	if err != nil {
		d.test.Fatal(err)
	}
}

func (d *desk) stopServer() {
	if d.server != nil {
		_ = d.server.Close()
	}
}

func (t *trial) restartServer() {
	t.note("the MCP server restarts")
	t.startServer()
	t.joined = workspace.TxnID{}
}

func (d *desk) command(args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(d.home, "mews"), args...)
	cmd.Env = d.env
	return cmd
}

func (d *desk) stateDir() string { return filepath.Join(d.home, "txn") }

// A result is what came of a step. Only if it is ok does its output count as handed to the caller.
type result struct {
	output string
	ok     bool
	cut    bool
}

// sh runs a script in the transaction. The trial's paths are below $D, which is "." in the mount.
func (t *trial) sh(script string, inMount bool, vars ...string) result {
	cmd := exec.Command("sh", "-c", script)
	dir := t.dir
	if inMount {
		// The shell changes directory, since a child that waits for the mount before its exec would hold up this process.
		cmd.Args[2], dir = `cd "`+filepath.Join(t.mountPoint(), t.dir)+`" && `+script, "."
	}
	cmd.Env = append(append(cmd.Env, t.env...), "MEWS_TXN="+t.txn.String(), "D="+dir, "THEIRS="+t.theirLast, "TMP="+filepath.Join(t.home, "tmp"))
	cmd.Env = append(cmd.Env, vars...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return result{output: complaint.String()}
	}
	return result{output: string(out), ok: true}
}

// mountPoint mounts the transaction, unless it is mounted already.
func (t *trial) mountPoint() string {
	dir := filepath.Join(t.home, "mount")
	if t.mount == nil {
		cmd := t.command("--txn", t.txn.String(), "mount", dir)
		out, err := cmd.StdoutPipe()
		t.must(err)
		t.must(cmd.Start())
		t.mount = cmd
		_, err = bufio.NewReader(out).ReadString('\n')
		t.must(err)
	}
	return dir
}

func (t *trial) unmount() {
	if t.mount != nil {
		_ = t.mount.Process.Signal(os.Interrupt)
		_ = t.mount.Wait()
		t.mount = nil
	}
}

type args = map[string]any

// call returns only the body of a tool's reply. The notes after it may quote diffs, but those give nothing.
func (t *trial) call(tool string, arguments args) result {
	reply, err := t.server.CallTool(t.Context(), &mcp.CallToolParams{Name: tool, Arguments: arguments})
	if err != nil {
		t.fail("%s got no answer: %v; the server ended with: %v", tool, err, t.server.Close()) // which names any signal
	}
	r := result{ok: !reply.IsError}
	for i, block := range reply.Content {
		var text string
		switch block := block.(type) {
		case *mcp.TextContent:
			text = block.Text
		case *mcp.EmbeddedResource:
			text = string(block.Resource.Blob)
		}
		if r.cut = r.cut || strings.HasPrefix(text, "CUT SHORT"); i == 0 || tool == "retry" {
			r.output += text
		}
	}
	return r
}

// tool calls a tool in the transaction, if there is one.
func (t *trial) tool(tool string, arguments args) result {
	if t.joined != t.txn {
		if r := t.call("begin", args{"txn": t.txn.String()}); !r.ok {
			t.fail("the MCP server cannot join the transaction: %s", r.output)
		}
		t.joined = t.txn
	}
	r := t.call(tool, arguments)
	// The server clears a conflict only once its reply is written, and before its next call. Other doors must wait for that too.
	t.call("list_allowed_directories", args{})
	return r
}

// sdk calls fn with the transaction.
func (t *trial) sdk(fn func(*client.Txn) (string, error)) result {
	tx, err := t.client.Resume(t.Context(), t.stateDir(), t.txn)
	t.must(err)
	defer tx.Close()
	out, err := fn(tx)
	if err != nil {
		return result{output: err.Error()}
	}
	return result{output: out, ok: true}
}
