package harness

import (
	"strings"
	"testing"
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
