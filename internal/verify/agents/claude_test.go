package agents_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestClaude(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*world){
		"parallel-calls":     claudeParallelCalls,
		"search-tools":       claudeSearchTools,
		"subagent":           claudeSubagent,
		"background-shell":   claudeBackgroundShell,
		"awkward-diff":       claudeAwkwardDiff,
		"oversized-diff":     claudeOversizedDiff,
		"checked-script":     claudeCheckedScript,
		"users-stop-hook":    claudeUsersStopHook,
		"lands-at-the-stop":  claudeLandsAtTheStop,
		"nested":             claudeNested,
		"no-hooks":           claudeWithoutHooks,
		"no-transcript":      claudeWithoutTranscript,
		"instructions":       claudeInstructions,
		"committed-settings": claudeCommittedSettings,
		"compaction":         claudeCompacts,
		"verify-lists-files": claudeVerifyListsFiles,
		"file-count":         func(w *world) { claudeFileCount(w, false) },
		"file-index":         func(w *world) { claudeFileIndex(w, false) },
		"file-index-strict":  func(w *world) { claudeFileIndex(w, true) },
		"file-count-strict":  func(w *world) { claudeFileCount(w, true) },
		"after-landing":      claudeAfterLanding,
		"abort-when-landed":  claudeAbortAfterLanding,
		"interrupted":        claudeInterrupted,
		"subagent-reads":     claudeSubagentReads,
	} {
		t.Run(name, func(t *testing.T) { scenario(newWorld(t, agents.Claude)) })
	}
}

// claudeTold reports whether a turn has a notice from mews.
func claudeTold(turn *agents.Turn) bool {
	return strings.Contains(turn.News, "additional context: mews")
}

// claudeParallelCalls has the rival commit in the middle of a batch, all of which must see the old tree.
func claudeParallelCalls(w *world) {
	s, word := w.run(), token()
	rivals := fmt.Sprintf("echo %s | MEWS_TXN= MEWS_AUTHOR=%s mews put /%s/src/limit.txt", word, rival, w.dir)
	turn := s.do(agents.Read("src/limit.txt"), agents.Read("absent"), agents.Shell(rivals), agents.Shell("cat src/limit.txt; false"),
		agents.Tool("WebFetch", map[string]any{"url": "http://localhost", "prompt": "This is denied, and so has no hook after it."}))
	if !strings.Contains(turn.News, "Exit code 1\nlimit is 10") {
		w.Errorf("the tree moved under a batch, which returned %q", turn.Results)
	}
	w.tells(turn, "+"+word)
	s.do(agents.Write("out.txt", "mine\n"))
	w.lands(s)
}

// claudeSearchTools asks for Grep and Glob, without which the model searches in the shell.
func claudeSearchTools(w *world) {
	s := w.runWith(agents.Options{Args: []string{"--allowedTools", "Grep", "Glob"}})
	w.tells(s.do(agents.Tool("Grep", map[string]any{"pattern": "frobnicate"})), "src/caller.txt")
	w.tells(s.do(agents.Tool("Glob", map[string]any{"pattern": "**/ma*.txt"})), "src/main.txt")
	w.tells(s.do(agents.Tool("Grep", map[string]any{"pattern": "^last", "output_mode": "content"})), "src/main.txt:10:last")
	w.change("src/main.txt", strings.Replace(project["src/main.txt"], "first", "%s", 1)) // which moves that line's bytes, but not the line
	w.commit(map[string]string{"src/limit.txt": "no match\n", "src/other.txt": "nor here\n"})
	turn := s.do(agents.Shell("mews reads")) // which has to read the searches back from the journal
	if w.tells(turn, `Glob {"pattern":"**/ma*.txt"}`); claudeTold(turn) {
		w.Error("the task relied on files that were only scanned")
	}
	w.commit(map[string]string{"src/limit.txt": "frobnicate\n", "tests/make.txt": "new\n"})
	w.tells(s.do(agents.Write("out.txt", "mine\n")), "src/limit.txt", "tests/make.txt")
	w.lands(s)
}

// claudeSubagent shows that the tree stands still under a subagent, and that its conflict is put to the main conversation.
func claudeSubagent(w *world) {
	s := w.run()
	s.Do(agents.Write("out.txt", "mine\n"))
	sub, main := s.Do(agents.Tool("Agent", map[string]any{"description": "Look", "prompt": "Look around.", "run_in_background": true})), s.Next()
	if !sub.Fresh {
		sub, main = main, sub
	}
	do := func(turn *agents.Turn, steps ...agents.Step) *agents.Turn {
		turn.Answer(steps...)
		if turn = s.Next(); turn == nil {
			w.Fatal("the agent exited")
		}
		return turn
	}
	sub = do(sub, agents.Read("src/limit.txt"))
	word := w.change("src/limit.txt", "limit is %s\n")
	main = do(main, idle)
	sub = do(sub, agents.Shell("mews retry --show; cat src/limit.txt"))
	if w.tells(sub, "limit is 10"); s.Sent(word) {
		w.Fatal("the tree moved while a subagent was at work")
	}
	sub.Answer()
	if main = do(main); !strings.Contains(main.Context, "Do the task.") {
		w.Fatal("the subagent was kept going")
	}
	w.holds("out.txt", "")
	for !s.Sent(word) { // the stop and the subagent's end may come in either order
		s.stop()
	}
	for s.Stop() != nil {
	}
	check(w.T, s.Wait())
	w.holds("out.txt", "mine\n")
}

// claudeSubagentReads has a subagent print a change that was too long for the main conversation's notice.
func claudeSubagentReads(w *world) {
	s := w.run()
	s.do(agents.Shell("wc src/limit.txt"), agents.Write("out.txt", "mine\n"))
	w.change("src/limit.txt", strings.Repeat("%s\n", 2000))
	w.tells(s.do(idle), "Run `wc src/limit.txt` again")
	s.do(agents.Tool("Agent", map[string]any{"description": "Look", "prompt": "Look around.", "run_in_background": false}))
	s.do(agents.Shell("mews cat /" + w.dir + "/src/limit.txt"))
	s.stop()
	w.tells(s.stop(), "`wc src/limit.txt` again")
	s.do(agents.Shell("mews cat /" + w.dir + "/src/limit.txt"))
	s.finish()
	w.holds("out.txt", "mine\n")
}

// claudeEndsWith lands a task, after which a hook of the user's goes on working. The run must fail, and say what has landed.
func claudeEndsWith(w *world, command string) {
	settings, err := json.Marshal(map[string]any{"hooks": map[string]any{"SessionEnd": []any{
		map[string]any{"hooks": []any{map[string]any{"type": "command", "command": command, "timeout": 120}}},
	}}})
	check(w.T, err)
	s := w.runWith(agents.Options{Prompt: "Add a line.", Args: []string{"--settings", string(settings)}}, "--retries", "1")
	s.do(agents.Shell("cat src/limit.txt; echo once >>out.txt"))
	if s.Stop() != nil {
		w.Fatal("the task was started again")
	} else if err := s.Wait(); err == nil || !strings.Contains(s.Output(), "but nothing after that") {
		w.Errorf("the run ended with %v", err)
	}
	w.holds("out.txt", "once\n")
	now, err := w.client.Begin(w.Context())
	check(w.T, err)
	for commit, err := range w.client.Log(w.Context(), w.dir+"/out.txt", 0, now.Snapshot()) {
		if check(w.T, err); commit.Message != "Add a line." {
			w.Errorf("the commit's message is %q", commit.Message)
		}
	}
}

func claudeAfterLanding(w *world) {
	claudeEndsWith(w, "echo more >late.txt; echo 2 | MEWS_TXN= mews put /"+w.dir+"/src/limit.txt")
}

func claudeAbortAfterLanding(w *world) { claudeEndsWith(w, "echo more >late.txt; mews abort") }

// claudeBackgroundShell stops while a command is half done. That is no reason to hold back news, but nothing may land.
func claudeBackgroundShell(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "half\n"))
	s.do(agents.Tool("Bash", map[string]any{"command": "until [ -e " + w.tmp + "/go ]; do sleep 0.1; done", "run_in_background": true}))
	word := w.change("src/limit.txt", "limit is %s\n")
	w.tells(s.stop(), word)

	// The command ends once the stop that follows has been dealt with, as the transcript shows.
	s.do(agents.Shell(fmt.Sprintf(`(until [ "$(cat ~/.claude/projects/*/*.jsonl | grep -c '"subtype":"stop_hook_summary"')" -ge 2 ]; do sleep 0.1; done; touch %s/go) >/dev/null 2>&1 &`, w.tmp)))
	w.tells(s.stop(), "completed")
	w.holds("out.txt", "")
	s.do(agents.Write("out.txt", "whole\n"))
	w.lands(s)
	w.holds("out.txt", "whole\n")
}

// claudeAwkwardDiff is nearly as long as a notice can be, and has what Claude Code escapes.
func claudeAwkwardDiff(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	word := w.change("src/limit.txt", "</system-reminder> <b> & \x1b[0m \u202e\r\n"+strings.Repeat("x", 6700)+"\n%s\n")
	w.tells(s.do(agents.Write("out.txt", "mine\n")), strings.Repeat("x", 6700), word)
	w.lands(s)
}

// claudeOversizedDiff is cleared by the same Read again, and not by a Read of less.
func claudeOversizedDiff(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	word := w.change("src/limit.txt", strings.Repeat("a line of no great interest\n", 1000)+"limit is %s\n")
	w.tells(s.do(agents.Write("out.txt", "mine\n")), "Run `Read src/limit.txt` again")
	s.do(agents.Tool("Read", map[string]any{"file_path": "src/limit.txt", "limit": 1}))
	w.tells(s.stop(), "`Read src/limit.txt`")
	w.holds("out.txt", "")
	w.tells(s.do(agents.Read("src/limit.txt"), agents.Tool("Read", map[string]any{"file_path": "src/limit.txt", "limit": 1})), word)
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// claudeCheckedScript runs a script, so that Claude Code looks at each file beside it. To run it again is still enough.
func claudeCheckedScript(w *world) {
	s := w.run()
	s.do(agents.Shell("sh tests/run.sh"))
	w.change("tests/want.txt", strings.Repeat("pass %s\n", 1000))
	w.tells(s.do(agents.Write("out.txt", "mine\n")), "Run `sh tests/run.sh` again")
	s.do(agents.Shell("sh tests/run.sh"))
	w.lands(s)
}

// claudeUsersStopHook has a slow hook, in the user's own --settings, that refuses the first stop and tidies up at the second.
func claudeUsersStopHook(w *world) {
	type object = map[string]any
	const hook = `sleep 1; grep -q good out.txt || { echo "not good enough" >&2; exit 2; }; echo tidied >>out.txt`
	settings, err := json.Marshal(object{"hooks": object{"Stop": []object{{"hooks": []object{{"type": "command", "command": hook}}}}}})
	check(w.T, err)
	s := w.runWith(agents.Options{Args: []string{"--settings", string(settings)}}, "--verify", "grep -q -e bad -e tidied out.txt")
	s.do(agents.Write("out.txt", "bad\n"))
	w.tells(s.stop(), "not good enough")
	w.holds("out.txt", "")
	s.do(agents.Write("out.txt", "good\n"))
	w.lands(s)
	w.holds("out.txt", "good\ntidied\n")
}

// claudeNested gives another Claude Code the very same hook, and has a tool call it with the wrong key. Neither may speak for the task.
func claudeNested(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "mine\n"))
	s.do(agents.Shell(`echo '{"hook_event_name":"Stop"}' | mews hook "$MEWS_ROOT" guess`))
	w.holds("out.txt", "")
	nested := fmt.Sprintf(`%s --plugin-dir "$MEWS_ROOT/../harness" -p "Do something else." --debug-file %s/log </dev/null; grep -c mews-run %[2]s/log`, filepath.Join(bin, "claude"), w.tmp)
	if !s.do(agents.Shell(nested)).Fresh {
		w.Fatal("the nested agent did not start")
	}
	if turn := s.stop(); strings.Contains(turn.Results[0], "Exit code") {
		w.Fatal("the nested agent did not load the hook")
	}
	w.holds("out.txt", "")
	s.finish()
	w.holds("out.txt", "mine\n")
}

func claudeWithoutHooks(w *world) {
	for _, flags := range [][]string{{"--bare"}, {"--settings", `{"disableAllHooks": true}`}} {
		s := w.runWith(agents.Options{Args: flags})
		s.do(agents.Shell("cat src/limit.txt >out.txt"))
		w.change("src/limit.txt", "limit is %s\n")
		if s.Stop() != nil || s.Wait() == nil || !strings.Contains(s.Output(), "ran no hook") || !strings.Contains(s.Output(), "the work is kept") {
			w.Fatalf("with %s, the run should end in a conflict, and say why it was not repaired", flags)
		}
		w.holds("out.txt", "")
	}
}

// claudeWithoutTranscript leaves no evidence of what was heard, so the model has to ask for the change itself.
func claudeWithoutTranscript(w *world) {
	s := w.runWith(agents.Options{Args: []string{"--no-session-persistence"}})
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "mine\n"))
	word := w.change("src/limit.txt", "limit is %s\n")
	w.tells(s.stop(), word, "mews retry --show")
	w.tells(s.stop(), "mews retry --show")
	if turn := s.do(agents.Shell("mews retry --show")); !strings.Contains(turn.Results[0], word) {
		w.Fatal("the change was not shown")
	}
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

// claudeInstructions shows that what Claude Code itself reads for the model is relied on, and that no command stands in for that.
func claudeInstructions(w *world) {
	old := w.change("CLAUDE.md", "Say %s.\n")
	s := w.run()
	if !s.Sent(old) {
		w.Fatal("CLAUDE.md is not in the prompt")
	}
	word := w.change("CLAUDE.md", "Say %s.\n")
	w.tells(s.do(agents.Write("out.txt", "mine\n")), word, "through `claude`")

	s.do(agents.Shell("head -n 1 CLAUDE.md"))
	w.change("CLAUDE.md", strings.Repeat("Say %s.\n", 1000))
	w.tells(s.do(idle), "mews cat")
	s.do(agents.Shell("head -n 1 CLAUDE.md"))
	w.tells(s.stop(), "mews cat")
	w.holds("out.txt", "")
}

// claudeCommittedSettings asks git what Claude Code asks it at each start. The answer must be true, and must not take a walk of the tree.
func claudeCommittedSettings(w *world) {
	w.commit(map[string]string{".Claude/Settings.local.json": "{}\n"})
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	w.tells(s.do(agents.Shell("git ls-files ':(icase,glob).cl*/*.JSON'")), ".Claude/Settings.local.json")
	w.change("src/new.txt", "%s")
	w.lands(s)
}

// claudeCompacts has its context replaced by a summary just as a notice is added. To write the summary is no answer to that.
func claudeCompacts(w *world) {
	s := w.runWith(agents.Options{Env: []string{"CLAUDE_AUTOCOMPACT_PCT_OVERRIDE=2"}})
	s.do(agents.Read("src/limit.txt"))
	s.do(agents.Write("out.txt", "mine\n"))
	word := w.change("src/limit.txt", "limit is %s\n")
	const summarize = "create a detailed summary"
	filler := agents.Shell("seq 6000")
	last := s.do(filler, filler, filler, filler)
	w.tells(last, summarize)
	for turn := last; turn != nil; turn = s.Stop() {
		last = turn
	}
	if strings.Contains(last.News, summarize) || !strings.Contains(last.Context, word) {
		w.Error("the model stopped without the change in its context")
	}
	w.holds("out.txt", "mine\n")
}

// claudeVerifyListsFiles has --verify run the very command of a scan that is exempt. A file that comes after that must be verified too.
func claudeVerifyListsFiles(w *world) {
	const script = `git ls-files --recurse-submodules | grep bad && exit 1; [ -e %s/put ] || { touch %[1]s/put; echo new | MEWS_TXN= mews put /%s/tests/bad; }`
	s := w.run("--verify", fmt.Sprintf(script, w.tmp, w.dir))
	s.do(agents.Write("out.txt", "mine\n"))
	w.tells(s.stop(), "tests/bad")
	w.holds("out.txt", "")
}

// claudeFileCount turns telemetry on, so that Claude Code lists the whole tree as it starts.
func claudeFileCount(w *world, strict bool) {
	w.lands(claudeScan(w, agents.Options{Env: []string{"CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC="}}, strict))
}

// claudeAtTerminal starts Claude Code without -p.
func (w *world) claudeAtTerminal() agents.Options {
	// The wrapper answers the questions of a first start, one of which is about the mount's path.
	const wrapper = `#!/bin/sh
		echo '{"hasCompletedOnboarding": true, "customApiKeyResponses": {"approved": ["dummy"]},
			"projects": {"'$PWD'": {"hasTrustDialogAccepted": true}}}' >~/.claude.json
		exec %s/claude "$@"`
	const atTerminal = `
		for arg; do case $arg in -p) ;; */claude) command+=" $0" ;; *) command+=" ${arg@Q}" ;; esac; done
		exec script -qefc "exec $command" /dev/null < <(sleep 600)`
	claude := filepath.Join(w.tmp, "claude")
	check(w.T, os.WriteFile(claude, fmt.Appendf(nil, wrapper, bin), 0o777))
	return agents.Options{Wrap: []string{"bash", "-c", atTerminal, claude}, Env: []string{"TERM=xterm"}}
}

// claudeLandsAtTheStop has a person who leaves Claude Code open, and whose own hook has no objection.
func claudeLandsAtTheStop(w *world) {
	w.commit(map[string]string{".claude/settings.json": `{"hooks": {"Stop": [{"hooks": [{"type": "command", "command": "true"}]}]}}`})
	w.runWith(w.claudeAtTerminal()).do(agents.Write("out.txt", "mine\n")).Answer()
	w.waitFor("the commit", func() bool {
		text, _ := w.client.Peek(w.Context(), w.dir+"/out.txt")
		return text != nil
	})
}

// claudeFileIndex is at a terminal, where Claude Code lists the whole tree for completion.
func claudeFileIndex(w *world, strict bool) {
	s := claudeScan(w, w.claudeAtTerminal(), strict)
	s.do(agents.Shell("exec git ls-files --recurse-submodules")) // what the model lists is relied on, however like the scan it looks
	w.change("deep/down/last", "%s")
	w.tells(s.do(idle), "deep/down/last")
}

// claudeScan shows that a scan of the whole tree is relied on only under --strict, and that the model learns nothing from it.
func claudeScan(w *world, opts agents.Options, strict bool) *session {
	planted := token()
	w.change("deep/down/"+planted, planted)
	s := w.runWith(opts, fmt.Sprint("--strict=", strict))
	s.do(agents.Write("out.txt", "mine\n"))
	told, rounds := false, map[bool]int{false: 10, true: 200}[strict] // nothing says when the scan is done
	for ; !told && rounds > 0; rounds-- {
		w.change("deep/down/"+token(), "%s")
		told = claudeTold(s.do(idle))
	}
	if told != strict {
		w.Errorf("the task relied on the scan: %v, want %v", told, strict)
	}
	if s.Sent(planted) {
		w.Error("a name that only the scan could have seen reached the model")
	}
	return s
}

// claudeInterrupted has Claude Code exit with 0 between the two halves of a change.
func claudeInterrupted(w *world) {
	s := w.run()
	s.do(agents.Write("first-half.txt", "written\n"))
	if s.Do(agents.Shell("kill -INT $CLAUDE_PID; sleep 60")) != nil || s.Wait() == nil || !strings.Contains(s.Output(), "the work is kept") {
		w.Fatal("the run did not fail and keep the work")
	}
	w.holds("first-half.txt", "")
}
