package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench"
	"github.com/kestrel-works/mews/internal/verify/local"
)

const (
	// warmUp lets the agents' first tasks, which are cut short, go by.
	warmUp = 6 * time.Second
	// settle follows each abused window, and counts for neither kind. The nodes' CPU is measured in its second half.
	settle = 3 * time.Second
)

// A stage is the cluster and the fleet that one abuse is played against.
type stage struct {
	cluster   *local.Cluster
	admin     *client.Client
	cpus      division
	nodeFlags []string
	// dir goes when the trial ends, and kept may stay.
	dir, kept string
}

func trial(ctx context.Context, a abuse, cpus division) (_ *result, err error) {
	s := &stage{cpus: cpus, nodeFlags: []string{"--cores", strconv.Itoa(*cores)}}
	// An older program has no quota. One that cannot even print its help will fail to start, and say why.
	if help, _ := exec.CommandContext(ctx, *program, "node", "--help").Output(); a.diskQuota != "" && bytes.Contains(help, []byte("--disk-quota")) {
		s.nodeFlags = append(s.nodeFlags, "--disk-quota", a.diskQuota)
	}
	if s.dir, err = os.MkdirTemp("", "mews-abuse-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(s.dir)
	if s.kept = s.dir; *results != "" {
		s.kept = filepath.Join(*results, a.name)
	}
	if err := os.MkdirAll(s.kept, 0o777); err != nil {
		return nil, err
	}
	if s.cluster, err = local.Start(ctx, local.Options{Binary: *program, Dir: s.dir, Secure: true, Command: s.nodeCommand}); err != nil {
		return nil, err
	}
	defer s.cluster.Close()
	if s.admin, err = client.Dial(s.cluster.Addrs(), client.WithToken(s.cluster.Token())); err != nil {
		return nil, err
	}
	defer s.admin.Close()
	peak := watchMemory(ctx, s.cluster)
	defer peak()

	r := &result{abuse: a}
	if err := s.play(ctx, r); err != nil {
		return nil, err
	}
	r.peakMiB = peak()
	return r, s.inspectNodes(ctx, r)
}

func (s *stage) nodeCommand(n local.Node) []string {
	number, _ := strconv.Atoi(strings.TrimPrefix(n.Name, "n"))
	return slices.Concat([]string{"taskset", "-c", s.cpus.nodes[number-1]}, n.Command, s.nodeFlags)
}

// mews runs the program under test on the fleet's cores.
func (s *stage) mews(ctx context.Context, token string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"-c", s.cpus.fleet, *program}, args...)...)
	cmd.Env = append(os.Environ(), "MEWS_ADDR="+strings.Join(s.cluster.Addrs(), ","), "MEWS_TOKEN="+token, "MEWS_HOME="+s.dir+"/home", "MEWS_TXN=")
	return cmd
}

func (s *stage) play(ctx context.Context, r *result) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a := &abuser{stage: s, grant: r.grant(), replies: map[string]*replies{}}
	defer a.hangUp()
	if err := a.connect(ctx); err != nil {
		return err
	}
	attack, err := r.prepare(ctx, a)
	if err != nil {
		return fmt.Errorf("prepare: %w", err)
	}
	finish, err := s.startFleet(ctx)
	if err != nil {
		return err
	}
	pause(ctx, warmUp)
	var quiet, abused []span
	for range *rounds {
		quiet = append(quiet, timed(func() { r.quietCores = busyCores(s.cluster, func() { pause(ctx, *window*7/10) }) }))
		abused = append(abused, timed(func() {
			ctx, cancel := context.WithTimeout(context.Background(), *window)
			defer cancel()
			r.abusedCores = busyCores(s.cluster, func() { attack(withoutDeadline{ctx}) })
		}))
		pause(ctx, settle/2)
		r.afterCores = max(r.afterCores, busyCores(s.cluster, func() { pause(ctx, settle/2) }))
	}
	var timeline []bench.Second
	if r.fleet, timeline, err = finish(); err != nil {
		return err
	}
	r.quiet, r.abused, r.replies = baseline(timeline, quiet), measure(timeline, abused...), a.tally()
	if r.check != nil {
		r.checkErr = r.check(ctx, a)
	}
	return nil
}

// withoutDeadline keeps gRPC from telling the nodes when the abuser will leave.
type withoutDeadline struct{ context.Context }

func (withoutDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }

// startFleet returns once the agents are at work. They share one identity, so they are owed only one share between them.
func (s *stage) startFleet(ctx context.Context) (finish func() (bench.Report, []bench.Second, error), _ error) {
	token, err := s.mews(ctx, s.cluster.Token(), "token", "create", "fleet", "--write", ".").Output()
	if err != nil {
		return nil, fmt.Errorf("make the fleet's token: %w", err)
	}
	timeline := filepath.Join(s.kept, "timeline")
	_ = os.Remove(timeline) // an earlier run may have left one
	var stdout, stderr bytes.Buffer
	cmd := s.mews(ctx, string(bytes.TrimSpace(token)), "bench", "--workload", "fleet", "--agents", strconv.Itoa(*agents), "--files", "20000",
		"--duration", "1h", "--json", "--timeline", timeline)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	running, ended := context.WithCancel(context.Background())
	go func() { _ = cmd.Wait(); ended() }() // its report says more than its exit code
	for info, err := os.Stat(timeline); err != nil || info.Size() == 0; info, err = os.Stat(timeline) {
		if !pause(running, 100*time.Millisecond) {
			return nil, fmt.Errorf("the fleet did not start: %s", &stderr)
		}
	}
	return func() (report bench.Report, seconds []bench.Second, _ error) {
		_ = cmd.Process.Signal(os.Interrupt) // it may have ended by itself
		<-running.Done()
		if err := json.Unmarshal(stdout.Bytes(), &report); err != nil {
			return report, nil, fmt.Errorf("the fleet gave no report: %s", &stderr)
		}
		lines, err := os.ReadFile(timeline)
		for line := range bytes.Lines(lines) {
			var second bench.Second
			err = errors.Join(err, json.Unmarshal(line, &second))
			seconds = append(seconds, second)
		}
		return report, seconds, errors.Join(err, os.WriteFile(filepath.Join(s.kept, "fleet.json"), stdout.Bytes(), 0o666))
	}, nil
}

// To count as naming the abuser, a line must speak of a limit too: the making of its token is no accusation.
var accusation = regexp.MustCompile(identity + `.*limit|limit.*` + identity)

func (s *stage) inspectNodes(ctx context.Context, r *result) error {
	for i, n := range s.cluster.Nodes() {
		if end, _ := s.cluster.Ended(i); end != nil {
			r.deaths++
		}
		logged, err := os.ReadFile(n.Log)
		if err != nil {
			return err
		}
		metrics := s.metrics(ctx, n.Addr)
		r.inLog, r.inMetrics = r.inLog || accusation.Match(logged), r.inMetrics || accusation.Match(metrics)
		if err := errors.Join(
			os.WriteFile(filepath.Join(s.kept, n.Name+".out"), logged, 0o666),
			os.WriteFile(filepath.Join(s.kept, n.Name+".metrics"), metrics, 0o666),
		); err != nil {
			return err
		}
	}
	return nil
}

// metrics is empty for a node that does not answer.
func (s *stage) metrics(ctx context.Context, addr string) []byte {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	resp, err := send(ctx, s.cluster.Token(), http.MethodGet, addr, "/metrics", nil)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body)
	return text
}
