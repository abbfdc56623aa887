package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The scenarios of internal/verify/agents drive the real Codex. These are orders of events that they cannot force.
func TestWhenCodexHasHeard(t *testing.T) {
	item := func(number, sampled int, payload string) string {
		return fmt.Sprintf(`{"type":"response_item","payload":{%s},"metadata":{"history_sequence":%d,"sampled_through_sequence":%d}}`, payload, number, sampled)
	}
	call := func(number, sampled int) string { return item(number, sampled, `"type":"custom_tool_call"`) }
	notice := item(3, 1, `"type":"message","role":"developer","content":[{"text":"news"}]`)
	session := func(status string) string {
		return `{"type":"world_state","payload":{"state":{"command_sessions":{"sessions":{"7":{"status":"` + status + `"}}}}}}`
	}
	yielded := item(4, 1, `"type":"custom_tool_call_output","output":"Script running with cell ID 1\nWall time"`)
	wait := item(5, 4, `"type":"function_call","name":"wait","call_id":"w","arguments":"{\"cell_id\":\"1\"}"`)
	waited := item(6, 4, `"type":"function_call_output","call_id":"w","output":[{"text":"Script completed\n"}]`)

	for name, c := range map[string]struct {
		lines []string
		heard bool
	}{
		"the model answers again":                 {[]string{notice, call(4, 3)}, true},
		"the rest of the same answer comes late":  {[]string{notice, call(4, 1)}, false},
		"the request was made before it was told": {[]string{notice, call(4, 2)}, false},
		"a summary has taken its place":           {[]string{notice, `{"type":"compacted"}`, call(4, 3)}, false},
		"an earlier command still runs":           {[]string{notice, session("Running"), call(4, 3)}, false},
		"that command has ended":                  {[]string{notice, session("Running"), call(4, 3), session("Exited"), call(5, 4)}, true},
		"an earlier script still runs":            {[]string{notice, yielded, wait}, false},
		"that script has ended":                   {[]string{notice, yielded, wait, waited, call(7, 6)}, true},
		"the items have no numbers":               {[]string{strings.ReplaceAll(notice, "history_sequence", "x"), call(4, 3)}, false},
	} {
		r, heard := newRollout(), false
		for _, line := range slices.Insert(c.lines, 0, call(2, 1)) {
			heard = slices.Contains(r.read([]byte(line)).heard, "news") || heard
		}
		if heard != c.heard {
			t.Errorf("when %s: heard is %v", name, heard)
		}
	}
}

func TestFlagsThatLeaveCodexWithoutRepair(t *testing.T) {
	for args, refused := range map[string]bool{
		"exec|--ephemeral|x":                true,
		"-c|hooks.Stop=[]|exec|x":           true,
		"exec|--config=hooks={}|x":          true,
		"exec|-c|model=a|x":                 false,
		"exec|hooks.go should have x=1":     false,
		"exec|--|--ephemeral is not a flag": false,
	} {
		if err := checkCodexFlags(strings.Split(args, "|")); (err != nil) != refused {
			t.Errorf("%s: %v", args, err)
		}
	}
}

func TestOnlyAPlainScriptMakesOneCall(t *testing.T) {
	for script, want := range map[string]bool{
		`text(await tools.exec_command({cmd: "for f in *; do tools; done"})) // tools`: true,
		"await tools.apply_patch(`for (a) => tools.b()`)":                              true,
		`await tools.a(); await tools.b()`:                                             false,
		`for (const cmd of all) await tools.exec_command({cmd})`:                       false,
		`await Promise.all(all.map((cmd) => tools.exec_command({cmd})))`:               false,
		`const {exec_command: run} = tools; await run(); await run()`:                  false,
		"await tools.a(`${await tools.b()}`)":                                          false,
	} {
		if makesOneCall(script) != want {
			t.Errorf("%s: want %v", script, want)
		}
	}
}

func TestATurnThatIsInterruptedHasNotFinished(t *testing.T) {
	const started, said = `{"payload": {"type": "task_started"}}`, `{"type": "response_item", "payload": {"type": "message", "role": "assistant"}}`
	for end, want := range map[string]bool{
		`{"payload": {"type": "task_complete"}}`:                              true,
		`{"payload": {"type": "task_complete", "error": {"message": "No."}}}`: false,
		`{"payload": {"type": "turn_aborted"}}`:                               false,
		started:                                                               false,
	} {
		r := newRollout()
		for _, line := range []string{started, said, end} {
			r.read([]byte(line))
		}
		if got := r.ended && r.lastFinished; got != want {
			t.Errorf("after %s, finished is %v", end, got)
		}
	}
}

func TestTheTurnOfAGoalCountsOnceTheModelAnswers(t *testing.T) {
	lines := map[string]string{
		"prompt":    `{"payload": {"type": "task_started"}}`,
		"goal":      `{"payload": {"type": "task_started", "turn_attribution": {"turn_trigger": "goal"}}}`,
		"message":   `{"type": "response_item", "payload": {"type": "message", "role": "assistant"}}`,
		"call":      `{"type": "response_item", "payload": {"type": "function_call"}}`,
		"end":       `{"payload": {"type": "task_complete"}}`,
		"error":     `{"payload": {"type": "task_complete", "error": {"message": "No."}}}`,
		"interrupt": `{"payload": {"type": "turn_aborted"}}`,
	}
	for events, want := range map[string]bool{
		"prompt message end goal":                  true,
		"prompt message end goal interrupt":        true,
		"prompt message end goal call interrupt":   false,
		"prompt message end goal error":            false,
		"prompt message end goal interrupt prompt": false,
		"prompt message end prompt interrupt":      false,
		"prompt call interrupt goal interrupt":     false,
	} {
		r := newRollout()
		for event := range strings.FieldsSeq(events) {
			r.read([]byte(lines[event]))
		}
		if r.finished(true) != want || r.finished(false) {
			t.Errorf("%s: finished is %v after a stop, and %v without", events, r.finished(true), r.finished(false))
		}
	}
}

func TestCodexsStopHooksAreFoundAboveItsDirectoryAndInAPlugin(t *testing.T) {
	for name, text := range map[string]string{
		"tree/repo/.codex/hooks.json":                          `{"hooks": {"Stop": [{"hooks": [{"type": "command", "command": "false"}]}]}}`,
		".codex/plugins/cache/a/b/1/.codex-plugin/plugin.json": `{"name": "b", "hooks": "./deep/down.json"}`,
	} {
		t.Chdir(t.TempDir()) // which is the home of a harness that has no process
		root, _ := filepath.Abs("tree")
		c := &codexRun{Launch: &Launch{Root: root, Dir: root + "/repo/sub"}}
		if c.unawaitable() {
			t.Error("a hook is found where there is none")
		}
		if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, []byte(text), 0o666)); err != nil || !c.unawaitable() {
			t.Errorf("the hook in %s is missed (%v)", name, err)
		}
	}
}

func TestASubagentThatBeganOnAnotherDayIsFound(t *testing.T) {
	sessions := t.TempDir()
	c := &codexRun{path: filepath.Join(sessions, "2026/12/31/rollout-parent.jsonl")}
	for agent, day := range map[string]string{"first": "2026/12/31", "second": "2027/01/01"} {
		want := filepath.Join(sessions, day, "rollout-"+agent+".jsonl")
		if err := errors.Join(os.MkdirAll(filepath.Dir(want), 0o777), os.WriteFile(want, nil, 0o666)); err != nil {
			t.Fatal(err)
		}
		if got := c.findRollout(agent); got != want {
			t.Errorf("want %s, and got %q", want, got)
		}
	}
}
