package search

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

var (
	namedClass = regexp.MustCompile(`^\[:(alnum|alpha|blank|digit|graph|lower|print|punct|space|upper|xdigit):\]`)
	perlClass  = regexp.MustCompile(`^\\[dsw]`)
	wideClass  = regexp.MustCompile(`^\\[DSW]`)
	setOperate = regexp.MustCompile(`^(--|&&|~~|\|\|)`)
)

// bracket translates a class whose "[" has been read. One that the tools may disagree on becomes any character.
func (t *translation) bracket() string {
	negated := t.eat("^")
	var members strings.Builder
	known := true
	for first := true; first || !t.eat("]"); first = false {
		if t.rest == "" || (t.Dialect == Rust || t.ugrep) && setOperate.MatchString(t.rest) {
			return t.refuse()
		}
		member, ok := t.member()
		members.WriteString(member)
		known = known && ok
	}
	// Without regard to case a negated class is the narrower, and the tool may be minding case after all.
	if !known || negated && t.folds && strings.ContainsFunc(members.String(), unicode.IsLetter) {
		return t.widen(".")
	} else if negated {
		return "[^" + members.String() + "]"
	}
	return "[" + members.String() + "]"
}

func (t *translation) member() (expr string, known bool) {
	if found := t.take(namedClass); found != nil {
		return found[0], !t.folds || found[1] != "lower" && found[1] != "upper"
	} else if t.escapesInBrackets() {
		if found := t.take(perlClass); found != nil {
			return found[0], !strings.HasPrefix(t.rest, "-") || strings.HasPrefix(t.rest, "-]")
		} else if !t.ugrep && t.take(wideClass) != nil {
			return "", false
		}
	}
	low, known := t.character()
	if !strings.HasPrefix(t.rest, "-") || strings.HasPrefix(t.rest, "-]") {
		return quoteMember(low), known
	} else if t.rest = t.rest[1:]; t.rest == "" || t.rest[0] == '-' {
		return t.refuse(), false
	}
	high, ok := t.character()
	if t.ugrep && low <= '\n' { // the range may match across lines there
		return t.refuse(), false
	}
	within := func(from, to rune) bool { return from <= low && low <= high && high <= to }
	usual := within('0', '9') || t.plainLocale() && (within('a', 'z') || within('A', 'Z')) || !t.posix() && !t.folds && low <= high
	return quoteMember(low) + "-" + quoteMember(high), known && ok && usual
}

func (t *translation) escapesInBrackets() bool { return !t.posix() || t.ugrep }

// character reads one in a class.
func (t *translation) character() (r rune, known bool) {
	escaped := t.escapesInBrackets() && strings.HasPrefix(t.rest, `\`)
	if escaped && !t.ugrep && t.take(codedChar) != nil {
		return 0, false
	} else if escaped {
		t.rest = t.rest[1:]
	}
	r, size := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	switch {
	case escaped && (r == 't' || !t.ugrep && (r == 'n' || r == 'r')):
		return rune("\t\n\r"[strings.IndexRune("tnr", r)]), !t.ugrep && r == 't'
	case escaped && (unicode.IsLetter(r) || unicode.IsDigit(r) || t.ugrep && r == ']'):
		t.refuse()
	case r == '[' && !escaped && (t.Dialect == Rust || strings.IndexAny(t.rest, ":.=") == 0):
		t.refuse()
	}
	t.letters, t.capitals = t.letters || unicode.IsLetter(r), t.capitals || 'A' <= r && r <= 'Z'
	return r, r < utf8.RuneSelf && (!escaped || !t.ugrep)
}

func quoteMember(r rune) string {
	if strings.ContainsRune(`\[]^-`, r) {
		return `\` + string(r)
	}
	return string(r)
}
