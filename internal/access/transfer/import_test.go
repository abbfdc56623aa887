package transfer_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

// filesUnder lists files and links as git ls-files would.
func filesUnder(t *testing.T, c *client.Client, dir workspace.Path) string {
	tx, err := c.Begin(t.Context())
	must(t, err)
	var names []string
	must(t, tx.Walk(string(dir), func(p string, kind workspace.Kind) error {
		if kind != workspace.Dir {
			names = append(names, string(workspace.Path(p).Rebase(dir, workspace.Root)))
		}
		return nil
	}))
	slices.Sort(names)
	return strings.Join(names, "\n")
}

func TestImportIgnoresWhatGitDoes(t *testing.T) {
	c := dial(t)
	d := newRepo(t, "mkdir -p build/kept; : > build/kept/tracked; : > tracked.o")
	for name := range strings.FieldsSeq(`a.o keep.o src/b.o src/c.o src/top top build/x build/kept/new build/back src/build logs/x logs/keep
		doc/a/b/a/b/c.tmp doc/c.tmp x1 xa n1 na {a,b} a #hash !bang crlf local src/local only/a.go only/d/b.go only/d/c.txt space 7up`) {
		d.write(name, nil)
	}
	d.write(".gitignore", []byte(strings.Join([]string{
		"# comment", "*.o", "!keep.o", "/top", "build/", "!build/back", "logs/**", "!logs/keep", "doc/**/a/b/*.tmp",
		"x[0-9]", "n[!0-9]", "{a,b}", `\#hash`, `\!bang`, "crlf\r", "space  ", "[[:digit:]]up", "[bad",
	}, "\n")))
	d.write("src/.gitignore", []byte("!b.o\n!local"))
	d.write("only/.gitignore", []byte("*\n!*/\n!*.go"))
	d.write(".git/info/exclude", []byte("local"))

	load := func(dir string, to workspace.Path, opts transfer.Options) transfer.Summary {
		sum, err := transfer.Import(t.Context(), c, filepath.Join(d.dir, dir), to, opts)
		must(t, err)
		return sum
	}
	const unignored = "git ls-files --cached --others --exclude-standard | LC_ALL=C sort"
	load(".", "top", transfer.Options{})
	d.expect(unignored, filesUnder(t, c, "top"))
	load("src", "sub", transfer.Options{})
	d.expect("cd src; "+unignored, filesUnder(t, c, "sub"))
	load(".", "all", transfer.Options{NoIgnore: true})
	d.expect("git ls-files --cached --others | LC_ALL=C sort", filesUnder(t, c, "all"))
	load("build", "asked", transfer.Options{})
	d.expect("cd build; git ls-files --cached --others | LC_ALL=C sort", filesUnder(t, c, "asked"))

	// A repository inside has rules of its own, and .mewsignore has the last word.
	d = newDisk(t)
	d.sh(`mkdir -p inner cache/deep; echo '*.o' > .gitignore; printf 'cache\n!b.o\n*.big\n' > .mewsignore; touch a.o b.o cache/x cache/deep/y
		cd inner; git init -q; touch c.o tracked.big other.big; git add tracked.big`)
	sum := load(".", "nested", transfer.Options{})
	if got, want := filesUnder(t, c, "nested"), ".gitignore\n.mewsignore\nb.o\ninner/c.o\ninner/tracked.big"; got != want || sum.Ignored != 3 {
		t.Errorf("ignored %d, and imported:\n%s\nwant 3, and:\n%s", sum.Ignored, got, want)
	}
}

func TestImportRevisionTakesTheCommitAndNamesSubmodules(t *testing.T) {
	c := dial(t)
	d := newRepo(t, ": > old")
	d.sh(`git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),vendor/lib; git commit -qm second
		git mv old new; git commit -qm third; : > uncommitted`)
	var left []workspace.Path
	opts := transfer.Options{LeftOut: func(p workspace.Path, _ error) { left = append(left, p) }}
	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "main~1", "rev", opts)
	must(t, err)
	if got := filesUnder(t, c, "rev"); got != "old" || !slices.Equal(left, []workspace.Path{"rev/vendor/lib"}) {
		t.Errorf("imported %q, and left out %q", got, left)
	}
	for _, rev := range []string{"", "absent", "HEAD~3", "HEAD^3", "HEAD@{1}", "HEAD:vendor"} {
		if _, err := transfer.ImportRevision(t.Context(), c, d.dir, rev, "bad", opts); err == nil {
			t.Errorf("imported revision %q", rev)
		}
	}
}

func TestARevisionIsWhatGitTakesItFor(t *testing.T) {
	c := dial(t)
	d := newRepo(t, ": > old")
	old := d.sh("git rev-parse HEAD")
	d.sh("git mv old new; git commit -qm second; git branch " + old[:3] + "; git tag -am tag " + old[:4])
	for rev, want := range map[string]string{old[:3]: "new", old[:4]: "new", old[:4] + "~": "old", old[:9]: "old", old: "old"} {
		to := workspace.Path("at/" + rev)
		_, err := transfer.ImportRevision(t.Context(), c, d.dir, rev, to, transfer.Options{})
		if must(t, err); filesUnder(t, c, to) != want {
			t.Errorf("revision %s has %q, want %q", rev, filesUnder(t, c, to), want)
		}
	}

	// Of a thousand commits, some start alike.
	shared := d.sh(`for i in $(seq 1000); do printf 'commit refs/heads/many\ncommitter t <t@t> 1 +0000\ndata 0\n'; done | git fast-import --quiet
		git rev-list many | cut -c-4 | sort | uniq -d | grep -vx ` + old[:4] + ` | head -1`)
	for rev, why := range map[string]string{shared: "several commits", old[:2]: "names no commit"} {
		if _, err := transfer.ImportRevision(t.Context(), c, d.dir, rev, "bad", transfer.Options{}); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("revision %q: %v, want an error with %q", rev, err, why)
		}
	}
}

func TestAnIgnoredDirectoryThatIsAskedForKeepsWhatGitTracks(t *testing.T) {
	c := dial(t)
	d := newRepo(t, "mkdir vendor; echo vendor > .gitignore; echo '*.o' > vendor/.gitignore; touch vendor/tracked.o vendor/other.o; git add -f vendor/tracked.o")
	_, err := transfer.Import(t.Context(), c, d.dir+"/vendor", "v", transfer.Options{})
	must(t, err)
	if got := filesUnder(t, c, "v"); got != ".gitignore\ntracked.o" {
		t.Errorf("imported %q", got)
	}
}
