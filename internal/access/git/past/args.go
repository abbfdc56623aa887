package past

import (
	"cmp"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// Git itself interprets the options. These tables say only as much as it takes to tell them from
// operands, and to choose a miniature. An option that is not known here gets the fullest one.
var (
	takesValue = oneOf(`-n -S -G -L -I -O -l --max-count --skip --since --after --until --before --max-age --min-age --author --committer --grep
		--date --encoding --diff-filter --diff-algorithm --diff-merges --stat-width --stat-name-width --stat-count --src-prefix --dst-prefix
		--line-prefix --word-diff-regex --ignore-matching-lines --anchored --inter-hunk-context --decorate-refs --decorate-refs-exclude
		--ignore-rev --match --exclude --candidates --group`)
	needsNoDiff = oneOf(`-\d+ -n\d* -[iEFPz] --max-count --skip --since --after --until --before --max-age --min-age --author --committer --grep
		--all-match --invert-grep --regexp-ignore-case --(extended|perl|basic)-regexp --fixed-strings --oneline --format --pretty --date --relative-date
		--(no-)?(abbrev|abbrev-commit|decorate|color|merges|notes|mailmap|walk|show-signature) --decorate-refs(-exclude)? --graph --reverse --first-parent
		--(topo|date|author-date)-order --parents --children --(min|max)-parents --not --count --left-right --tags --encoding --no-ext-diff --no-textconv`)
	noPatch     = oneOf(`-s --no-patch -q --quiet`)
	summary     = oneOf(`--stat --numstat --shortstat --name-only --name-status --raw --summary --compact-summary --dirstat --quiet`)
	patch       = oneOf(`-p -u --patch -U\d* --unified --patch-with-(stat|raw) --binary`)
	showsParent = oneOf(`--parents --children --boundary --(min|max)-parents --(line-)?porcelain --incremental`)
	parentField = regexp.MustCompile(`%[-+ ]?[pP]|^--(pretty|format)=raw$`)
	allBranches = oneOf(`--all --branches --remotes`)
	allTags     = oneOf(`--tags`)
	tagFilter   = oneOf(`--points-at --(no-)?contains --(no-)?merged`)

	// refused gives the remedy for each option that a miniature would get wrong.
	refused = map[*regexp.Regexp]string{
		oneOf(`--output`):                                       "redirect the output with > instead",
		oneOf(`-g --walk-reflogs --reflog`):                     "there is no reflog; git log shows all that is known",
		oneOf(`--stdin --batch(-check|-command|-all-objects)?`): "give the revisions as arguments",
		oneOf(`--objects(-edge)? --find-object`):                "name a path instead, as in git log -- PATH",
		oneOf(`--contents --ignore-revs-file -O.*`):             "do without it",
		oneOf(`--find-copies-harder`):                           "it would fetch every file; -C finds copies of the files that changed",
		oneOf(`--glob`):                                         "use --tags, or name the revisions",
		oneOf(`--dirty --broken`):                               "do without it, and ask git status",
	}
)

// oneOf matches options by their names, with or without "=VALUE".
func oneOf(patterns string) *regexp.Regexp {
	return regexp.MustCompile(`^(?:` + strings.Join(strings.Fields(patterns), "|") + `)(?:=|$)`)
}

// An invocation is a command line, taken apart.
type invocation struct {
	mini.Command
	options  []string // one element each, with any value after "="
	words    []word   // all that comes before "--", in order
	paths    []string // after it
	hasDash  bool
	operands int
}

// A word is an option with its value, as it was written, or an operand.
type word struct {
	option  []string
	operand string
}

func parse(c mini.Command) (*invocation, error) {
	in := &invocation{Command: c}
	for args := c.Args; len(args) > 0; args = args[1:] {
		arg := args[0]
		switch {
		case arg == "--":
			in.hasDash, in.paths = true, args[1:]
			return in, nil
		case in.listsTags() && tagFilter.MatchString(arg): // whose value is a revision
			option, revision, attached := strings.Cut(arg, "=")
			if !attached && len(args) > 1 {
				revision, args = args[1], args[1:]
			}
			in.words = append(in.words, word{option: []string{option}}, word{operand: cmp.Or(revision, "HEAD")})
			continue
		case in.listsTags(): // whose operands are patterns
			in.words = append(in.words, word{option: args[:1]})
			continue
		case allBranches.MatchString(arg) && c.Name != "describe": // there is only one, and every tag is on it
			arg = "HEAD"
		case c.Name == "cat-file" && slices.Contains([]string{"blob", "tree", "commit", "tag"}, arg):
			in.words = append(in.words, word{option: args[:1]})
			continue
		}
		if !strings.HasPrefix(arg, "-") {
			in.words, in.operands = append(in.words, word{operand: arg}), in.operands+1
			continue
		}
		w := word{option: args[:1]}
		if in.takesValue(arg) && len(args) > 1 {
			w.option, arg, args = args[:2], arg+"="+args[1], args[1:]
		}
		if remedy := in.refusal(arg); remedy != "" {
			return nil, fmt.Errorf("git %s %s is not supported in a mews mount; %s", c.Name, w.option[0], remedy)
		}
		in.words, in.options = append(in.words, w), append(in.options, arg)
	}
	return in, nil
}

func (in *invocation) takesValue(option string) bool {
	if in.isBlame() && (option == "-n" || option == "-l") || in.Name == "shortlog" && option == "-n" {
		return false
	}
	return takesValue.MatchString(option) && !strings.Contains(option, "=")
}

func (in *invocation) refusal(option string) string {
	if in.isBlame() && (strings.HasPrefix(option, "-C") || strings.HasPrefix(option, "-S") || option == "--reverse") {
		return "do without it; renames are followed anyway, and git log -S TEXT finds where text came from"
	}
	if strings.HasPrefix(option, "--skip") && slices.Contains(in.Args, "--follow") {
		return "with --follow it counts the commits to all other files; do without one of the two"
	}
	for options, remedy := range refused {
		if options.MatchString(option) {
			return remedy
		}
	}
	return ""
}

func (in *invocation) takesPaths() bool {
	return !in.listsTags() && !slices.Contains([]string{"rev-parse", "describe", "merge-base", "cat-file"}, in.Name)
}

func (in *invocation) listsTags() bool {
	return in.Name == "tag" || in.Name == "for-each-ref" || in.Name == "show-ref"
}

func (in *invocation) isBlame() bool { return in.Name == "blame" || in.Name == "annotate" }

func (in *invocation) has(options *regexp.Regexp) bool {
	return slices.ContainsFunc(in.options, options.MatchString)
}

func (in *invocation) hasAny(options ...string) bool {
	return slices.ContainsFunc(in.options, func(o string) bool { return slices.Contains(options, o) })
}

// value returns what follows the last option that starts with one of some prefixes.
func (in *invocation) value(prefixes ...string) (string, bool) {
	for _, o := range slices.Backward(in.options) {
		for _, prefix := range prefixes {
			if value, ok := strings.CutPrefix(o, prefix); ok {
				return value, true
			}
		}
	}
	return "", false
}

// limit is how many commits are to be shown, or -1 for all.
func (in *invocation) limit() int {
	for _, o := range slices.Backward(in.options) {
		for _, prefix := range []string{"--max-count=", "-n=", "-n", "-"} {
			if digits, ok := strings.CutPrefix(o, prefix); ok {
				if n, err := strconv.Atoi(digits); err == nil {
					return max(n, -1)
				}
			}
		}
	}
	return -1
}

// lineRanges returns the files that log -L is to follow.
func (in *invocation) lineRanges() (files []string) {
	for _, o := range in.options {
		if strings.HasPrefix(o, "-L") && !in.isBlame() {
			files = append(files, o[strings.LastIndexByte(o, ':')+1:])
		}
	}
	return files
}

// fromTop returns a path that is given from the working directory, or "" if it lies outside the top, which is ".".
func (in *invocation) fromTop(name string) string {
	if !path.IsAbs(name) {
		name = path.Join(in.Top, in.Prefix, name)
	}
	if rest, ok := strings.CutPrefix(path.Clean(name)+"/", in.Top+"/"); ok {
		return path.Clean(rest)
	}
	return ""
}

// relative spells an absolute path so that it means the same in a miniature.
func (in *invocation) relative(name string) string {
	if p := in.fromTop(name); path.IsAbs(name) && p != "" {
		return path.Join(strings.Repeat("../", strings.Count(path.Join("x", in.Prefix), "/")), p)
	}
	return name
}

var magic = regexp.MustCompile(`^:(?:\(([^)]*)\)|([/!^]*):?)`)

// scope returns paths from the top that have all that some pathspecs could match at or under them.
func (in *invocation) scope(pathspecs []string) (scope []string) {
	for _, spec := range pathspecs {
		var words, signs string
		if m := magic.FindStringSubmatch(spec); m != nil {
			words, signs, spec = m[1], m[2], spec[len(m[0]):]
		}
		if wild := strings.IndexAny(spec, `*?[\`); wild >= 0 {
			spec = path.Dir(spec[:wild] + "x")
		}
		switch {
		case strings.Contains(words, "exclude") || strings.ContainsAny(signs, "!^"):
			continue
		case strings.Contains(words, "icase") || slices.Contains(in.Globals, "--icase-pathspecs") || os.Getenv("GIT_ICASE_PATHSPECS") != "":
			return nil
		case strings.Contains(words, "top") || strings.Contains(signs, "/"):
			spec = path.Join(in.Top, spec)
		}
		if p := in.fromTop(spec); p != "" { // git will complain of any other
			scope = append(scope, p)
		}
	}
	slices.Sort(scope)
	return slices.Compact(scope)
}

// An operand that names commits is a list of pieces: revisions, and the punctuation between them.
type piece struct {
	text       string
	isRevision bool
}

var commitAndParents = regexp.MustCompile(`\^(?:[!@]|-\d*)$`)

// split takes apart A, ^A, A..B, A...B, A^! and A:path. It returns the path too, from the top, if there is one.
func (in *invocation) split(operand string) (pieces []piece, file string) {
	revision := func(text string) piece { return piece{cmp.Or(text, "HEAD"), true} }
	if rev, name, ok := strings.Cut(operand, ":"); ok && rev != "" {
		if file = path.Clean(name); name == "." || name == ".." || strings.HasPrefix(name, "./") || strings.HasPrefix(name, "../") {
			file = in.fromTop(name)
		}
		return []piece{revision(rev), {text: ":" + name}}, file
	}
	for _, dots := range []string{"...", ".."} {
		if from, to, ok := strings.Cut(operand, dots); ok && operand != ".." {
			return []piece{revision(from), {text: dots}, revision(to)}, ""
		}
	}
	if rev, ok := strings.CutPrefix(operand, "^"); ok {
		return []piece{{text: "^"}, revision(rev)}, ""
	} else if suffix := commitAndParents.FindString(operand); suffix != "" {
		return []piece{revision(strings.TrimSuffix(operand, suffix)), {text: suffix}}, ""
	}
	return []piece{{operand, true}}, ""
}
