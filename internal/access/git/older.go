package git

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/past"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// "git checkout REV -- path" and "git restore -s REV path" take files from a commit that no slice has. The history says how
// those paths differ there, and the miniature gets a commit that differs from the snapshot in just that way.

var errOlder = errors.New(`only this task's own commits can be changed or checked out in a mews mount. For older versions of files, use "git checkout REV -- path"`)

// mostOlder bounds the files that are taken at once, each of which needs a miniature of its own.
const mostOlder = 200

// isOlder reports whether the command takes files from before the snapshot. Any other name than a slice's may be an imported tag.
func (s *session) isOlder(slice *repo.Slice) bool {
	where := locate(slice, s.restoresFrom)
	return where == inPast || where == nowhere && s.takesFiles() && stashNamed(slice, s.restoresFrom) == nil
}

func (s *session) takesFiles() bool {
	return s.restoresFrom != "" && (s.Name == "restore" || s.Name == "checkout" && len(s.operands) > 1)
}

// loadOlder is [session.load] for a command that does.
func (s *session) loadOlder() (*repo.Slice, error) {
	if !s.takesFiles() {
		return nil, errOlder
	}
	id, err := s.askHistory("rev-parse", "--verify", s.restoresFrom) // once, since HEAD may move meanwhile
	if err != nil {
		return nil, err
	}
	id = strings.TrimSpace(id)
	changes, err := s.askHistory("diff", append([]string{"--raw", "-z", "--no-renames", "--no-relative", "origin/main", id, "--"}, s.from(s.countRevisions())...)...)
	fields := strings.Split(changes, "\x00") // ":MODE MODE HASH HASH STATUS", then the path
	if err != nil {
		return nil, err
	} else if len(fields)/2 > mostOlder {
		return nil, unchanged(`too many of those files differ in that commit; name fewer, or pipe "git diff HEAD REV" to "git apply"`)
	}
	s.older = mini.Files{}
	for ; len(fields) > 1; fields = fields[2:] {
		p, data := fields[1], ""
		mode, err := filemode.New(strings.Fields(fields[0])[1])
		if mode == filemode.Submodule {
			continue
		} else if err == nil && mode != filemode.Empty {
			data, err = s.askHistory("cat-file", "blob", id+":"+p)
		}
		if err != nil {
			return nil, err
		}
		s.older[p] = mini.File{Mode: mode, Data: []byte(data)}
		s.request.Beside = append(s.request.Beside, repo.Pathspec{Path: p})
	}
	s.request.Reverts = slices.Sorted(maps.Keys(s.older))
	return s.load()
}

func (s *session) askHistory(name string, args ...string) (string, error) {
	var out strings.Builder
	c := s.Command
	c.Name, c.Args, c.Stdout = name, args, &out
	err := past.Run(c)
	return out.String(), err
}

// substituteOlder adds the commit that stands for the older one, and puts its ID in the command's words.
func (s *session) substituteOlder(m *miniature, words []string) error {
	who := m.signature(m.slice.Commit.Committer.When)
	id, err := m.Commit(mini.Commit{Author: who, Committer: who, Files: graft(m.slice.Base, s.older)})
	if s.Name == "checkout" {
		words[s.operands[0]] = id
	}
	for _, o := range s.options {
		if o.name == "-s" || o.name == "--source" {
			words[o.at] = strings.TrimSuffix(words[o.at], o.value) + id
		}
	}
	return err
}
