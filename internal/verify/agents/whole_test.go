package agents_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestProgramsLeftRunning(t *testing.T) {
	each(t, agents.All, map[string]func(*world){"halfway": jobIsHalfway, "yet-to-write": jobHasYetToWrite, "idle-server": idleServer, "nothing-to-do": nothingToDo})
}

// leave starts a command that outlives its call.
func (w *world) leave(s *session, command string) {
	if w.cli == agents.Codex { // whose sandbox would end with the call
		s.begin(command)
	} else {
		s.do(agents.Shell("(" + command + ") >/dev/null 2>&1 </dev/null &"))
	}
}

func until(file string) string { return "until [ -e " + file + " ]; do sleep 0.1; done" }

func (w *world) open(gate string) { check(w.T, agents.WriteFiles(w.tmp, map[string]string{gate: ""})) }

func jobIsHalfway(w *world) {
	s := w.run()
	w.leave(s, "echo new >a.txt; "+until(w.tmp+"/go")+"; echo new >b.txt")
	s.do(agents.Shell(until("a.txt")))
	w.tells(s.stop(), "has not landed", "process ")
	w.holds("a.txt", "")
	w.open("go")
	s.do(agents.Shell(until("b.txt")))
	w.lands(s)
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func jobHasYetToWrite(w *world) {
	s := w.run()
	w.leave(s, until(w.tmp+"/later")+"; echo new >b.txt")
	s.do(agents.Shell("echo new >a.txt"))
	w.tells(s.stop(), "has not landed", "process ")
	w.holds("a.txt", "")
	w.open("later")
	s.do(agents.Shell(until("b.txt")))
	w.lands(s)
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func nothingToDo(w *world) {
	s := w.run()
	w.leave(s, "sleep 120")
	s.do(agents.Shell("echo mine >out.txt"))
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

func idleServer(w *world) {
	w.keepBusy()
	s := w.run()
	serve := `net.createServer().listen("%[1]s/socket")`
	if w.cli == agents.Codex { // whose sandbox lets nothing listen
		serve = `fs.watch(".")`
	}
	w.leave(s, fmt.Sprintf(`echo started >server.log; node -e '`+serve+`; fs.writeFileSync("%[1]s/ready", "")
		setInterval(() => fs.existsSync("%[1]s/go") && process.exit(), 500)' | cat`, w.tmp))
	defer w.open("go")
	s.do(agents.Shell(until(w.tmp+"/ready") + "; echo mine >out.txt"))
	w.lands(s)
	w.holds("out.txt", "mine\n")
}

func TestClaudeLandsOnlyWholeWork(t *testing.T) {
	each(t, []*agents.CLI{agents.Claude}, map[string]func(*world){
		"subagent-given-up": claudeGivesUpOnSubagent,
		"skill-fails":       claudeSkillFails,
		"no-hooks":          claudeInterruptedWithoutHooks,
		"fenced-command":    claudeFencedCommand,
		"fenced-put":        claudeFencedPut,
		"background-rerun":  claudeRerunsInTheBackground,
		"http-stop-hook":    claudeHTTPStopHook,
		"structured-output": claudeStructuredOutput,
	})
}

// delegate starts a subagent that runs beside the main conversation, and returns the next turn of each.
func (s *session) delegate(step agents.Step) (sub, main *agents.Turn) {
	if sub, main = s.do(step), s.Next(); main.Fresh {
		return main, sub
	}
	return sub, main
}

func claudeGivesUpOnSubagent(w *world) {
	s := w.runWith(agents.Options{Env: []string{"CLAUDE_CODE_PRINT_BG_WAIT_CEILING_MS=1000"}})
	sub, main := s.delegate(agents.Tool("Agent", map[string]any{"description": "Change", "prompt": "Change both.", "run_in_background": true}))
	sub.Answer(agents.Write("a.txt", "new\n"))
	s.Next()
	if main.Answer(); s.Next() != nil {
		w.Fatal("the model was asked again")
	}
	w.keeps(s, "a.txt", "new\n")
}

func claudeSkillFails(w *world) {
	w.commit(map[string]string{".claude/skills/fix/SKILL.md": "---\nname: fix\ndescription: Fix it\ncontext: fork\n---\nChange both files.\n"})
	s := w.runWith(agents.Options{Prompt: "/fix"})
	s.do(agents.Write("b.txt", "new\n"))
	w.lands(s)
	w.holds("b.txt", "new\n")

	s = w.runWith(agents.Options{Prompt: "/fix"})
	for turn := s.do(agents.Write("a.txt", "new\n")); turn != nil; turn = s.Next() {
		turn.Fail(http.StatusBadRequest)
	}
	w.keeps(s, "a.txt", "new\n")
}

func claudeInterruptedWithoutHooks(w *world) {
	w.commit(map[string]string{".claude/settings.json": `{"disableAllHooks": true}`})
	s := w.run()
	s.do(agents.Write("a.txt", "new\n"))
	s.signalAgent(syscall.SIGINT)
	s.Next()
	w.keeps(s, "a.txt", "new\n")
}

// claudeFencedCommand has a retry over a third file come between the two writes of a command, which then reports success.
func claudeFencedCommand(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	w.leave(s, fmt.Sprintf("echo new >a.txt; %s; echo new >b.txt; touch %s/ended", until(w.tmp+"/go"), w.tmp))
	s.do(agents.Shell(until("a.txt")))
	word := w.change("src/limit.txt", "%s\n")
	w.tells(s.do(idle), word)
	w.open("go")
	for _, err := os.Stat(w.tmp + "/ended"); err != nil && w.Context().Err() == nil; _, err = os.Stat(w.tmp + "/ended") {
		time.Sleep(10 * time.Millisecond)
	}
	w.tells(s.stop(), "a write to b.txt was refused")
	w.holds("a.txt", "")
	s.do(agents.Shell("echo new >b.txt"))
	w.lands(s)
	w.holds("a.txt", "new\n")
}

// lateHook is the address of a stop hook that runs inside Claude Code, and gives its verdict only once ours has verified the work.
func (w *world) lateHook() string {
	var asked atomic.Int32
	hook := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, r *http.Request) {
		for _, err := os.Stat(w.tmp + "/verified"); err != nil && r.Context().Err() == nil; _, err = os.Stat(w.tmp + "/verified") {
			time.Sleep(10 * time.Millisecond)
		}
		if reply.Header().Set("Content-Type", "application/json"); asked.Add(1) == 1 {
			fmt.Fprint(reply, `{"decision": "block", "reason": "b.txt is not done"}`)
		} else {
			fmt.Fprint(reply, "{}")
		}
	}))
	w.Cleanup(hook.Close)
	return hook.URL
}

func claudeHTTPStopHook(w *world) {
	type object = map[string]any
	settings, err := json.Marshal(object{"hooks": object{"Stop": []object{{"hooks": []object{{"type": "http", "url": w.lateHook()}}}}}})
	check(w.T, err)
	w.commit(map[string]string{".claude/settings.json": string(settings)})
	w.refusedAtFirst(w.run("--verify", "touch "+w.tmp+"/verified"))
}

// refusedAtFirst is for a user whose stop hook wants both files.
func (w *world) refusedAtFirst(s *session) {
	s.do(agents.Write("a.txt", "new\n"))
	w.tells(s.stop(), "b.txt is not done")
	w.holds("a.txt", "")
	s.do(agents.Write("b.txt", "new\n"))
	w.lands(s)
	w.holds("a.txt", "new\n")
	w.holds("b.txt", "new\n")
}

func claudeStructuredOutput(w *world) {
	s := w.runWith(agents.Options{Args: []string{"--json-schema", `{"type": "object", "properties": {"ok": {"type": "boolean"}}}`}}, "--verify", "test -e fix.txt")
	result := agents.Tool("StructuredOutput", map[string]any{"ok": true})
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "mine\n"))
	word := w.change("src/limit.txt", "%s\n")
	w.tells(s.do(result), word)
	w.tells(s.do(result), "`test -e fix.txt` fails")
	s.do(agents.Write("fix.txt", "fixed\n"))
	if s.Do(result) != nil {
		w.Fatal("the model was kept going")
	}
	check(w.T, s.Wait())
	w.holds("out.txt", "mine\n")
}

func TestCodexLandsOnlyWholeWork(t *testing.T) {
	each(t, []*agents.CLI{agents.Codex}, map[string]func(*world){
		"subagent-at-work": codexStopsBeforeSubagent,
		"subagent-fails":   codexSubagentFails,
		"stages-changes":   codexStagesChanges,
		"appends-ignored":  codexAppendsToAnIgnoredFile,
		"script":           codexScriptSeesOneTree,
		"stop-hook": func(w *world) {
			w.refusedAtFirst(w.runWith(agents.Options{StopHook: "test -e b.txt || { echo b.txt is not done >&2; exit 2; }"}))
		},
	})
}

var codexSpawn = agents.Tool("collaboration.spawn_agent", map[string]any{"task_name": "change", "message": "Change both.", "fork_turns": "none"})

func codexStopsBeforeSubagent(w *world) {
	s := w.run()
	sub, main := s.delegate(codexSpawn)
	sub.Answer(agents.Write("a.txt", "new\n"))
	s.Next()
	if main.Answer(); s.Next() == nil || !s.Sent("subagent or a call was still at work") {
		w.Fatal("the model was not told to wait")
	}
	for s.Stop() != nil {
	}
	w.keeps(s, "a.txt", "new\n")
}

func codexSubagentFails(w *world) {
	s := w.run()
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "mine\n"))
	sub, main := s.delegate(codexSpawn)
	sub.Fail(http.StatusBadRequest)
	main.Answer(agents.Tool("collaboration.wait_agent", map[string]any{}))
	s.Next()
	word := w.change("src/limit.txt", "%s\n")
	for !s.Sent(word) && s.Turns() < 20 { // its record may be a moment behind
		s.do(idle)
	}
	if s.finish(); !s.Sent(word) || !s.Sent("a subagent has ended before it had finished") {
		w.Error("the model was not told")
	}
	w.holds("out.txt", "mine\n")
}

// codexScriptSeesOneTree has the rival commit two files between the two calls of a script.
func codexScriptSeesOneTree(w *world) {
	w.commit(map[string]string{"a.txt": "old\n", "b.txt": "old\n"})
	home := w.TempDir()
	gate := filepath.Join(home, "tmp/gate")
	s := w.runWith(agents.Options{Home: home})
	both := func(between string) agents.Step {
		return agents.Tool("exec", fmt.Sprintf(`// @exec: {"yield_time_ms": 600000}
			const seen = [];
			for (const cmd of ["cat a.txt; %s", "cat b.txt"]) seen.push((await tools.exec_command({cmd, yield_time_ms: 30000})).output.trim());
			text(seen.join(" and "))`, between))
	}
	committed := make(chan error, 1)
	go func() {
		for _, err := os.Stat(gate); err != nil && w.Context().Err() == nil; _, err = os.Stat(gate) {
			time.Sleep(10 * time.Millisecond)
		}
		err := w.tryCommit(map[string]string{"a.txt": "new\n", "b.txt": "new\n"})
		_ = os.WriteFile(gate+"-open", nil, 0o666) // or the turn hangs, and the test fails
		committed <- err
	}()
	turn := s.do(both("touch " + gate + "; " + until(gate+"-open")))
	check(w.T, <-committed)
	w.tells(turn, "old and old")
	if turn = s.do(both("true")); !strings.Contains(turn.News, "+new") {
		w.Error("a model that only writes such scripts hears no news")
	}
	w.tells(turn, "new and new")
	s.do(agents.Write("out.txt", "mine\n"))
	w.lands(s)
}

// claudeFencedPut has a program from before a retry go round the mount.
func claudeFencedPut(w *world) {
	s := w.run()
	w.leave(s, fmt.Sprintf(`old=$(cat src/limit.txt); touch %s/read; %s; echo "$old" | mews put %s/src/limit.txt; touch %[1]s/ended`, w.tmp, until(w.tmp+"/go"), w.dir))
	s.do(agents.Shell(until(w.tmp + "/read")))
	word := w.change("src/limit.txt", "%s\n")
	w.tells(s.do(idle), word)
	w.tells(s.do(agents.Shell("touch "+w.tmp+"/go; "+until(w.tmp+"/ended"))), "a write to src/limit.txt was refused")
	s.do(agents.Shell("echo mine | mews put " + w.dir + "/out.txt"))
	w.lands(s)
	w.holds("src/limit.txt", word+"\n")
	w.holds("out.txt", "mine\n")
}

func claudeRerunsInTheBackground(w *world) {
	const command = "tail -n 1 src/limit.txt"
	s := w.run()
	s.do(agents.Shell(command), agents.Write("out.txt", "mine\n"))
	w.change("src/limit.txt", large)
	s.do(idle)
	s.do(agents.Tool("Bash", map[string]any{"command": command, "run_in_background": true}))
	for s.Stop() != nil {
	}
	w.keeps(s, "out.txt", "mine\n")
}

func codexAppendsToAnIgnoredFile(w *world) {
	w.commit(map[string]string{"app/.gitignore": "*.log\n"})
	s := w.run()
	s.do(agents.Shell(strings.ReplaceAll(`echo one >app/x.log && echo two | mews append @/app/x.log && cp app/x.log out.txt && mews mv @/app @/web`, "@", w.dir)))
	w.lands(s)
	w.holds("out.txt", "one\ntwo\n")
	w.holds("web/.gitignore", "*.log\n")
	w.holds("web/x.log", "")
}

// codexStagesChanges has the commands that write work in the sandbox, as far as that would let a program write.
func codexStagesChanges(w *world) {
	s := w.run()
	s.do(agents.Shell(strings.ReplaceAll(`echo one | mews append @/log && echo two | mews put @/new && mews swap @/new two three &&
		mews mv @/new @/moved && mews rm @/src/limit.txt && mews mkdir @/empty`, "@", w.dir)))
	w.tells(s.do(agents.Shell("echo out | mews put "+w.dir+"/.codex/config.toml")), "the sandbox does not let")
	w.lands(s)
	w.holds("log", "one\n")
	w.holds("moved", "three\n")
	w.holds("src/limit.txt", "")

	s = w.runWith(agents.Options{Args: []string{"--sandbox", "read-only"}})
	w.tells(s.do(agents.Shell("echo two | mews append "+w.dir+"/log")), "the sandbox does not let")
	w.lands(s)
	w.holds("log", "one\n")
}
