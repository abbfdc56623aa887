package agents_test

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// TestEachStepWorksWithoutMews holds the rig to account, so that a scenario's failure is one of mews.
func TestEachStepWorksWithoutMews(t *testing.T) {
	for _, cli := range agents.All {
		t.Run(cli.Name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			check(t, agents.WriteFiles(dir, map[string]string{"src/a.txt": "one\nneedle 1\n", "b.md": "two\n", ".git/HEAD": "ref: refs/heads/main\n"}))
			s := start(t, agents.Options{CLI: cli, Dir: dir, Hook: "touch " + dir + "/hooked"})
			for _, c := range []struct {
				step agents.Step
				want string
			}{
				{agents.Grep("ne+dle", "."), "needle 1"},
				{agents.Glob("*.txt"), "a.txt"},
				{agents.Read("src/a.txt"), "one"},
				{agents.Edit("src/a.txt", "one", "three"), ""},
				{agents.Write("c.txt", "four\n"), ""},
				{agents.Shell("cat src/a.txt c.txt hooked && echo all"), "three\nneedle 1\nfour\nall"},
			} {
				if turn := s.do(c.step); len(turn.Results) != 1 || !strings.Contains(turn.Results[0], c.want) {
					t.Fatalf("the results are %q, want one with %q", turn.Results, c.want)
				}
			}
			if turn := s.do(agents.Read("b.md"), agents.Read("c.txt")); len(turn.Results) != 2 {
				t.Errorf("two calls had the results %q", turn.Results)
			}
			s.finish()
			if s.Turns() != 8 || s.Conversations() != 1 {
				t.Errorf("counted %d turns in %d conversations, want 8 in 1", s.Turns(), s.Conversations())
			}
		})
	}
}
