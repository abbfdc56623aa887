package harness

import (
	"cmp"
	"encoding/json"
	"io"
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

// anyStopHook looks in the files that match these patterns.
func (l *Launch) anyStopHook(hookType *regexp.Regexp, patterns ...string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if inMount, ok := strings.CutPrefix(pattern, l.Root+"/"); ok { // on which this process must not wait
			settings, _ := exec.Command("sh", "-c", `IFS=; exec cat "$0"/$1`, l.Root, inMount).Output()
			return hasStopHook(settings, hookType)
		}
		files, _ := filepath.Glob(pattern)
		return slices.ContainsFunc(files, func(file string) bool {
			settings, _ := os.ReadFile(file)
			return hasStopHook(settings, hookType)
		})
	})
}

// configDir is where the harness keeps the user's files. A wrapper may have given it another environment than ours.
func (l *Launch) configDir(variable, name string) string {
	harness := l.process()
	return cmp.Or(harness.Getenv(variable), filepath.Join(harness.Getenv("HOME"), name))
}

// claudeIsDriven recognises how an SDK starts Claude Code.
func claudeIsDriven(args []string) bool {
	return strings.Contains(strings.ReplaceAll(strings.Join(args, " "), "=", " "), " --input-format stream-json")
}

// hasCallback reports whether the program that drives Claude Code has asked to be called at the stop.
func hasCallback(input io.Reader) bool {
	for messages := json.NewDecoder(input); ; {
		var message struct{ Request json.RawMessage }
		if messages.Decode(&message) != nil {
			return false
		} else if stopKey.Match(message.Request) {
			return true
		}
	}
}

// unawaitable reports whether Claude Code has a stop hook that runs inside it, and not as a process.
func (c *claudeRun) unawaitable() bool {
	home := c.configDir("CLAUDE_CONFIG_DIR", ".claude")
	patterns := []string{
		home + "/settings.json", home + "/remote-settings.json", "/etc/claude-code/managed-settings.json", "/etc/claude-code/managed-settings.d/*.json",
		c.Dir + "/.claude/settings.json", c.Dir + "/.claude/settings.local.json",
	}
	plugins := []string{home + "/plugins/cache/*/*/*"}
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
		case flag == "--settings" && hasStopHook([]byte(value), runsInside), flag == "--agents" && stopKey.MatchString(value) && runsInside.MatchString(value):
			return true
		case flag == "--settings" && !json.Valid([]byte(value)):
			patterns = append(patterns, file)
		case flag == "--plugin-dir" && file != c.Scratch:
			plugins = append(plugins, file)
		}
	}
	for _, dir := range plugins {
		patterns = append(patterns, dir+"/*.json", dir+"/hooks/*.json", dir+"/.claude-plugin/plugin.json")
	}
	for _, dir := range append(plugins, home, c.Dir+"/.claude") {
		for _, skill := range c.skills {
			skill = skill[strings.LastIndex(skill, ":")+1:] // without its plugin's name
			patterns = append(patterns, dir+"/skills/"+skill+"/SKILL.md", dir+"/commands/"+skill+".md")
		}
		if c.hasAgent {
			patterns = append(patterns, dir+"/agents/*.md")
		}
	}
	return slices.Contains(c.skills, "goal") || hasCallback(c.Input()) || c.anyStopHook(runsInside, patterns...)
}

// unawaitable reports whether Codex has any stop hook but ours, since it records their verdicts only once ours has ended too.
func (c *codexRun) unawaitable() bool {
	home := c.configDir("CODEX_HOME", ".codex")
	return c.anyStopHook(anyHookType,
		home+"/hooks.json", home+"/*.toml", home+"/plugins/cache/*/*/*/hooks/hooks.json", "/etc/codex/*.toml", "/etc/codex/hooks.json",
		c.Dir+"/.codex/hooks.json", c.Dir+"/.codex/config.toml")
}
