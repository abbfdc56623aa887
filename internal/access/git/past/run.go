package past

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/workspace"
)

// Commands are those that [Run] answers. It answers diff and rev-parse too, if they name a revision, and lists tags.
var Commands = []string{"log", "whatchanged", "shortlog", "rev-list", "show", "cat-file", "blame", "annotate", "describe", "merge-base"}

// An asker puts a request to the [History], and decodes the answer.
type asker func(r request, answer any) error

// Run answers a git command, in the caller's own process.
func Run(c mini.Command) error {
	// If nobody reads on, a write must fail and not kill the process, or the miniature would be left behind.
	brokenPipe := make(chan os.Signal, 1)
	signal.Notify(brokenPipe, syscall.SIGPIPE)
	defer signal.Stop(brokenPipe)
	return run(c, mountAt(c.Dir))
}

// AddTags gives another kind of miniature the imported tags and their commits. It returns the newest imported commits,
// from which the snapshot's descends, or none if there is no tag. It does not walk the cluster's commits.
func AddTags(dir string, snapshot workspace.Timestamp, to *mini.Repo) (tips []string, _ error) {
	var m miniature
	err := mountAt(dir).ask(request{Query: &query{Snapshot: snapshot, Points: []point{{Layer: older}}}}, &m)
	if err != nil || !strings.Contains(m.Refs, " refs/tags/") {
		return nil, err
	}
	return m.Tips, m.install(to)
}

// A sender takes an encoded request to the [History].
type sender func(request []byte, reply io.Writer) error

func mountAt(dir string) sender {
	return func(r []byte, reply io.Writer) error { return control.Call(dir, method, r, reply) }
}

func (send sender) ask(r request, answer any) error {
	var encoded, reply bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(r); err != nil {
		return err
	} else if err := send(encoded.Bytes(), &reply); err != nil {
		return err
	}
	return gob.NewDecoder(&reply).Decode(answer)
}

func run(c mini.Command, send sender) error {
	in, err := parse(c)
	if err != nil {
		return err
	}
	r := runner{ask: send.ask, relied: map[reliance]bool{}, warned: map[string]bool{}}
	const attempts = 10
	for range attempts {
		if r.plan, err = in.resolve(send.ask); err == nil {
			err = r.run()
		}
		if !errors.Is(err, errAdvanced) {
			break
		}
	}
	return err
}

// errAdvanced says that the transaction has moved on to a snapshot at which the files that were about to be shown may differ.
var errAdvanced = errors.New("the files to be shown keep changing; name a path, or two commits")

// A runner carries out a plan.
type runner struct {
	*plan
	ask    asker
	relied map[reliance]bool // and so the same in every later snapshot
	warned map[string]bool
	ran    bool // git has, and may have printed

	repo      *mini.Repo
	miniature miniature // that is in it
	stopAt    []string  // excludes its boundary, if git is to walk that far
}

type reliance struct {
	name   string
	below  bool
	suffix string
}

func (r *runner) run() error {
	if err := r.rely(r.shown, false); err != nil {
		return err
	} else if r.walks() {
		return r.deepen()
	}
	return r.within(func() error {
		for _, parent := range r.parents {
			if r.repo.Git(r.Command, "merge-base", "--is-ancestor", parent, parent).Run() != nil {
				return r.unknown(parent)
			}
		}
		if err := r.relyOnDiff(); err != nil {
			return err
		}
		return r.git(r.Stdout)
	})
}

// rely records that files are shown as the transaction has them. It must come before any of them is.
// With below, so are all the files in those that are directories.
func (r *runner) rely(files []string, below bool) error { return r.relyOnKind(files, below, "") }

// relyOnKind narrows what is below to the names with a suffix.
func (r *runner) relyOnKind(files []string, below bool, suffix string) error {
	files = slices.DeleteFunc(slices.Clone(files), func(f string) bool { return r.relied[reliance{f, below, suffix}] })
	if len(files) == 0 {
		return nil
	}
	snapshot := r.query.Snapshot
	if err := r.ask(request{Rely: files, Below: below, Suffix: suffix}, &snapshot); err != nil {
		return err
	}
	for _, f := range files {
		r.relied[reliance{f, below, suffix}] = true
	}
	if snapshot != r.query.Snapshot {
		return errAdvanced
	}
	return nil
}

// relyOnDiff relies on the files whose present lines are about to be printed by a diff with HEAD, the index or the work tree.
// If it is asked whether, or which, files have changed since an older commit, it also relies on those that have not.
func (r *runner) relyOnDiff() error {
	if r.Name != "diff" || r.commits == 0 || r.query.Head == "" {
		return nil
	}
	showsLines := !r.has(summary) || r.has(patch)
	asks := (len(r.paths) > 0 || r.hasAny("--quiet", "--exit-code")) && slices.ContainsFunc(r.query.Points, func(p point) bool { return !p.Current })
	if !showsLines && !asks {
		return nil
	}
	var names strings.Builder
	cmd := r.repo.Git(r.Command, slices.Concat([]string{"diff", "--name-only", "-z", "--no-renames"}, r.revisions, []string{"--"}, r.paths)...)
	cmd.Stdout = &names
	if err := mini.Run(cmd); err != nil {
		return err
	}
	differ := strings.FieldsFunc(names.String(), func(r rune) bool { return r == 0 })
	switch {
	case !asks || len(differ) > 0 && showsLines:
		return r.rely(differ, false)
	case len(differ) > 0 && r.hasAny("--quiet"): // one that still differs is enough
		return r.rely(differ[:1], false)
	case len(r.query.Scope) == 0:
		return r.rely([]string{"."}, true)
	}
	for _, spec := range r.paths {
		var suffix string
		if m := bySuffix.FindStringSubmatch(spec); m != nil {
			suffix = m[1]
		}
		if err := r.relyOnKind(r.scope([]string{spec}), true, suffix); err != nil {
			return err
		}
	}
	return nil
}

// bySuffix matches a pathspec such as "*.md", all of whose files have names that end in some plain text.
var bySuffix = regexp.MustCompile(`^[^:\\]*\*([\w.-]+)$`)

// deepen runs git on ever deeper miniatures until it has had enough. What it prints on one is the start of what
// it prints on the next, so the newest commits are shown at once, and "git log | head" never waits for the rest.
func (r *runner) deepen() error {
	const first, growth = 16, 8
	limit := r.limit()
	skip, _ := r.value("--skip=")
	skipped, _ := strconv.Atoi(skip)                             // or git will complain
	looksAhead := r.hasAny("--graph", "--parents", "--children") // to the next commit that it would show
	if looksAhead && limit >= 0 {
		limit++
	}
	if r.query.Depth = max(limit, 1) + max(skipped, 0); limit < 0 {
		r.query.Depth += first
	}
	if r.hasAny("--boundary") {
		r.query.Depth = everything
	}
	inOrder := r.Name != "shortlog" && !r.hasAny("--reverse", "--count") && !looksAhead
	out := &resumer{to: r.Stdout}
	for done := false; !done; r.query.Depth = min(max(r.query.Depth*growth, first), everything) {
		if err := r.within(func() (err error) {
			if done = r.miniature.Boundary == ""; !done {
				r.stopAt = []string{"^" + r.miniature.Boundary}
				done = r.hasEnough(limit)
			}
			if done || inOrder {
				err = r.git(out.restart())
			}
			return cmp.Or(out.broken(!done), err)
		}); err != nil {
			return err
		}
		if inOrder { // the next run must repeat what has been printed, or fail if that has expired
			r.query.Points = append(r.query.Points, point{Layer: kept, At: r.miniature.Oldest})
		}
	}
	return out.finish()
}

// hasEnough reports whether git would show no more from a deeper miniature. If git fails, that is enough too.
func (r *runner) hasEnough(limit int) bool {
	if since, ok := r.value("--since=", "--after="); ok {
		var age strings.Builder
		cmd := r.repo.Git(r.Command, "rev-parse", "--since="+since)
		cmd.Stdout = &age
		_ = cmd.Run() // which leaves no number if it fails
		seconds, err := strconv.ParseInt(strings.TrimSpace(strings.TrimPrefix(age.String(), "--max-age=")), 10, 64)
		if err == nil && r.miniature.Oldest.Time().Before(time.Unix(seconds, 0)) {
			return true
		}
	}
	if limit < 0 || r.Name == "shortlog" || r.hasAny("--count") {
		return false
	}
	var marks strings.Builder
	mark := rand.Text()
	cmd := r.command(&marks, "--format=tformat:"+mark, "--max-count="+strconv.Itoa(limit))
	cmd.Stderr = nil
	return cmd.Run() != nil || strings.Count(marks.String(), mark) >= limit
}

func (r *runner) git(out io.Writer) error {
	r.ran = true
	return mini.RunHiding(r.command(out), r.miniature.StandIns)
}

// command is the caller's, in the miniature and with some more options.
func (r *runner) command(out io.Writer, more ...string) *exec.Cmd {
	args := slices.Concat([]string{"-c", fmt.Sprint("core.abbrev=", max(r.miniature.Abbrev, 7)), r.Name}, r.stopAt, r.args, more)
	if len(r.paths) > 0 || r.Name == "log" || r.Name == "show" || r.Name == "diff" {
		args = slices.Concat(args, []string{"--"}, r.paths)
	}
	cmd := r.repo.Git(r.Command, args...)
	cmd.Stdin, cmd.Stdout = nil, out
	return cmd
}

// within calls fn while there is a miniature for the query.
func (r *runner) within(fn func() error) (err error) {
	r.miniature, r.stopAt = miniature{}, nil
	if err := r.ask(request{Query: &r.query, Fresh: !r.ran}, &r.miniature); err != nil {
		return err
	} else if r.miniature.Renewed {
		return errAdvanced
	} else if r.repo, err = mini.New(); err != nil {
		return err
	}
	defer r.repo.Remove()
	if err := r.miniature.install(r.repo); err != nil {
		return err
	} else if err := cmp.Or(r.setWorkTree(), r.checkLarge()); err != nil {
		return err
	}
	for _, warning := range slices.Concat(r.warnings, r.miniature.Warnings) {
		if !r.warned[warning] {
			r.warned[warning] = true
			fmt.Fprintln(r.Stderr, "mews: git passes over a history:", warning)
		}
	}
	return fn()
}

// checkLarge keeps git from printing the stand-in for a large file as its content.
func (r *runner) checkLarge() error {
	if len(r.miniature.StandIns) == 0 {
		return nil
	} else if r.hasAny("--binary", "--text", "-a") || r.isBlame() {
		return mini.TooLarge("one of those files")
	}
	return r.repo.CheckWhole(r.Command, r.objects, true)
}

func (m miniature) install(repo *mini.Repo) error {
	for _, dir := range m.Borrows {
		if _, err := os.Stat(dir); err != nil {
			return fmt.Errorf("the imported history is kept where this process cannot read it; run git as the user of the mount, or give it that directory: %w", err)
		}
	}
	for _, name := range m.RefFiles {
		more, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		m.Refs += string(more)
	}
	err := errors.Join(repo.Write("objects/pack/past.pack", string(m.Pack)), repo.Write("objects/pack/past.idx", string(m.Index)),
		repo.Write("packed-refs", m.Refs), repo.Write("objects/info/alternates", strings.Join(m.Borrows, "\n")))
	if m.Shallow != "" {
		err = errors.Join(err, repo.Write("shallow", m.Shallow))
	}
	return err
}

// setWorkTree lays out the files that guide git, and the one that blame is to start from, which it reads through the mount.
func (r *runner) setWorkTree() error {
	files := r.miniature.Work.With()
	if !r.isBlame() || r.positive || len(r.query.Files) != 1 {
		return r.repo.SetWorkTree(files)
	}
	name := r.query.Files[0]
	if target, err := os.Readlink(filepath.Join(r.Top, name)); err == nil {
		files[name] = mini.File{Mode: filemode.Symlink, Data: []byte(target)}
	} else if data, err := os.ReadFile(filepath.Join(r.Top, name)); err == nil {
		files[name] = mini.File{Mode: filemode.Regular, Data: data}
	} // or git will say that it is missing
	if err := r.repo.SetWorkTree(files); err != nil || !r.miniature.InIndex { // git then takes it only if HEAD has it
		return err
	}
	return r.repo.SetIndex(files)
}
