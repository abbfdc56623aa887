package transfer_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

const (
	personCommits = "echo theirs > theirs; git add theirs; git commit -qm theirs"
	mergeAndShow  = "git merge -q --no-edit next >/dev/null; git grep -e '' | xargs"
	takenBack     = "a:1 b:instead theirs:theirs"
)

func mustExportTo(t *testing.T, c *client.Client, from workspace.Path, d disk, branch string) {
	t.Helper()
	_, err := export(t, c, from, d.dir, branch)
	must(t, err)
}

// firstTry imports a and b, and exports an edit of a and a new file.
func firstTry(t *testing.T, c *client.Client, from workspace.Path, branch string, opts transfer.Options) disk {
	t.Helper()
	d := newRepo(t, "echo 1 > a; echo 1 > b")
	_, err := transfer.Import(t.Context(), c, d.dir, from, opts)
	must(t, err)
	mustExportTo(t, c, from, d, branch)
	put(t, c, string(from)+"/a", "try")
	put(t, c, string(from)+"/new", "try")
	mustExportTo(t, c, from, d, branch)
	return d
}

// takeBack undoes the first try and edits b, in one commit.
func takeBack(t *testing.T, c *client.Client, from workspace.Path) {
	t.Helper()
	commit(t, c, "", func(tx *client.Txn) error {
		dir := string(from)
		return errors.Join(tx.WriteFile(dir+"/a", []byte("1\n"), 0o644), tx.Remove(dir+"/new"), tx.WriteFile(dir+"/b", []byte("instead"), 0o644))
	})
}

func TestANewBranchTakesBackWhatAnEarlierExportBrought(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for name, way := range map[workspace.Path]struct{ branch, then string }{
		"main":      {"main", ""},
		"detached":  {"main", "git checkout -q --detach"},
		"merged":    {"agents/1", "git merge -q --no-edit agents/1"},
		"deleted":   {"agents", "git merge -q --no-edit agents; git branch -qd agents"},
		"same-name": {"next", "git merge -q --no-edit next; git branch -qd next"},
		"in-part":   {"agents", "git merge -q --no-edit agents~; git branch -qD agents"},
		"unmerged":  {"agents", ""},
		"pruned":    {"agents", "git branch -qD agents; git gc -q --prune=now"},
	} {
		t.Run(string(name), func(t *testing.T) {
			d := firstTry(t, c, name, way.branch, transfer.Options{})
			d.sh(personCommits + "\n" + way.then)
			takeBack(t, c, name)
			mustExportTo(t, c, name, d, "next")
			d.expect("git rev-list --count HEAD..next", "1")
			d.expect(mergeAndShow, takenBack)
		})
	}
}

func TestANewBranchStartsFromAMergedExportIfNothingWasImported(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := firstTry(t, c, "tree", "agents", transfer.Options{NoHistory: true})
	d.sh(personCommits + "; git merge -q --no-edit agents; git branch -qd agents")
	takeBack(t, c, "tree")
	mustExportTo(t, c, "tree", d, "next")
	d.expect(mergeAndShow, takenBack)
}

func TestANewBranchStartsFromTheNewestOfExportsAndImports(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := firstTry(t, c, "tree", "agents", transfer.Options{})
	d.sh("git merge -q agents")
	for _, branch := range []string{"one", "two", "three"} {
		d.sh("echo " + branch + " > theirs; git add theirs; git commit -qm theirs")
		want := d.sh("git rev-parse main^")
		switch branch {
		case "two":
			importFiles(t, c, d, "tree")
			want = d.sh("git rev-parse main")
		case "three":
			want = d.sh("git rev-parse two")
		}
		put(t, c, "tree/a", branch)
		mustExportTo(t, c, "tree", d, "agents")
		mustExportTo(t, c, "tree", d, branch)
		d.expect("git rev-parse "+branch+"^", want)
		d.expect("git merge -q --no-edit "+branch+"; cat theirs a", branch+"\n"+branch)
	}
}

func TestANewBranchKeepsWhatTheImportLeftOutOfAnEarlierExport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	put(t, c, "tree/in/new", "try")
	put(t, c, "tree/out/new", "try")
	put(t, c, "tree/out/b", "unseen")
	mustExport(t, c, "tree", d.dir, 1)
	d.sh(personCommits)
	commit(t, c, "", func(tx *client.Txn) error { return errors.Join(tx.Remove("tree/in/new"), tx.Remove("tree/out/new")) })
	mustExportTo(t, c, "tree", d, "next")
	d.expect("git merge -q --no-edit next; git ls-files; git show main:out/b", "in/a\nout/b\ntheirs\nvendor/sub\n1")
}

func TestANewBranchUndoesNoExportThatTheTreeNeverHad(t *testing.T) {
	c, other := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := firstTry(t, c, "tree", "main", transfer.Options{})
	commit(t, c, "", func(tx *client.Txn) error { return tx.RemoveAll("tree") })
	for _, way := range []struct {
		c    *client.Client
		from workspace.Path
	}{{other, "tree"}, {c, "elsewhere"}, {c, "tree"}} {
		_, err := transfer.ImportRevision(t.Context(), way.c, d.dir, "main~2", way.from, transfer.Options{})
		must(t, err)
		put(t, way.c, string(way.from)+"/b", "ours")
		mustExportTo(t, way.c, way.from, d, "next")
		d.expect("git diff --name-only main...next; git branch -qD next", "b")
	}
}

func TestANewBranchUndoesNoExportThatTheClusterHasLost(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	d, config, old := newRepo(t, "echo 1 > a; echo 1 > b"), cluster.Config(0), t.TempDir()
	importFiles(t, cluster.Client(), d, "tree")
	cluster.Stop(0)
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/a", "lost")
	mustExport(t, cluster.Client(), "tree", d.dir, 1)
	cluster.Stop(0)
	config.Dir, config.World.Memory = old, vfs.NewMem()
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/b", "ours")
	mustExportTo(t, cluster.Client(), "tree", d, "next")
	d.expect("git diff --name-only main...next; git branch -qD next; rm -r .git/mews/next", "b")

	d.sh(`sed -E 's/"marker":"[^"]*",//' .git/mews/main/note > .git/note; mv .git/note .git/mews/main/note`) // as if its shard had lost nothing
	mustExportTo(t, cluster.Client(), "tree", d, "next")
	d.expect("git diff --name-only main...next; git branch -qD next; rm -r .git/mews/next", "b")
	pretendRecovery(d, 1)
	mustExportTo(t, cluster.Client(), "tree", d, "next")
	d.expect(mergeAndShow, "a:lost b:ours")
}

func TestANewBranchTakesBackAnExportAfterARecoveryThatLostNothing(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, from := range []workspace.Path{"kept", "expired"} {
		d := firstTry(t, c, from, "main", transfer.Options{})
		if pretendRecovery(d, 0); from == "expired" { // and the node was removed, not confirmed
			pretendRecovery(d, 1)
			d.sh(`sed 's/"confirmations":1,//' .git/mews/main/note > .git/note; mv .git/note .git/mews/main/note`)
		}
		d.sh(personCommits)
		takeBack(t, c, from)
		mustExportTo(t, c, from, d, "next")
		d.expect(mergeAndShow, takenBack)
	}
}

func TestANewBranchStopsIfItCannotTakeBackASquashedExport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	const squash = "git merge -q --squash agents; git commit -qm squashed"
	for from, merge := range map[workspace.Path]string{"squashed": squash, "rebased": "git cherry-pick main..agents"} {
		d := firstTry(t, c, from, "agents", transfer.Options{})
		d.sh(personCommits + "; " + merge + "; git branch -qD agents")
		put(t, c, string(from)+"/b", "more")
		mustExportTo(t, c, from, d, "more") // which takes nothing back
		takeBack(t, c, from)
		mustRefuse(t, c, from, d.dir, "next", `["a" "new"]`)
		d.sh("echo 1 > a; git rm -q new; git commit -qam back")
		mustExportTo(t, c, from, d, "next")
		d.expect(mergeAndShow, takenBack)
	}

	d := firstTry(t, c, "imported", "agents", transfer.Options{})
	d.sh(personCommits + "; " + squash)
	importFiles(t, c, d, "imported")
	takeBack(t, c, "imported")
	mustExportTo(t, c, "imported", d, "next")
	d.expect(mergeAndShow, takenBack)
}

func TestANewBranchTakesBackAnExportThatAnotherCloneMade(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	first, d := firstTry(t, c, "tree", "main", transfer.Options{}), newDisk(t)
	d.sh("git clone -q " + first.dir + " .; " + personCommits)
	takeBack(t, c, "tree")
	mustExportTo(t, c, "tree", d, "next")
	var breach error
	if got := d.sh(mergeAndShow); got != takenBack {
		breach = errors.New("the merge left " + got)
	}
	knownbug.Expect(t, "a-new-branch-misses-an-export-that-it-cannot-trust", breach, "a:try b:instead new:try")
}

func TestANewBranchDoesNotBringBackWhatWasRemovedBetweenTwoImports(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, from := range []workspace.Path{"removed", "wanted"} {
		d := newRepo(t, "mkdir d; echo 1 > a; echo 1 > d/b")
		importFiles(t, c, d, from)
		d.sh("git rm -q d/b; git commit -qm theirs")
		importFiles(t, c, d, from)
		put(t, c, string(from)+"/a", "ours")
		mustRefuse(t, c, from, d.dir, "agents", `["d/b"]`)
		d.expect("git branch --list agents", "")
		if from == "wanted" {
			mustOverwriteBranch(t, c, from, d.dir, "agents")
		} else {
			commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(string(from) + "/d/b") })
			mustExportTo(t, c, from, d, "agents")
		}
		d.sh("git merge -q agents")
		put(t, c, string(from)+"/d/b", "ours")
		mustExportTo(t, c, from, d, "next")
		d.expect(mergeAndShow, "a:ours d/b:ours")
	}
}

func TestANewBranchTakesAFileThatAgentsHaveRemovedAndMadeAgain(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a; echo 1 > b")
	importFiles(t, c, d, "tree")
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/b") })
	mustExportTo(t, c, "tree", d, "agents")
	d.sh(personCommits + "; git merge -q --no-edit agents")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/b", "again")
	mustExportTo(t, c, "tree", d, "next")
	d.expect(mergeAndShow, "a:1 b:again theirs:theirs")
}

// importReverted leaves the tree with a commit that is not on record, and that git has since reverted.
func importReverted(t *testing.T, c *client.Client, to workspace.Path) disk {
	d := newRepo(t, "echo 1 > a; echo 1 > b")
	importFiles(t, c, d, to)
	d.sh("echo bug > a; echo bug > new; git add -A; git commit -qm bug")
	_, err := transfer.Import(t.Context(), c, d.dir, to, transfer.Options{NoHistory: true})
	must(t, err)
	d.sh("git revert --no-edit HEAD")
	return d
}

func TestAFirstExportDoesNotBringBackWhatAnImportWithoutHistoryLeft(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importReverted(t, c, "tree")
	for _, branch := range []string{"main", "next"} {
		mustRefuse(t, c, "tree", d.dir, branch, `["a" "new"]`)
	}
	takeBack(t, c, "tree")
	put(t, c, "tree/a", "ours") // that git has changed it and back is no reason to stop
	mustExportTo(t, c, "tree", d, "next")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect(mergeAndShow, "a:ours b:instead")
}

func TestAFirstExportDoesNotBringBackARevertedCommitThatAgentsHaveEdited(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importReverted(t, c, "tree")
	put(t, c, "tree/a", "bug\nours")
	put(t, c, "tree/new", "bug\nours")
	var breach error
	if _, err := export(t, c, "tree", d.dir, ""); err == nil {
		breach = errors.New("the export brought back the " + d.sh("head -1 a"))
	}
	knownbug.Expect(t, "an-export-brings-back-a-reverted-commit-that-was-imported-without-history", breach, "brought back the bug")
}

func TestANewBranchTakesBackAnotherIdentitysExport(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	admin := cluster.Client()
	d := firstTry(t, admin, "tree", "main", transfer.Options{})
	token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: "mirror", Read: []string{"tree"}}, time.Hour)
	must(t, err)
	reader, err := client.Dial(cluster.Addrs(), client.WithToken(token))
	must(t, err)
	defer reader.Close()
	d.sh(personCommits)
	takeBack(t, admin, "tree")
	mustExportTo(t, reader, "tree", d, "next")
	d.expect(mergeAndShow, takenBack)
}
