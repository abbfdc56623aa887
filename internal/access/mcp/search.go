package mcp

import (
	"cmp"
	"errors"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

const (
	noMatches = "No matches found"
	narrowIt  = "Narrow the path or the pattern."
)

type searchArgs struct {
	Path    string     `json:"path" jsonschema:"the directory to look under"`
	Pattern string     `json:"pattern" jsonschema:"a glob that starts at path: *.go is only there, and **/*.go at any depth"`
	Exclude exclusions `json:"excludePatterns,omitempty" jsonschema:"globs of what to leave out, at any depth"`
}

func (s *session) searchFiles(tx *client.Txn, args searchArgs) (*reply, error) {
	dir, err := s.root.parse(args.Path)
	if err = cmp.Or(err, args.Exclude.check()); err != nil {
		return nil, err
	}
	q := client.Query{Glob: globIn(dir, cmp.Or(args.Pattern, "**"))}
	r := &reply{views: []client.View{{Kind: client.Matches, Query: q}}}
	err = tx.Glob(q.Glob, func(name string, _ workspace.Kind) error {
		if p := workspace.Path(name); p == dir {
			return nil
		} else if !dir.Contains(p) || args.Exclude.hide(dir, p) {
			r.views = nil
			return nil
		}
		return r.lineFor(workspace.Path(name), "%s", s.root.show(name))
	})
	if r.body.Len() == 0 && !strings.Contains(args.Pattern, "**") {
		r.note("The pattern is a glob of the whole path below %s. To look at every depth, start it with **/", args.Path)
	}
	return r.finish(err, noMatches, narrowIt)
}

type grepArgs struct {
	Pattern     string `json:"pattern" jsonschema:"a regular expression (RE2), tried on each line"`
	Path        string `json:"path,omitempty" jsonschema:"a file or a directory; the whole tree if left out"`
	Glob        string `json:"glob,omitempty" jsonschema:"only files like this: a name at any depth, as in *.go, or a path from the directory, as in src/**/*.go"`
	Fixed       bool   `json:"fixed,omitempty" jsonschema:"the pattern is plain text"`
	IgnoreCase  bool   `json:"ignoreCase,omitempty"`
	LineNumbers bool   `json:"lineNumbers,omitempty" jsonschema:"show them; an edit that only moves a match is then a conflict too"`
	FilesOnly   bool   `json:"filesOnly,omitempty" jsonschema:"show only which files match"`
}

func (s *session) grep(tx *client.Txn, args grepArgs) (*reply, error) {
	const mostOfLine = 500
	p, err := s.root.parse(cmp.Or(args.Path, "."))
	if err != nil {
		return nil, err
	}
	q := client.Query{Pattern: args.Pattern, Fixed: args.Fixed, IgnoreCase: args.IgnoreCase, LineNumbers: args.LineNumbers, FilesOnly: args.FilesOnly}
	if strings.Contains(args.Glob, "/") {
		q.Glob = globIn(p, args.Glob)
	} else if args.Glob != "" {
		q.Glob = "**/" + args.Glob
	}
	r := &reply{views: []client.View{{Kind: client.Matches, Path: p, Query: q}}}
	err = tx.Grep(p.String(), q, func(m client.Match) error {
		at, name, text := workspace.Path(m.Path), s.root.show(m.Path), m.Text
		if len(text) > mostOfLine {
			text, r.views = prefix(text, mostOfLine)+" [cut]", nil
		}
		switch {
		case q.FilesOnly:
			return r.lineFor(at, "%s", name)
		case q.LineNumbers:
			return r.lineFor(at, "%s:%d:%s", name, m.Line, text)
		}
		return r.lineFor(at, "%s:%s", name, text)
	})
	if passed, ok := errors.AsType[*client.PassedOverError](err); ok {
		s.notePassedOver(r, passed.Files)
		err = nil
	}
	return r.finish(err, noMatches, narrowIt)
}

func (s *session) notePassedOver(r *reply, files []client.PassedOver) {
	const most = 10
	for _, f := range files[:min(len(files), most)] {
		r.note("NOT SEARCHED: %s, because %s.", s.root.show(f.Path), f.Why)
	}
	if len(files) > most {
		r.views = nil
		r.note("NOT SEARCHED: %d more files. %s", len(files)-most, narrowIt)
	}
}
