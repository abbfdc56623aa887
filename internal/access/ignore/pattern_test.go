package ignore_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

var patterns = flag.Int("patterns", 1500, "how many random patterns to compare with git")

// ignores takes the path of a file, under a directory whose .gitignore has one line.
func ignores(line, path string) bool {
	rules, names := ignore.Root(ignore.Files{Git: line + "\n"}), strings.Split(path, "/")
	for _, dir := range names[:len(names)-1] {
		rules = rules.Below(dir, ignore.Files{})
	}
	ignored, _ := rules.Ignores(names[len(names)-1], false) // which fails only for a work tree
	return ignored
}

// Git does not keep to its manual where stars follow plain text, and end at a slash or with the pattern, as in "a**/b".
var unsettled = regexp.MustCompile(`^[^*?[\\]*[^*?[\\/]\*\*+(/|\\/|\s*$)`)

func TestAPatternMatchesWhatItDoesInGit(t *testing.T) {
	nodetest.NeedTools(t, "git")
	dice := rand.New(rand.NewPCG(1, 2))
	draw := func(most int, parts ...string) (s string) {
		for range 1 + dice.IntN(most) {
			s += parts[dice.IntN(len(parts))]
		}
		return s
	}
	paths := []string{"caf\xe8", "caf\xe9", "caf\uFFFD", "é", "é.c", "日本", "a/a/a", "a/b/a/b", "a ", `a\`, "\t", "\v"}
	for range 60 {
		paths = append(paths, strings.Trim(draw(4, "a", "a", "b", "B", "/a", "/b", "é", "\xff", "]", "[", "-", "!", " ", `\`, "{", ",", "*", "1"), "/"))
	}
	lines := []string{"caf\xe9", "caf\uFFFD", "?", "?.c", "??", "[^a]", "[é]", `a\\ `, "[[:space:]]", "[[:punct:]]", "[[:nosuch:]]", "[]]", "[a-]", "a/***/b"}
	for len(lines) < *patterns {
		if line := draw(5, "a", "a", "b", "/", "/", "*", "*", "**", "?", "[", "]", "[a-b]", "[!a]", "[^b]", "[b-a]", "[:alpha:]", "[[:digit:]", "[[:upper:]]",
			"-", "!", `\`, " ", "é", "\xfe", "{", "}", ","); !unsettled.MatchString(line) {
			lines = append(lines, line)
		}
	}

	top := t.TempDir()
	var questions strings.Builder
	for i, line := range lines {
		dir := filepath.Join(top, fmt.Sprint(i))
		if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(dir+"/.gitignore", []byte(line+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			fmt.Fprintf(&questions, "%d/%s\x00", i, path)
		}
	}
	git := exec.Command("sh", "-c", "git init -q && git -c core.ignoreCase=false -c core.excludesFile= check-ignore --no-index --stdin -z")
	git.Dir, git.Stdin = top, strings.NewReader(questions.String())
	answer, err := git.Output()
	if err != nil {
		t.Fatal(err)
	}
	ignored := map[string]bool{}
	for path := range strings.SplitSeq(string(answer), "\x00") {
		ignored[path] = true
	}
	for i, line := range lines {
		for _, path := range paths {
			if got := ignores(line, path); got != ignored[fmt.Sprint(i, "/", path)] {
				t.Errorf("%q ignores %q: %v, and not so in git", line, path, got)
				break
			}
		}
	}
}
