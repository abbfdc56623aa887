package search

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A translation rewrites a pattern in Go's syntax. It has only to be right about lines of printable ASCII and tabs:
// on any other, the servers go by the pattern's literal text alone. It may always match more, by saying it is inexact.
type translation struct {
	Pattern
	folds bool
	rest  string // what is yet to be read
	expr  string
	depth int // of groups

	refused, inexact bool
	special          bool // it is more than plain text
	setsCase         bool // with a flag in the pattern
	letters          bool // it has a letter that stands for itself...
	capitals         bool // ...and one is a capital
}

func (t *translation) posix() bool { return t.Dialect == Basic || t.Dialect == Extended }

// operator is how the dialect spells one of ( ) | + ? { }.
func (t *translation) operator(c string) string {
	if t.Dialect == Basic {
		return `\` + c
	}
	return c
}

func (t *translation) eat(prefix string) (ok bool) {
	t.rest, ok = strings.CutPrefix(t.rest, prefix)
	return ok
}

// take consumes what re matches at the start, and returns that and its groups.
func (t *translation) take(re *regexp.Regexp) []string {
	found := re.FindStringSubmatch(t.rest)
	if found != nil {
		t.rest = t.rest[len(found[0]):]
	}
	return found
}

func (t *translation) widen(to string) string {
	t.inexact = true
	return to
}

func (t *translation) refuse() string {
	t.refused, t.rest = true, ""
	return ""
}

func (t *translation) atBranchEnd() bool {
	return t.rest == "" || t.Dialect != Fixed && (strings.HasPrefix(t.rest, t.operator("|")) || strings.HasPrefix(t.rest, t.operator(")")))
}

func (t *translation) alternatives() string {
	var expr strings.Builder
	for {
		t.special = t.special || t.atBranchEnd() // it matches the empty text
		for first := true; !t.atBranchEnd(); first = false {
			if t.Dialect == Fixed {
				expr.WriteString(t.literal())
			} else {
				expr.WriteString(t.repeated(t.atom(first)))
			}
		}
		if !t.eat(t.operator("|")) {
			return expr.String()
		}
		expr.WriteByte('|')
	}
}

var (
	interval      = regexp.MustCompile(`^\{(\d+|\d*,\d*)\}`)
	basicInterval = regexp.MustCompile(`^\\\{(\d+|\d*,\d*)\\\}`)
	plainBrace    = regexp.MustCompile(`^\{([^\d\s,]|$)`)
)

func (t *translation) repeated(atom string, repeatable bool) string {
	for n := 0; ; n++ {
		count := t.quantifier()
		switch {
		case count == "" && (repeatable || !strings.HasPrefix(t.rest, "{")): // GNU drops a brace after an anchor
			return atom
		case !repeatable, n > 0 && t.ugrep && count != "?":
			return t.refuse()
		case t.Dialect != Rust && atom[0] >= utf8.RuneSelf: // in the C locale, only its last byte is repeated
			atom = t.widen(".")
		case n == 1 && !t.posix() && count == "?": // it is lazy, which changes what matches but not whether
			continue
		case n > 0:
			atom = t.widen("(?:" + atom + ")")
		}
		atom, t.special = atom+count, true
	}
}

func (t *translation) quantifier() string {
	switch {
	case t.eat("*"):
		return "*"
	case t.eat(t.operator("+")):
		return "+"
	case t.eat(t.operator("?")):
		return "?"
	}
	form := interval
	if t.Dialect == Basic {
		form = basicInterval
	}
	found := t.take(form)
	if found == nil {
		return ""
	}
	low, high, ranged := strings.Cut(found[1], ",")
	if low == "" && !t.posix() {
		return t.refuse()
	} else if low = number(low); !ranged {
		return "{" + low + "}"
	} else if high != "" {
		high = number(high)
	}
	return "{" + low + "," + high + "}"
}

// number has no leading zero, with which Go would take the braces for text.
func number(digits string) string {
	n, _ := strconv.Atoi(digits) // one that is too large stays so, and is refused
	return strconv.Itoa(n)
}

func (t *translation) atom(first bool) (expr string, repeatable bool) {
	basic, wasSpecial := t.Dialect == Basic, t.special
	t.special = true
	switch c := t.rest[:1]; {
	case t.eat(t.operator("(")):
		return t.group()
	case t.eat("["):
		return t.bracket(), true
	case t.eat("."):
		if t.ugrep && basic && t.eat("+") { // which it may take for a repeat, though it does so after nothing else
			return t.widen(".+"), false
		}
		return ".", true
	case t.eat("^"), t.eat("$"):
		if atEdge := c == "^" && first || c == "$" && t.atBranchEnd(); atEdge && t.depth == 0 || (atEdge || !basic) && !t.ugrep {
			return c, false
		}
		return t.widen(`\` + c + "?"), false // the tools differ on where it is an anchor
	case c == "*" && (!basic || t.ugrep), !basic && (c == "+" || c == "?" || c == "{" && (first || !plainBrace.MatchString(t.rest))):
		return t.refuse(), false
	case c == `\`:
		if expr, repeatable, ok := t.escape(); ok {
			return expr, repeatable
		}
	}
	t.special = wasSpecial
	return t.literal(), true
}

func (t *translation) literal() string {
	r, size := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[size:]
	t.letters, t.capitals = t.letters || unicode.IsLetter(r), t.capitals || 'A' <= r && r <= 'Z'
	switch {
	case r == 'ı' || r == 'İ':
		return t.widen(".")
	case r >= utf8.RuneSelf && t.folds:
		t.inexact = true
	}
	return regexp.QuoteMeta(string(r))
}

var (
	groupName  = regexp.MustCompile(`^\?(:|P?<[A-Za-z_]\w*>)`)
	groupFlags = regexp.MustCompile(`^\?([ims-]+)([:)])`)
	lookaround = regexp.MustCompile(`^\?<?[=!]`)
)

func (t *translation) group() (expr string, repeatable bool) {
	looks := false
	if !t.posix() && t.take(groupName) == nil {
		if flags := t.take(groupFlags); flags != nil {
			t.setsCase = t.setsCase || strings.Contains(flags[1], "i")
			if t.ugrep && strings.Contains(flags[1], "s") { // with which a dot matches across lines there
				return t.refuse(), false
			} else if t.inexact = true; flags[2] == ")" {
				return "", false
			}
		} else {
			looks = t.take(lookaround) != nil
		}
	}
	t.depth++
	expr = t.alternatives()
	if t.depth--; !t.eat(t.operator(")")) {
		return t.refuse(), false
	} else if looks {
		return t.widen(""), false
	}
	return "(?:" + expr + ")", true
}

var codedChar = regexp.MustCompile(`^\\(x[[:xdigit:]]{2}|x\{[[:xdigit:]]+\}|[pP][A-Z]|[pP]\{[\w=]+\})`)

// escape translates what starts with a backslash. If not ok, it has only dropped that, and plain text follows.
func (t *translation) escape() (expr string, repeatable, ok bool) {
	perlish := !t.posix() || t.ugrep
	if !t.posix() && t.take(codedChar) != nil {
		if t.ugrep { // where it may be a line break
			return t.refuse(), false, true
		}
		return t.widen("."), true, true
	} else if len(t.rest) < 2 {
		return t.refuse(), false, true
	}
	c := t.rest[1]
	in := func(set string) bool { return strings.IndexByte(set, c) >= 0 }
	switch {
	case t.ugrep && in("DWnr"): // which match across lines there
		return t.refuse(), false, true
	case in("wWsS"), perlish && in("dDtr"):
		expr, repeatable = t.rest[:2], true
	case perlish && in("n"):
		expr, repeatable = t.widen("."), true
	case in("bB") && !t.ugrep:
		expr = t.rest[:2]
	case in("<>") && t.Dialect != Perl && !t.ugrep:
		expr = t.widen(`\b`)
	case in("bB"), in("<>") && (t.Dialect != Perl || t.ugrep), in("AzK") && !t.posix(), in("`'") && !perlish:
		expr = t.widen("")
	case in("123456789") && (!perlish || t.Dialect == Perl) && strings.IndexAny(t.rest[2:], "0123456789") != 0:
		expr, repeatable = t.widen("(?:.*)"), true
	case in("d") && !perlish: // a common slip, which GNU takes for the letter
		expr, repeatable = t.widen(`[d\d]`), true
	case c >= utf8.RuneSelf || unicode.IsLetter(rune(c)) || unicode.IsDigit(rune(c)), t.Dialect == Basic && in("{}+?"):
		return t.refuse(), false, true
	default:
		t.rest = t.rest[1:]
		return "", false, false
	}
	t.rest = t.rest[2:]
	return expr, repeatable, true
}
