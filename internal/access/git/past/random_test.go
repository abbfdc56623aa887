package past

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

var (
	invocations = flag.Int("invocations", 25, "random git commands to compare, for each layout")
	seed        = flag.Uint64("seed", 1, "of the histories and the commands")
)

// A twin is a task, and a clone with the same history.
type twin struct {
	*task
	editor
	client  *client.Client
	clone   clone
	theirs  map[string]string // the clone's hash for each of the task's
	commits []string          // the task's
	tags    []string
	paths   []string // that have ever been
	ran     int
}

// layouts each import something, and leave the clone with the history that should be seen from the top that they return.
var layouts = map[string]func(w *twin) workspace.Path{
	"top": func(w *twin) workspace.Path {
		w.grow(w.clone, 20)
		importTo(w.t, w.client, w.clone, "top")
		return "top"
	},
	"gap": func(w *twin) workspace.Path {
		w.grow(w.clone, 12)
		w.clone.write(w.edit(w.clone.files()))
		importTo(w.t, w.client, w.clone, "gap")
		w.commitStandIn("gap")
		return "gap"
	},
	"below": func(w *twin) workspace.Path {
		source := newClone(w.t)
		w.grow(source, 26)
		importTo(w.t, w.client, source, "below")
		w.clone.sh("git reset -q --hard " + w.reroot(source, "git rev-parse $1:lib", "lib"))
		for tag := range strings.FieldsSeq(source.sh("git tag")) {
			if id := w.theirs[source.sh("git rev-parse $1^{commit}", tag)]; id != "" {
				w.clone.sh("git tag $1 $2", tag, id)
			}
		}
		return "below/lib"
	},
	"above": func(w *twin) workspace.Path {
		var tips []string
		for _, name := range []string{"app", "lib"} {
			source := newClone(w.t)
			w.grow(source, 9)
			importTo(w.t, w.client, source, workspace.Path("above/"+name))
			tips = append(tips, w.reroot(source, `printf '40000 tree %s\t`+name+`\n' $(git rev-parse $1^{tree}) | git mktree`, "."))
		}
		w.clone.sh("git reset -q --hard $1; git read-tree -u --prefix=lib/ $2:lib; echo $2 >.git/MERGE_HEAD", tips...)
		w.commitStandIn("above")
		return "above"
	},
	"plain": func(*twin) workspace.Path { return "plain" },
}

// reroot copies into the clone the commits of source that changed a path, each with the tree that a script prints. It returns the last.
func (w *twin) reroot(source clone, treeOf, changed string) (tip string) {
	w.clone.sh("git fetch -q --no-tags $1", source.dir)
	revList, copies := "git rev-list --reverse --topo-order --parents FETCH_HEAD", map[string]string{}
	if changed != "." {
		revList += " -- " + changed
	}
	for line := range strings.Lines(w.clone.sh(revList)) {
		ids := strings.Fields(line)
		header := "tree " + w.clone.sh(treeOf, ids[0])
		for _, parent := range ids[1:] {
			header += "\nparent " + copies[parent]
		}
		tip = w.clone.sh(`(echo "$2"; git cat-file commit $1 | sed -n '/^author /,$p') | git hash-object -wt commit --stdin`, ids[0], header)
		copies[ids[0]], w.theirs[ids[0]] = tip, tip
	}
	return tip
}

// commitStandIn gives the clone the gap or the join that top is at.
func (w *twin) commitStandIn(top workspace.Path) {
	k := newTask(w.t, w.client, top)
	head, err := k.Head(w.t.Context(), k.tx.Snapshot())
	must(w.t, err)
	w.theirs[head.ID] = w.clone.commit(head)
}

func newTwin(t *testing.T, cluster *nodetest.Cluster, layout string) *twin {
	w := &twin{task: &task{t: t}, client: cluster.Client(), clone: newClone(t), theirs: map[string]string{}}
	w.Rand = rand.New(rand.NewPCG(*seed, uint64(len(layout))+uint64(layout[0])<<8))
	top := layouts[layout](w)
	if len(w.theirs) <= 1 { // or the clone has only copies of the tags
		w.tags = strings.Fields(w.clone.sh("git tag"))
	}
	for range 24 {
		m, overlay := w.describe(time.Time{}), w.edit(w.clone.files())
		author, err := client.Dial(cluster.Addrs(), client.WithAuthor(m.Author.Name+" <"+m.Author.Email+">"))
		must(t, err)
		m.Author.When = land(t, author, top, m.Message, overlay).Time().UTC()
		land(t, author, "elsewhere", "not seen", text(layout, w.line()))
		for c, err := range author.History(t.Context(), string(top)) {
			must(t, err)
			w.clone.write(overlay)
			w.theirs[idOf(c.Txn)] = w.clone.commit(m)
			break
		}
		must(t, author.Close())
	}
	w.task = newTask(t, w.client, top)
	w.dir = w.clone.dir
	land(t, w.client, top, "after the snapshot", text("late", "late\n"))
	snapshot := w.clone.files()
	change := func() mini.Files {
		w.clone.write(w.edit(w.clone.files()))
		w.clone.sh("git add -A")
		return w.clone.files().Over(snapshot)
	}
	for range w.IntN(3) {
		m := w.describe(time.Now().Truncate(time.Second))
		m.Files = change()
		m.ID = w.clone.commit(m)
		w.local = append(w.local, m)
	}
	w.index = change()
	staged := w.clone.files()
	edited := pick(w.Rand, slices.Sorted(maps.Keys(staged))...)
	unstaged := text(edited, string(staged[edited].Data)+w.line())
	w.clone.write(unstaged)
	w.work = staged.With(unstaged).Over(snapshot)
	stage(t, w.tx, top, w.work)
	w.survey()
	return w
}

// survey notes what commands may name.
func (w *twin) survey() {
	ours := map[string]string{}
	for id, theirs := range w.theirs {
		ours[theirs] = id
	}
	for id := range strings.FieldsSeq(w.clone.sh("git rev-list HEAD")) {
		if ours[id] == "" {
			ours[id], w.theirs[id] = id, id
		}
		w.commits = append(w.commits, ours[id])
	}
	w.paths = strings.FieldsFunc(w.clone.sh("git log -z --format= --name-only"), func(r rune) bool { return r == 0 || r == '\n' })
}

func (w *twin) maybe(oneIn int, words ...string) []string {
	if w.IntN(oneIn) > 0 {
		return nil
	}
	return strings.Split(pick(w.Rand, words...), "|")
}

func (w *twin) revision() string {
	id := pick(w.Rand, w.commits...)
	start := pick(w.Rand, "HEAD", "HEAD", "main", id, id[:7], id[:10], pick(w.Rand, append(w.tags, "@")...))
	return start + pick(w.Rand, "", "", "^", "~2", fmt.Sprint("~", w.IntN(34)), "^^", "^2", "~1^{commit}")
}

// file is a path from a directory: usually of a file that is there now.
func (w *twin) file(from string) string {
	name := pick(w.Rand, w.paths...)
	for range 3 {
		if _, err := os.Lstat(filepath.Join(w.dir, name)); err != nil {
			name = pick(w.Rand, w.paths...)
		}
	}
	name, _ = filepath.Rel("/"+from, "/"+name)
	return name
}

func (w *twin) pathspecs(from string) []string {
	file := w.file(from)
	return w.maybe(2, "--|"+file, "--|"+file, file, "--|"+path.Dir(file), "--|*.go", "--|"+file+"|"+w.file(from), "--|.|:!*.txt", "--|:/lib")
}

func (w *twin) command(from string) []string {
	formats := []string{"--oneline", "--oneline", "--format=%h %an %ad %s", "--pretty=format:%H,%ae,%s", "--pretty=fuller", "--format=%h %p %d", "--pretty=short|--decorate"}
	diffs := []string{"--stat", "-p", "--name-only", "--name-status", "--numstat", "--shortstat", "-p|-U1|--stat", "--summary", "--raw", "-p|-w|--no-renames"}
	limit := w.maybe(1, "-1", "-5", "-n|3", "--max-count=40", "-n10", "--no-color", "--no-color")
	ranges := []string{w.revision(), w.revision() + "..HEAD", w.revision() + ".." + w.revision(), w.revision() + "..." + w.revision(), "HEAD|^" + w.revision(), "--all"}
	filters := []string{"--grep=Fix", "--grep|tidy|-i", "--author=Ada", "--since=2017-08-10", "--since|1 hour ago", "--until=2020-01-01", "-Salpha", "-G|beta.*1",
		"--no-merges", "--merges", "--first-parent", "--reverse", "--graph", "--diff-filter=A", "--skip=2", "--parents"}
	switch w.IntN(12) {
	case 0, 1:
		return slices.Concat([]string{"show"}, w.maybe(3, formats...), w.maybe(2, append(diffs, "-s")...), w.maybe(1, w.revision(), w.revision(), "--no-color", w.revision()+"|"+w.revision()), w.pathspecs(from))
	case 2:
		return []string{"show", pick(w.Rand, "HEAD", w.revision()) + ":" + pick(w.Rand, w.file(""), "./"+w.file(from), "lib")}
	case 3, 4:
		return slices.Concat([]string{"blame"}, w.maybe(2, "-L|2,4", "-L3,+2", "-w", "-s", "-e", "-l", "-n|-f", "--date=short", "--porcelain|HEAD", "--line-porcelain|HEAD~1"),
			w.maybe(4, w.revision()), w.maybe(3, "--"), []string{w.file(from)})
	case 5:
		return slices.Concat([]string{"diff"}, w.maybe(2, "--stat", "--name-status", "-U1", "--cached", "--check"), []string{w.revision()}, w.pathspecs(from))
	case 6:
		return pick(w.Rand,
			slices.Concat([]string{"diff"}, w.maybe(2, diffs...), w.maybe(1, w.revision()+"|"+w.revision(), ranges[2], ranges[3]), w.pathspecs(from)),
			slices.Concat([]string{"rev-list"}, w.maybe(2, "--count", "-3", "--max-parents=0"), w.maybe(1, ranges...), w.pathspecs(from)),
			slices.Concat([]string{"rev-parse"}, w.maybe(2, "--short", "--verify"), []string{w.revision()}),
			[]string{"shortlog", "-sn", w.revision()}, []string{"merge-base", w.revision(), w.revision()}, []string{"describe", "--tags", "--always"})
	case 7:
		return slices.Concat([]string{"log"}, w.maybe(2, formats[:4]...), w.maybe(2, diffs...), limit, w.maybe(1, "--follow|--|"+w.file(from), "--follow|"+w.file(from), "-L2,3:"+w.file(from)))
	}
	return slices.Concat([]string{"log"}, w.maybe(1, append(formats, "--no-color")...), w.maybe(2, diffs...), limit, w.maybe(2, filters...), w.maybe(3, ranges...), w.pathspecs(from))
}

var (
	digits = regexp.MustCompile(`[0-9a-f]{7,40}`)
	// incidental is the time at which blame ran, and how a revision was spelt to "git show REV:dir".
	incidental = regexp.MustCompile(`(?i)(not.committed.yet>? +)[\d-]+ [\d:]+|^(tree )\S+:`)
)

// translate gives each of the task's commits the clone's hash, and takes out what is incidental.
func (w *twin) translate(text string) string {
	return digits.ReplaceAllStringFunc(incidental.ReplaceAllString(text, "$1$2"), func(hash string) string {
		for ours, theirs := range w.theirs {
			if strings.HasPrefix(ours, hash) {
				return theirs[:len(hash)]
			}
		}
		return hash
	})
}

// compare runs a random command on both sides, and reports whether it printed anything.
func (w *twin) compare() bool {
	from := pick(w.Rand, "", "", "", "lib")
	if _, err := os.Stat(filepath.Join(w.dir, from)); err != nil {
		from = ""
	}
	if w.ran++; w.ran%2 == 0 { // or a command could do with what another had fetched
		must(w.t, os.RemoveAll(w.Cache))
	}
	args := w.command(from)
	got, complaint, status := w.run(from, args...)
	cmd := w.clone.command(from, "git", strings.Split(w.translate(strings.Join(args, "\x00")), "\x00")...)
	out, _ := cmd.Output() // the status is compared
	if failed := cmd.ProcessState.ExitCode() != 0; failed && status != 0 {
		return false
	} else if got, want := w.translate(got), w.translate(string(out)); got != want || failed || status != 0 {
		at := 0
		for at < min(len(got), len(want)) && got[at] == want[at] {
			at++
		}
		at = max(at-150, 0)
		w.t.Errorf("in %q, git %q exited with %d (%s), and in the clone with %d. From byte %d it printed\n%.500s\nand in the clone\n%.500s",
			from, args, status, complaint, cmd.ProcessState.ExitCode(), at, got[at:], want[at:])
	}
	return len(out) > 0
}

func TestRandomCommandsPrintWhatGitDoesInAClone(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Cuts: []string{"top/lib", "elsewhere"}})
	for layout := range layouts {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			w, printed := newTwin(t, cluster, layout), 0
			for range *invocations {
				if w.compare() {
					printed++
				}
			}
			if t.Logf("%d of %d printed something", printed, *invocations); printed < *invocations/3 {
				t.Error("too few to show anything")
			}
		})
	}
}

// These print commits that a miniature would otherwise leave out, or have only a stand-in for.
func TestParentsAndUnchangedCommitsArePrintedAsInAClone(t *testing.T) {
	w := newTwin(t, nodetest.Start(t, nodetest.Options{Nodes: 1}), "top")
	for _, line := range []string{
		"log --oneline --sparse -- app", "rev-list --sparse -9 HEAD -- app",
		"log --oneline --boundary HEAD~7.. -- lib", "log --oneline --boundary -3 -- app", "show --oneline --boundary HEAD~5",
		"show --oneline HEAD^@", "show --oneline HEAD~5^@ HEAD~9", "show --oneline HEAD~5^@ -- lib", "show --oneline HEAD~24^@",
		"log --oneline --stat HEAD --not HEAD~5^@",
	} {
		if got, want := w.translate(w.git(line)), w.translate(w.clone.sh("git "+line)); got != want {
			t.Errorf("git %s printed\n%.500s\nand in the clone\n%.500s", line, got, want)
		}
	}
}
