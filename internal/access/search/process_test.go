package search_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/search"
)

func TestAProgramThatIsOnlyNamedLikeAToolSeesTheTree(t *testing.T) {
	w := newWorld(t)
	w.commit(change{"", "a", ""}, change{"", "b", ""})
	w.mounted(nil, func(root string) { w.prints(root, "cp /bin/ls ../grep; ../grep -r a .", "a  .: b a") })
}

// The listing of the marker is checked too, since a repository above the temporary directory would do as well.
func TestRipgrepKnowsThatAMountIsARepository(t *testing.T) {
	w := newWorld(t)
	must(t, os.Remove(w.home+"/.git"))
	w.marker = &mount.Marker{Files: map[string]string{"HEAD": ""}}
	w.commit(smallTree...)
	w.mounted(nil, func(root string) {
		const rg = "rg -j2 -l Dial "
		w.prints(root, "rg -j2 --files -uu -g HEAD", ".git/HEAD")
		w.prints(root, rg+"| sort", "app/main.go lib/net.go")
		w.prints(root, rg+"--no-crlf | sort", "app/main.go lib/net.go") // which is not understood
		w.prints(root, "find . -name .git | wc -l", "0")
	})
}

func TestGrepMeetsItsOwnOutput(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	w.mounted(nil, func(root string) {
		w.prints(root, "grep -r nothing . 2>&1 > lib/out", "grep: ./lib/out: input file is also the output")
	})
}

func TestADashIsNoPatternToUgrep(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	w.mounted(nil, func(root string) { w.prints(root, "claude ugrep -rl -- - Log .", "lib/log.go") })
}

func TestOnlyTheOptionJSONIsTakenOut(t *testing.T) {
	for args, want := range map[string]string{
		"rg --hidden --json -e --json": "rg --hidden --line-number -e --json",
		"rg -l -e --json .":            "rg -l -e --json .",
		"rg -l -- --json .":            "rg -l -- --json .",
	} {
		if got := search.WithoutJSON(strings.Fields(args)); !slices.Equal(got, strings.Fields(want)) {
			t.Errorf("%s became %s", args, got)
		}
	}
}

func TestWhatASearchLeavesInTheKernelHidesNoRead(t *testing.T) {
	w := newWorld(t)
	w.commit(smallTree...)
	k := w.mounted(nil, func(root string) {
		w.prints(root, "find . -maxdepth 2 -name x > /dev/null; test -d node_modules/x; echo $?", "0")
	})
	reads := k.Reads()
	if !slices.ContainsFunc(reads, func(r client.Reliance) bool { return r.Path == "node_modules/x" }) {
		t.Errorf("the directory is not among %v", reads)
	}
}
