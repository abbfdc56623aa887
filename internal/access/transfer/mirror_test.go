package transfer_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// mirrored returns a new repository, called name, that has had its first export of from.
func mirrored(t *testing.T, c *client.Client, from workspace.Path, name string) disk {
	put(t, c, string(from)+"/a", "first")
	d := disk{t, filepath.Join(t.TempDir(), name)}
	if sum := mustExport(t, c, from, d.dir, 1); !strings.Contains(sum.Snapshot, "first export") {
		t.Fatalf("the first export said %+v", sum)
	}
	return d
}

func TestMirror(t *testing.T) {
	c := dial(t)
	for name, test := range map[string]func(*testing.T, *client.Client){
		"resumes":                   resumesAfterACrash,
		"leaves a moved branch":     leavesAMovedBranch,
		"keeps uncommitted work":    keepsUncommittedWork,
		"leaves other work trees":   leavesOtherWorkTrees,
		"passes fsck":               passesFsckWhateverItIsGiven,
		"reads only what changes":   readsOnlyWhatChanges,
		"notices a changed cluster": noticesAnotherCluster,
		"leaves room for branches":  leavesRoomForOtherBranches,
		"runs no hooks":             runsNoHooks,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

func resumesAfterACrash(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "crash", "out.git")
	put(t, c, "crash/a", "second")

	// Git's lock stops it with the note written and the branch not moved.
	d.sh(": > refs/heads/main.lock")
	mustRefuse(t, c, "crash", d.dir, "", "git has locked")
	d.sh("cp mews/main/note between; rm refs/heads/main.lock")

	// It died holding the lock itself.
	d.sh("ln mews/main/next refs/heads/main.lock")
	mustExport(t, c, "crash", d.dir, 1)

	// It died once the branch had moved.
	d.sh("mv between mews/main/note; ln refs/heads/main mews/main/next")
	put(t, c, "crash/a", "third")
	mustExport(t, c, "crash", d.dir, 1)
	d.expect("git log --format=%s", "third\nsecond\nSnapshot of \"crash\" from mews")
	d.fsck()
}

func leavesAMovedBranch(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "moved", "out")
	put(t, c, "moved/a", "second")
	mustExport(t, c, "moved", d.dir, 1)
	mustRefuse(t, c, "moved/other", d.dir, "", `it holds "moved"`)
	put(t, c, "moved/a", "third")
	for _, move := range []string{"git reset -q --hard HEAD~", "git commit -q --allow-empty -m theirs"} {
		tip := d.sh(move + "; git rev-parse main")
		mustRefuse(t, c, "moved", d.dir, "", "someone else has moved")
		d.expect("git rev-parse main", tip)
	}
	mustOverwrite(t, c, "moved", d.dir) // as the error says
	d.expect("git log -1 --format=%s HEAD~; cat a", "theirs\nthird")

	m, err := transfer.OpenMirror(c, "moved", d.dir, "", transfer.Options{})
	must(t, err)
	defer m.Close()
	mustRefuse(t, c, "moved", d.dir, "", "another export")
}

func keepsUncommittedWork(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "work", "out")
	d.sh("git config merge.autoStash true; mkdir -p .git/info; echo secret > .git/info/exclude; echo mine > unrelated")
	for _, name := range []string{"a", "untracked", "secret"} {
		tip := d.sh("echo mine > " + name + "; git rev-parse HEAD")
		put(t, c, "work/"+name, "theirs")
		mustRefuse(t, c, "work", d.dir, "", "would be overwritten")
		d.expect("git rev-parse HEAD; cat "+name, tip+"\nmine")
		d.sh("rm " + name)
		mustExport(t, c, "work", d.dir, 1)
		d.expect("git status --short; cat "+name, "?? unrelated\ntheirs")
	}

	unborn := newDisk(t)
	unborn.sh("git init -q; echo secret > .gitignore; echo mine > secret")
	mustRefuse(t, c, "work", unborn.dir, "", "in the way")
	unborn.expect("cat secret", "mine")
}

func leavesOtherWorkTrees(t *testing.T, c *client.Client) {
	put(t, c, "trees/a", "new")
	d, linked := newRepo(t, "echo old > a"), newDisk(t)
	d.sh("git worktree add -q -b side " + linked.dir)
	mustRefuse(t, c, "trees", d.dir, "side", "is checked out in")
	mustRefuse(t, c, "trees", linked.dir, "main", "is checked out in")
	mustRefuse(t, c, "trees", filepath.Join(d.dir, ".git"), "", "is checked out in")
	mustRefuse(t, c, "trees", linked.dir, "", "would undo")
	mustOverwrite(t, c, "trees", linked.dir)
	linked.expect("git status --short; cat a", "new")

	mustRefuse(t, c, "trees", d.dir, "from/mews", "would undo")
	mustOverwriteBranch(t, c, "trees", d.dir, "from/mews")
	d.expect("git status --short; cat a; git rev-list --count from/mews; git show from/mews:a", "old\n2\nnew")
	d.fsck()
}

func passesFsckWhateverItIsGiven(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "fsck", "out.git")
	bad := []string{
		".git", "d/.GIT/config", "git~1", ".git. ", ".git:stream", `x\.git`, `.git\x`, ".g\u200cit", ".git\xff",
		"d/.gitmodules/x", "GITMOD~1/x", "gi7e~123/x", ".gitattributes/x",
	}
	commit(t, c, "a\x00b\n\nSigned-off-by: Ada", func(tx *client.Txn) (err error) {
		for _, name := range append(bad, ".gitmodules", ".github/x", "git~2") {
			err = errors.Join(err, tx.WriteFile("fsck/"+name, nil, 0o644))
		}
		return err
	})
	commit(t, c, "", func(tx *client.Txn) error {
		return errors.Join(tx.Remove("fsck/.gitmodules"), tx.Symlink("a", "fsck/.gitmodules"))
	})
	fresh := disk{t, filepath.Join(t.TempDir(), "snapshot.git")}
	for d, commits := range map[disk]int64{d: 2, fresh: 1} {
		if sum := mustExport(t, c, "fsck", d.dir, commits); sum.LeftOut != int64(len(bad))+1 {
			t.Errorf("left out %d, want %d", sum.LeftOut, len(bad)+1)
		}
		d.expect("git ls-tree -r --name-only main", ".github/x\na\ngit~2")
		d.fsck()
	}
	d.expect("git log -2 --format='%s|%(trailers:keyonly,separator=%x20)'", "Change \".gitmodules\"|Mews-Transaction\na\uFFFDb|Signed-off-by Mews-Transaction")
}

// With the objects of all other directories gone, an export that looked at them would fail or write them again.
func readsOnlyWhatChanges(t *testing.T, c *client.Client) {
	commit(t, c, "", func(tx *client.Txn) (err error) {
		for i := range 20 {
			err = errors.Join(err, tx.WriteFile(fmt.Sprintf("cost/%d/f", i), fmt.Append(nil, i), 0o644))
		}
		return err
	})
	d := mirrored(t, c, "cost", "out.git")
	for hash := range strings.FieldsSeq(d.sh("git ls-tree -r -t --object-only main")) {
		must(t, os.Remove(filepath.Join(d.dir, "objects", hash[:2], hash[2:])))
	}
	put(t, c, "cost/a", "second")
	mustExport(t, c, "cost", d.dir, 1)
	d.expect("ls objects/??/* | wc -l", "5") // two commits, their trees and one file
}

func noticesAnotherCluster(t *testing.T, c *client.Client) {
	other := nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	put(t, other, "twin/b", "other")
	d := mirrored(t, c, "twin", "out.git")
	mustRefuse(t, other, "twin", d.dir, "", `["a"]`)
	mustOverwrite(t, other, "twin", d.dir)
	d.expect("git ls-tree -r --name-only main", "b")
}

func TestAMirrorThatFallsBehindTakesASnapshot(t *testing.T) {
	cluster, letExpire := nodetest.StartExpiring(t, 3*time.Second, nodetest.Options{Nodes: 1})
	c := cluster.Client()
	d := mirrored(t, c, "late", "out.git")
	last := mustExport(t, c, "late", d.dir, 0)
	put(t, c, "late/a", "second")
	put(t, c, "late/b", "third")
	letExpire()
	for deadline, tick := time.Now().Add(time.Minute), time.Tick(100*time.Millisecond); ; <-tick {
		if _, err := c.At(t.Context(), last.Through).ReadFile("late/a"); errors.Is(err, workspace.Expired) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the snapshot has not expired: %v", err)
		}
	}
	if sum := mustExport(t, c, "late", d.dir, 1); !strings.Contains(sum.Snapshot, "no longer keeps") {
		t.Errorf("it said %+v", sum)
	}
	d.expect("git rev-list --count main; git show main:a main:b", "2\nsecondthird")
	d.fsck()
}

// A branch is a file, so git cannot have both a and a/b. Once they are packed, no file is in the way.
func leavesRoomForOtherBranches(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "room", "out.git")
	d.sh("git branch from/them; git pack-refs --all")
	mustRefuse(t, c, "room", d.dir, "main/mews", "beside main")
	mustRefuse(t, c, "room", d.dir, "from", "beside from/them")
}

// Many projects keep their hooks in the work tree, where any agent can write one.
func runsNoHooks(t *testing.T, c *client.Client) {
	d := mirrored(t, c, "hooks", "out")
	d.sh("git config core.hooksPath .githooks; git config core.fsmonitor .githooks/post-merge")
	commit(t, c, "", func(tx *client.Txn) error {
		return tx.WriteFile("hooks/.githooks/post-merge", []byte("#!/bin/sh\n: > ran\n"), 0o755)
	})
	mustExport(t, c, "hooks", d.dir, 1)
	put(t, c, "hooks/a", "now that the monitor is there")
	mustExport(t, c, "hooks", d.dir, 1)
	d.expect("ls", "a")
}
