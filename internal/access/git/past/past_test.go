package past

import (
	"archive/zip"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/backup"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

const (
	subjects   = "log --format=%s"
	gapSubject = "Earlier changes, which mews no longer keeps one by one"
)

// start returns a cluster that has a repository of two commits imported as "repo".
func start(t *testing.T, o nodetest.Options) (*nodetest.Cluster, *client.Client, clone) {
	o.Nodes = 1
	return importInto(t, nodetest.Start(t, o))
}

func importInto(t *testing.T, cluster *nodetest.Cluster) (*nodetest.Cluster, *client.Client, clone) {
	source := newClone(t)
	source.sh(`mkdir lib; echo secret >password; echo 1 >lib/a; echo 1 >lib/b; git add -A; git commit -qm first
		git rm -q password; echo 2 >>lib/a; git commit -qam second`)
	importTo(t, cluster.Client(), source, "repo")
	return cluster, cluster.Client(), source
}

func TestThePastIsNotAReadButWhatIsShownAtHeadIs(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text("lib/a", "3\n"))
	for line, isRead := range map[string]bool{
		"log -p": false, "log -p -- lib/a": false, "show": false, "show HEAD~1:lib/a": false, "blame HEAD~1 lib/a": false,
		"diff HEAD~2 HEAD~1": false, "diff --stat HEAD~1": false, "show HEAD:lib/b": false, "show HEAD:lib": false,
		"show HEAD:lib/a": true, "cat-file -p origin/main:lib/a": true, "blame HEAD -- lib/a": true, "diff HEAD~1": true, "diff --cached HEAD~1": true,
		"diff HEAD~1 HEAD": true, "diff HEAD..HEAD~2": true,
	} {
		k := newTask(t, c, "repo")
		k.git(line)
		land(t, c, "repo", "meanwhile", text("lib/a", line))
		if conflicts, err := k.tx.Check(); err != nil || len(conflicts) > 0 != isRead {
			t.Errorf("after git %s, a change to lib/a gives the conflicts %v (%v)", line, conflicts, err)
		}
	}
}

func TestADiffOfACommitWithItsParentsIsNotOneWithTheWorkTree(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text("lib/a", "3\n"))
	land(t, c, "repo", "fourth", text("lib/b", "4\n"))
	k := newTask(t, c, "repo")
	for _, rev := range []string{"HEAD", "HEAD~1", "HEAD~2"} {
		want := k.git("diff " + rev + "^ " + rev)
		k.expect("diff "+rev+"^!", want)
		k.expect("diff "+rev+"^-", want)
	}
	k.refuses("diff HEAD~3^!", "unknown revision")
}

func TestATaskThatFollowsIsShownTheVersionThatItReliesOn(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	k := newTask(t, c, "repo", client.Follow())
	land(t, c, "repo", "third", text("lib/a", "3\n"))
	k.expect("show HEAD:lib/a", "3")
}

func TestExpiredCommitsAreSaidToBeMissing(t *testing.T) {
	t.Parallel()
	cluster, letExpire := nodetest.StartExpiring(t, 3*time.Second, nodetest.Options{Nodes: 1})
	_, c, source := importInto(t, cluster)
	importTo(t, c, source, "untouched")
	land(t, c, "repo", "third", text("lib/a", "1\n2\n3\n"))
	land(t, c, "plain", "third", text("a", "3\n"))
	expired := newTask(t, c, "repo").git("rev-parse HEAD")
	letExpire()
	for kept := true; kept; time.Sleep(50 * time.Millisecond) {
		kept = false
		for _, err := range c.History(t.Context(), ".") {
			must(t, err)
			kept = true
		}
	}
	newTask(t, c, "untouched").expect("log --format=%H", source.sh("git log --format=%H"))
	newTask(t, c, "plain").expect(subjects+" --name-only", gapSubject+"\n\na")
	newTask(t, c, "repo").expect(subjects, gapSubject+"\nsecond\nfirst")
	newTask(t, c, "repo").expect(subjects+" -- lib/b", "first")
	newTask(t, c, "repo").refuses("show "+expired, "keeps history for only")
	blamed := newTask(t, c, "repo").git("blame --line-porcelain HEAD lib/a")
	if !strings.Contains(blamed, "summary second\n") || !strings.Contains(blamed, "summary "+gapSubject) {
		t.Errorf("git blame printed\n%s", blamed)
	}
}

func TestCommitsHaveTheSameIDsForEveryTask(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text("lib/a", "3\n"))
	id := newTask(t, c, "repo").git("rev-parse HEAD")
	land(t, c, "repo", "fourth", text("lib/b", "4\n"))
	txn, _ := txnOf(id)
	for _, word := range []string{"HEAD~1", id, id[:7], txn.String()} {
		newTask(t, c, "repo/lib").expect("show -s --format=%H,%s "+word, id+",third")
	}
}

func TestBlameFollowsARenameInTheGap(t *testing.T) {
	t.Parallel()
	_, c, source := start(t, nodetest.Options{})
	source.sh("mv lib/a renamed")
	importTo(t, c, source, "dirty")
	if blamed := newTask(t, c, "dirty").git("blame -s HEAD renamed"); strings.Count(blamed, " lib/a ") != 2 {
		t.Errorf("git blame printed\n%s", blamed)
	}
}

func TestCopiesOfARepositoryEachHaveItsHistory(t *testing.T) {
	t.Parallel()
	_, c, source := start(t, nodetest.Options{})
	importTo(t, c, source, "second")
	k := newTask(t, c, workspace.Root)
	k.expect(subjects, gapSubject+"\nsecond\nfirst")
	for _, dir := range []string{"repo", "second"} {
		k.expect(subjects+" --name-only -- "+dir+"/lib/b", "first\n\n"+dir+"/lib/b")
	}
}

func TestATokenSeesOnlyTheHistoryOfWhatItMayRead(t *testing.T) {
	t.Parallel()
	cluster, c, source := start(t, nodetest.Options{Secure: true})
	admin := newTask(t, c, "repo")
	admin.expect("show HEAD~1:password", "secret")
	token, err := c.CreateToken(t.Context(), &api.Grant{Identity: "narrow", Read: []string{"repo/lib"}}, time.Hour)
	must(t, err)
	narrow, err := client.Dial(cluster.Addrs(), client.WithToken(token))
	must(t, err)
	defer narrow.Close()
	k := newTask(t, narrow, "repo/lib")
	k.Cache = admin.Cache
	k.expect(subjects+" --name-only", "(no message)\n\na\nb")
	k.refuses("show "+source.sh("git rev-parse HEAD~1")+":password", "unknown revision")
}

func TestHistorySurvivesABackupAndAMove(t *testing.T) {
	t.Parallel()
	_, c, source := start(t, nodetest.Options{})
	many := mini.Files{}
	for i := range 1500 { // so that a restore is several commits
		many = many.With(text(fmt.Sprint("more/", i), ""))
	}
	land(t, c, "repo", "third", many)
	dir, restored := t.TempDir(), nodetest.Start(t, nodetest.Options{Nodes: 1}).Client()
	_, err := backup.Take(t.Context(), c, dir, io.Discard)
	must(t, err)
	_, err = backup.Restore(t.Context(), restored, dir, "", io.Discard)
	must(t, err)
	for last, err := range restored.History(t.Context(), "repo") {
		if err != nil || len(last.Changes) != 1 || !last.Changes[0].Path.IsHistory() {
			t.Errorf("the history was not restored last, and alone (%v)", err)
		}
		break
	}
	newTask(t, restored, "repo").expect(subjects, gapSubject+"\nsecond\nfirst")

	must(t, restored.Transact(t.Context(), func(_ context.Context, tx *client.Txn) error { return tx.Rename("repo", "moved") }))
	newTask(t, restored, "moved").expect("blame HEAD lib/a", source.sh("git blame HEAD lib/a"))
}

func TestOnlyWhatACommandNeedsIsFetched(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text("lib/a", "3\n"))
	k := newTask(t, c, "repo")
	for packs, line := range []string{"log -1 -p", "log --oneline", "log -- lib/a", "blame HEAD lib/a"} {
		k.git(line)
		if found, _ := filepath.Glob(filepath.Join(k.Cache, "*/pack/*.pack")); len(found) != packs {
			t.Errorf("after git %s, the cache has %q", line, found)
		}
	}
}

// A hangUp takes one write, as "head" might.
type hangUp struct{ lines int }

func (h *hangUp) Write(p []byte) (int, error) {
	h.lines += strings.Count(string(p), "\n")
	return len(p), syscall.EPIPE
}

func TestALongLogStartsAtOnceAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	want := []string{"first", "second"}
	for i := range 150 {
		want = append(want, fmt.Sprint("number ", i))
		land(t, c, "repo", want[i+2], text("count", want[i+2]))
	}
	slices.Reverse(want)
	k := newTask(t, c, "repo")
	head, queries := new(hangUp), 0
	err := run(mini.Command{Top: k.dir, Name: "log", Args: []string{"--oneline"}, Stdout: head}, func(r []byte, reply io.Writer) error {
		queries++
		return k.send(r, reply)
	})
	if !errors.Is(err, mini.Exit(141)) || head.lines == 0 || head.lines > 50 || queries != 2 {
		t.Errorf("for a reader who hung up, git log printed %d lines, made %d calls, and ended with %v", head.lines, queries, err)
	}
	k.expect("log --pretty=format:%s", strings.Join(want, "\n"))
	k.expect(subjects+" -2 --grep=0$ --skip=13", "number 10\nnumber 0")
}

func TestNothingCommittedMakesGitRunAnything(t *testing.T) {
	_, c, _ := start(t, nodetest.Options{})
	ran, home := filepath.Join(t.TempDir(), "ran"), newClone(t)
	config := fmt.Sprintf("[diff \"x\"]\ntextconv = touch %[1]s; cat\ncommand = touch %[1]s\n[filter \"x\"]\nclean = touch %[1]s; cat\n", strconv.Quote(ran))
	land(t, c, "repo", "third", text(".git/config", config).With(text(".gitconfig", config), text(".gitattributes", "* diff=x filter=x\n"), text("lib/a", "3\n")))
	k := newTask(t, c, "repo")
	home.write(text("lib/a", "4\n"))
	home.write(text("config", config))
	t.Setenv("GIT_CONFIG_GLOBAL", filepath.Join(home.dir, "config")) // a driver of the user's, which the tree selects
	k.dir = home.dir
	for _, line := range []string{"log -p --ext-diff --textconv", "show", "blame lib/a", "diff HEAD~2"} {
		if out := k.git(line); strings.Contains(out, ".git/config") {
			t.Errorf("git %s shows what a mount hides:\n%s", line, out)
		}
	}
	if _, err := os.Stat(ran); err == nil {
		t.Error("git ran what the tree told it to")
	}
	land(t, c, "repo", "fourth", text(workspace.HistoryName, "not an archive"))
	if out, said, status := newTask(t, c, "repo").run("", "log", "--format=%s"); status != 0 || !strings.HasPrefix(out, "third\n") || !strings.Contains(said, "import the repository again") {
		t.Errorf("git log exited with %d, printed %q and said %q", status, out, said)
	}
}

func TestASmallHistoryCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	var bomb strings.Builder
	archive := zip.NewWriter(&bomb)
	header, _ := archive.Create("header")
	must(t, gob.NewEncoder(header).Encode(imported.Header{Commits: 1}))
	pack, _ := archive.Create("commits.pack")
	_, err := pack.Write(make([]byte, 10<<20))
	must(t, errors.Join(err, archive.Close()))
	land(t, c, "repo", "third", text(workspace.HistoryName, bomb.String()))
	land(t, c, "repo", "fourth", text("lib/a", ""))
	newTask(t, c, "repo").refuses("show 1234567", "commits.pack is larger")
}

func TestWhatCannotBeAnsweredSaysWhatToDo(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text("large", strings.Repeat("x", mini.MaxFile+1)))
	k := newTask(t, c, "repo")
	for line, remedy := range map[string]string{
		"log --output=f": "redirect", "log -g": "no reflog", "blame -C lib/a": "git log -S", "log --follow --skip 1 lib/a": "do without",
		"log feature": "a revision is HEAD, main", "show HEAD@{1}": "a revision is HEAD, main", "show HEAD^{tree}": "a revision is HEAD, main",
		"show HEAD:large": "mews cat",
	} {
		k.refuses(line, remedy)
	}
}

func TestACommandOutlastsAPauseInItsMiddle(t *testing.T) {
	t.Parallel()
	for before := range 3 { // each of the command's requests
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			t.Parallel()
			cluster, letExpire := nodetest.StartExpiring(t, 3*time.Second, nodetest.Options{Nodes: 1})
			_, c, _ := importInto(t, cluster)
			land(t, c, "repo", "third", text("lib/a", "3\n"))
			tx, err := c.BeginIn(t.Context(), t.TempDir(), client.Follow())
			must(t, err)
			defer tx.Close()
			tx.Proxy().StopRenewing()
			k, sent := newTask(t, c, "repo"), 0
			k.tx = tx
			var out strings.Builder
			must(t, run(mini.Command{Top: k.dir, Name: "show", Args: []string{"HEAD:lib/a"}, Stdout: &out}, func(request []byte, reply io.Writer) error {
				if sent == before {
					letExpire()
				}
				for ; sent == before; time.Sleep(50 * time.Millisecond) {
					if _, err := c.At(t.Context(), tx.Snapshot()).Lstat("repo/lib/a"); errors.Is(err, workspace.Expired) {
						break
					}
				}
				sent++
				return k.send(request, reply)
			}))
			if out.String() != "3\n" {
				t.Errorf("it printed %q", out.String())
			}
		})
	}
}
