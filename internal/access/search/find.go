package search

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// planFind is for GNU find, and for bfs, which Claude Code's shell runs in its place.
func planFind(in invocation) (*plan, error) {
	p, args := new(plan), in.args
	for len(args) > 0 {
		if in.name == "bfs" && len(args) > 1 && (args[0] == "-S" || args[0] == "-regextype") {
			args = args[1:]
		} else if args[0] == "-L" {
			p.follows = true
		} else if args[0] != "-H" && args[0] != "-P" {
			break
		}
		args = args[1:]
	}
	for len(args) > 0 && !strings.HasPrefix(args[0], "-") && args[0] != "(" && args[0] != "!" {
		p.operands, args = append(p.operands, args[0]), args[1:]
	}
	e := evaluate(args, root{}, everything, false)
	if e.err != nil {
		return nil, e.err
	}
	p.readsFiles = e.stats
	p.queries = func(r root) []client.Query { return findQueries(args, r) }
	return p, nil
}

func findQueries(args []string, r root) []client.Query {
	e := evaluate(args, r, everything, false)
	if e.acted.kinds == 0 {
		return nil
	}
	f, q := e.acted.filter, client.Query{}
	for _, kind := range []workspace.Kind{workspace.File, workspace.Dir, workspace.Symlink} {
		if e.acted.kinds == 1<<kind {
			q.Kind = kind
		}
	}
	if !e.unpruned { // what cannot be among the directories that escape -prune has been pruned
		f.pruned = evaluate(args, r, set{kinds: 1 << workspace.Dir}, true).left.except
	}
	if r.known() && e.depth >= 0 {
		f = f.within(e.depth)
	}
	return []client.Query{f.apply(r, q)}
}

// A set has at least the entries that can come to some point of an expression. It is empty if it has no kinds.
type set struct {
	filter
	kinds uint8 // a bit for each
}

var everything = set{kinds: 1<<workspace.File | 1<<workspace.Dir | 1<<workspace.Symlink}

func (s set) or(t set) set {
	if s.kinds == 0 {
		return t
	} else if t.kinds == 0 {
		return s
	}
	both := set{kinds: s.kinds | t.kinds}
	both.except = slices.DeleteFunc(slices.Clone(s.except), func(glob string) bool { return !slices.Contains(t.except, glob) })
	if s.only != nil && t.only != nil {
		both.only = slices.Concat(s.only, t.only)
	}
	return both
}

// An evaluation runs an expression on a set, where find runs it on one entry. Each part takes
// the set that comes to it, and gives those for which it may be true and those for which it may be false.
type evaluation struct {
	args       []string
	root       root
	dropPruned bool // what is pruned goes no further

	acted, left set // what comes to an action; what comes to the end
	acts        bool
	stats       bool // it looks at more than names and kinds
	depth       int  // -1 for any
	unpruned    bool // -prune may have no effect
	err         error
}

func evaluate(args []string, r root, in set, dropPruned bool) *evaluation {
	e := &evaluation{args: args, root: r, dropPruned: dropPruned, depth: -1}
	yes, no := in, set{}
	if len(args) > 0 {
		yes, no = e.or(in)
	}
	if len(e.args) > 0 {
		e.refuse(e.args[0])
	}
	if e.left = yes.or(no); !e.acts { // so it prints
		e.acted = e.acted.or(yes)
	}
	return e
}

func (e *evaluation) refuse(word string) {
	e.err, e.args = cmp.Or(e.err, fmt.Errorf("%q", word)), nil
}

func (e *evaluation) at(words ...string) bool {
	return len(e.args) > 0 && slices.Contains(words, e.args[0])
}

func (e *evaluation) next() (word string) {
	if len(e.args) == 0 {
		e.refuse("the end of the expression")
		return ""
	}
	word, e.args = e.args[0], e.args[1:]
	return word
}

func (e *evaluation) or(in set) (yes, no set) {
	for yes, no = e.and(in); e.at("-o", "-or"); {
		e.next()
		var more set
		more, no = e.and(no)
		yes = yes.or(more)
	}
	return yes, no
}

func (e *evaluation) and(in set) (yes, no set) {
	for yes, no = e.factor(in); len(e.args) > 0 && !e.at("-o", "-or", ")"); {
		if e.at("-a", "-and") {
			e.next()
		}
		var more set
		yes, more = e.factor(yes)
		no = no.or(more)
	}
	return yes, no
}

func (e *evaluation) factor(in set) (yes, no set) {
	switch word := e.next(); word {
	case "!", "-not":
		no, yes = e.factor(in)
	case "(":
		if yes, no = e.or(in); e.next() != ")" {
			e.refuse(word)
		}
	case "-name", "-iname":
		glob, exact := nameGlob(e.next(), word == "-iname")
		return split(in, []string{glob}, exact)
	case "-path", "-ipath", "-wholename", "-iwholename":
		if pattern := e.next(); e.root.known() {
			globs, exact := pathGlobs(pattern, word[1] == 'i', strings.TrimSuffix(e.root.spelled, "/")+"/")
			return split(in, globs, exact)
		}
		return in, in
	case "-type":
		yes, no = in, in
		for letter := range strings.SplitSeq(e.next(), ",") {
			no.kinds &^= 1 << map[string]workspace.Kind{"f": workspace.File, "d": workspace.Dir, "l": workspace.Symlink}[letter]
		}
		yes.kinds &^= no.kinds
	default:
		return e.primary(word, in)
	}
	return yes, no
}

func split(in set, globs []string, exact bool) (yes, no set) {
	if no = in; exact {
		no.filter = in.and(filter{except: globs})
	}
	if len(globs) > 0 {
		yes = set{filter{only: globs}.and(in.filter), in.kinds}
	}
	return yes, no
}

// namesFormat is a format for -printf that shows only what a query settles.
var namesFormat = regexp.MustCompile(`^([^%]|%[%pPfhHdy])*$`)

// primary takes the words that do not narrow the set.
func (e *evaluation) primary(word string, in set) (yes, no set) {
	switch word {
	case "-true", "-xdev", "-mount", "-noleaf":
	case "-false":
		return set{}, in
	case "-prune":
		if e.dropPruned {
			return set{}, set{}
		}
	case "-depth":
		e.unpruned = true
	case "-maxdepth", "-mindepth":
		n, err := strconv.Atoi(e.next())
		if err != nil || n < 0 {
			e.refuse(word)
		} else if word == "-maxdepth" {
			e.depth = n
		}
		e.unpruned = e.unpruned || word == "-mindepth" && n > 1
	case "-regextype":
		e.next()
	case "-regex", "-iregex":
		e.next()
		return in, in
	case "-size", "-perm", "-newer", "-newermt", "-mtime", "-mmin", "-ctime", "-cmin", "-lname", "-user", "-group":
		if e.next(); word == "-size" && len(e.args) > 0 && e.args[0] == "" { // GNU find has put a NUL in the place of the unit
			e.next()
		}
		fallthrough
	case "-executable", "-readable", "-writable", "-empty":
		if e.stats = true; word == "-empty" && in.kinds&(1<<workspace.Dir) != 0 { // a view has directories that only look empty
			e.refuse(word)
		}
		return in, in
	default:
		return e.action(word, in)
	}
	return in, set{}
}

// action takes the words that do something. A command that find runs is a process of its own, whose reads are ordinary.
func (e *evaluation) action(word string, in set) (yes, no set) {
	e.acted, e.acts = e.acted.or(in), e.acts || word != "-quit"
	switch word {
	case "-print", "-print0", "-quit":
		return in, set{}
	case "-printf":
		format := []string{e.next()}
		for len(e.args) > 0 && !strings.HasPrefix(e.args[0], "-") && !slices.Contains([]string{"(", ")", "!", ","}, e.args[0]) {
			format = append(format, e.next()) // GNU find has put a NUL where the format had \0
		}
		e.stats = !namesFormat.MatchString(strings.Join(format, "")) || e.stats
	case "-ls":
		e.stats = true
	case "-delete":
		e.stats, e.unpruned = true, true
	case "-exec", "-execdir":
		for last, arg := "", e.next(); e.err == nil && arg != ";" && (arg != "+" || last != "{}"); {
			last, arg = arg, e.next()
		}
	default:
		e.refuse(word)
	}
	return in, in
}
