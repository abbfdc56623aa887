package harness

import (
	"bufio"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestAnMCPServersListingIsNotClaudesIndex(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this needs /proc")
	}
	l := &Launch{Scratch: "scratch"}
	for variable, want := range map[string]bool{"OTHER=1": true, "CLAUDE_PROJECT_DIR=/project": false} {
		parent := exec.Command("/bin/sh", "-c", `/bin/sh -c 'echo $$; read -r _' ls-files --recurse-submodules; true`)
		parent.Env = []string{claudeMark + "=" + l.Scratch, variable}
		in, _ := parent.StdinPipe()
		out, _ := parent.StdoutPipe()
		if err := parent.Start(); err != nil {
			t.Fatal(err)
		}
		var pid int
		if _, err := fmt.Fscan(bufio.NewReader(out), &pid); err != nil || claudeIndexes(l, mount.ProcessOf(pid)) != want {
			t.Errorf("under a parent with %s, it should be exempt: %v (%v)", variable, want, err)
		}
		_, _ = in.Close(), parent.Wait()
	}
}

func TestAMonitorThatHasExpiredHasBeenReported(t *testing.T) {
	for report, ended := range map[string]bool{
		"<event>listening</event>":                                          false,
		"<status>completed</status>":                                        true,
		"<event>[Monitor expired after 2s with 1 event delivered.]</event>": true,
	} {
		b := backgroundWork{unreported: []string{"m1"}}
		if !b.isReport("<task-notification>\n<task-id>m1</task-id>\n<summary>Monitor event</summary>\n"+report) || ended != (len(b.unreported) == 0) {
			t.Errorf("after %s, these are unreported: %q", report, b.unreported)
		}
	}
}

func TestASubagentMayHaveASecondReportToCome(t *testing.T) {
	const report = "<task-notification>\n<task-id>a1</task-id>\n<status>completed</status>\n"
	const interim = "<note>It may resume on its own; the result below may be interim.</note>\n"
	for name, c := range map[string]struct {
		started []string
		first   string
	}{
		"it waits for a command of its own": {[]string{"a1"}, report + interim},
		"it has been given more work":       {[]string{"a1", "a1"}, report},
	} {
		b := backgroundWork{unreported: c.started}
		if b.isReport(c.first); len(b.unreported) == 0 {
			t.Errorf("%s, and its first report was taken for its last", name)
		}
		if b.isReport(report + "<result>" + interim + "</result>"); len(b.unreported) > 0 {
			t.Errorf("%s, and its second report was not taken for its last", name)
		}
	}
}

func TestOneLastReportAnswersForAllTheWorkOfASubagentThatWaits(t *testing.T) {
	const last = "<task-notification>\n<task-id>a1</task-id>\n<status>completed</status>\n"
	const interim = last + "<note>It may resume on its own; the result below may be interim.</note>\n"
	for name, c := range map[string]struct {
		started, reports []string
	}{
		"it answers a message while it waits": {[]string{"a1", "a1"}, []string{interim, interim, last}},
		"it waits twice":                      {[]string{"a1"}, []string{interim, interim, last}},
		"the message comes after its wait":    {[]string{"a1", "a1"}, []string{interim, last, last}},
		"it waits for each piece of work":     {[]string{"a1", "a1"}, []string{interim, last, interim, last}},
	} {
		b := backgroundWork{unreported: c.started}
		for i, report := range c.reports {
			if b.isReport(report); (len(b.unreported) == 0) != (i == len(c.reports)-1) {
				t.Errorf("%s: after report %d, these are awaited: %v", name, i+1, b.unreported)
			}
		}
	}
}

func TestNoReportIsAwaitedOnceAMessageHasEndedASubagentsWait(t *testing.T) {
	const last = "<task-notification>\n<task-id>a1</task-id>\n<status>completed</status>\n"
	b := backgroundWork{unreported: []string{"a1"}}
	b.isReport(last + "<note>It may resume on its own; the result below may be interim.</note>\n")
	var message, stop claudeEvent
	message.Tool, message.Response = "SendMessage", []byte(`{"resumedAgentId":"a1"}`)
	stop.Tool, stop.Agent, stop.Response = "TaskStop", "a1", []byte(`{"task_id":"b1"}`)
	b.afterCall(nil, message)
	b.afterCall(nil, stop)
	var breach error
	if b.isReport(last); len(b.unreported) > 0 {
		breach = errors.New("another report is awaited")
	}
	knownbug.Expect(t, "claudes-stop-does-not-commit-if-a-message-ends-a-subagents-wait", breach, "is awaited")
}
