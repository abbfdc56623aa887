package harness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The user's own stop hooks run alongside ours, and one may yet keep the model going. Where its verdict cannot be awaited,
// the work is only checked at the stop, and committed at the exit or the next prompt. A conflict that comes in between
// can no longer be put to the model, so this is done only for a user who may have such a hook.

// A stopHookLog follows Claude Code's debug log, which is its only account of the hooks that it is running, wherever they
// were defined. For each event that says how many hooks it has started, and then names each that is a process as it ends.
type stopHookLog struct {
	Transcript
	file, key string
	event     string // whose hooks are being looked up
	running   int    // of the latest stop, ours among them; 0 if that is not known
}

var (
	hooksSought  = regexp.MustCompile(`^\S+ \[VERBOSE\] Getting matching hook commands for (\w+) `)
	hooksStarted = regexp.MustCompile(`^\S+ \[VERBOSE\] Matched (\d+) unique hooks `)
	stopHookEnds = regexp.MustCompile(`^\S+ \[DEBUG\] "?Hooks: Stop \[`)
)

// attach asks for the log, unless the user has asked for it elsewhere. Then no stop is known to be accepted.
func (s *stopHookLog) attach(l *Launch) {
	s.file, s.key = filepath.Join(l.Scratch, "debug.log"), l.key
	if !slices.ContainsFunc(l.Args[l.words:], func(arg string) bool { return arg == "-d" || strings.HasPrefix(arg, "--debug") }) {
		l.addFlags("--debug-file", s.file)
		l.Env = append(l.Env, "CLAUDE_CODE_DEBUG_LOG_LEVEL=verbose")
	}
}

// await is called by our own stop hook, and reports whether that is the only one still running.
func (s *stopHookLog) await(ctx context.Context) bool {
	const longest = 5 * time.Second // for Claude Code to notice that a process has ended
	s.running = 0
	poll(ctx, longest, func() bool { return s.Read(s.file, s.note) != nil || s.running == 1 })
	return s.running == 1
}

func (s *stopHookLog) note(line []byte) {
	if m := hooksSought.FindSubmatch(line); m != nil {
		if s.event = string(m[1]); s.event == "Stop" {
			s.running = 0
		}
	} else if m := hooksStarted.FindSubmatch(line); m != nil && s.event == "Stop" {
		s.running, _ = strconv.Atoi(string(m[1]))
		s.event = ""
	} else if stopHookEnds.Match(line) && bytes.Contains(line, []byte(s.key)) { // so that stop was an earlier one
		s.running = 0
	} else if stopHookEnds.Match(line) {
		s.running--
	}
}

var (
	stopKey  = regexp.MustCompile(`\bStop\b["']?\s*[:=\].]`)
	hookType = regexp.MustCompile(`\btype["']?\s*[:=]`)
)

// hasStopHook reports whether settings have a stop hook. If they are not JSON, it may take another hook for one.
func hasStopHook(settings []byte) bool {
	var parsed struct {
		Hooks struct{ Stop json.RawMessage }
	}
	if json.Unmarshal(settings, &parsed) == nil {
		return hookType.Match(parsed.Hooks.Stop)
	}
	return stopKey.Match(settings) && hookType.Match(settings)
}

// anyStopHook looks in the files that match these patterns.
func (l *Launch) anyStopHook(patterns ...string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		if inMount, ok := strings.CutPrefix(pattern, l.Root+"/"); ok { // on which this process must not wait
			settings, _ := exec.Command("sh", "-c", `IFS=; exec cat "$0"/$1`, l.Root, inMount).Output()
			return hasStopHook(settings)
		}
		files, _ := filepath.Glob(pattern)
		return slices.ContainsFunc(files, func(file string) bool {
			settings, _ := os.ReadFile(file)
			return hasStopHook(settings)
		})
	})
}

// configDir is where the harness keeps the user's files. A wrapper may have given it another environment than ours.
func (l *Launch) configDir(variable, name string) string {
	harness := l.process()
	return cmp.Or(harness.Getenv(variable), filepath.Join(harness.Getenv("HOME"), name))
}

// unawaitable reports whether Codex has any stop hook but ours, since it records their verdicts only once ours has ended too.
func (c *codexRun) unawaitable() bool {
	home := c.configDir("CODEX_HOME", ".codex")
	patterns := []string{home + "/hooks.json", home + "/*.toml", home + "/plugins/cache/*/*/*/hooks/hooks.json", "/etc/codex/*.toml", "/etc/codex/hooks.json"}
	for dir := c.Dir; strings.HasPrefix(dir, c.Root); dir = filepath.Dir(dir) {
		patterns = append(patterns, dir+"/.codex/hooks.json", dir+"/.codex/config.toml")
	}
	manifests, _ := filepath.Glob(home + "/plugins/cache/*/*/*/.*-plugin/plugin.json")
	return c.anyStopHook(patterns...) || slices.ContainsFunc(manifests, func(file string) bool {
		manifest, _ := os.ReadFile(file)
		return bytes.Contains(manifest, []byte(`"hooks"`)) // which may be in any file that it names
	})
}
