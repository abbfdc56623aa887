package search

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Options that only make ripgrep print less, or in another form, need no more than to be known. So do those that
// choose among hidden and ignored files: the view shows them all, with the ignore files, and ripgrep chooses.
var ripgrepOptions = tableOf(
	"pattern -e= --regexp=", "fixed -F --fixed-strings", "perl -P --pcre2", "multiline -U --multiline",
	"fold -i --ignore-case", "smart -S --smart-case", "exact -s --case-sensitive", "word -w --word-regexp", "line -x --line-regexp",
	"numbers -n --line-number --column --vimgrep -p --pretty", "names -l --files-with-matches -q --quiet", "files --files",
	"lines -c --count --count-matches", "every -v --invert-match --include-zero --files-without-match",
	"whole -A= -B= -C= --after-context= --before-context= --context= -b --byte-offset --json",
	"binary -a --text --binary", "unrestricted -u --unrestricted", "follow -L --follow", "no-config --no-config", "no-ignore --no-ignore",
	"glob -g= --glob=", "iglob --iglob=", "type -t= --type=", "retype --type-add= --type-clear=",
	"depth -d= --max-depth= --maxdepth=", "sized --max-filesize=",
	"- -H --with-filename -I --no-filename -N --no-line-number --heading --no-heading -0 --null -o --only-matching -r= --replace= --trim",
	"- -m= --max-count= -M= --max-columns= --max-columns-preview --color= --colors= --context-separator= --no-context-separator",
	"- --sort= --sortr= --sort-files -j= --threads= --no-messages --no-ignore-messages --line-buffered --block-buffered --no-mmap",
	"- -. --hidden --no-hidden --no-ignore-vcs --no-ignore-dot --no-ignore-parent --no-ignore-global --no-ignore-exclude --no-require-git",
	"- -T= --type-not= --no-follow --no-follow-any --one-file-system --multiline-dotall --path-separator= --field-match-separator=",
	"- --ignore-file= --no-ignore-files",
)

func planRipgrep(in invocation) (*plan, error) {
	options, operands, err := ripgrepArguments(in)
	if err != nil {
		return nil, err
	}
	g := &grep{Pattern: Pattern{Dialect: Rust}, numbers: in.terminal}
	count := map[string]int{}
	for _, o := range options {
		g.set(o)
		if count[o.name]++; o.name == "fold" || o.name == "smart" || o.name == "exact" {
			g.IgnoreCase, g.SmartCase = o.name == "fold", o.name == "smart"
		}
	}
	if count["fixed"] > 0 {
		g.Dialect = Fixed
	} else if count["perl"] > 0 {
		g.Dialect = Perl
	}
	g.multiline, g.binary = count["multiline"] > 0, count["binary"] > 0 || count["unrestricted"] >= 3
	g.whole = g.whole || g.multiline || count["sized"] > 0
	if count["files"] > 0 && len(g.Texts)+count["names"]+count["lines"]+count["every"]+count["whole"] > 0 {
		return nil, errors.New("--files with the options of a search")
	} else if count["files"] == 0 {
		if operands, err = g.takePattern(operands); err != nil {
			return nil, err
		}
	}
	// A sample cannot tell whether such a search finds any file to search.
	g.every = g.every || len(operands) == 0 && count["files"] == 0 && count["sized"]+count["follow"] > 0
	p, err := g.plan(operands, func(r root) filter { return ripgrepFilter(options, r) })
	if err != nil {
		return nil, err
	}
	if count["no-ignore"]+count["unrestricted"] == 0 {
		p.ignoreFiles = []string{".gitignore", ".ignore", ".rgignore"}
	}
	if len(operands) == 0 && count["files"] == 0 && !g.every {
		p.searches = func(r root) client.Query {
			return ripgrepFilter(options, r).apply(r, client.Query{Kind: workspace.File})
		}
	}
	return p, nil
}

// WithoutJSON returns the arguments of a ripgrep that prints the same lines and numbers, but not where their bytes are.
// It leaves alone a "--json" that is a pattern or a path.
func WithoutJSON(args []string) []string {
	for i, arg := range args {
		if _, _, err := ripgrepOptions.parse(args[:i]); arg == "--json" && err == nil && !slices.Contains(args[:i], "--") {
			return slices.Concat(args[:i], []string{"--line-number"}, args[i+1:])
		}
	}
	return args
}

// ripgrepArguments puts the lines of the configuration file before the command's own.
func ripgrepArguments(in invocation) ([]option, []string, error) {
	options, operands, err := ripgrepOptions.parse(in.args)
	name := in.getenv("RIPGREP_CONFIG_PATH")
	if err != nil || name == "" || slices.Contains(options, option{name: "no-config"}) {
		return options, operands, err
	}
	text, err := in.readFile(name)
	if err != nil {
		return nil, nil, fmt.Errorf("the configuration in %s", name)
	}
	var args []string
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			args = append(args, line)
		}
	}
	// The caller may have named a file that it is not allowed to read, so none of its text may get into a query or a warning.
	settings, stray, err := ripgrepOptions.parse(args)
	if err != nil || len(stray) > 0 || slices.Contains(args, "--") || valuesOf(settings, "pattern") != nil {
		return nil, nil, fmt.Errorf("the configuration in %s", name)
	}
	return append(settings, options...), operands, nil
}

func valuesOf(options []option, name string) (values []string) {
	for _, o := range options {
		if o.name == name {
			values = append(values, o.value)
		}
	}
	return values
}

// ripgrepFilter follows the rule of --glob: the last that matches a path decides, and those of --iglob come last.
// If any includes, then a file that none matches is left out, and types count for nothing.
func ripgrepFilter(options []option, r root) (f filter) {
	for _, name := range []string{"glob", "iglob"} {
		for _, text := range valuesOf(options, name) {
			if text, excludes := strings.CutPrefix(text, "!"); excludes {
				f = f.and(excluded(text, r))
			} else {
				f = filter{only: append(f.only, included(text, name == "iglob", r))}
			}
		}
	}
	if f.only == nil && valuesOf(options, "retype") == nil {
		f.except = append(f.except, otherTypes(valuesOf(options, "type"))...)
	}
	if depths := valuesOf(options, "depth"); depths != nil && r.known() {
		depth, err := strconv.Atoi(depths[len(depths)-1])
		if err == nil {
			f = f.within(depth)
		}
	}
	return f
}

// included is a glob of at least the files that a --glob includes. One with a slash is of paths from
// the working directory, so for a search of any other, only its last name is used.
func included(text string, fold bool, r root) string {
	name := text[strings.LastIndexByte(text, '/')+1:]
	path := strings.TrimPrefix(text, "/")
	if glob, _ := gitGlob(path, fold); glob == "" {
		return anything
	} else if name != text && r.isCwd {
		return glob
	} else if name == "**" {
		return anything
	}
	if glob, _ := gitGlob(name, fold); glob != "" {
		return "**/" + glob
	}
	return anything
}

// excluded is no more than a --glob that starts with "!" leaves out.
func excluded(text string, r root) (f filter) {
	text, contents := strings.CutSuffix(text, "/**")
	name, anywhere := strings.CutPrefix(text, "**/")
	name, dirsOnly := strings.CutSuffix(name, "/")
	glob, exact := gitGlob(strings.TrimPrefix(name, "/"), false)
	slashed := strings.Contains(name, "/")
	switch {
	case !exact || contents && dirsOnly || anywhere && strings.HasPrefix(name, "/"):
		return f
	case !slashed && (anywhere || !contents):
		glob = "**/" + glob
	case !r.isCwd:
		return f
	case anywhere:
		glob = "**/" + glob
	}
	if f.pruned = []string{glob}; !contents && !dirsOnly {
		f.except = []string{glob}
	}
	return f
}
