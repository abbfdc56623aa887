package harness

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// codex is OpenAI's Codex. It crawls nothing unasked, so it has no scans to exempt.
var codex = &Harness{Name: "codex", Tested: []string{"0.177.4"}, Attach: attachCodex}

// codexRoom is what a stop hook may say. Codex cuts the middle out of more than 2,500 tokens, at four bytes each.
const codexRoom = 9_500

// codexEvents are the events that are hooked, each with the name that it has in a hook's identity.
var codexEvents = [][2]string{
	{"UserPromptSubmit", "user_prompt_submit"},
	{"PreToolUse", "pre_tool_use"},
	{"PostToolUse", "post_tool_use"},
	{"SubagentStart", "subagent_start"},
	{"SubagentStop", "subagent_stop"},
	{"Stop", "stop"},
}

// attachCodex adds the hooks as a layer of configuration on the command line. Codex runs the hooks of every
// layer, but only those whose hash the user has approved. So the same layer approves these, and no others.
func attachCodex(l *Launch) (Hooks, error) {
	if err := checkCodexFlags(l.Args[l.words:]); err != nil {
		return nil, err
	}
	command, timeout := codexString(l.HookCommand()), int(HookTimeout/time.Second)
	var flags, approvals []string
	for _, event := range codexEvents {
		flags = append(flags, "-c", fmt.Sprintf(`hooks.%s=[{hooks=[{type="command",command=%s,timeout=%d}]}]`, event[0], command, timeout))
		identity := fmt.Sprintf(`{"event_name":%q,"hooks":[{"async":false,"command":%s,"timeout":%d,"type":"command"}]}`, event[1], command, timeout)
		approvals = append(approvals, fmt.Sprintf(`"/<session-flags>/config.toml:%s:0:0"={trusted_hash="sha256:%x"}`, event[1], sha256.Sum256([]byte(identity))))
	}
	flags = append(flags, "-c", "hooks.state={"+strings.Join(approvals, ",")+"}")
	if args := l.Args[l.words:]; (slices.Contains(args, "resume") || slices.Contains(args, "fork")) && !slices.ContainsFunc(args, namesCodexDir) {
		flags = append(flags, "-C", l.Dir) // or it goes back to where the conversation began, which may now be another task's mount
	}
	l.addFlags(flags...)
	c := &codexRun{Launch: l, transcript: Transcript{Root: l.Root}, rollout: newRollout(), subagents: subagents{}, results: results{}, children: map[string]*codexChild{}}
	l.Finished = c.finished
	return c.handle, nil
}

func namesCodexDir(arg string) bool {
	return strings.HasPrefix(arg, "-C") || strings.HasPrefix(arg, "--cd")
}

// checkCodexFlags refuses those under which no conflict could ever be repaired.
func checkCodexFlags(args []string) error {
	for _, arg := range args {
		setting := strings.TrimPrefix(strings.TrimPrefix(arg, "--config="), "-c")
		key, _, isSetting := strings.Cut(setting, "=")
		switch {
		case arg == "--":
			return nil
		case arg == "--ephemeral":
			return fmt.Errorf("with %s, codex keeps no record of what its model has been told; leave that out, or run it with --harness none", arg)
		case isSetting && !strings.Contains(key, " ") && (key == "hooks" || strings.HasPrefix(key, "hooks.")):
			return fmt.Errorf("setting %s on codex's command line would replace the hooks of mews; put yours in its config.toml, or run it with --harness none", key)
		}
	}
	return nil
}

// codexString quotes s so that it is both TOML, and the JSON that Codex hashes.
func codexString(s string) string {
	var quoted strings.Builder
	e := json.NewEncoder(&quoted)
	e.SetEscapeHTML(false)
	_ = e.Encode(s) // every string can be encoded
	return strings.TrimSpace(quoted.String())
}
