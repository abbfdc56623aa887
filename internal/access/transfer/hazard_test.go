package transfer_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

// hazardous makes a tree with links and repositories, some harmless and some not.
const hazardous = `
mkdir -p d/e bare/objects bare/refs linked/objects linked/refs notes
echo text > d/f; echo 'the head of the page' > notes/head
ln -s . here; ln -s ../../d/./f d/e/inside; ln -s here/here/d down; ln -s nothing dangling
ln -s /etc absolute; ln -s .. up; ln -s ../../.. d/e/up; ln -s here/.. chain; ln -s ../.git/config d/settings
echo 'gitdir: /elsewhere' > d/e/.GIT; echo 'gitdir: /elsewhere' > 'd/.git. '
echo 'ref: refs/heads/main' > bare/HEAD; ln -s refs/heads/main linked/HEAD
touch bare/objects/x bare/refs/x linked/objects/x linked/refs/x`

const (
	findLinks   = "find . -type l | LC_ALL=C sort | xargs"
	safeLinks   = "./d/e/inside ./dangling ./down ./here"
	allLinks    = "./absolute ./chain ./d/e/inside ./d/e/up ./d/settings ./dangling ./down ./here ./linked/HEAD ./up"
	findBare    = "for d in bare linked; do git -C $d rev-parse --is-bare-repository 2>/dev/null; done | grep -c true || true"
	allTheNames = "absolute bare/HEAD chain d/.git.  d/e/.GIT d/e/up d/settings linked/HEAD up"
)

func importScript(t *testing.T, c *client.Client, script string) {
	d := newDisk(t)
	d.sh(script)
	_, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{})
	must(t, err)
}

// exportAs exports in one of the two ways, and returns the names that were left out.
func exportAs(t *testing.T, c *client.Client, git bool, dir string, unsafe bool) string {
	const from = "tree"
	var left []string
	opts := transfer.Options{UnsafeLinks: unsafe, LeftOut: func(p workspace.Path, _ error) { left = append(left, string(p.Rebase(from, workspace.Root))) }}
	if git {
		m, err := transfer.OpenMirror(c, from, dir, "", opts)
		must(t, err)
		defer m.Close()
		_, err = m.Export(t.Context())
		must(t, err)
	} else {
		tx, err := c.Begin(t.Context())
		must(t, err)
		_, err = transfer.Export(t.Context(), c, tx, from, dir, opts)
		must(t, err)
	}
	slices.Sort(left)
	return strings.Join(left, " ")
}

func TestHazardsStayOffTheDisk(t *testing.T) {
	c := dial(t)
	replayed := mirrored(t, c, "tree", "replayed")
	importScript(t, c, hazardous)
	for name, way := range map[string]struct {
		disk
		git bool
	}{"files": {newDisk(t), false}, "git snapshot": {newDisk(t), true}, "git commits": {replayed, true}} {
		if left := exportAs(t, c, way.git, way.dir, false); left != allTheNames {
			t.Errorf("as %s it left out %q", name, left)
		}
		way.expect(findLinks, safeLinks)
		way.expect(findBare, "0")
		way.expect("cat notes/head d/e/inside", "the head of the page\ntext")

		if !way.git {
			way.disk = newDisk(t)
		}
		exportAs(t, c, way.git, way.dir, true)
		way.expect(findLinks, allLinks)
		way.expect(findBare, "2")
	}

	bare := disk{t, filepath.Join(t.TempDir(), "out.git")}
	exportAs(t, c, true, bare.dir, false)
	bare.expect("git show HEAD:absolute", "/etc")
}

func TestAWorkTreeIsGuardedHoweverItsRepositoryIsNamed(t *testing.T) {
	c := dial(t)
	importScript(t, c, "echo 1 > f; ln -s /etc absolute")
	d := newRepo(t, "echo 1 > f")
	d.sh("git clone -q --bare . linked.git; git -C linked.git worktree add -q ../work main")
	for _, dir := range []string{".git", "linked.git"} {
		m, err := transfer.OpenMirror(c, "tree", filepath.Join(d.dir, dir), "other", transfer.Options{LeftOut: func(workspace.Path, error) {}})
		must(t, err)
		_, err = m.Export(t.Context())
		must(t, errors.Join(err, m.Close()))
		d.expect("git -C "+dir+" ls-tree --name-only other", "f")
	}
}

func TestAMirrorJudgesALinkWheneverItChanges(t *testing.T) {
	c := dial(t)
	importScript(t, c, "mkdir d; ln -s /etc d/own; ln -s ../f d/moves; ln -s f turns")
	d := newDisk(t)
	d.sh("git init -qb main; mkdir d; ln -s /etc d/own; git add .; git -c user.name=t -c user.email=t@t commit -qm own")
	if left := exportAs(t, c, true, d.dir, false); left != "" {
		t.Errorf("it left out %q, which the branch had already", left)
	}

	importScript(t, c, "ln -s /etc turns")
	tx, err := c.Begin(t.Context())
	must(t, err)
	must(t, tx.Rename("tree/d/moves", "tree/moved"))
	_, err = tx.Commit("")
	must(t, err)
	if left := exportAs(t, c, true, d.dir, false); left != "moved turns" {
		t.Errorf("it left out %q", left)
	}
	d.expect(findLinks+"; git status --short", "./d/own")
}

func TestACheckoutCannotConvertAFileIntoAHead(t *testing.T) {
	c := dial(t)
	importScript(t, c, `mkdir -p bare/objects bare/refs; touch bare/objects/x bare/refs/x
		printf '/%.0s' $(seq 40) > bare/HEAD; echo 'HEAD working-tree-encoding=IBM037' > .gitattributes`)
	for unsafe, want := range map[bool]string{false: "0", true: "1"} {
		d := newDisk(t)
		exportAs(t, c, true, d.dir, unsafe)
		d.expect(findBare, want)
	}
}

// The host resolves the links that an export has written, so this does not share the rule's reasoning.
func TestNoChainOfLinksLeadsOut(t *testing.T) {
	server := new(liar)
	c := server.dial(t)
	target := rapid.SliceOfN(rapid.SampledFrom([]string{"..", "..", ".", "a", "b", "d"}), 1, 4)
	rapid.Check(t, func(rt *rapid.T) {
		names := []string{"a", "b", "d/a", "d/b", "d/d/a"}
		server.lines = []string{"from/d/", "from/d/d/"}
		for _, name := range names {
			server.lines = append(server.lines, "from/"+name+" -> "+strings.Join(target.Draw(rt, name), "/"))
		}
		dir, err := filepath.EvalSymlinks(t.TempDir())
		must(t, err)
		_, err = transfer.Export(t.Context(), c, c.At(t.Context(), 1), "from", dir, transfer.Options{})
		must(t, err)
		for _, name := range names {
			if end, err := filepath.EvalSymlinks(filepath.Join(dir, name)); err == nil && !strings.HasPrefix(end+"/", dir+"/") {
				rt.Fatalf("%s leads to %s", name, end)
			}
		}
	})
}

func TestALinkListedUnderALinkIsRefused(t *testing.T) {
	y := newYard(t)
	y.sh("mkdir target")
	server := &liar{lines: []string{"from/l/up -> .."}, meanwhile: func() { _ = os.Symlink(".", filepath.Join(y.target, "l")) }}
	if _, err := y.export(server.dial(t), transfer.Options{}); workspace.KindOf(err) != workspace.Corrupt {
		t.Errorf("the export said %v", err)
	}
	y.sh("test ! -L target/up")
}

func TestWhatTheMachineRefusesIsLeftOut(t *testing.T) {
	c := dial(t)
	replayed := mirrored(t, c, "tree", "replayed")
	deep := strings.Repeat(strings.Repeat("d", 250)+"/", 16) + strings.Repeat("f", 75)
	must(t, c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error {
		return errors.Join(tx.Symlink(strings.Repeat("x", workspace.MaxPathBytes), "tree/link"),
			tx.WriteFile("tree/"+deep, nil, 0o644), tx.WriteFile("tree/z", []byte("fine"), 0o644))
	}))
	for name, way := range map[string]struct {
		disk
		git bool
	}{"files": {newDisk(t), false}, "git snapshot": {newDisk(t), true}, "git commits": {replayed, true}} {
		if left := exportAs(t, c, way.git, way.dir, true); strings.TrimPrefix(left, deep+" ") != "link" { // not every system has room for the deep one
			t.Errorf("%s left out %.100q", name, left)
		}
		way.sh("test -s z")
	}
}
