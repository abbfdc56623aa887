package search

import (
	"cmp"
	"fmt"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-works/mews/client"
)

// A Dialect is a language of patterns.
type Dialect int

// The dialects.
const (
	Basic    Dialect = iota // POSIX basic expressions, with GNU's additions
	Extended                // POSIX extended expressions, likewise
	Fixed                   // plain text
	Rust                    // ripgrep's
	Perl                    // PCRE
)

// A Pattern is what a grep has been told to look for.
type Pattern struct {
	Texts   []string // a line matches if any of these does
	Dialect Dialect

	IgnoreCase bool
	SmartCase  bool // ignore case if there is no capital letter
	Word, Line bool // a match is a whole word, or the whole line
	// Locale is that of the tool, if it heeds one. It decides what is in a range, and which letters are cases of each other.
	Locale string

	ugrep     bool // which has escapes of its own, and its own idea of a word
	multiline bool // a match may span lines
}

// Query returns a query that finds every line that the tool could, or an error that says what was not understood.
// Its matches settle the tool's output for a file, unless that is passed over, when the file has to be read.
// If exact, the tool finds a match in every file that is not passed over, so [client.Query.FilesOnly] may be set for -l.
func (p Pattern) Query() (q client.Query, exact bool, err error) {
	t, err := p.translate(p.IgnoreCase)
	guess := err == nil && !p.IgnoreCase && (t.setsCase || p.SmartCase && !t.capitals)
	if guess {
		t, err = p.translate(true)
		t.inexact = t.inexact || t.setsCase || !t.letters || p.Dialect == Perl
	}
	if err != nil {
		return q, false, err
	}
	q = client.Query{Pattern: cmp.Or(t.expr, "^"), IgnoreCase: p.IgnoreCase || guess, Superset: true}
	switch {
	case p.multiline:
		re, err := syntax.Parse(q.Pattern, syntax.Perl)
		if err != nil {
			return q, false, err
		}
		q.Pattern, t.inexact = cmp.Or(required(re), "^"), true
	case p.Line && p.Word, p.ugrep: // the tools differ on what these come to
		t.inexact = t.inexact || t.special || p.Line || p.Word
	case p.Line:
		q.Pattern = "^(?:" + t.expr + ")$"
	case p.Word:
		q.Pattern, t.inexact = `(?:^|\W)(?:`+t.expr+`)(?:\W|$)`, t.inexact || t.special
	}
	return q, !t.inexact && p.plainLocale(), nil
}

func (p Pattern) translate(folds bool) (*translation, error) {
	t := &translation{Pattern: p, folds: folds}
	var branches []string
	for _, text := range p.Texts {
		if !utf8.ValidString(text) {
			return t, fmt.Errorf("the pattern %q, which is not UTF-8", text)
		}
		for t.rest = range strings.SplitSeq(text, "\n") {
			if branches = append(branches, t.alternatives()); t.refused || t.rest != "" {
				return t, fmt.Errorf("the pattern %q", text)
			}
		}
	}
	t.expr = strings.Join(branches, "|")
	return t, nil
}

// plainLocale reports whether ASCII has its usual order and cases.
func (p Pattern) plainLocale() bool {
	language, _, _ := strings.Cut(p.Locale, ".")
	return language == "" || language == "C" || language == "POSIX" || strings.HasPrefix(language, "en_")
}

// Locale finds a process's locale as the C library does, but gives the first unusual one of the two that a grep heeds.
func Locale(getenv func(string) string) string {
	p := Pattern{Locale: cmp.Or(getenv("LC_ALL"), getenv("LC_COLLATE"), getenv("LANG"))}
	if !p.plainLocale() {
		return p.Locale
	}
	return cmp.Or(getenv("LC_ALL"), getenv("LC_CTYPE"), getenv("LANG"))
}

// required is an expression that some one line of each match of re has in it, or nothing if there is none.
func required(re *syntax.Regexp) (best string) {
	switch re.Op {
	case syntax.OpLiteral:
		return re.String()
	case syntax.OpConcat, syntax.OpCapture, syntax.OpPlus:
		for _, sub := range re.Sub {
			if text := required(sub); len(text) > len(best) {
				best = text
			}
		}
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			text := required(sub)
			if text == "" {
				return ""
			}
			best = strings.TrimPrefix(best+"|"+text, "|")
		}
	}
	return best
}
