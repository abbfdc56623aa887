package git

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
	"github.com/kestrel-works/mews/internal/access/search"
)

// The servers say which files can match, and the miniature gets those. What the transaction then relies on depends on the options.
var (
	// With these, all that git prints of a file follows from its matching lines, so the search's result is enough.
	settled = strings.Fields(`-e -i --ignore-case -w --word-regexp -n --line-number --no-line-number --column -h -H --full-name -l --files-with-matches
		--name-only -c --count -o --only-matching -q --quiet -z --null -I -a --text -r --recursive --no-recursive --max-depth -m --max-count --color --no-color
		--break --heading --threads --and --or --all-match --cached --untracked --exclude-standard --recurse-submodules --no-textconv`)
	// With these it prints other lines too, so each file that matches is read. With any other, such as -v, every file is.
	withContext = strings.Fields("-A -B -C -p -W --after-context --before-context --context --show-function --function-context -0 -1 -2 -3 -4 -5 -6 -7 -8 -9")

	dialects = map[string]search.Dialect{
		"-G": search.Basic, "--basic-regexp": search.Basic, "-E": search.Extended, "--extended-regexp": search.Extended,
		"-F": search.Fixed, "--fixed-strings": search.Fixed, "-P": search.Perl, "--perl-regexp": search.Perl,
	}
)

// takePattern leaves only revisions and paths among the operands.
func takePattern(a *args) {
	for i, word := range slices.Backward(a.from(0)) {
		if (word == "(" || word == ")") && (a.dashes < 0 || i < a.dashes) {
			a.dropOperand(i)
		}
	}
	if !a.has("-e", "-f") && len(a.operands) > 0 {
		a.options = append(a.options, option{"-e", a.operand(0), a.operands[0]})
		a.dropOperand(0)
	}
}

func prepareGrep(s *session) error {
	if s.has("--no-index") {
		return errNoRepository
	} else if err := refuse(noIgnored, "--no-exclude-standard")(s); err != nil {
		return err
	}
	r := &s.request
	if len(r.Pathspecs) == 0 {
		r.Pathspecs = []repo.Pathspec{{Path: s.Prefix}}
	}
	pattern, understood := s.pattern()
	query, exact, err := pattern.Query()
	if r.Rules = true; !understood || err != nil {
		r.Shows = true
		return nil
	}
	query.Binary, query.LineNumbers = true, s.has("-n", "--line-number")
	query.FilesOnly = exact && s.has("-l", "--files-with-matches", "--name-only", "-q", "--quiet") && !s.has("--and", "--all-match")
	r.Search = &repo.Search{Query: query, Reads: s.has(withContext...)}
	r.Shows = s.has("--cached") || s.countRevisions() > 0 // which differ from what is searched only in the changed files
	return nil
}

func (s *session) pattern() (_ search.Pattern, understood bool) {
	p := search.Pattern{
		Texts: s.values("-e"), IgnoreCase: s.has("-i", "--ignore-case"), Word: s.has("-w", "--word-regexp"), Locale: search.Locale(os.Getenv),
	}
	for _, o := range s.options {
		if dialect, ok := dialects[o.name]; ok {
			p.Dialect = dialect
		} else if !slices.Contains(settled, o.name) && !slices.Contains(withContext, o.name) {
			return p, false
		}
	}
	configured := slices.ContainsFunc(s.Globals, func(g string) bool { return strings.HasPrefix(strings.ToLower(g), "grep.") })
	return p, !configured
}

// warnOfLarge names the files that may match, but of which the miniature has only a stand-in.
func (s *session) warnOfLarge(m *miniature) {
	for p, f := range m.work {
		if f.IsLarge() && !repo.IsStandIn(f) && s.selects(p) {
			fmt.Fprintf(s.Stderr, "mews: git grep passes over %s, which is over %d MiB; use grep or rg for it\n", p, mini.MaxFile>>20)
		}
	}
}
