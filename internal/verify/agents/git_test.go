package agents_test

import (
	"strings"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

// usesGit works through git in the CLI's own shell and sandbox, and tries to stop with some of the work in a stash.
func usesGit(w *world) {
	s, message := w.run(), token()
	s.do(agents.Write("src/limit.txt", "limit is 11\n"))
	w.tells(s.do(agents.Shell("git mv src/caller.txt src/user.txt && git commit -am "+message)), "2 files changed")
	w.tells(s.do(agents.Shell("git grep -n frobnicate")), "src/user.txt:1:call frobnicate")
	w.tells(s.do(agents.Shell("echo more >> src/user.txt; git stash")), "Saved working directory")
	w.tells(s.stop(), "stash@{0}", "src/user.txt")
	w.holds("src/user.txt", "")
	w.tells(s.do(agents.Shell("git stash pop")), "modified:   src/user.txt")
	w.lands(s)
	w.holds("src/user.txt", "call frobnicate\nmore\n")
	for commit, err := range w.client.History(w.Context(), w.dir) {
		if check(w.T, err); strings.TrimSpace(commit.Message) != message {
			w.Errorf("the commit's message is %q, want %q", commit.Message, message)
		}
		break
	}
}
