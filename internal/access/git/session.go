package git

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/term"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/past"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// A session is one run of a command.
type session struct {
	mini.Command
	command
	*args
	request      repo.Request
	input        []byte     // its standard input, if that had to be read first
	restoresFrom string     // a revision that it takes files from
	needsTags    bool       // it lists references, and imported tags may be among them
	older        mini.Files // how that differs from the snapshot in the paths that are named, if it is in the past
}

func (cmd command) run(c mini.Command) error {
	s := &session{Command: c, command: cmd, args: parse(c.Args, strings.Fields(cmd.valued))}
	err := s.plan()
	if err == nil && s.changes {
		err = s.change()
	} else if err == nil {
		err = s.answer()
	}
	if errors.Is(err, errHistory) {
		return past.Run(c)
	}
	return err
}

// plan works out the request.
func (s *session) plan() error {
	if s.has("--help") {
		return errNoRepository
	} else if err := refuse("give the paths as arguments", "--pathspec-from-file")(s); err != nil {
		return err
	}
	if s.Name == "grep" {
		takePattern(s.args)
	}
	s.anchor(s.Dir, strings.Fields(s.files)...)
	s.request = repo.Request{Dir: s.Prefix, Extent: s.extent, Head: s.head, Tells: s.changes || s.Name == "status"}
	s.request.Shows = s.changes && s.has("-p", "--patch", "--interactive") || s.Name == "commit" && s.has("-v", "--verbose")
	s.request.Untracked = slices.Contains([]string{"status", "ls-files", "add", "update-index", "clean"}, s.Name) || s.has("-u", "--include-untracked", "--untracked")
	s.request.Discards = s.Name == "checkout" || s.Name == "restore" && (!s.has("-S", "--staged") || s.has("-W", "--worktree")) || s.Name == "reset" && s.has("--hard") ||
		s.Name == "stash" && (s.dashes == 0 || slices.Contains([]string{"", "push", "save"}, s.operand(0)))
	s.request.MustMatch = slices.Contains([]string{"add", "checkout", "restore", "commit", "stash"}, s.Name)
	s.restoresFrom = cmp.Or(append(s.values("-s", "--source"), "")...)
	revisions := s.countRevisions()
	if revisions > 0 && s.changes {
		s.restoresFrom = s.operand(0)
	}
	var err error
	if s.name(s.from(revisions)...); s.prepare != nil {
		err = s.prepare(s)
	}
	for _, word := range append(s.from(0)[:s.countRevisions()], s.restoresFrom) {
		s.request.Recall = cmp.Or(s.request.Recall, digitsOf(word))
	}
	return err
}

// countRevisions says how many of the operands are revisions, and not paths.
func (s *session) countRevisions() (n int) {
	candidates := s.from(0)[:min(len(s.operands), s.revisions)]
	if s.dashes >= 0 {
		return min(len(candidates), s.dashes)
	}
	for _, word := range candidates {
		if locate(&repo.Slice{}, word) == nowhere {
			break
		} else if hexadecimal.MatchString(word) {
			if _, err := os.Lstat(word); err == nil {
				break
			}
		}
		n++
	}
	return n
}

// name adds pathspecs to the request.
func (s *session) name(words ...string) {
	for _, word := range words {
		if spec, ok := s.pathspec(word); ok {
			s.request.Pathspecs = append(s.request.Pathspecs, spec)
		} else if !filepath.IsAbs(word) && strings.HasPrefix(word, ":") && !s.hasInclusion(words) {
			s.request.Pathspecs = append(s.request.Pathspecs, repo.Pathspec{Path: s.Prefix}) // from which it excludes
		}
	}
}

func (s *session) hasInclusion(words []string) bool {
	return slices.ContainsFunc(words, func(word string) bool { _, ok := s.pathspec(word); return ok })
}

func (s *session) pathspec(word string) (repo.Pathspec, bool) {
	if p, ok := fromTop(s.Top, word); ok {
		return repo.ParsePathspec("", p)
	}
	spec, ok := repo.ParsePathspec(s.Prefix, word)
	spec.Wildcard = spec.Wildcard && !slices.Contains(s.Globals, "--literal-pathspecs")
	return spec, ok
}

// fromTop is for an absolute path into the repository, however the way to the top is spelled.
func fromTop(top, word string) (_ string, ok bool) {
	for i := 1; filepath.IsAbs(word) && i <= len(word); i++ {
		if i < len(word) && word[i] != '/' {
			continue
		} else if real, _ := filepath.EvalSymlinks(word[:i]); real == top {
			return "." + word[i:], true
		}
	}
	return "", false
}

// isOutside reports whether a word is a path that leads out of the repository.
func (s *session) isOutside(word string) bool {
	if p, inside := fromTop(s.Top, word); inside {
		return !filepath.IsLocal(p)
	}
	return filepath.IsAbs(word) || !filepath.IsLocal(filepath.Join(".", s.Prefix, word))
}

// readInputs returns the files that the operands name, or else the standard input, and makes git read them from that.
func (s *session) readInputs() (all []byte, _ error) {
	if len(s.operands) == 0 || s.operand(0) == "-" {
		return io.ReadAll(s.Stdin)
	}
	for _, at := range slices.Backward(s.operands) {
		data, err := os.ReadFile(s.words[at])
		if err != nil {
			return nil, fmt.Errorf("can't open patch: %w", err)
		}
		all, s.words = append(data, all...), slices.Delete(s.words, at, at+1)
	}
	s.operands = nil
	return all, nil
}

// load fetches the slice, and sees that the command is about nothing else.
func (s *session) load() (*repo.Slice, error) {
	revisions := s.countRevisions()
	s.request.Head = s.request.Head || slices.ContainsFunc(s.from(0)[:revisions], func(word string) bool { return locate(&repo.Slice{}, word) == inPast })
	slice, err := repo.Load(s.Dir, s.request)
	if err != nil {
		return nil, err
	}
	if len(slice.Rescued) > 0 {
		fmt.Fprintf(s.Stderr, "mews: somebody else has changed %q. What you had staged there is now in stash@{%d}; see it with \"git stash show -p %[2]d\"\n",
			slice.Rescued, len(slice.Stashes)-1)
	}
	if s.changes {
		return slice, s.checkSource(slice)
	}
	for i, word := range s.from(0)[:min(len(s.operands), s.revisions)] {
		if s.dashes >= 0 && i >= s.dashes || i >= revisions && s.isPath(word) {
			break
		} else if where := locate(slice, word); where != here && (s.Name == "diff" || s.Name == "rev-parse") {
			return nil, errHistory
		} else if where == nowhere && mayResolve.MatchString(word) { // git would find it in the miniature, which lacks its files
			return nil, fmt.Errorf(`git %s cannot look at %s in a mews mount; name HEAD or one of the task's commits, and then "--" and the paths`, s.Name, word)
		} else if where == inPast {
			return nil, fmt.Errorf(`git %s cannot look at older commits in a mews mount; use "git diff REV", "git show REV:path" or "git log -S"`, s.Name)
		}
	}
	return slice, nil
}

var (
	mayResolve = regexp.MustCompile(`[:@^~]|(^|/)(main|HEAD)$`)
	inRevision = regexp.MustCompile(`^[^:*?[\\]+:`) // as in HEAD:app/[id]
)

func (s *session) isPath(word string) bool {
	if s.extent == repo.Nothing {
		return false
	} else if spec, ok := s.pathspec(word); !ok || spec.Wildcard && !inRevision.MatchString(word) || strings.HasPrefix(word, ":") {
		return true
	}
	_, err := os.Lstat(word)
	return err == nil
}

// checkSource refuses to take files from where they may be older than somebody else's change.
func (s *session) checkSource(slice *repo.Slice) error {
	if s.older == nil && s.isOlder(slice) {
		return errOlder
	} else if s.has("--amend") && len(slice.Commits) == 0 {
		return unchanged(headHasLanded)
	} else if stash := stashNamed(slice, s.restoresFrom); stash != nil {
		if paths := stash.Outdated(slice); len(paths) > 0 {
			return fmt.Errorf(`nothing was changed: since %s was made, another commit has changed %q, and mews merges nothing unseen. `+
				`See your changes with "git stash show -p --include-untracked", make them again in the files as they are now, and then "git stash drop"`, s.restoresFrom, paths)
		}
	}
	return nil
}

// answer runs a command that changes nothing.
func (s *session) answer() error {
	slice, err := s.load()
	if err != nil {
		return err
	}
	m, err := s.layOut(slice)
	if err != nil {
		return err
	}
	defer m.Remove()
	if err := s.checkPrintable(m); err != nil {
		return err
	}
	if s.Name == "config" {
		return s.configure(m)
	} else if s.extent != repo.Nothing { // its output may be long, and cannot have the miniature's path in it
		out := &output{}
		defer out.flush(s, m)
		return s.git(m, s.Stdout, &out.stderr)
	}
	out := &output{}
	ran := s.git(m, &out.stdout, &out.stderr)
	if err := m.checkReferences(); err != nil {
		return err
	} else if s.Name == "show-ref" {
		out.stdout = *bytes.NewBuffer(replacement.ReplaceAll(out.stdout.Bytes(), nil))
	}
	out.flush(s, m)
	return ran
}

// replacement matches a line of show-ref's about a reference that only a miniature has.
var replacement = regexp.MustCompile(`(?m)^[0-9a-f]+ refs/replace/.*\n`)

// checkPrintable keeps git from printing as the repository's own what is true only of the miniature.
func (s *session) checkPrintable(m *miniature) error {
	switch printsBinary := s.has("--binary", "--text", "-a"); {
	case s.Name == "grep":
		s.warnOfLarge(m)
	case s.Name == "check-attr": // which converts nothing, and so may see the tree's own attributes
		return m.Write("info/attributes", "")
	case s.Name == "show" && !printsBinary:
		return m.CheckWhole(s.Command, s.from(0), false)
	case printsBinary || s.Name == "ls-files" && s.has("-s", "--stage", "--eol", "--format"):
		index := m.slice.Base.With(m.slice.Index)
		for _, files := range []mini.Files{m.slice.Base, m.slice.Head(), index, m.work} {
			for p, f := range files {
				isShown := s.Name == "ls-files" && index[p].Exists() || s.Name != "ls-files" && m.differsAnywhere(p, index)
				if f.IsLarge() && !repo.IsStandIn(f) && isShown && s.selects(p) {
					return mini.TooLarge(p)
				}
			}
		}
	}
	return nil
}

// differsAnywhere reports whether a tracked file is not the same in the snapshot, HEAD, the index and the work tree.
func (m *miniature) differsAnywhere(p string, index mini.Files) bool {
	_, committed := m.slice.Head()[p]
	return committed || !index[p].Equal(m.slice.Base[p]) || index[p].Exists() && !index[p].Equal(m.work[p])
}

func (s *session) selects(p string) bool {
	return len(s.request.Pathspecs) == 0 || slices.ContainsFunc(s.request.Pathspecs, func(spec repo.Pathspec) bool { return spec.Matcher()(p) })
}

// change runs a command that may change something. It prints only once that has been carried back.
func (s *session) change() error {
	lock, err := os.Open(filepath.Join(s.Top, ".git"))
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	// The snapshot may have moved on between the slice and the first read through the mount. That read then holds it.
	for tries := 1; ; tries++ {
		err := s.tryChange()
		if _, differs := errors.AsType[differsError](err); !differs || tries == 3 {
			return err
		}
	}
}

func (s *session) tryChange() error {
	slice, err := s.load()
	if errors.Is(err, errOlder) {
		slice, err = s.loadOlder()
	}
	if err != nil {
		return err
	}
	m, err := s.layOut(slice)
	if err != nil {
		return err
	}
	defer m.Remove()
	out := &output{}
	ran := s.git(m, &out.stdout, &out.stderr)
	if _, exited := errors.AsType[mini.Exit](ran); ran != nil && !exited {
		return ran
	} else if err := s.carryBack(m); err != nil { // even after a failure, which may have been partial
		return err
	}
	out.flush(s, m)
	return ran
}

// git runs the user's command in the miniature.
func (s *session) git(m *miniature, stdout, stderr io.Writer) error {
	words := slices.Clone(s.words)
	for _, at := range s.operands {
		if p, ok := fromTop(s.Top, words[at]); ok && s.extent != repo.Nothing {
			words[at] = m.Dir + p[1:]
		}
	}
	if s.older != nil {
		if err := s.substituteOlder(m, words); err != nil {
			return err
		}
	}
	cmd := m.Git(s.Command, append([]string{s.Name}, s.withoutReplacements(words)...)...)
	cmd.Stdout, cmd.Stderr = stdout, stderr
	if s.input != nil {
		cmd.Stdin = bytes.NewReader(s.input)
	} else if term.IsTerminal(0) {
		cmd.Stdin = nil // since nobody would see a prompt
	}
	if s.request.Brief { // which prints no size or hash
		return mini.Run(cmd)
	}
	return mini.RunHiding(cmd, m.standIns())
}

// standIns returns those for large files.
func (m *miniature) standIns() (large []mini.File) {
	all := []mini.Files{m.slice.Base, m.slice.Index, m.work}
	for _, c := range slices.Concat(m.slice.Commits, m.slice.Recalled.Commits) {
		all = append(all, c.Files)
	}
	for _, files := range all {
		for _, f := range files {
			if f.IsLarge() && !repo.IsStandIn(f) {
				large = append(large, f)
			}
		}
	}
	return large
}

// configure runs "git config", which alone sees the user's own files, and what it has set before.
func (s *session) configure(m *miniature) error {
	if m.slice.Config != "" {
		if err := m.Write("config", m.slice.Config); err != nil {
			return err
		}
	}
	before, _ := os.ReadFile(m.Path("config"))
	out := &output{}
	defer out.flush(s, m)
	m.UserConfig = true
	ran := s.git(m, &out.stdout, &out.stderr)
	if after, err := os.ReadFile(m.Path("config")); err == nil && !bytes.Equal(before, after) {
		return cmp.Or(repo.Configure(s.Dir, string(after)), ran)
	}
	return ran
}

// output is what git has printed, which may have the miniature's path in it.
type output struct{ stdout, stderr bytes.Buffer }

func (o *output) flush(s *session, m *miniature) {
	_, _ = s.Stdout.Write(bytes.ReplaceAll(o.stdout.Bytes(), []byte(m.Dir), []byte(s.Top)))
	_, _ = s.Stderr.Write(bytes.ReplaceAll(o.stderr.Bytes(), []byte(m.Dir), []byte(s.Top)))
}
