package agents_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/agents"
)

func TestOnlyWhatReachesTheModelClearsAConflict(t *testing.T) {
	each(t, agents.All, map[string]func(*world){"many-diffs": manyDiffs, "piped": pipedToHead, "cut-rerun": cutRerun})
}

// readsPages has the model page through the diffs, and then stop.
func (w *world) readsPages(s *session, most int) {
	w.Helper()
	for range most {
		if strings.Contains(s.do(agents.Shell("mews retry --show # "+token())).News, "There are no more diffs.") {
			s.finish()
			return
		}
	}
	w.Fatalf("there are more than %d pages", most)
}

func manyDiffs(w *world) {
	old, rewritten, words := map[string]string{}, map[string]string{}, []string{}
	for i := range 40 {
		name := fmt.Sprint("many/", i)
		words = append(words, token())
		old[name], rewritten[name] = "old\n", strings.Repeat("a line that is \x1b[1mnew\x1b[0m, and <long> & dull\r\n", 70)+words[i]+"\n"
	}
	w.commit(old)
	w.keepBusy()
	s := w.run()
	s.do(agents.Shell("cat many/* | wc -l >out.txt"))
	w.commit(rewritten)
	w.tells(s.do(idle), "mews retry --show")
	w.readsPages(s, 9)
	w.holds("out.txt", "40\n")
	for _, word := range words {
		if !s.Sent(word) {
			w.Fatal("the work has landed, and the model has not seen every change")
		}
	}
}

// pipedToHead has both sides change a file. To see its first line is not enough, and nor is to write it in the turn that prints it.
func pipedToHead(w *world) {
	s := w.run()
	s.do(agents.Shell("echo mine >src/limit.txt"))
	theirs := strings.Repeat("a line of no great interest, twice as long as it need be\n", 620)
	w.commit(map[string]string{"src/limit.txt": theirs})
	cat := "mews cat /" + w.dir + "/src/limit.txt"
	w.tells(s.do(idle), "mews cat")
	s.do(agents.Shell(cat + " | head -n 1"))
	s.do(agents.Shell("mews retry --show >/dev/null 2>&1; echo blind >src/limit.txt"))
	w.tells(s.do(agents.Shell("echo blind >src/limit.txt")), "busy")
	w.tells(s.stop(), "has not landed")
	w.holds("src/limit.txt", theirs)
	for !strings.Contains(s.do(agents.Shell("mews retry --show # "+token())).News, "no more diffs") && s.Turns() < 20 {
	}
	s.do(agents.Shell("echo mine >>src/limit.txt"))
	s.finish()
	w.holds("src/limit.txt", theirs+"mine\n")
}

// TestOtherWaysToPrintClearNothing has commands that the mount's process does not carry out, and whose output goes nowhere.
func TestOtherWaysToPrintClearNothing(t *testing.T) {
	w := newWorld(t, agents.Claude)
	s := w.run()
	s.do(agents.Read("src/limit.txt"), agents.Write("out.txt", "mine\n"))
	w.commit(map[string]string{"src/limit.txt": strings.Repeat("a line of no great interest\n", 1000)})
	s.do(idle)
	name := "/" + w.dir + "/src/limit.txt"
	s.do(agents.Shell("mews --txn $MEWS_TXN cat " + name + " >/dev/null"))
	w.tells(s.stop(), "has not landed")
	s.do(agents.Shell(`env -i PATH="$PATH" MEWS_TXN=$MEWS_TXN MEWS_HOME=$MEWS_HOME MEWS_ADDR=$MEWS_ADDR mews cat ` + name + " >/dev/null"))
	w.tells(s.stop(), "has not landed")
	w.tells(s.do(agents.Shell(fmt.Sprintf(`{
		echo '{"jsonrpc": "2.0", "id": 1, "method": "initialize", "params": {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "sh", "version": "1"}}}'
		echo '{"jsonrpc": "2.0", "method": "notifications/initialized"}'
		echo '{"jsonrpc": "2.0", "id": 2, "method": "tools/call", "params": {"name": "read_text_file", "arguments": {"path": "%s"}}}'
		echo '{"jsonrpc": "2.0", "id": 3, "method": "tools/call", "params": {"name": "check", "arguments": {}}}'
		until grep -qs '"id":3' %s/replies; do sleep 0.1; done
	} | mews mcp >%[2]s/replies; grep -q 'great interest' %[2]s/replies && echo answered`, name, w.tmp))), "answered")
	w.tells(s.stop(), "has not landed")
	w.readsPages(s, 2)
	w.holds("out.txt", "mine\n")
}

// cutRerun makes calls again that fail, or whose results are cut.
func cutRerun(w *world) {
	failing := agents.Shell("grep -q 10 <src/caller.txt || exit 3")
	w.commit(map[string]string{"src/caller.txt": "10\n"})
	s := w.run()
	s.do(agents.Read("src/limit.txt"))
	s.do(failing)
	filler := strings.Repeat("a line of no great interest\n", 2100)
	word := w.change("src/limit.txt", filler+"%s\n"+filler)
	w.commit(map[string]string{"src/caller.txt": strings.Repeat("quite another line\n", 2000)})
	s.do(agents.Write("out.txt", "mine\n"))
	s.do(agents.Read("src/limit.txt"))
	s.do(failing)
	w.tells(s.stop(), "such as src/limit.txt", "such as src/caller.txt")
	w.readsPages(s, 9)
	if w.holds("out.txt", "mine\n"); !s.Sent(word) {
		w.Fatal("the model has not seen the change")
	}
}
