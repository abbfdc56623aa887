package search

import (
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A grep is a run of any tool that looks for a pattern in the files under some directories.
type grep struct {
	Pattern

	numbers bool // it prints line numbers
	names   bool // it prints only whether a file has a match
	lines   bool // it may print or count lines, whatever names says
	whole   bool // it prints more of a file than the lines that match
	every   bool // it may print something for a file with no match, if only that it is not binary
	binary  bool // it searches past a NUL
	follows bool // links
}

// set takes the options that mean the same to every grep.
func (g *grep) set(o option) {
	switch o.name {
	case "pattern":
		g.Texts = append(g.Texts, o.value)
	case "word":
		g.Word = true
	case "line":
		g.Line = true
	case "numbers":
		g.numbers = true
	case "names":
		g.names = true
	case "lines":
		g.lines = true
	case "every":
		g.every = true
	case "whole":
		g.whole = true
	case "follow":
		g.follows = true
	}
}

// takePattern takes the first operand, if no option has given a pattern.
func (g *grep) takePattern(operands []string) ([]string, error) {
	if len(g.Texts) > 0 {
		return operands, nil
	} else if len(operands) == 0 {
		return nil, errors.New("a search with no pattern")
	} else if g.ugrep && operands[0] == "-" { // which it takes for its input, and the next operand for the pattern
		return nil, errors.New(`the pattern "-"`)
	}
	g.Texts = operands[:1]
	return operands[1:], nil
}

func (g *grep) plan(operands []string, files func(root) filter) (_ *plan, err error) {
	p, q := &plan{operands: operands, follows: g.follows, readsFiles: g.whole || g.every}, client.Query{Kind: workspace.File}
	if len(g.Texts) > 0 && !g.every {
		var exact bool
		if q, exact, err = g.Query(); err != nil {
			return nil, err
		}
		onlyNames := g.names && !g.lines
		q.FilesOnly, q.LineNumbers, q.Binary = g.whole || onlyNames && exact, g.numbers && !g.whole && !onlyNames, g.binary
	}
	p.queries = func(r root) []client.Query { return []client.Query{files(r).apply(r, q)} }
	return p, nil
}

var grepOptions = []string{
	"basic -G --basic-regexp", "extended -E --extended-regexp", "fixed -F --fixed-strings", "perl -P --perl-regexp",
	"pattern -e= --regexp=", "fold -i --ignore-case", "word -w --word-regexp", "line -x --line-regexp",
	"numbers -n --line-number", "names -l --files-with-matches -q --quiet --silent", "every -v --invert-match -L --files-without-match -c --count",
	"whole -A= -B= -C= --after-context= --before-context= --context= -b --byte-offset",
	"whole -T --initial-tab", // which pads numbers to suit the size of the file
	"text -a --text", "skip -I", "binary --binary-files=", "follow -R --dereference-recursive",
	"include --include=", "exclude --exclude=", "exclude-dir --exclude-dir=",
	"- -r --recursive -H -h --with-filename --no-filename -o --only-matching -s --no-messages -m= --max-count=",
	"- --color? --colour? --line-buffered --null --group-separator= --no-group-separator",
}

var (
	gnuGrepOptions = tableOf(append(grepOptions, "whole -0 -1 -2 -3 -4 -5 -6 -7 -8 -9", "- -Z -d= --directories= -D= --devices=")...)
	ugrepOptions   = tableOf(append(grepOptions, "ignores --ignore-files", "encoding --encoding=", "- --hidden")...)

	dialects = map[string]Dialect{"basic": Basic, "extended": Extended, "fixed": Fixed, "perl": Perl}
)

// planGrep is for GNU grep, and for ugrep, which Claude Code's shell runs in its place.
func planGrep(in invocation) (*plan, error) {
	g := &grep{Pattern: Pattern{Locale: Locale(in.getenv), ugrep: in.name == "ugrep"}, binary: true}
	known := gnuGrepOptions
	if g.Dialect = map[string]Dialect{"egrep": Extended, "fgrep": Fixed, "ugrep": Extended}[in.name]; g.ugrep {
		known = ugrepOptions
	}
	for _, name := range []string{"GREP_OPTIONS", "POSIXLY_CORRECT"} {
		if in.getenv(name) != "" {
			return nil, fmt.Errorf("the variable %s", name)
		}
	}
	options, operands, err := known.parse(in.args)
	if err != nil {
		return nil, err
	}
	var ignoreFiles []string
	var text, chosen bool
	for _, o := range options {
		switch g.set(o); o.name {
		case "basic", "extended", "fixed", "perl":
			if chosen && g.Dialect != Basic && g.Dialect != dialects[o.name] { // Claude Code puts -G before the user's choice
				return nil, errors.New("two dialects at once")
			}
			g.Dialect, chosen = dialects[o.name], true
		case "fold":
			g.IgnoreCase = true
		case "skip":
			g.binary = false
		case "text", "binary":
			text = text || o.value != "without-match"
			g.binary = false
		case "ignores":
			ignoreFiles = []string{".gitignore"}
		case "encoding":
			if o.value != "UTF-8" {
				return nil, fmt.Errorf("the encoding %s", o.value)
			}
		}
	}
	g.binary = g.binary || text
	if operands, err = g.takePattern(operands); err != nil {
		return nil, err
	}
	f := grepFilter(options, ignoreFiles == nil)
	p, err := g.plan(operands, func(root) filter { return f })
	if err == nil {
		p.ignoreFiles, p.meetsOutput = ignoreFiles, true
	}
	return p, err
}

// grepFilter follows GNU's rule: the last option that matches a name decides, and if none does, the opposite of the first.
// In ugrep a line of an ignore file can undo an exclusion, so there those are not final.
func grepFilter(options []option, excludesAreFinal bool) (f filter) {
	var onlyIncluded, decided bool
	for _, o := range options {
		glob, exact := nameGlob(o.value, false)
		if strings.ContainsAny(o.value, "/{},!^") { // which the tools read differently
			glob, exact = anything, false
		}
		switch {
		case o.name == "include":
			f.only, f.except = append(f.only, glob), nil
			onlyIncluded = onlyIncluded || !decided
		case o.name == "exclude" && exact && excludesAreFinal:
			f.except = append(f.except, glob)
		case o.name == "exclude-dir" && exact && excludesAreFinal:
			f.pruned = append(f.pruned, glob)
		}
		decided = decided || o.name == "include" || o.name == "exclude"
	}
	if !onlyIncluded {
		f.only = nil
	}
	return f
}
