package agents_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/local"
)

var (
	bin   string // has the CLIs
	work  string // has mews, and the cluster
	addrs []string
)

func TestMain(m *testing.M) {
	if err := prepare(); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(work)
	cluster, err := local.Start(context.Background(), local.Options{Binary: filepath.Join(work, "mews"), Dir: filepath.Join(work, "cluster")})
	if err != nil {
		log.Panic(err)
	}
	defer cluster.Close()
	addrs = cluster.Addrs()
	m.Run()
}

// prepare does what may need the network, and then gives it up. That starts this program again.
func prepare() (err error) {
	if bin, err = agents.Install(context.Background()); err != nil {
		return err
	}
	const built = "MEWS_AGENTS_TEST_DIR"
	if work = os.Getenv(built); work == "" {
		if work, err = os.MkdirTemp("", "agents"); err != nil {
			return err
		}
		if err := errors.Join(build(), os.Setenv(built, work), os.Setenv("GORACE", gorace)); err != nil {
			return errors.Join(err, os.RemoveAll(work))
		}
	}
	_, err = agents.Isolate()
	return err
}

// A race should end the process, where a test will notice, and a hook should not linger.
const gorace = "halt_on_error=1 atexit_sleep_ms=0 clear_shadow_mmap_threshold=1073741824"

// build makes mews, with the race detector if this test has it.
func build() error {
	info, _ := debug.ReadBuildInfo()
	race := slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	cmd := exec.Command("go", "build", fmt.Sprint("-race=", race), "-buildvcs=false", "-o", work, "../../../cmd/mews")
	cmd.Stderr = os.Stderr
	return errors.Join(cmd.Run(), os.WriteFile(filepath.Join(work, "saboteur"), saboteur, 0o777))
}

// TestTheSourceIsThere opens what mews is built from, so that "go test" reuses no result from before it changed.
func TestTheSourceIsThere(t *testing.T) {
	for _, dir := range []string{"cmd/mews", "client", "internal/access"} {
		check(t, filepath.WalkDir(filepath.Join("../../..", dir), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A session is an agent whose surprises fail a test.
type session struct {
	*agents.Session
	t *testing.T
}

// start returns once the prompt has reached the model.
func start(t *testing.T, opts agents.Options) *session {
	t.Helper()
	const hung = 5 * time.Minute
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	opts.Bin, opts.Home = bin, cmp.Or(opts.Home, t.TempDir())
	opts.Env = append(opts.Env, "NODE_COMPILE_CACHE="+filepath.Join(work, "compiled"))
	agent, err := agents.Start(ctx, opts)
	t.Cleanup(cancel)
	check(t, err)
	t.Cleanup(func() {
		if err := agent.Wait(); t.Failed() {
			t.Logf("the command ended with %v, and printed:\n%s", err, agent.Output())
		}
	})
	if agent.Next() == nil {
		t.Fatal("the agent never asked the model")
	}
	return &session{agent, t}
}

// do is a turn after which the agent must come back for another.
func (s *session) do(steps ...agents.Step) *agents.Turn {
	s.t.Helper()
	turn := s.Do(steps...)
	if turn == nil {
		s.t.Fatal("the agent exited, when the model should have had another turn")
	}
	s.t.Logf("after turn %d the model is told:\n%.3000s", s.Turns(), turn.News)
	return turn
}

// stop is a stop that the agent must not accept.
func (s *session) stop() *agents.Turn {
	s.t.Helper()
	return s.do()
}

// finish stops, after which the command must exit with 0.
func (s *session) finish() {
	s.t.Helper()
	if turn := s.Stop(); turn != nil {
		s.t.Fatalf("the model could not stop, and was told:\n%s", turn.News)
	}
	check(s.t, s.Wait())
}
