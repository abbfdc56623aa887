package git

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

var (
	revision    = regexp.MustCompile(`^\^?([^~^:]*)((?:[~^][0-9]*)*)(\^\{(commit)?\}|\^!)?$`)
	step        = regexp.MustCompile(`[~^][0-9]*`)
	headName    = regexp.MustCompile(`^(|HEAD|@|main|heads/main|refs/heads/main)(@\{(u|upstream|push)\})?$`)
	stashName   = regexp.MustCompile(`^(?:refs/)?stash(?:@\{([0-9]+)\})?$`)
	hexadecimal = regexp.MustCompile(`^[0-9a-f]{4,40}$`)
)

// A place is where a revision is to be found.
type place int

const (
	nowhere place = iota // it is a path, or a mistake
	here                 // in a miniature: the snapshot's commit, the task's own, or a stash
	inPast
)

// locate says where a word is, if it is a revision or a range of them. Of a range it says the furthest.
func locate(s *repo.Slice, word string) place {
	if word == "" || word == ".." {
		return nowhere
	}
	first, second, isRange := strings.Cut(strings.Replace(word, "...", "..", 1), "..")
	a, b := locateOne(s, first), here
	if isRange {
		b = locateOne(s, second)
	}
	if a == nowhere || b == nowhere {
		return nowhere
	}
	return max(a, b)
}

func locateOne(s *repo.Slice, rev string) place {
	parts := revision.FindStringSubmatch(rev)
	if parts == nil {
		return nowhere
	}
	name, depth := parts[1], len(s.Commits)
	isID := func(id string) bool { return hexadecimal.MatchString(name) && strings.HasPrefix(id, name) }
	isNamed := func(c mini.Commit) bool { return isID(c.ID) }
	switch own := max(slices.IndexFunc(s.Commits, isNamed), slices.IndexFunc(s.Recalled.Commits, isNamed)); {
	case stashName.MatchString(name) || stashNamed(s, name) != nil:
		return here
	case own >= 0:
		depth = own + 1
	case isID(s.Commit.ID) || name == "origin/main":
		depth = 0
	case hexadecimal.MatchString(name):
		return inPast
	case !headName.MatchString(name):
		return nowhere
	}
	for _, back := range step.FindAllString(parts[2], -1) {
		if n, err := strconv.Atoi(back[1:]); err == nil && (back[0] == '~' || n == 0) {
			depth -= n
		} else {
			depth--
		}
	}
	if depth < 0 || depth == 0 && parts[3] == "^!" {
		return inPast
	}
	return here
}

// stashNamed returns the stash that a revision starts from, or nil.
func stashNamed(s *repo.Slice, rev string) *repo.Stash {
	name := rev[:strings.IndexAny(rev+"~", "~^:")]
	for i := range s.Stashes {
		if parts := stashName.FindStringSubmatch(name); parts != nil {
			if n, _ := strconv.Atoi(parts[1]); n == i {
				return &s.Stashes[i]
			}
		} else if hexadecimal.MatchString(name) && strings.HasPrefix(s.Stashes[i].ID, name) {
			return &s.Stashes[i]
		}
	}
	if dropped := s.Recalled.Stashes; len(dropped) > 0 && hexadecimal.MatchString(name) && strings.HasPrefix(dropped[0].ID, name) {
		return &dropped[0]
	}
	return nil
}

// digitsOf returns the ID, or the start of one, that a revision is counted from. It is "" if there is none.
func digitsOf(rev string) string {
	if name := rev[:strings.IndexAny(rev+"~", "~^:.")]; hexadecimal.MatchString(name) {
		return name
	}
	return ""
}
