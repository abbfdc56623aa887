package search_test

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"
)

// A maker draws trees and invocations from few enough words and names that they often meet.
type maker struct{ *rand.Rand }

func pick[T any](m maker, choices ...T) T { return choices[m.IntN(len(choices))] }

func (m maker) oneIn(n int) bool { return m.IntN(n) == 0 }

func (m maker) field(choices string) string { return pick(m, strings.Fields(choices)...) }

// option picks one of the choices between bars, each of which may be several arguments.
func (m maker) option(choices string) []string {
	return strings.Fields(pick(m, strings.Split(choices, "|")...))
}

const (
	words    = "dial Dial DIAL dialer redial pin task Task_1 42 x.y (a) [b] a+b {c} a|b $v ^up back\\slash - skip ab abab"
	oddWords = "édial dialé aéb pın \u212aiss \xff \xc3 日本 É é \v"
	dirs     = ". . app app/web lib lib/net lib/net/deep vendor/lib build .cache d[1] é"
	names    = "a.go b.go a_test.go c.py d.js E.GO notes.txt run.log Makefile .env build.go x,y.md é.go \xff.py lib.h"
)

func (m maker) line() string {
	var line []string
	for range m.IntN(4) {
		if line = append(line, m.field(words)); m.oneIn(8) {
			line = append(line, pick(m, strings.Split(oddWords, " ")...))
		}
	}
	return pick(m, "", "", "\t") + strings.Join(line, pick(m, " ", " ", "", "\t"))
}

func (m maker) text() string {
	var text string
	for range m.IntN(5) {
		text += m.line() + "\n"
	}
	switch m.IntN(30) {
	case 0:
		return strings.ReplaceAll(text, "\n", "\r\n")
	case 1:
		return text + "\x00" + m.line()
	case 2:
		return text + strings.Repeat("~~~~~~~\n", pick(m, 1500, 20_000)) + pick(m, "\x00", "\xff", "") + m.line() + "\n"
	case 3:
		return "\xef\xbb\xbf" + text
	case 4:
		return "\xff\xfe" + strings.Join(strings.Split(strings.Map(func(r rune) rune { return min(r, '~') }, text), ""), "\x00") + "\x00"
	case 5:
		return m.line() + strings.Repeat("~", 5000) + text
	case 6, 7:
		return text + m.line()
	}
	return text
}

func (m maker) write() change {
	if dir := m.field(dirs); m.oneIn(12) {
		rules := m.field("*.log build/ /a.go net *.py !.env !*.log !build") + "\n" + m.field("vendor b.go *_test.go !b.go web/") + "\n"
		return change{path: path.Join(dir, m.field(".gitignore .gitignore .ignore .rgignore")), text: rules}
	}
	return change{path: path.Join(m.field(dirs), m.field(names)), text: m.text()}
}

func (m maker) tree() []change {
	tree := []change{
		{"link", "app/to-net", "../lib/net"}, {"link", "lib/alias.go", "../app/b.go"}, {"link", "vendor/dangling.go", "nothing"},
		{"mkdir", "lib/empty", ""}, {"", "lib/net/deep/a.go", m.text()}, {"", "app/web/d.js", m.text()}, {"", "a.go", m.text()}, {"", unrelated, "~\n"},
	}
	for range 45 {
		tree = append(tree, m.write())
	}
	return tree
}

// unrelated is a file that no drawn pattern is meant to find.
const unrelated = "lib/zz.zz"

// change returns one that is possible in a tree that has the files.
func (m maker) change(files map[string]string) change {
	var paths []string
	for p := range files {
		paths = append(paths, p)
	}
	slices.Sort(paths)
	switch p := pick(m, paths...); m.IntN(9) {
	case 0:
		return change{"remove", p, ""}
	case 1:
		return change{"append", p, m.line() + "\n"}
	case 2:
		return change{"", p, "~\n" + files[p]}
	case 3:
		return change{"", p, files[p] + pick(m, "~\n", "\x00", "\xff\n")}
	case 4:
		return change{"", p, strings.Replace(files[p], m.field(words), pick(m, m.field(words), m.field(oddWords)), 1)}
	case 5:
		return change{"mkdir", path.Join(m.field(dirs), m.field("new net.go build2")), ""}
	}
	return m.write()
}

// The atoms of patterns, by dialect. Between them go the dialect's operators.
const (
	plainAtoms = `dial Dial pin task ab a b 42 kiss é É 日本 - _ ia . . \. \[b\] \$ \^ \\ [a-d] [A-Z] [^a-z] [0-9] [[:upper:]] [[:space:]] []a] [^]D] [é] \w \W \s \S`
	anchors    = `^ $ \b \B \< \>`
	perlAtoms  = `\d \t [\w-] [^\s] [\[\]] \x61 \p{Lu} (?i) (?i:d) (?:ab) \( \| \+ \{ \A`
	pcreAtoms  = `(?<!re) (?=er) (?!\w) \K a++`
)

func (m maker) pattern(dialect string, depth int) string {
	if dialect == "-F" {
		return m.field(words + " é ab")
	} else if depth == 0 && m.oneIn(3) {
		return m.field("dial Dial pin task skip 42")
	}
	operator := func(c string) string {
		if dialect == "-G" {
			return strings.NewReplacer("(", `\(`, ")", `\)`, "|", `\|`, "+", `\+`, "?", `\?`, "{", `\{`, "}", `\}`).Replace(c)
		}
		return c
	}
	var pattern string
	for range 1 + m.IntN(3) {
		switch n := m.IntN(12); {
		case n == 0:
			pattern += m.field(anchors)
			continue
		case n == 1 && depth < 2:
			pattern += operator("(") + m.pattern(dialect, depth+1) + operator(")") + pick(m, "", "", "", `\1`)
		case n == 2:
			pattern += m.field(map[string]string{"-G": `( ) + ? { | \d [\w]`, "-E": `\( \+ { \| \d [\w]`, "-P": perlAtoms + " " + pcreAtoms, "": perlAtoms}[dialect])
		default:
			pattern += m.field(plainAtoms)
		}
		if m.oneIn(5) {
			pattern += operator(m.field("* + ? {2} {1,2} {,2} *? +?"))
		}
	}
	if m.oneIn(5) {
		pattern += operator("|") + m.pattern(dialect, depth+1)
	}
	return pattern
}

func (m maker) invocation(t tool) invocation {
	in := invocation{tool: t, dir: m.field(". . . lib app"), locale: m.field("C C.UTF-8")}
	operands := m.option(map[string]string{
		".":   "||.|.|./|lib|./lib/|app lib|. lib/net|$ROOT|$ROOT/lib|a.go lib|app/to-net/|lib missing|lib/../app",
		"lib": "||.|net|..|../app .|$ROOT/lib",
		"app": "||.|web|to-net/ web|../lib/net",
	}[in.dir])
	switch t.name() {
	case "find", "bfs":
		in.args = slices.Concat(m.option("|||||-L"), operands, m.option("||||-maxdepth 1|-maxdepth 2|-mindepth 2|-depth"), m.expression())
	case "rg":
		in.args = append(m.ripgrep(), operands...)
	default:
		in.args = append(m.grep(), operands...)
	}
	return in
}

func (m maker) patterns(dialect string) []string {
	if m.oneIn(8) {
		return []string{"-e", m.pattern(dialect, 0), "-e", m.pattern(dialect, 0)}
	} else if pattern := m.pattern(dialect, 0); !strings.HasPrefix(pattern, "-") {
		return []string{pattern}
	}
	return []string{"--", "-"}
}

func (m maker) grep() []string {
	dialect := m.field("-G -G -E -E -F -P")
	args := slices.Concat(m.option("-r|-r|-rn|-rn|-R|--recursive"), []string{dialect}, m.option("||||-i|-i|-w|-x|-wi|-v"),
		m.option("||||-l|-l|-L|-c|-o|-oh|-q|-m1|-A1|-C 2|-b|-I|-a|-Il|--binary-files=without-match|-z"))
	for range m.IntN(3) {
		args = append(args, m.field("--include= --include= --exclude= --exclude-dir=")+m.field("*.go *.py ?.go [ab].go *_test.go build net lib *.{go,py} .* lib/*"))
	}
	return append(args, m.patterns(dialect)...)
}

func (m maker) ripgrep() []string {
	args := m.option("||||--hidden|--no-ignore|-uu|-uuu|-L|--max-depth 1|--max-depth 2|--sort=path|-j1")
	for range m.IntN(3) {
		if m.oneIn(4) {
			args = append(args, m.field("-t -t -T"), m.field("go py js c make"))
		} else {
			args = append(args, m.field("-g -g -g --iglob"), pick(m, "", "!")+m.field(
				"*.go *.py **/*.go *.{go,py} ?.go [ab].go build build/ **/build/** lib/** lib/*.go /a.go net/** **/net/*.go lib/net {app,lib}/** * .* é.go [!a].go"))
		}
	}
	if m.oneIn(5) {
		return append(args, "--files")
	}
	dialect := pick(m, "", "", "", "", "-F", "-P")
	args = slices.Concat(args, strings.Fields(dialect), m.option("||||-i|-S|-S|-w|-x|-v|-i -s"),
		m.option("|-n|-n|-n|-l|-l|-c|-o|--count-matches|--json|--vimgrep|-A1|-C 2|-b|-m1|-a|-M 20|--files-without-match|-r _|-l --null|-U|--crlf"))
	if slices.Contains(args, "-U") && dialect != "-F" {
		return append(args, "-e", m.pattern(dialect, 0)+m.field(`\n \s+ [^~]`)+m.pattern(dialect, 0))
	}
	return append(args, m.patterns(dialect)...)
}

func (m maker) expression() []string {
	var prune []string
	if m.oneIn(3) {
		prune = m.option("-name lib -prune -o|-path ./lib -prune -o|-type d ( -name net -o -name build ) -prune -o|-name *.go -print -o -name lib -prune -o|-path */net -prune -o")
	}
	return slices.Concat(prune, m.test(0), m.option("|||-print|-print|-print0|-printf %P:%y\\n|-type f -printf %p:%s\\n|-type f -exec wc -c {} ;|-exec echo {} ;"))
}

func (m maker) test(depth int) []string {
	switch n := m.IntN(14); {
	case n < 3 && depth < 2:
		return slices.Concat(m.test(depth+1), m.option("||-a"), m.test(depth+1))
	case n < 5 && depth < 2:
		return slices.Concat([]string{"("}, m.test(depth+1), []string{"-o"}, m.test(depth+1), []string{")"})
	case n < 7 && depth < 2:
		return slices.Concat(m.option("!|-not"), []string{"("}, m.test(depth+1), []string{")"})
	case n < 10:
		return []string{m.field("-name -name -iname"), m.field("*.go *.py ?.go ??.go [ab].* [!a]* e.go lib net .* *_test* build* d\\[1] *")}
	case n < 12:
		return []string{m.field("-path -path -ipath"), m.field("./lib/* */net/* *net* lib/* ./app/*.js */a.go ./l?b/* *b*/*.go ./lib ../*")}
	}
	return m.option("-type f|-type f|-type d|-type l|-type f,l|( -type f -size +1 )|( -type f -empty )|-regex .*[.]go|-empty")
}
