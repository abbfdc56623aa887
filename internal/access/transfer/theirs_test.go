package transfer_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// realSync is for the one test that is about it. The others make hundreds of exports, and each would wait for every writer on the machine.
var realSync = gitrepo.SyncAll

func TestMain(m *testing.M) {
	gitrepo.SyncAll = func(string) error { return nil }
	m.Run()
}

func mustOverwrite(t *testing.T, c *client.Client, from workspace.Path, dir string) {
	t.Helper()
	mustOverwriteBranch(t, c, from, dir, "")
}

func mustOverwriteBranch(t *testing.T, c *client.Client, from workspace.Path, dir, branch string) {
	t.Helper()
	m, err := transfer.OpenMirror(c, from, dir, branch, transfer.Options{Overwrite: true})
	must(t, err)
	defer m.Close()
	if sum, err := m.Export(t.Context()); err != nil || sum.Commits != 1 {
		t.Fatalf("export: %+v (%v), want one commit", sum, err)
	}
}

// importFiles returns what it has left out.
func importFiles(t *testing.T, c *client.Client, d disk, to workspace.Path) (left []workspace.Path) {
	t.Helper()
	_, err := transfer.Import(t.Context(), c, d.dir, to, transfer.Options{LeftOut: func(p workspace.Path, _ error) { left = append(left, p) }})
	must(t, err)
	return left
}

func TestAFirstExportUndoesNothingThatWasCommittedSinceTheImport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for name, theirs := range map[workspace.Path]string{"added": "echo fix > d/new", "edited": "echo fix > d/b", "removed": "rm d/b"} {
		d := newRepo(t, "mkdir d; echo 1 > a; echo 1 > d/b")
		importFiles(t, c, d, name)
		tip := d.sh(theirs + "; git add -A; git commit -qm theirs; git rev-parse main")
		put(t, c, string(name)+"/a", "ours")
		for range 2 {
			mustRefuse(t, c, name, d.dir, "", `["d/`)
		}
		_, err := export(t, c, name, d.dir, "ours")
		must(t, err)
		d.expect("git rev-parse main; git diff --name-only main...ours", tip+"\na")
		mustOverwrite(t, c, name, d.dir)
		d.expect("git diff main ours", "")
	}

	d := newRepo(t, "echo 1 > a; echo 1 > b")
	importFiles(t, c, d, "untouched")
	commit(t, c, "", func(tx *client.Txn) error { return tx.Rename("untouched/b", "untouched/a") })
	d.sh("git commit -q --allow-empty -m theirs")
	mustExport(t, c, "untouched", d.dir, 1)
	d.expect("ls", "a")
}

func TestANewBranchUndoesNothingWithoutTheImportedCommit(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d, shallow := newRepo(t, "echo 1 > a; echo 1 > b"), newDisk(t)
	importFiles(t, c, d, "tree")
	_, err := transfer.Import(t.Context(), c, d.dir, "plain", transfer.Options{NoHistory: true})
	must(t, err)
	put(t, c, "plain/new", "ours")
	_, err = export(t, c, "plain", d.dir, "adds")
	must(t, err)

	d.sh("echo fix > b; git commit -qam theirs")
	mustRefuse(t, c, "plain", d.dir, "agents", `no imported history, so merging it would undo whatever people have committed in 1 files, such as ["b"]`)
	d.expect("git branch --list agents", "")
	mustOverwriteBranch(t, c, "plain", d.dir, "agents")
	d.expect("git diff --name-only main agents", "b\nnew")

	put(t, c, "tree/a", "ours")
	shallow.sh("git clone -q --depth 1 file://" + d.dir + " .")
	mustRefuse(t, c, "tree", shallow.dir, "ours", "lacks the imported commit "+d.sh("git rev-parse main~"))
	shallow.sh("git fetch -q --unshallow")
	_, err = export(t, c, "tree", shallow.dir, "ours")
	must(t, err)
	shallow.expect("git merge -q --no-edit ours; cat b a", "fix\nours")
}

func TestANewBranchStartsFromTheLastExportIfNothingWasImported(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	d.sh("echo fix > b; git add b; git commit -qm theirs")
	put(t, c, "tree/a", "ours")
	put(t, c, "other/a", "unrelated")
	mustRefuse(t, c, "other", d.dir, "other", "would start from HEAD")
	_, err := export(t, c, "tree", d.dir, "ours")
	must(t, err)
	d.expect("git merge -q --no-edit ours; cat b a", "fix\nours")
	d.sh("git reset -q --hard $(git commit-tree -m rewritten HEAD^{tree})")
	mustRefuse(t, c, "tree", d.dir, "again", "would start from HEAD")
}

func TestImportAndExportSeeWhatGitMaintenanceHasPacked(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	const pack = "git maintenance run --quiet --task=loose-objects; git prune-packed"
	d, borrower := newRepo(t, "echo 1 > a; echo 1 > b"), newDisk(t)
	d.sh(pack)
	borrower.sh("git clone -q --shared " + d.dir + " .")
	for to, d := range map[workspace.Path]disk{"tree": d, "borrower": borrower} {
		if sum, err := transfer.Import(t.Context(), c, d.dir, to, transfer.Options{}); err != nil || sum.History != 1 {
			t.Fatalf("%s: the import said %+v, %v", to, sum, err)
		}
	}
	for _, text := range []string{"2", "3"} {
		put(t, c, "tree/a", text)
		mustExport(t, c, "tree", d.dir, 1)
		d.sh(pack)
	}
	d.expect("git fsck --no-progress; cat b a", "1\n3")
}

func TestAnImportSaysSoIfItCannotReadHead(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a")
	d.sh("rm -rf .git/objects/??")
	if _, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{}); err == nil || !strings.Contains(err.Error(), "not their git history") {
		t.Errorf("the import said %v", err)
	}
	_, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{NoHistory: true})
	must(t, err)
}

func TestAFirstExportUndoesNothingThatWasCommittedDuringTheImport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo bug > a; echo 1 > b")
	theirs := sync.OnceFunc(func() { d.sh("echo fix > a; echo test > new; git rm -q b; git add -A; git commit -qm theirs") })
	_, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{Precondition: func(*client.Txn) error { theirs(); return nil }})
	if err == nil || !strings.Contains(err.Error(), "import again") {
		t.Errorf("the import returned %v", err)
	}
	mustRefuse(t, c, "tree", d.dir, "", `["a" "b" "new"]`)
	importFiles(t, c, d, "tree")
	mustRefuse(t, c, "tree", d.dir, "", `["b"]`)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/b") })
	_, err = export(t, c, "tree", d.dir, "")
	must(t, err)
	d.expect("git ls-files; git show main:a", "a\nnew\nfix")
}

func TestAFirstExportDoesNotBringBackWhatWasRemovedBetweenTwoImports(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "mkdir d; echo 1 > a; echo 1 > d/b")
	for _, theirs := range []string{"echo 2 > a", "rm d/b", "echo 3 > a"} {
		d.sh(theirs + "; git commit -qam theirs")
		importFiles(t, c, d, "tree")
	}
	put(t, c, "tree/d/new", "ours")
	mustRefuse(t, c, "tree", d.dir, "", `["d/b"]`)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/d/b") })
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git ls-files", "a\nd/new")
}

// An import that is stopped leaves what one without its history does.
func TestAFirstExportDoesNotBringBackWhatAStoppedImportLeft(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, to := range []workspace.Path{"first", "second"} {
		d := newRepo(t, "mkdir d; echo 1 > a; echo 1 > d/old; echo 1 > d/kept")
		d.sh("git rm -q d/old; git commit -qm theirs")
		if to == "second" {
			importFiles(t, c, d, to)
		}
		d.sh("echo 1 > d/b; echo 1 > d/c; git add -A; git commit -qm theirs")
		_, err := transfer.Import(t.Context(), c, d.dir, to, transfer.Options{NoHistory: true})
		must(t, err)
		d.sh("git checkout -qb side; git mv d/c d/e; git commit -qm theirs; git checkout -q main")
		d.sh("git merge -q --no-ff --no-commit side; git rm -q d/b; git commit -qm theirs")
		put(t, c, string(to)+"/d/new", "ours")
		importFiles(t, c, d, to)
		put(t, c, string(to)+"/d/old", "ours")
		mustRefuse(t, c, to, d.dir, "", `["d/b" "d/c"]`)
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(string(to) + "/d/b") })
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(string(to) + "/d/c") })
		mustExport(t, c, to, d.dir, 1)
		d.expect("git ls-files", "a\nd/e\nd/kept\nd/new\nd/old")
	}
}

func TestAFirstExportDoesNotBringBackWhatWasAmendedAwayAfterAStoppedImport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a; echo 1 > secret")
	_, err := transfer.Import(t.Context(), c, d.dir, "tree", transfer.Options{NoHistory: true})
	must(t, err)
	put(t, c, "tree/new", "ours")
	d.sh("git rm -q secret; git commit -q --amend -m theirs")
	importFiles(t, c, d, "tree")
	mustRefuse(t, c, "tree", d.dir, "", `["secret"]`)

	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/secret") })
	_, err = export(t, c, "tree", d.dir, "agents")
	must(t, err)
	d.sh("git checkout -q agents; git checkout -q main; git commit -q --allow-empty -m theirs")
	importFiles(t, c, d, "tree")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git ls-files", "a\nnew")
}

func TestAFirstExportTakesAnAgentsFileThatAVisitedBranchHasToo(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a")
	d.sh("git checkout -qb side; echo theirs > news; git add news; git commit -qm theirs; git checkout -q main")
	put(t, c, "tree/news", "ours")
	importFiles(t, c, d, "tree")
	_, err := export(t, c, "tree", d.dir, "")
	knownbug.Expect(t, "a-first-export-refuses-a-file-that-a-visited-branch-has-too", err, `mews did not import, in 1 files, such as ["news"]`)
}

// The other cluster may have been restored from an older backup, or be the wrong one.
func TestAnExportFromAnotherClusterUndoesNothing(t *testing.T) {
	first, c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, from := range []workspace.Path{"older", "same"} {
		d := newDisk(t)
		put(t, first, string(from)+"/a", "same")
		mustExport(t, first, from, d.dir, 1)
		put(t, c, string(from)+"/a", string(from))
		put(t, c, string(from)+"/b", "new")
		if from == "same" {
			mustExport(t, c, from, d.dir, 1)
		} else {
			mustRefuse(t, c, from, d.dir, "", `["a"]`)
			mustOverwrite(t, c, from, d.dir)
		}
	}
}

// The second cluster stands for a backup of the first, from before a removal and a revert. The export's note may be lost too.
func TestAnExportFromAnOlderBackupUndoesNoRemovalOrRevert(t *testing.T) {
	first, restored := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "printf 1 > conf; printf 1 > other")
	for _, c := range []*client.Client{first, restored} {
		importFiles(t, c, d, "tree")
		put(t, c, "tree/secret", "2")
		put(t, c, "tree/conf", "2")
	}
	undo := func(tx *client.Txn) error {
		return errors.Join(tx.Remove("tree/secret"), tx.WriteFile("tree/conf", []byte("1"), 0o644))
	}
	mustExport(t, first, "tree", d.dir, 1)
	commit(t, first, "", undo)
	mustExport(t, first, "tree", d.dir, 1)
	mustRefuse(t, restored, "tree", d.dir, "", `["conf" "secret"]`)
	d.sh("rm .git/mews/main/note")
	mustRefuse(t, restored, "tree", d.dir, "", `["conf" "secret"]`)
	treeless := newDisk(t)
	treeless.sh("git -C " + d.dir + " config uploadpack.allowFilter true; git clone -q --filter=tree:0 file://" + d.dir + " .")
	put(t, restored, "tree/secret", "3") // or the export would itself write the tree that the clone lacks
	mustRefuse(t, restored, "tree", treeless.dir, "", `["conf" "secret"]`)

	commit(t, restored, "", undo)
	put(t, restored, "tree/other", "2")
	mustExport(t, restored, "tree", d.dir, 1)
}

// The client's calls go to each address in turn, so to it the cluster is replaced just after the export has begun.
func TestAnExportDoesNotGoOnWithAnotherCluster(t *testing.T) {
	first, second := nodetest.Start(t, nodetest.Options{Nodes: 1}), nodetest.Start(t, nodetest.Options{Nodes: 1})
	put(t, first.Client(), "tree/a", "first")
	put(t, second.Client(), "tree/a", "second")
	c, err := client.Dial(append(first.Addrs(), second.Addrs()...))
	must(t, err)
	defer c.Close()
	mustRefuse(t, c, "tree", newDisk(t).dir, "", "has been replaced")
}

func TestAnExportKeepsAFileThatGitWasToldToSkip(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "echo 1 > a; echo 1 > b")
	d.sh("git update-index --skip-worktree b; rm b")
	if left := importFiles(t, c, d, "tree"); !slices.Equal(left, []workspace.Path{"tree/b"}) {
		t.Errorf("the import left out %q", left)
	}
	mustExport(t, c, "tree", d.dir, 0)
}

func TestAnExportKeepsWhatTheImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "mkdir in out; echo 1 > in/a; echo 1 > out/b")
	d.sh("mkdir in/sub; git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),in/sub; git commit -qm second; git sparse-checkout set in")
	if left := importFiles(t, c, d, "tree"); !slices.Equal(left, []workspace.Path{"tree/out"}) {
		t.Errorf("the import left out %q", left)
	}
	mustExport(t, c, "tree", d.dir, 0)

	put(t, c, "tree/in/sub/x", "in the submodule")
	put(t, c, "tree/in/c", "beside it")
	if sum := mustExport(t, c, "tree", d.dir, 1); sum.LeftOut != 1 {
		t.Errorf("the export said %+v", sum)
	}
	d.sh("git commit -q --allow-empty -m theirs")
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/in/a") })
	mustOverwrite(t, c, "tree", d.dir) // by another snapshot
	d.expect("git ls-tree -r --name-only main", "in/c\nin/sub\nout/b")
}

// importSparse imports in/a, and neither out/b nor the submodule vendor/sub.
func importSparse(t *testing.T, c *client.Client, to workspace.Path) disk {
	d := newRepo(t, "mkdir in out; echo 1 > in/a; echo 1 > out/b")
	d.sh("git update-index --add --cacheinfo 160000,$(git rev-parse HEAD),vendor/sub; git commit -qm second; git sparse-checkout set in")
	importFiles(t, c, d, to)
	return d
}

// snapshotNext makes the next export take a snapshot, as it does once the commits have expired.
func (d disk) snapshotNext() {
	d.sh(`sed -E 's/":[0-9]+/":1/' .git/mews/main/note > .git/note; mv .git/note .git/mews/main/note`)
}

func TestASnapshotKnowsWhatEarlierExportsPutWhereTheImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, name := range map[workspace.Path]string{"reimported": "out/new", "overwritten": "out/b"} {
		d, file := importSparse(t, c, from), string(from.Join(name))
		mustExport(t, c, from, d.dir, 0)
		put(t, c, file, "1")
		mustOverwrite(t, c, from, d.dir)
		if from == "reimported" {
			importFiles(t, c, d, from)
		}
		put(t, c, file, "2")
		d.snapshotNext()
		mustExport(t, c, from, d.dir, 1)
		d.expect("git show main:"+name, "2")
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(file) })
		d.snapshotNext()
		mustExport(t, c, from, d.dir, 1)
		d.expect("git diff --name-status main~ main", "D\t"+name)
	}
}

func TestASnapshotRemovesAnExportedFileThatALaterImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, way := range map[workspace.Path]struct{ name, branch string }{
		"directory": {"pkg/new", "main"}, "branch": {"out/new", "other"}, "refused": {"out/b", "main"},
	} {
		d, file := importSparse(t, c, from), string(from.Join(way.name))
		mustExport(t, c, from, d.dir, 0)
		put(t, c, file, "ours")
		if mustOverwrite(t, c, from, d.dir); from != "refused" {
			importFiles(t, c, d, from)
		}
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(file) })
		put(t, c, string(from)+"/in/a", "2")
		if d.snapshotNext(); from == "refused" {
			d.sh("echo mine > in/a")
			mustRefuse(t, c, from, d.dir, "", "clear the way")
			d.sh("git checkout -q in/a")
		}
		_, err := export(t, c, from, d.dir, way.branch)
		must(t, err)
		d.expect("git diff --name-status "+way.branch+"~ "+way.branch, "M\tin/a\nD\t"+way.name)
	}
}

func TestASnapshotRemovesAnExportedFileThatWentBeforeALaterImport(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for _, from := range []workspace.Path{"plain", "afresh", "moved"} {
		d := importSparse(t, c, from)
		if from == "afresh" {
			mustExport(t, c, from, d.dir, 0)
			commit(t, c, "", func(tx *client.Txn) error { return tx.RemoveAll(string(from)) })
			importFiles(t, c, d, from)
		}
		put(t, c, string(from)+"/pkg/new", "ours")
		put(t, c, string(from)+"/pkg/edited", "ours")
		_, err := export(t, c, from, d.dir, "")
		must(t, err)
		commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(string(from) + "/pkg/new") })
		put(t, c, string(from)+"/pkg/edited", "again")
		importFiles(t, c, d, from)
		if from == "moved" {
			d.sh("git commit -q --allow-empty -m theirs")
			mustOverwrite(t, c, from, d.dir)
		} else {
			d.snapshotNext()
			mustExport(t, c, from, d.dir, 1)
		}
		d.expect("git ls-tree -r --name-only main; git show main:pkg/edited", "in/a\nout/b\npkg/edited\nvendor/sub\nagain")
	}
}

func TestAFirstExportRemovesNothingThatAnOlderVersionMayHaveLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	repo, err := gitrepo.Open(d.dir)
	must(t, err)
	tip, err := repo.Resolve("HEAD")
	must(t, err)
	var history bytes.Buffer
	_, err = imported.Write(t.Context(), &history, repo, imported.Header{Tip: tip})
	must(t, err)
	put(t, c, "tree/"+workspace.HistoryName, history.String())
	put(t, c, "tree/in/a", "edited")
	for _, branch := range []string{"", "new"} {
		mustRefuse(t, c, "tree", d.dir, branch, `remove files such as "out/b"`)
	}
	put(t, c, "tree/out/b", "1\n")
	mustExport(t, c, "tree", d.dir, 1)
}

func TestASnapshotKeepsWhatTheNoteOfAnOlderVersionDoesNotList(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	d.sh(`sed -E 's/,"(left_out":[^]]*]|listed":true)//g' .git/mews/main/note > .git/note; mv .git/note .git/mews/main/note`)
	put(t, c, "tree/new", "ours")
	d.snapshotNext()
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git show main:out/b", "1")
}

func TestASnapshotKeepsWhatAFreshImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	commit(t, c, "", func(tx *client.Txn) error { return tx.RemoveAll("tree") })
	d.sh("git sparse-checkout set out; git commit -q --allow-empty -m theirs")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/new", "ours")
	mustOverwrite(t, c, "tree", d.dir)
	d.expect("git ls-tree -r --name-only main", "in/a\nnew\nout/b\nvendor/sub")
}

// Whoever made these files in mews never saw what the branch has there.
func TestAnExportDoesNotReplaceWhatTheImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for name, made := range map[string]string{"file": "out/b", "directory": "out", "under": "out/b/c", "submodule": "vendor"} {
		for _, when := range []string{"first", "later"} {
			t.Run(name+" "+when, func(t *testing.T) {
				from := workspace.Path(name + when)
				d, file := importSparse(t, c, from), string(from.Join(made))
				if when == "later" {
					mustExport(t, c, from, d.dir, 0)
				}
				for i, text := range []string{"made", "edited", "in a snapshot", "after it"} {
					if put(t, c, file, text); i == 2 {
						d.snapshotNext()
					}
					if sum := mustExport(t, c, from, d.dir, 0); sum.LeftOut != 1 {
						t.Fatalf("%s: the export said %+v", text, sum)
					}
				}
				commit(t, c, "", func(tx *client.Txn) error { return tx.Remove(file) })
				mustExport(t, c, from, d.dir, 0)

				put(t, c, file, "asked for")
				mustExport(t, c, from, d.dir, 0)
				mustOverwrite(t, c, from, d.dir)
				d.expect("git show main:"+made, "asked for")
				put(t, c, file, "ours now")
				mustExport(t, c, from, d.dir, 1)
				d.expect("git show main:"+made, "ours now")
			})
		}
	}
}

func TestAnExportTakesWhatReplacesNothingThatWasLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	put(t, c, "tree/out/new", "made")
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/out/new", "edited")
	put(t, c, "tree/vendor/new", "made")
	put(t, c, "tree/out/b", "unseen")
	mustExport(t, c, "tree", d.dir, 2)

	_, err := transfer.ImportRevision(t.Context(), c, d.dir, "HEAD", "tree", transfer.Options{LeftOut: func(workspace.Path, error) {}})
	must(t, err)
	put(t, c, "tree/out/b", "seen")
	if sum := mustExport(t, c, "tree", d.dir, 1); sum.LeftOut != 0 {
		t.Errorf("the export said %+v", sum)
	}
	d.expect("git show main:out/b main:out/new main:vendor/new", "seeneditedmade")
}

func TestAnExportDoesNotPutBackAVersionThatOnlyAnEarlierImportHad(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "mkdir in out; echo 1 > in/a; echo 1 > out/b; echo 1 > out/c")
	importFiles(t, c, d, "tree")
	d.sh("echo fix > out/b; git commit -qam theirs; git sparse-checkout set in")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/out/c", "edited")
	if sum := mustExport(t, c, "tree", d.dir, 1); sum.LeftOut != 1 {
		t.Errorf("the export said %+v", sum)
	}
	d.expect("git show main:out/b main:out/c", "fix\nedited")
}

func TestAnExportKeepsWhatWasLeftOutOnceTheHistoryHasGone(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := importSparse(t, c, "tree")
	mustExport(t, c, "tree", d.dir, 0)
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/" + workspace.HistoryName) })
	for range 2 {
		mustExport(t, c, "tree", d.dir, 0)
		d.snapshotNext()
		if sum := mustExport(t, c, "tree", d.dir, 0); sum.Snapshot == "" {
			t.Errorf("the export said %+v", sum)
		}
	}
}

func TestAnExportTakesAnEditToAFileThatOnlyTheLastImportLeftOut(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, "mkdir in out; echo 1 > in/a; echo 1 > out/b")
	for _, dir := range []string{"out", "in"} {
		d.sh("git sparse-checkout set " + dir)
		importFiles(t, c, d, "tree")
	}
	put(t, c, "tree/out/b", "edited")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git show main:out/b", "edited")
}

func TestAFileThatGitWouldHaveConvertedIsNotUncommittedWork(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	put(t, c, "tree/.gitattributes", "*.bat text eol=crlf\n")
	put(t, c, "tree/w.bat", "a\r\n")
	put(t, c, "tree/mixed.bat", "a\r\nb\n")
	d := mirrored(t, c, "tree", "out")
	d.sh("touch -d 2001-01-01 *.bat; echo mine > a") // so that git looks into them
	for _, name := range []string{"a", "w.bat", "mixed.bat"} {
		put(t, c, "tree/"+name, "c\r\n")
	}
	mustRefuse(t, c, "tree", d.dir, "", "would be overwritten")
	d.expect("cat a w.bat mixed.bat", "mine\na\r\na\r\nb")
	d.sh("git checkout a; touch -d 2001-01-01 *.bat")
	mustExport(t, c, "tree", d.dir, 3)

	put(t, c, "tree/w.bat", "d\r\n")
	d.sh(`printf 'c\r\nmine\r\n' > w.bat`)
	mustRefuse(t, c, "tree", d.dir, "", "would be overwritten")
}

// The work tree's attributes are those of another branch, by which git would convert the file back.
func TestASnapshotKeepsAChangeOfLineEndings(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `echo '* text=auto' > .gitattributes; echo a > w.bat`)
	importFiles(t, c, d, "tree")
	put(t, c, "tree/.gitattributes", "* text=auto\n*.bat -text\n")
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/w.bat", "a\r\n")
	d.snapshotNext()
	d.sh("git checkout -q -b old HEAD~")
	if _, err := export(t, c, "tree", d.dir, "main"); err != nil {
		t.Fatal(err)
	}
	d.expect("git cat-file -s main:w.bat", "3")
}

func TestARecoveryTakesNoChangeOfAttributesForALoss(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := newRepo(t, `echo '*.bat text eol=crlf' > .gitattributes; echo a > w.bat`)
	d.sh("rm w.bat; git checkout -q .")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/new", "1")
	mustExport(t, c, "tree", d.dir, 1)
	put(t, c, "tree/.gitattributes", "*.bat -text\n")
	mustExport(t, c, "tree", d.dir, 1)
	pretendRecovery(d, 0)
	put(t, c, "tree/new", "2")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git cat-file -s HEAD:w.bat", "3")
}

func TestAnExportEndsOnlyOnceItIsOnDisk(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	var file, held string
	defer func(others func(string) error) { gitrepo.SyncAll = others }(gitrepo.SyncAll)
	gitrepo.SyncAll = func(dir string) error {
		text, _ := os.ReadFile(file)
		held = string(text)
		return realSync(dir)
	}
	put(t, c, "tree/a", "first")
	for _, way := range []struct {
		git              bool
		name, file, want string
	}{{false, "out", "a", "first"}, {true, "out", "a", "first"}, {true, "out.git", "HEAD", "ref: refs/heads/main\n"}} {
		dir := filepath.Join(t.TempDir(), way.name)
		file, held = filepath.Join(dir, way.file), ""
		if exportAs(t, c, way.git, dir, false); held != way.want {
			t.Errorf("%+v: at the last sync it held %q", way, held)
		}
	}
}

func TestAnExportMendsWhatACrashLeft(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for name, begun := range map[string]string{"out": "mkdir -p .git/objects; : > .git/HEAD", "out.git": "mkdir objects; : > config"} {
		d := disk{t, filepath.Join(t.TempDir(), name)}
		must(t, os.MkdirAll(filepath.Join(d.dir, ".mews-making-a-repository"), 0o777))
		d.sh(begun)
		put(t, c, "first/a", "first")
		mustExport(t, c, "first", d.dir, 1)
		d.expect("git show HEAD:a; ls -A | grep mews- || true", "first")
	}

	const torn = "; : > a; printf ne > d/new; : > .git/ORIG_HEAD"
	for from, crash := range map[workspace.Path]string{
		"after": "echo mine > edited" + torn, "before": "git update-ref HEAD HEAD~3; cp note .git/mews/main/note" + torn,
		"early": "git reset -q HEAD~3; cp note .git/mews/main/note" + torn,
	} {
		d := mirrored(t, c, from, "out")
		d.sh("cp .git/mews/main/note .; echo note > .git/exclude; git config core.excludesFile .git/exclude")
		for _, name := range []string{"a", "d/new", "edited"} {
			put(t, c, string(from)+"/"+name, "new")
		}
		mustExport(t, c, from, d.dir, 3)
		d.sh("echo $(git rev-parse HEAD~3 HEAD) > .git/mews/main/checkout; " + crash)
		last, err := os.Stat(filepath.Join(d.dir, "d/new"))
		must(t, err)
		// The record is touched once a second, so git may tear files for that long after it.
		must(t, os.Chtimes(filepath.Join(d.dir, ".git/mews/main/checkout"), time.Time{}, last.ModTime().Add(-time.Second)))
		put(t, c, string(from)+"/later", "later")
		d.sh(": > .git/index.lock")
		mustRefuse(t, c, from, d.dir, "", "git has locked its index")
		d.sh("test -e d/new; rm .git/index.lock")
		_, err = export(t, c, from, d.dir, "")
		must(t, err)
		want := map[bool]string{true: "newnewlater M edited", false: "newnewlater"}
		d.expect("cat a d/new later; git status --short", want[from == "after"])
	}
}

func TestACommittedFileIsNotTakenForAnUnfinishedRepository(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, name := range map[workspace.Path]string{"file": ".mews-making-a-repository", "dir": ".mews-making-a-repository/a"} {
		put(t, c, string(from)+"/"+name, "theirs")
		d := mirrored(t, c, from, "out")
		put(t, c, string(from)+"/later", "later")
		mustExport(t, c, from, d.dir, 1)
		d.expect("git status --short; cat "+name, "theirs")
	}
}

func TestAnExportWhoseGitFailsHalfWayCanBeRunAgain(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	for from, filter := range map[workspace.Path]string{"fails": "false", "killed": "kill -9 $PPID"} {
		d := mirrored(t, c, from, "out")
		put(t, c, string(from)+"/c.first", "new") // since a file that has a filter is left out, unless the branch has its bytes in another such
		mustExport(t, c, from, d.dir, 1)
		for _, name := range []string{"a", "b", "c"} {
			put(t, c, string(from)+"/"+name, "new")
		}
		d.sh(": > a") // which git refuses to overwrite, and so is nothing to mend
		for range 2 {
			mustRefuse(t, c, from, d.dir, "", "clear the way")
		}
		d.expect("git status --short; git checkout -q a", "M a")

		d.sh("mkdir -p .git/info; echo 'c* filter=f' > .git/info/attributes; git config filter.f.required true; git config filter.f.clean cat; git config filter.f.smudge '" + filter + "'")
		mustRefuse(t, c, from, d.dir, "", "git ")
		d.expect("cat b; rm -f .git/info/attributes .git/index.lock", "new")
		_, err := export(t, c, from, d.dir, "")
		must(t, err)
		d.expect("cat a b c; git status --short", "newnewnew")
	}
}

func TestAnExportKeepsAnEditThatShortensAFileAfterACrash(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	for _, name := range []string{"emptied", "shortened", "torn", "whole"} {
		put(t, c, "tree/"+name, "new")
	}
	mustExport(t, c, "tree", d.dir, 4)
	d.sh(`echo $(git rev-parse HEAD~4 HEAD) > .git/mews/main/checkout; printf n > torn; touch -t 200001010000 .git/mews/main/checkout torn
		: > emptied; printf ne > shortened; touch whole`)
	mustExport(t, c, "tree", d.dir, 0)
	d.expect("cat shortened torn whole; git status --short", "nenewnew M emptied\n M shortened")
}

func TestAnExportThatStopsAgainStillKeepsAShortenedFile(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	d := mirrored(t, c, "tree", "out")
	put(t, c, "tree/a", "new")
	put(t, c, "tree/z", "new")
	d.sh(": > .git/refs/heads/main.lock")
	mustRefuse(t, c, "tree", d.dir, "", "git ")
	d.sh("touch -t 200001010000 .git/mews/main/checkout; printf n > a")
	mustRefuse(t, c, "tree", d.dir, "", "git ")
	d.sh("rm .git/refs/heads/main.lock")
	_, _ = export(t, c, "tree", d.dir, "") // git may or may not find the edit in its way
	d.expect("cat a", "n")
}

func TestAnExportNoticesAClusterThatWasPutBack(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	d, config, old := mirrored(t, cluster.Client(), "tree", "out"), cluster.Config(0), t.TempDir()
	cluster.Stop(0)
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/given-up", "2")
	mustExport(t, cluster.Client(), "tree", d.dir, 1) // a restart alone is no reason for a snapshot

	cluster.Stop(0)
	config.Dir, config.World.Memory = old, vfs.NewMem()
	cluster.Restart(0)
	c := cluster.Client()
	put(t, c, "tree/new", "3")
	mustRefuse(t, c, "tree", d.dir, "", "given-up")
	mustOverwrite(t, c, "tree", d.dir)
	put(t, c, "tree/newer", "4")
	mustExport(t, c, "tree", d.dir, 1)
	d.expect("git ls-files", "a\nnew\nnewer")
}

func TestAnExportThatMayNotAskAboutTheLastTakesASnapshot(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	admin := cluster.Client()
	d := mirrored(t, admin, "tree", "out")
	token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: "mirror", Read: []string{"tree"}}, time.Hour)
	must(t, err)
	reader, err := client.Dial(cluster.Addrs(), client.WithToken(token))
	must(t, err)
	defer reader.Close()
	for i, name := range []string{"b", "c"} {
		put(t, admin, "tree/"+name, name)
		if sum := mustExport(t, reader, "tree", d.dir, 1); (sum.Snapshot != "") != (i == 0) {
			t.Errorf("export %d said %+v", i, sum)
		}
	}
	d.expect("cat a b c", "firstbc")
}

func TestAnExportWithAnotherIdentityNoticesAClusterThatWasPutBack(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true, Settings: &api.Settings{Single: true}})
	as := func(identity string) *client.Client {
		token, err := cluster.Client().CreateToken(t.Context(), &api.Grant{Identity: identity, Read: []string{"tree"}}, time.Hour)
		must(t, err)
		c, err := client.Dial(cluster.Addrs(), client.WithToken(token))
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	put(t, cluster.Client(), "tree/removed", "1")
	d, config, old := mirrored(t, cluster.Client(), "tree", "out"), cluster.Config(0), t.TempDir()
	cluster.Stop(0)
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/a", "edited")
	put(t, cluster.Client(), "tree/given-up", "2")
	commit(t, cluster.Client(), "", func(tx *client.Txn) error { return tx.Remove("tree/removed") })
	mustExport(t, as("one"), "tree", d.dir, 1) // another identity alone is no reason to stop

	cluster.Stop(0)
	config.Dir, config.World.Memory = old, vfs.NewMem()
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/new", "3")
	for _, undone := range []string{`["a" "given-up" `, `"removed"]`} {
		mustRefuse(t, as("two"), "tree", d.dir, "", undone)
	}
	mustOverwrite(t, as("two"), "tree", d.dir)
	d.expect("git ls-files", "a\nnew\nremoved")
}

func TestAnExportAfterAPutBackUndoesNoRemovalOrRevert(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	c, d := cluster.Client(), newRepo(t, "printf imported > reverted")
	importFiles(t, c, d, "tree")
	put(t, c, "tree/reverted", "edited")
	put(t, c, "tree/removed", "1")
	mustExport(t, c, "tree", d.dir, 1)
	config, old := cluster.Config(0), t.TempDir()
	cluster.Stop(0)
	must(t, os.CopyFS(old, os.DirFS(config.Dir)))
	cluster.Restart(0)
	put(t, cluster.Client(), "tree/reverted", "imported")
	commit(t, cluster.Client(), "", func(tx *client.Txn) error { return tx.Remove("tree/removed") })
	mustExport(t, cluster.Client(), "tree", d.dir, 2)

	cluster.Stop(0)
	config.Dir, config.World.Memory = old, vfs.NewMem()
	cluster.Restart(0)
	c = cluster.Client()
	mustRefuse(t, c, "tree", d.dir, "", `["removed" "reverted"]`)
	put(t, c, "tree/reverted", "imported")
	commit(t, c, "", func(tx *client.Txn) error { return tx.Remove("tree/removed") })
	mustExport(t, c, "tree", d.dir, 0)
	put(t, c, "tree/new", "2")
	mustExport(t, c, "tree", d.dir, 1)
}
