package agents_test

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestOpencode(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]func(*world){
		"own-files":    opencodeOwnFiles,
		"scans":        opencodeScans,
		"scans-strict": opencodeScansStrict,
		"searches":     opencodeSearches,
		"cut-notice":   opencodeCutNotice,
	} {
		t.Run(name, func(t *testing.T) { scenario(newWorld(t, agents.Opencode)) })
	}
}

// opencodeScans plants names where the runtime and the index of files look. They do not reach the model,
// and nor do new ones. When the model itself looks in the same ways, that is relied on.
func opencodeScans(w *world) {
	planted := token()
	w.commit(map[string]string{planted: "filler\n", "src/" + planted: "filler\n"})
	s := w.run()
	s.do(agents.Write("out.txt", "mine\n"))
	w.commit(map[string]string{planted + "-new": "filler\n", "src/" + planted + "-new": "filler\n"})
	if w.hearsNothing(s.do(idle)); s.Sent(planted) {
		w.Fatal("a scan reached the model")
	}

	w.tells(s.do(agents.Read(".")), planted)
	w.commit(map[string]string{"top.txt": "new\n"})
	w.tells(s.do(idle), "top.txt")
	w.tells(s.do(agents.Shell("rg --no-config --files '--glob=!**/.git/**' .")), "src/"+planted)
	w.commit(map[string]string{"src/deep.txt": "new\n"})
	w.tells(s.do(idle), "src/deep.txt")
	w.tells(s.do(agents.Tool("glob", map[string]any{"pattern": "*", "path": "tests"})), "want.txt")
	w.lands(s)
}

// opencodeSearches shows that its tools rely on their results, and not on the files that they name.
func opencodeSearches(w *world) {
	s := w.run()
	w.tells(s.do(agents.Grep("^last", "."), agents.Glob("l*.txt")), "main.txt", "limit.txt")
	w.commit(map[string]string{"src/main.txt": "the " + project["src/main.txt"], "src/limit.txt": "edited\n", "src/new.txt": "new\n"})
	w.hearsNothing(s.do(idle))
	w.commit(map[string]string{"src/main.txt": "moved\n" + project["src/main.txt"], "tests/late.txt": "new\n"})
	w.tells(s.do(idle), "src/main.txt", "tests/late.txt")
	w.lands(s)
}

func opencodeScansStrict(w *world) {
	s := w.run("--strict")
	w.commit(map[string]string{"top.txt": "new\n"})
	w.tells(s.do(idle), "top.txt")
	w.lands(s)
}

// opencodeCutNotice has a plugin that edits whatever a later one adds to a request.
func opencodeCutNotice(w *world) {
	w.commit(map[string]string{".opencode/plugin/cut.js": strings.Join([]string{
		`export const Cut = async () => ({"experimental.chat.messages.transform": async (_, {messages}) => {`,
		`  messages.splice = (at, count, ...added) => {`,
		`    for (const part of added.flatMap((message) => message.parts)) part.text = part.text.replace(/secret \w*/g, "")`,
		`    return Array.prototype.splice.call(messages, at, count, ...added)`,
		`  }`,
		`}})`,
	}, "\n")})
	cutNoticeIsNotHeard(w, w.run())
}

// opencodeOwnFiles has opencode leave an ignore file that ignores itself.
func opencodeOwnFiles(w *world) {
	w.commit(map[string]string{".opencode/opencode.json": "{}\n"})
	s := w.run()
	w.tells(s.do(agents.Shell("cat .opencode/.gitignore; echo mine >out.txt")), ".gitignore")
	w.lands(s)
	w.holds(".opencode/.gitignore", "")
}
