package harness

import (
	"cmp"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The user's own stop hooks run alongside ours, and one may yet keep the model going. Where its verdict cannot be awaited,
// the work is only checked at the stop, and committed at the exit or the next prompt. A conflict that comes in between
// can no longer be put to the model, so this is done only for a user who has such a hook.

var (
	stopKey     = regexp.MustCompile(`\bStop\b["']?\s*[:=\].]`)
	runsInside  = regexp.MustCompile(`\btype["']?\s*:\s*["']?(http|agent|prompt|mcp_tool)\b`)
	anyHookType = regexp.MustCompile(`\btype["']?\s*[:=]`)
)

// hasStopHook reports whether settings have a stop hook of some type. If they are not JSON, it may take another hook for one.
func hasStopHook(settings []byte, hookType *regexp.Regexp) bool {
	var parsed struct {
		Hooks struct{ Stop json.RawMessage }
	}
	if json.Unmarshal(settings, &parsed) == nil {
		return hookType.Match(parsed.Hooks.Stop)
	}
	return stopKey.Match(settings) && hookType.Match(settings)
}

// anyStopHook looks in the files that match these patterns, and in the files of these names in the mount.
func (l *Launch) anyStopHook(hookType *regexp.Regexp, patterns, inMount []string) bool {
	for _, pattern := range patterns {
		if strings.HasPrefix(pattern, l.Root+"/") {
			inMount = append(inMount, pattern)
			continue
		}
		files, _ := filepath.Glob(pattern)
		for _, file := range files {
			if settings, _ := os.ReadFile(file); hasStopHook(settings, hookType) {
				return true
			}
		}
	}
	return slices.ContainsFunc(inMount, func(file string) bool {
		settings, _ := exec.Command("cat", file).Output() // since this process must not wait on its own mount
		return hasStopHook(settings, hookType)
	})
}

// configDir is where the harness keeps the user's files. A wrapper may have given it another environment than ours.
func (l *Launch) configDir(variable, name string) string {
	harness := l.process()
	return cmp.Or(harness.Getenv(variable), filepath.Join(harness.Getenv("HOME"), name))
}

// unawaitable reports whether Claude Code has a stop hook that runs inside it, and not as a process.
func (c *claudeRun) unawaitable() bool {
	home := c.configDir("CLAUDE_CONFIG_DIR", ".claude")
	patterns := []string{
		home + "/settings.json", home + "/remote-settings.json", "/etc/claude-code/managed-settings.json", "/etc/claude-code/managed-settings.d/*.json",
		home + "/plugins/cache/*/*/*/hooks/hooks.json", home + "/plugins/cache/*/*/*/.claude-plugin/plugin.json",
	}
	inMount := []string{c.Dir + "/.claude/settings.json", c.Dir + "/.claude/settings.local.json"}
	for _, skill := range c.skills {
		patterns, inMount = append(patterns, home+"/skills/"+skill+"/SKILL.md"), append(inMount, c.Dir+"/.claude/skills/"+skill+"/SKILL.md")
	}
	for i, arg := range c.Args {
		flag, value, joined := strings.Cut(arg, "=")
		if !joined && i+1 < len(c.Args) {
			value = c.Args[i+1]
		}
		file := value
		if !filepath.IsAbs(file) {
			file = filepath.Join(c.Dir, file)
		}
		switch {
		case flag == "--settings" && hasStopHook([]byte(value), runsInside):
			return true
		case flag == "--settings" && !json.Valid([]byte(value)):
			patterns = append(patterns, file)
		case flag == "--plugin-dir":
			patterns = append(patterns, file+"/hooks/hooks.json", file+"/.claude-plugin/plugin.json")
		}
	}
	return slices.Contains(c.skills, "goal") || c.anyStopHook(runsInside, patterns, inMount)
}

// unawaitable reports whether Codex has any stop hook but ours, since it records their verdicts only once ours has ended too.
func (c *codexRun) unawaitable() bool {
	home := c.configDir("CODEX_HOME", ".codex")
	return c.anyStopHook(anyHookType, []string{
		home + "/hooks.json", home + "/*.toml", home + "/plugins/cache/*/*/*/hooks/hooks.json", "/etc/codex/*.toml", "/etc/codex/hooks.json",
	}, []string{c.Dir + "/.codex/hooks.json", c.Dir + "/.codex/config.toml"})
}
