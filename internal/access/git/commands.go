package git

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// A command says how one of git's is answered.
type command struct {
	extent    repo.Extent
	changes   bool   // it may change the index, the commits, the stashes or the work tree
	head      bool   // it may print the ID or the message of HEAD
	valued    string // the options that take a value: see parse
	files     string // those of them whose value names a file
	revisions int    // how many of the first operands may be revisions
	// prepare may refuse, or adjust the session's request before its slice is loaded.
	prepare func(*session) error
}

const (
	many        = 1 << 20
	diffOptions = "-S -G -O -I -l -U= -M= -C= -B= -X= --output --diff-filter --src-prefix --dst-prefix --word-diff-regex --diff-algorithm --anchored --ignore-matching-lines"
	tagFilters  = "--points-at --contains --no-contains --merged --no-merged"
)

var (
	diff = command{extent: repo.Named, valued: diffOptions, files: "-O --output", revisions: many, prepare: prepareDiff}
	// A query needs no file. If it turns out to have made a branch, a tag or a remote, it is refused then.
	query = command{head: true}
)

var commands = map[string]command{
	"status":       {extent: repo.Changed, valued: "-u=", prepare: prepareStatus},
	"diff":         diff,
	"diff-index":   diff,
	"diff-files":   diff,
	"ls-files":     {extent: repo.Names, valued: "-x -X --exclude --exclude-from --format", files: "-X --exclude-from", prepare: prepareLsFiles},
	"check-ignore": {extent: repo.Named, prepare: prepareCheck},
	"check-attr":   {extent: repo.Named, prepare: prepareCheck},
	"show":         {extent: repo.Named, head: true, valued: diffOptions, files: "-O --output", prepare: prepareShow},
	"grep": {
		extent: repo.Contents, revisions: many, files: "-f", prepare: prepareGrep,
		valued: "-e -f -A -B -C -m -O= --after-context --before-context --context --max-count --max-depth --threads",
	},
	"rev-parse": {head: true, valued: "--git-path --default --prefix", prepare: prepareRevParse},

	"add":          {extent: repo.Named, changes: true, prepare: prepareAdd},
	"update-index": {extent: repo.Named, changes: true, prepare: refuse(`use "git add"`, "--assume-unchanged", "--skip-worktree", "--cacheinfo", "--index-info", "--stdin")},
	"rm":           {extent: repo.Contents, changes: true},
	"mv":           {extent: repo.Contents, changes: true, prepare: prepareMove},
	"restore":      {extent: repo.Named, changes: true, head: true, valued: "-s --source"},
	"checkout":     {extent: repo.Named, changes: true, head: true, revisions: 1, prepare: refuse(noBranches, "-b", "-B", "--orphan", "--detach", "-t", "--track")},
	"reset":        {extent: repo.Named, changes: true, head: true, revisions: 1},
	"clean":        {extent: repo.Named, changes: true, valued: "-e --exclude", prepare: refuse(noIgnored, "-x", "-X")},
	"stash":        {extent: repo.Named, changes: true, head: true, valued: "-m --message", prepare: prepareStash},
	"apply":        {extent: repo.Named, changes: true, valued: "-p -C --directory --exclude --include --whitespace", prepare: prepareApply},
	"commit": {
		extent: repo.Named, changes: true, head: true, files: "-F --file -t --template",
		valued: "-m --message -F --file -t --template -C --reuse-message -c --reedit-message --author --date --fixup --squash --trailer --cleanup -u= -S=",
	},

	"branch":       query,
	"tag":          {head: true, valued: "-m -F -u --sort --format", prepare: prepareTag},
	"symbolic-ref": query,
	"show-ref":     {head: true, prepare: prepareRefs},
	"for-each-ref": {head: true, valued: "--sort --format --count " + tagFilters, prepare: prepareRefs},
	"var":          {},
	"config":       {valued: "-f --file --type --default", files: "-f --file"},
	"remote":       {prepare: only(noRemotes, "", "get-url", "show")},
	"worktree":     {head: true, prepare: only(noBranches, "list")},
	"submodule":    {prepare: only("a mews tree has no submodules", "", "status", "update", "init", "sync", "foreach")},
}

// errHistory is for a command that is about commits older than the snapshot.
var errHistory = errors.New("it needs the history")

func prepareStatus(s *session) error {
	s.request.Shows = s.has("-v", "--verbose")
	s.request.Head = slices.ContainsFunc(s.values("--porcelain"), func(version string) bool { return strings.HasSuffix(version, "2") })
	s.request.Brief = !s.request.Shows && !s.request.Head
	if slices.ContainsFunc(s.values("--ignored"), func(mode string) bool { return mode != "no" }) {
		return refuse(noIgnored, "--ignored")(s)
	}
	return nil
}

func prepareDiff(s *session) error {
	if s.has("--no-index") || s.Name == "diff" && len(s.operands) == 2 && slices.ContainsFunc(s.from(0), s.isOutside) { // which git takes for the same
		return errNoRepository
	}
	s.request.Shows = !s.has("--name-only", "--name-status", "--quiet")
	s.request.Rules = s.request.Shows
	return refuse("it would fetch every file; -C finds copies of the files that changed", "--find-copies-harder")(s)
}

func prepareLsFiles(s *session) error {
	if s.has("-o", "--others") && (!s.has("--exclude-standard") || s.has("-i", "--ignored")) {
		return errors.New(noIgnored + `, or "git ls-files --others --exclude-standard" for the rest`)
	}
	if len(s.operands) == 0 {
		s.request.Pathspecs = []repo.Pathspec{{Path: s.Prefix}}
	}
	compares := s.has("-m", "--modified", "-d", "--deleted", "-k", "--killed")
	switch cached := s.has("-c", "--cached"); {
	case s.has("-s", "--stage", "--eol", "--format", "-i", "--ignored") || cached && compares:
		s.request.Extent, s.request.Shows, s.request.Rules = repo.Contents, true, true
	case !cached && (compares || s.has("-o", "--others", "-u", "--unmerged")):
		s.request.Extent = repo.Changed
	}
	return nil
}

// prepareAdd refuses to force in a directory or a pattern that may have ignored files, since git would miss those without a word.
func prepareAdd(s *session) error {
	if !s.has("-f", "--force", "--forc", "--for", "--fo", "--f") || s.has("-u", "--update") {
		return nil
	}
	specs := slices.DeleteFunc(slices.Clone(s.request.Pathspecs), func(spec repo.Pathspec) bool {
		info, err := os.Lstat(filepath.Join(s.Top, spec.Path))
		return err == nil && !info.IsDir() // git is shown that one
	})
	if len(s.operands) == 0 && s.has("-A", "--all") {
		specs = []repo.Pathspec{{}}
	}
	p, err := repo.FindLocal(s.Dir, specs)
	if p == "" {
		return err
	}
	return unchanged(fmt.Sprintf(`git add -f would miss the ignored files at %s, which stay on this machine whatever git says. `+
		`To have them land, exempt them with a "!" line in the ignore file. For the rest, do without -f, or use "git add -u"`, p))
}

func prepareCheck(s *session) (err error) {
	if s.request.Rules = true; s.has("--stdin") {
		if s.input, err = io.ReadAll(s.Stdin); err == nil {
			s.name(strings.FieldsFunc(string(s.input), func(r rune) bool { return r == '\n' || r == 0 })...)
		}
	}
	return err
}

var indexed = regexp.MustCompile(`^:(0:)?[^/]`)

// prepareShow takes only what the history does not have: a stash, a file of the index, or a commit that has been dropped.
func prepareShow(s *session) error {
	object := s.operand(0)
	if s.request.Recall = digitsOf(object); s.request.Recall != "" {
		slice, err := repo.Load(s.Dir, repo.Request{Recall: s.request.Recall})
		if err != nil {
			return err
		} else if len(slice.Recalled.Commits)+len(slice.Recalled.Stashes) == 0 || locate(slice, strings.Split(object, ":")[0]) != here {
			return errHistory
		}
	} else if !indexed.MatchString(object) && !strings.HasPrefix(strings.TrimPrefix(object, "refs/"), "stash") {
		return errHistory
	}
	for _, object := range s.from(0) {
		if _, p, ok := strings.Cut(strings.TrimPrefix(object, ":0"), ":"); ok && strings.HasPrefix(p, ".") {
			s.guess(p)
		} else if ok {
			s.name(":(top,literal)" + p)
		}
	}
	s.request.Shows = true
	return nil
}

// guess names a path that may be from the top, or from the working directory.
func (s *session) guess(p string) {
	named := len(s.request.Pathspecs)
	s.name(":(top,literal)"+p, ":(literal)"+p)
	for i := named; s.Prefix != "" && i < len(s.request.Pathspecs); i++ {
		s.request.Pathspecs[i].Guessed = true
	}
}

// prepareTag leaves listing to the history, since the only tags are imported ones.
func prepareTag(s *session) error {
	if len(s.operands) == 0 || s.has("-l", "--list", "-n") || s.has(strings.Fields(tagFilters)...) {
		return errHistory
	}
	return nil
}

// prepareRefs leaves to the history a question that is about tags alone. One that is also about branches gets the tags added to its miniature.
func prepareRefs(s *session) error {
	isOther := func(ref string) bool { return !strings.HasPrefix(ref+"/", "refs/tags/") }
	if !s.has("--head", "--heads", "--branches") && (s.has("--tags") || len(s.operands) > 0 && !slices.ContainsFunc(s.from(0), isOther)) {
		return errHistory
	}
	mayBeTag := func(ref string) bool { return !notATag.MatchString(ref) }
	s.needsTags = s.has("--tags") || !s.has("--heads", "--branches") && (len(s.operands) == 0 || slices.ContainsFunc(s.from(0), mayBeTag))
	return nil
}

var notATag = regexp.MustCompile(`^(HEAD$|refs/(heads|remotes|stash)(/|$))`)

// withoutReplacements changes a command's words so that it lists nothing under refs/replace, which only a miniature has.
func (s *session) withoutReplacements(words []string) []string {
	if i := slices.Index(words, "--all"); s.Name == "rev-parse" && i >= 0 && !slices.Contains(words[:i], "--") && !slices.Contains(words, "--sq-quote") {
		return slices.Insert(words, i, "--exclude=refs/replace/*")
	} else if s.Name != "for-each-ref" || s.has("--stdin") {
		return words
	}
	everything := len(s.operands) == 0
	for _, at := range s.operands {
		if strings.TrimSuffix(words[at], "/") == "refs" {
			words[at], everything = "refs/heads", true
		}
	}
	if everything { // they come first, since a filter at the end would take one for its value
		return slices.Insert(words, 0, "refs/heads", "refs/remotes", "refs/stash", "refs/tags")
	}
	return words
}

func prepareRevParse(s *session) error {
	isOther := func(o option) bool {
		return !slices.Contains([]string{"--tags", "--symbolic", "--symbolic-full-name", "--abbrev-ref", "--short", "--not"}, o.name)
	}
	if s.has("--tags") && !slices.ContainsFunc(s.options, isOther) {
		return errHistory
	}
	s.request.Head = len(s.operands) > 0 && !s.has("--abbrev-ref", "--symbolic-full-name") || s.has("--all", "--branches", "--glob")
	s.needsTags = s.has("--all", "--tags", "--glob")
	s.revisions = many
	return nil
}

// prepareMove leaves out what is under the target, which may be the whole tree.
func prepareMove(s *session) error {
	s.request.Pathspecs = nil
	for _, m := range s.moves() {
		s.request.Pathspecs = append(s.request.Pathspecs, repo.Pathspec{Path: m.from})
		s.request.Beside = append(s.request.Beside, repo.Pathspec{Path: m.to}, repo.Pathspec{Path: m.into()})
	}
	return nil
}

// A move is of one source of "git mv".
type move struct{ from, to string }

// into is where it ends up if the target is a directory.
func (m move) into() string { return path.Join(m.to, path.Base(m.from)) }

func (s *session) moves() (moves []move) {
	last := max(len(s.operands)-1, 0)
	to, ok := s.pathspec(s.operand(last))
	for _, source := range s.from(0)[:last] {
		if from, inside := s.pathspec(source); ok && inside {
			moves = append(moves, move{from.Path, to.Path})
		}
	}
	return moves
}

func prepareStash(s *session) error {
	s.request.Pathspecs = nil
	switch subcommand := s.operand(0); {
	case s.dashes == 0:
		s.name(s.from(0)...)
	case subcommand == "push":
		s.name(s.from(1)...)
	case subcommand == "list" || subcommand == "show":
		s.changes = false
	case subcommand == "pop" || subcommand == "apply":
		n, err := strconv.Atoi(s.operand(1))
		if s.restoresFrom = s.operand(1); err == nil || s.restoresFrom == "" {
			s.restoresFrom = "stash@{" + strconv.Itoa(n) + "}"
		}
	default:
		if err := only(`use "git stash push" and "git stash pop"`, "", "save", "drop", "clear")(s); err != nil {
			return err
		}
	}
	return refuse(noIgnored, "-a", "--all")(s)
}

var patchedName = regexp.MustCompile(`(?m)^(?:(?:---|\+\+\+) ("[^\n]+"|[^\t\r\n]+)|diff --git (\S+) \S+$|(?:rename|copy) (?:from|to) ([^\r\n]+))`)

// prepareApply names the files that the patches do. If it misses one, git finds it missing, or the mount finds it there.
func prepareApply(s *session) (err error) {
	if s.input, err = s.readInputs(); err != nil {
		return err
	}
	strip, root := 1, ""
	for _, o := range s.options {
		switch o.name {
		case "-p":
			strip, _ = strconv.Atoi(o.value)
		case "--directory":
			root = o.value
		}
	}
	s.request.Pathspecs, s.request.Shows = nil, true
	for _, found := range patchedName.FindAllSubmatch(s.input, -1) {
		name, n := string(bytes.Join(found[1:], nil)), strip
		if unquoted, err := strconv.Unquote(name); err == nil {
			name = unquoted
		}
		if found[3] != nil {
			n--
		}
		parts := strings.Split(name, "/")
		if p := path.Join(root, path.Join(parts[min(max(n, 0), len(parts)-1):]...)); name != "/dev/null" {
			s.guess(p)
		}
	}
	return nil
}
