package agents_test

import (
	"context"
	"log"
	"os"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// bin has the CLIs.
var bin string

func TestMain(m *testing.M) {
	var err error
	if bin, err = agents.Install(context.Background()); err != nil {
		log.Fatal(err)
	}
	if _, err := agents.Isolate(); err != nil {
		log.Fatal(err)
	}
	os.Exit(m.Run())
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
	opts.Bin, opts.Home = bin, t.TempDir()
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

// finish stops, after which the command must exit with 0.
func (s *session) finish() {
	s.t.Helper()
	if turn := s.Stop(); turn != nil {
		s.t.Fatalf("the model could not stop, and was told:\n%s", turn.News)
	}
	check(s.t, s.Wait())
}
