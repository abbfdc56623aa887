package ignore

import "strings"

// A glob is a pattern in git's dialect, cut at its slashes. Like git it goes by bytes, and not by characters:
// "?" does not match "é", and no byte that is not UTF-8 is taken for another.
type glob []segment

// A segment stands for one name, or for any number of them.
type segment struct {
	anyNames bool
	atoms    []atom
}

// An atom stands for one byte, or for any number of them.
type atom struct {
	star    bool
	literal byte
	class   *[256]bool // if set, in place of literal
}

var anyByte, _, _ = parseClass("\x00-\xff]")

func parseGlob(text string) (g glob, ok bool) {
	var atoms []atom
	for {
		rest := strings.TrimLeft(text, "*")
		if len(text)-len(rest) >= 2 && atoms == nil {
			if strings.HasPrefix(rest, "/") {
				g, text = append(g, segment{anyNames: true}), rest[1:]
				continue
			} else if rest == "" || strings.HasPrefix(rest, `\/`) { // these take at least one name: "dir/**" does not match dir
				g = append(g, segment{anyNames: true})
			}
		}
		switch {
		case text == "":
			return append(g, segment{atoms: atoms}), true
		case text[0] == '*':
			atoms, text = append(atoms, atom{star: true}), rest
		case text[0] == '?':
			atoms, text = append(atoms, atom{class: anyByte}), text[1:]
		case text[0] == '[':
			var class *[256]bool
			if class, text, ok = parseClass(text[1:]); !ok {
				return nil, false
			}
			atoms = append(atoms, atom{class: class})
		default:
			var b byte
			if b, text, ok = cutByte(text); !ok {
				return nil, false
			} else if b == '/' {
				g, atoms = append(g, segment{atoms: atoms}), nil
			} else {
				atoms = append(atoms, atom{literal: b})
			}
		}
	}
}

// cutByte takes one byte off text, which may be escaped.
func cutByte(text string) (b byte, rest string, ok bool) {
	if text = strings.TrimPrefix(text, `\`); text == "" {
		return 0, "", false
	}
	return text[0], text[1:], true
}

// namedClasses gives each as pairs of bytes, which are the ends of its ranges.
var namedClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\n\r\r  ", "upper": "AZ", "xdigit": "09AFaf",
}

// parseClass reads what follows a "[", up to its "]". One that comes first is a member.
func parseClass(text string) (class *[256]bool, rest string, ok bool) {
	class = new([256]bool)
	negated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if negated {
		text = text[1:]
	}
	for first := true; first || !strings.HasPrefix(text, "]"); first = false {
		var ranges string
		if ranges, text, ok = cutMember(text); !ok {
			return nil, "", false
		}
		for ; ranges != ""; ranges = ranges[2:] {
			for b := int(ranges[0]); b <= int(ranges[1]); b++ {
				class[b] = true
			}
		}
	}
	for b := range class {
		class[b] = class[b] != negated
	}
	return class, text[1:], true
}

// cutMember takes a named class, a range or a byte off the inside of a class, and gives it as [namedClasses] does.
func cutMember(text string) (ranges, rest string, ok bool) {
	if inside, named := strings.CutPrefix(text, "[:"); named {
		inside, rest, closed := strings.Cut(inside, "]")
		if name, whole := strings.CutSuffix(inside, ":"); whole || !closed {
			ranges, ok = namedClasses[name]
			return ranges, rest, ok && closed
		}
	}
	low, rest, ok := cutByte(text)
	high := low
	if len(rest) >= 2 && rest[0] == '-' && rest[1] != ']' {
		high, rest, ok = cutByte(rest[1:])
	}
	return string([]byte{low, max(low, high)}), rest, ok
}

// foldCase makes it take an ASCII letter in either case wherever it takes one.
func (g glob) foldCase() {
	for _, s := range g {
		for i, a := range s.atoms {
			var class [256]bool
			if a.class != nil {
				class = *a.class
			} else {
				class[a.literal] = true
			}
			for lower, upper := 'a', 'A'; lower <= 'z'; lower, upper = lower+1, upper+1 {
				either := class[lower] || class[upper]
				class[lower], class[upper] = either, either
			}
			s.atoms[i].class = &class
		}
	}
}

func (g glob) matches(path string) bool {
	if len(g) == 1 && !strings.Contains(path, "/") {
		return g[0].matches(path)
	}
	names := strings.Split(path, "/")
	return matchRuns(len(g), len(names), func(i int) bool { return g[i].anyNames }, func(i, j int) bool { return g[i].matches(names[j]) })
}

func (s segment) matches(name string) bool {
	return matchRuns(len(s.atoms), len(name), func(i int) bool { return s.atoms[i].star }, func(i, j int) bool {
		if a := s.atoms[i]; a.class != nil {
			return a.class[name[j]]
		}
		return s.atoms[i].literal == name[j]
	})
}

// matchRuns reports whether parts match items, where each part takes one item that fits it, or if it is wild, any run of them.
// Only the last wild part is ever given more, so a hostile pattern costs no more than parts times items.
func matchRuns(parts, items int, wild func(part int) bool, fits func(part, item int) bool) bool {
	for part, item, lastWild, taken := 0, 0, -1, 0; part < parts || item < items; {
		switch {
		case part < parts && wild(part):
			lastWild, taken = part, item
			part++
		case part < parts && item < items && fits(part, item):
			part, item = part+1, item+1
		case lastWild >= 0 && taken < items:
			taken++
			part, item = lastWild+1, taken
		default:
			return false
		}
	}
	return true
}
