package repair_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestNamesInANoticeAreNoShellSyntax(t *testing.T) {
	nodetest.NeedFUSE(t)
	s := newStage(t, nodetest.Start(t, nodetest.Options{}).Client())
	names := []string{"a b", "x;echo ran", "$(echo ran)", "it's `echo ran`", "two\nlines\\", "\xff\u00e9!"}
	for _, name := range names {
		s.must(s.mount.Txn().WriteFile(s.top+"/"+name, []byte("mine\n"), 0o644))
		s.theyWrite(name, tooLong)
	}
	text := s.told(s.task.News, "mews drop").Text
	var script string
	for _, command := range regexp.MustCompile("`(mews (?:cat|drop) [^`\n]*)`").FindAllStringSubmatch(text, -1) {
		script += command[1] + "\n"
	}
	out, err := exec.Command("bash", "-c", `mews() { printf '<%s>' "${@: -1}"; }; `+script).CombinedOutput()
	for _, name := range names {
		if want := "<" + s.top + "/" + name + ">"; err != nil || strings.Count(string(out), want) != 3 {
			t.Errorf("three commands should have named %q (%v):\n%s\n%s", name, err, script, out)
		}
	}
}
