package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/bench/trace"
)

// script makes a trace from the names of 256-byte files, and from each agent's tasks:
//
//	"read a/x, think 10, edit b; claim board 1"
//
// Commas part steps, and semicolons tasks. Thinking is in seconds. An agent's tasks
// are of a class named for its number.
func script(t *testing.T, files string, agents ...string) trace.Trace {
	t.Helper()
	var tree, tasks strings.Builder
	for name := range strings.FieldsSeq(files) {
		fmt.Fprintf(&tree, `{"path":%q,"size":256}`+"\n", name)
	}
	for agent, text := range agents {
		for task := range strings.SplitSeq(text, ";") {
			var steps []string
			for step := range strings.SplitSeq(task, ",") {
				steps = append(steps, scriptStep(strings.Fields(step)))
			}
			fmt.Fprintf(&tasks, `{"agent":%d,"class":"%d","steps":[%s]}`+"\n", agent, agent, strings.Join(steps, ","))
		}
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"tree.jsonl": tree.String(), "tasks.jsonl": tasks.String()} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	opened, err := trace.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { opened.Close() })
	return opened
}

func scriptStep(words []string) string {
	switch words[0] {
	case "think":
		return fmt.Sprintf(`{"op":"think","ms":%se3}`, words[1])
	case "rename":
		return fmt.Sprintf(`{"op":"rename","path":%q,"to":%q}`, words[1], words[2])
	case "claim":
		return fmt.Sprintf(`{"op":"claim","path":%q,"row":%s}`, words[1], words[2])
	}
	return fmt.Sprintf(`{"op":%q,"path":%q,"size":256}`, words[0], words[1])
}
