package layer

import (
	"path"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// Sources is what had been read of the tree when a local entry was written: one thing, and all that came
// before it. So the products of one build share their list. An entry that has none is not a product.
type Sources struct {
	Read
	Before, Also *Sources
}

// A Read is a file, a link or a listing as a program was given it. One of no kind says nothing.
type Read struct {
	Path workspace.Path
	Kind workspace.Kind
	Hash []byte // of a file, or the text of a link. It is nil if that is not known

	Absent bool // the name was looked for, and not found
	Stat   Stat

	// Of what a search, git or a command of mews has asked the transaction. Its kind is a directory's.
	Question *client.Question
	Answer   client.Sum

	// Of a listing. A directory's name ends in a slash.
	Names    []string
	Partial  bool     // a search was shown only some of the names, and its question stands for the rest
	Suffixes []string // of the entries that the program went on to read
}

// A Stat is what a program may have learned of an entry without opening it, besides its kind.
type Stat struct {
	Found, Executable bool
	Empty, NotEmpty   bool // neither, while it was being written
}

// Fits reports whether it is true of such a file.
func (s Stat) Fits(executable, empty bool) bool {
	return s.Executable == executable && (empty && !s.NotEmpty || !empty && !s.Empty)
}

// Suffix is a name's extension, or a slash for a directory.
func Suffix(name string) string {
	if strings.HasSuffix(name, "/") {
		return "/"
	}
	return path.Ext(name)
}

// Lists reports whether a listing holds for a directory that now has these names. Most programs list one only to find their input.
// So a new name counts if it is like one that the program went on to read, or is a directory that has such a one, or if the program
// read none, or some of every kind. The function under returns the names at any depth in one of the directories.
func (r Read) Lists(names []string, under func(dir string) []string) bool {
	lost := map[string]bool{}
	for _, name := range r.Names {
		lost[name] = true
	}
	wanted := func(name string) bool { return slices.Contains(r.Suffixes, Suffix(name)) }
	picks := len(r.Suffixes) > 0 && slices.ContainsFunc(r.Names, func(name string) bool { return !wanted(name) })
	for _, name := range names {
		if !lost[name] && !r.Partial && (!picks || wanted(name) || Suffix(name) == "/" && slices.ContainsFunc(under(name), wanted)) {
			return false
		}
		delete(lost, name)
	}
	return len(lost) == 0
}

// Join returns a list that has both.
func Join(a, b *Sources) *Sources {
	if a == nil || a == b {
		return b
	} else if b == nil {
		return a
	}
	return &Sources{Before: a, Also: b}
}

// Hold reports whether each read does. It keeps its answers in known, and asks no more after one that does not.
func (s *Sources) Hold(known map[*Sources]bool, holds func(Read) bool) bool {
	if s == nil {
		return true
	}
	all, ok := known[s]
	if !ok {
		all = s.Before.Hold(known, holds) && s.Also.Hold(known, holds) && (s.Kind == workspace.None || holds(s.Read))
		known[s] = all
	}
	return all
}

// Sources returns what e was made from.
func (e *Entry) Sources() *Sources { return e.sources }

// SetSources says what e was made from.
func (e *Entry) SetSources(s *Sources) { e.sources = s }

// savedSources is a [Sources] in the index. The numbers count from one, and are of earlier rows.
type savedSources struct {
	Read
	Before, Also int
}

func (i *index) numberSources() {
	numbers := map[*Sources]int{nil: 0}
	var number func(*Sources) int
	number = func(s *Sources) int {
		if _, ok := numbers[s]; !ok {
			row := savedSources{s.Read, number(s.Before), number(s.Also)}
			i.Reads = append(i.Reads, row)
			numbers[s] = len(i.Reads)
		}
		return numbers[s]
	}
	i.Reads, i.KnowsSources = nil, true
	walk(i.Entries, func(e *Entry) { e.MadeFrom = number(e.sources) })
}

// linkSources undoes that. In an index from before they were kept, any entry may be a stale product.
func (i *index) linkSources() {
	unknown, all := &Sources{Read: Read{Kind: workspace.File}}, []*Sources{nil}
	at := func(number int) *Sources {
		if number < 0 || number >= len(all) || !i.KnowsSources {
			return unknown
		}
		return all[number]
	}
	for _, row := range i.Reads {
		all = append(all, &Sources{row.Read, at(row.Before), at(row.Also)})
	}
	walk(i.Entries, func(e *Entry) { e.sources = at(e.MadeFrom) })
	i.Reads = nil
}
