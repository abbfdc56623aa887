package txn

import (
	"maps"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Credit says through which command a subject was read. The cluster never hears of it.
// It tells the agent why a change matters, and tells whether running one command again would show all of it.
type Credit struct {
	Subject
	Command string
	// StatOnly says that the command has seen no more than the attributes of an entry.
	StatOnly bool
}

// A reader is a command that has read a subject.
type reader struct {
	Subject
	command string
}

// MostCredits bounds the commands that are kept for one subject.
const MostCredits = 4

// Unshown is credited in the place of a command for a read that gave nobody the file's content, as when a change has
// failed or a diff was shown. A read with no credit is some program's own. To all but [Draft.ReadersAt], both are reads by no known command.
const Unshown = "(not shown)"

// unshown returns that credit for those of the reads that would otherwise pass for an unknown program's.
func (s *readSet) unshown(reads ...Read) (credits []Credit) {
	for _, r := range reads {
		if r.How == api.Observation_READ && r.Extent == Whole && !s.hasWhole(r.Subject) && len(s.commands[r.Subject]) == 0 {
			credits = append(credits, Credit{Subject: r.Subject, Command: Unshown})
		}
	}
	return credits
}

func (s *readSet) hasWhole(subject Subject) bool {
	return s.marks[subject]&(Read{}.mark()|Read{Carried: true}.mark()) != 0
}

// known returns a subject's commands, or none if it has also been read by one that is not known.
func (s *readSet) known(subject Subject) []string {
	if slices.Contains(s.commands[subject], Unshown) {
		return nil
	}
	return slices.Clone(s.commands[subject])
}

func (s *readSet) lacks(c Credit) bool {
	commands := s.commands[c.Subject]
	if slices.Contains(commands, c.Command) {
		return !c.StatOnly && s.statOnly[reader{c.Subject, c.Command}]
	}
	return c.Command != "" && len(commands) < MostCredits
}

// wants is false for a subject that was first read by no known command. A later one would pass for its only reader.
func (s *readSet) wants(c Credit) bool {
	return s.lacks(c) && !s.overflowed && (s.marks[c.Subject] == 0 || len(s.commands[c.Subject]) > 0)
}

func (s *readSet) credit(c Credit) {
	if s.commands == nil {
		s.commands, s.statOnly = map[Subject][]string{}, map[reader]bool{}
	}
	if s.marks[c.Subject] == 0 || !s.lacks(c) {
		return
	}
	if !slices.Contains(s.commands[c.Subject], c.Command) {
		s.commands[c.Subject] = append(s.commands[c.Subject], c.Command)
	}
	if by := (reader{c.Subject, c.Command}); c.StatOnly {
		s.statOnly[by] = true
	} else {
		delete(s.statOnly, by)
	}
}

func (s *readSet) credits() (all []Credit) {
	for subject, commands := range s.commands {
		for _, command := range commands {
			all = append(all, Credit{subject, command, s.statOnly[reader{subject, command}]})
		}
	}
	return all
}

// Observe is the edit that records reads by a command, which may be unknown. It is false if there is nothing new.
func (d *Draft) Observe(command string, reads ...Read) (e Edit, isNew bool) {
	for _, r := range reads {
		if !d.Has(r) {
			e.Reads = append(e.Reads, r)
		}
		if c := (Credit{r.Subject, command, r.How == api.Observation_READ && r.Extent != Whole}); d.reads.wants(c) {
			e.Credits = append(e.Credits, c)
		} else if first := d.reads.unshown(r); command != "" && len(first) > 0 && !d.reads.overflowed { // so far only a change has looked at it
			e.Credits = append(e.Credits, first[0], c)
		}
	}
	return e, len(e.Reads)+len(e.Credits) > 0
}

// Reread is the edit that credits a command with a subject, if that is relied on already.
func (d *Draft) Reread(c Credit) (e Edit, isNew bool) {
	return Edit{Credits: []Credit{c}}, d.ReliesOn(c.Subject) && d.reads.wants(c)
}

// A Reliance is a subject that has been read, with the first few commands that did.
type Reliance struct {
	Subject
	Commands []string
}

// Reliances returns all that has been read, sorted by path.
func (d *Draft) Reliances() []Reliance {
	return mapped(slices.SortedFunc(maps.Keys(d.reads.marks), Subject.compare), func(s Subject) Reliance {
		return Reliance{s, d.reads.known(s)}
	})
}

// Readers returns the commands whose read a conflict is over. There are none if that is not known, or it is over a change.
func (d *Draft) Readers(c workspace.Conflict) (commands []string) {
	switch {
	case c.More != "":
	case overRead(c):
		commands = d.reads.known(Subject{Path: c.Via})
	case c.Why == workspace.Listed:
		commands = d.reads.commands[Subject{Path: c.Via, How: api.Observation_LIST}]
	case c.Why == workspace.Walked:
		commands = d.reads.commands[Subject{Path: c.Via, How: api.Observation_WALK}]
	case c.Why == workspace.Searched:
		for _, s := range d.reads.searches {
			if s.Path == c.Via && EncodeQuery(s.Query).Words() == c.Search {
				commands = d.reads.commands[s]
			}
		}
	}
	return slices.Clone(commands)
}

// ReadersAt reports whether the content of the file that shows at p has been read or written,
// and returns the commands that have looked at the file of the snapshot which it is, or replaces.
// [Unshown] stands for each that has seen only its attributes.
func (d *Draft) ReadersAt(p workspace.Path) (commands []string, read bool) {
	at, parent := d.Find(p), d.Find(p.Parent())
	source := Subject{Path: at.Source}
	switch c := at.Staged; {
	case at.Shows:
		read = d.reads.hasWhole(source)
	case c != nil && c.isRenamed():
		source.Path, read = c.From, true
	case c != nil && c.Was == workspace.File && parent.Shows:
		source.Path, read = parent.Source.Join(p.Name()), true
	default:
		return nil, c != nil
	}
	for _, command := range d.reads.commands[source] {
		if d.reads.statOnly[reader{source, command}] {
			command = Unshown
		}
		commands = append(commands, command)
	}
	return commands, read
}
