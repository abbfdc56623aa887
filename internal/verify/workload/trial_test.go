package workload_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/history"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/internal/verify/workload"
)

const (
	root  = "verify"
	nodes = 3
	// patience keeps a stuck step from hanging. Faults are timed by progress, not by the clock.
	patience = 3 * time.Minute
)

var binary string

func TestMain(m *testing.M) { nodetest.MainWithBinary(m, &binary) }

// A trial is a cluster of real processes with the workload running against it.
type trial struct {
	*testing.T
	*workload.Workload
	cluster *local.Cluster
	client  *client.Client
	record  *os.File
	stop    func() // ends the load, and waits for it
}

// startTrial takes only the seed and the choice of agents from config.
func startTrial(t *testing.T, config workload.Config) *trial {
	tr, dir := &trial{T: t}, evidenceDir(t)

	var err error
	tr.cluster, err = local.Start(tr.step(), local.Options{Binary: binary, Dir: dir, Nodes: nodes, Exited: tr.exited})
	tr.must(err)
	t.Cleanup(func() { tr.cluster.Close() })
	tr.client = tr.dial(tr.cluster.Addrs()...)
	tr.must(tr.client.Cut(tr.step(), workload.Cuts(root)...))

	tr.record, err = os.Create(filepath.Join(dir, "history.jsonl"))
	tr.must(err)
	t.Cleanup(func() { tr.record.Close() })
	recorder := history.NewRecorder("test", tr.record)
	config.Client, config.Nodes, config.Root, config.Recorder = tr.client, map[string]*client.Client{}, root, recorder
	for _, node := range tr.cluster.Nodes() {
		config.Nodes[node.Name] = tr.dial(node.Addr)
	}
	tr.Workload = workload.New(config)

	running, halt := context.WithCancel(t.Context())
	halted := make(chan struct{})
	go func() { tr.Workload.Run(running); close(halted) }()
	tr.stop = func() { halt(); <-halted; _ = recorder.Flush() }
	t.Cleanup(tr.stop)
	return tr
}

// evidenceDir holds the record and the nodes' data and logs, and outlives a test that fails.
func evidenceDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "mews-trial-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record and the nodes' logs are in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	return dir
}

// step is the context for one wait.
func (tr *trial) step() context.Context {
	ctx, cancel := context.WithTimeout(tr.Context(), patience)
	tr.Cleanup(cancel)
	return ctx
}

func (tr *trial) must(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr *trial) dial(addrs ...string) *client.Client {
	c, err := client.Dial(addrs)
	tr.must(err)
	tr.Cleanup(func() { c.Close() })
	return c
}

func (tr *trial) exited(node local.Node, state *os.ProcessState) {
	if status, ok := state.Sys().(syscall.WaitStatus); !ok || status.Signal() != syscall.SIGKILL {
		tr.Errorf("%s died unbidden (%s): see %s", node.Name, state, node.Log)
	}
}

// work waits until every kind of agent has done some more.
func (tr *trial) work(commits, wide int) {
	tr.Helper()
	from := tr.Progress()
	tr.must(tr.Await(tr.step(), func(p workload.Progress) bool {
		return p.Commits >= from.Commits+commits && p.Wide >= from.Wide+wide &&
			p.Conflicts > from.Conflicts && p.Probes > from.Probes
	}))
}

// restart starts the nodes again, and waits until they are members.
func (tr *trial) restart(nodes ...int) {
	tr.Helper()
	for _, i := range nodes {
		tr.must(tr.cluster.Restart(i))
	}
	for _, i := range nodes {
		tr.must(tr.cluster.AwaitHealthy(tr.step(), i))
	}
}

// treeShards counts the shards that start under the workload's root.
func (tr *trial) treeShards() int {
	status, err := tr.client.Status(tr.step())
	tr.must(err)
	return len(slices.DeleteFunc(status.GetShards(), func(s *api.ShardStatus) bool {
		return !strings.HasPrefix(s.GetStart(), "tree /"+root+"/")
	}))
}

// judge ends the load, completes the record and checks it.
func (tr *trial) judge() {
	tr.Helper()
	tr.stop()
	if err := tr.Finish(tr.step()); err != nil {
		tr.Error(err)
	}
	_, err := tr.record.Seek(0, io.SeekStart)
	tr.must(err)
	events, err := history.Load(tr.record)
	tr.must(err)
	report := history.Check(events)
	tr.Logf("%+v; %d events, %d unanswered, conflicts named %v, remedies %v", tr.Progress(), report.Events, report.Unanswered, report.Conflicts, report.Remedies)
	tr.must(report.Err())
	if acknowledged := tr.Progress().Commits + tr.Progress().Contended; report.Commits < acknowledged || report.Unaudited > 0 {
		tr.Errorf("of %d acknowledged commits, the record has %d, and %d came after the last full read", acknowledged, report.Commits, report.Unaudited)
	}
}
