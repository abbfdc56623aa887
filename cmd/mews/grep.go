package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/workspace"
)

// A grepRequest is what the flags of "mews grep" say.
type grepRequest struct {
	Query                       client.Query
	Patterns, Globs, Types      []string
	Word, Line, SmartCase       bool
	Count, OnlyMatching         bool
	Most, Before, After, Around int
}

func grepCommand(a *app) *cobra.Command {
	var r grepRequest
	cmd := &cobra.Command{
		Use:   "grep PATTERN [PATH...]",
		Short: "Search files on the servers, relying only on what is found",
		Long: `Grep prints PATH:TEXT for each line that matches a regular expression (Go's syntax).
Finding nothing is not an error. A transaction conflicts only with a change to what
was printed, so with -n it also minds lines that move. With context, it reads each
file that has a match, and with -o, each that has one in a line of 4 KiB or more.
In a mount, paths are relative to the working directory.

A file that is past a limit, such as one with a line of over 32 MiB, is named on stderr.
The rest are searched, and the exit code is then 3.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(r.Patterns) == 0 && len(args) == 0 {
				return usagef("there is nothing to search for; give a pattern")
			} else if len(r.Patterns) == 0 {
				r.Patterns, args = args[:1], args[1:]
			}
			if len(args) == 0 {
				args = []string{"."}
			}
			r.prepare()
			return a.view(cmd.Context(), func(_ *client.Client, tx *client.Txn) error { return a.grep(tx, r, args) })
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVarP(&r.Patterns, "regexp", "e", nil, "a `pattern`, of which there may be several")
	flags.BoolVarP(&r.Query.Fixed, "fixed-strings", "F", false, "the pattern is plain text")
	flags.BoolVarP(&r.Query.IgnoreCase, "ignore-case", "i", false, "upper and lower case are alike")
	flags.BoolVarP(&r.SmartCase, "smart-case", "S", false, "the same, unless the pattern has a capital")
	flags.BoolVarP(&r.Word, "word-regexp", "w", false, "match whole words")
	flags.BoolVarP(&r.Line, "line-regexp", "x", false, "match whole lines")
	flags.BoolVarP(&r.Query.LineNumbers, "line-number", "n", false, "print PATH:LINE:TEXT")
	flags.BoolVarP(&r.Query.FilesOnly, "files-with-matches", "l", false, "print only the paths")
	flags.BoolVarP(&r.Count, "count", "c", false, "print PATH:COUNT")
	flags.BoolVarP(&r.OnlyMatching, "only-matching", "o", false, "print only the parts that match")
	flags.IntVarP(&r.Most, "max-count", "m", 0, "print at most this `number` of matches for each file")
	flags.IntVarP(&r.After, "after-context", "A", 0, "print this `number` of lines after each match")
	flags.IntVarP(&r.Before, "before-context", "B", 0, "print this `number` of lines before each match")
	flags.IntVarP(&r.Around, "context", "C", 0, "print this `number` of lines on both sides")
	flags.StringArrayVarP(&r.Globs, "glob", "g", nil, "only files that match a `pattern`: their names, or if it has a slash, their paths; after a !, not those")
	flags.StringArrayVarP(&r.Types, "type", "t", nil, "only files of a `type`, such as go or py")
	// These ask for what it does anyway.
	flags.BoolP("with-filename", "H", false, "")
	flags.Bool("no-heading", false, "")
	flags.Bool("hidden", false, "")
	flags.Bool("no-ignore", false, "")
	flags.String("color", "", "")
	for _, name := range []string{"with-filename", "no-heading", "hidden", "no-ignore", "color"} {
		flags.Lookup(name).Hidden = true
	}
	return inThePast(a, cmd)
}

var escapes = regexp.MustCompile(`\\.`)

// noWord is a character that is no part of a word to ripgrep. Go's \W takes every letter beyond ASCII.
const noWord = `[^\pL\pM\p{Nd}\p{Pc}]`

// prepare makes one pattern of all that the flags say.
func (r *grepRequest) prepare() {
	q, fixed := &r.Query, r.Query.Fixed
	if q.Pattern = r.Patterns[0]; len(r.Patterns) > 1 || r.Word || r.Line {
		var branches []string
		for _, pattern := range r.Patterns {
			if q.Fixed {
				pattern = regexp.QuoteMeta(pattern)
			}
			branches = append(branches, "(?:"+pattern+")")
		}
		q.Pattern, q.Fixed = strings.Join(branches, "|"), false
	}
	if r.Line {
		q.Pattern = "^(?:" + q.Pattern + ")$"
	} else if r.Word {
		q.Pattern = `(?:^|` + noWord + `)(` + q.Pattern + `)(?:` + noWord + `|$)`
	}
	literals := strings.Join(r.Patterns, "\n")
	if !fixed {
		literals = escapes.ReplaceAllString(literals, "")
	}
	q.IgnoreCase = q.IgnoreCase || r.SmartCase && !strings.ContainsFunc(literals, unicode.IsUpper)
	r.Before, r.After = max(cmp.Or(r.Before, r.Around), 0), max(cmp.Or(r.After, r.Around), 0)
	if q.FilesOnly || r.Count || r.OnlyMatching {
		r.Before, r.After = 0, 0
	}
}

// query is for a search of top, from a place.
func (r grepRequest) query(from place, top workspace.Path) (client.Query, error) {
	var only, except []string
	var below string // a name excludes only what is under top, and not top or a directory above it
	if top != workspace.Root {
		below = strings.Repeat("*/", strings.Count(string(top), "/")+1)
	}
	for i, glob := range r.Globs {
		glob, excludes := strings.CutPrefix(glob, "!")
		onlyDirs := strings.HasSuffix(glob, "/") || strings.HasSuffix(glob, "/**")
		if name := strings.TrimSuffix(glob, "/"); !strings.Contains(name, "/") && excludes {
			glob = below + "**/" + name
		} else if !strings.Contains(name, "/") {
			glob = "**/" + name
		} else if from.mount != "" && strings.HasPrefix(glob, from.mount+"/") {
			glob = from.glob(glob)
		} else {
			glob = from.glob(strings.TrimPrefix(glob, "/")) // which only anchors it
		}
		if excludes {
			if glob = onlyDeeper(glob, strings.Count(below, "/")); glob == "" {
				continue
			}
		}
		// As in ripgrep, the last pattern that matches a file decides, but a directory that is excluded is never entered.
		overruled := excludes && slices.ContainsFunc(r.Globs[i:], func(later string) bool { return !strings.HasPrefix(later, "!") })
		if overruled && len(only) > 0 {
			return r.Query, usagef("give each -g with a ! before all of those without, or after all of them")
		} else if overruled || excludes && onlyDirs {
			except = append(except, strings.TrimSuffix(strings.TrimSuffix(glob, "/**"), "/")+"/*/**")
		} else if excludes {
			except = append(except, glob+"/**")
		} else {
			only = append(only, glob)
		}
	}
	if len(only) == 0 && len(r.Types) > 0 {
		if only = search.TypeGlobs(r.Types); only == nil {
			return r.Query, workspace.Errorf(workspace.Invalid, "mews does not know all of the types %q; name the files with -g '*.EXT'", r.Types)
		}
	}
	// If top is a file, it is searched whatever the filters say. No other path of the search has as few names.
	if top != workspace.Root && len(only) > 0 && !anyMatches(only, top) {
		only = append(only, strings.TrimSuffix(below, "/"))
	}
	if top != workspace.Root && anyMatches(except, top) { // and so all that is under it
		except = []string{below + "*/**"}
	}
	q := r.Query
	q.Glob, q.Except = search.AnyOf(only), search.AnyOf(except)
	q.LineNumbers = q.LineNumbers || r.Before+r.After > 0
	return q, nil
}

// anyMatches is false if a glob is malformed, which the search itself then says.
func anyMatches(globs []string, p workspace.Path) bool {
	m, err := (&api.Query{Glob: search.AnyOf(globs)}).Compile()
	return err == nil && m.WantsPath(p)
}

// onlyDeeper narrows a glob to the paths of more than so many names, and is empty if it matches none.
// It leaves one as it is if it cannot tell, or if that is for what is inside a directory.
func onlyDeeper(glob string, depth int) string {
	names := strings.Split(strings.TrimSuffix(glob, "/"), "/")
	wild := slices.Index(names, "**")
	switch unclosed := func(name string) bool { return strings.Count(name, "{") > strings.Count(name, "}") }; {
	case slices.ContainsFunc(names, unclosed), wild == len(names)-1, slices.Contains(names[wild+1:], "**"):
		return glob
	case wild >= 0:
		return strings.Join(slices.Insert(names, wild, slices.Repeat([]string{"*"}, max(depth+2-len(names), 0))...), "/")
	case len(names) <= depth:
		return ""
	}
	return glob
}

// grep has given its whole result once it has named the files that it passed over, so those do not keep a conflict open.
func (a *app) grep(tx *client.Txn, r grepRequest, paths []string) error {
	out := &grepOutput{grepRequest: r, listing: a.startList(), tx: tx, from: a.place}
	var given []client.View
	var passed []client.PassedOver
	for _, name := range paths {
		var q client.Query
		path, err := a.place.find(name)
		if err == nil {
			q, err = r.query(a.place, path)
		}
		if err == nil {
			err = tx.Grep(path.String(), q, out.take)
		}
		if some, ok := errors.AsType[*client.PassedOverError](err); ok {
			passed, err = append(passed, some.Files...), nil
		}
		if err := cmp.Or(err, out.flush()); err != nil {
			return err
		}
		given = append(given, client.View{Kind: client.Matches, Path: path, Query: q})
	}
	err := out.end()
	if !r.Query.FilesOnly && (r.Count || r.OnlyMatching || r.Most > 0) {
		given = slices.DeleteFunc(given, func(v client.View) bool { return !clearsOnlyOwn(tx, v) })
	}
	if err == nil {
		err = a.give(tx, given...)
	}
	if err != nil || passed == nil {
		return err
	}
	for _, f := range passed {
		a.noteLeftOut(workspace.Path(a.place.show(f.Path)), errors.New(f.Why))
	}
	return workspace.Errorf(workspace.Incomplete, "left out %s, named above; all else is searched", count(len(passed), "file"))
}

var txnFlag = regexp.MustCompile(` --txn[= ]\w+`)

// clearsOnlyOwn is for a command that prints only part of a search's result. That is all that it printed
// before the retry too, but it cannot stand for another command that made the same search and printed more.
func clearsOnlyOwn(tx *client.Txn, v client.View) bool {
	own, left := txnFlag.ReplaceAllString(tx.Proxy().Command(), ""), map[workspace.Conflict]bool{}
	for _, c := range tx.Ungiven(v) {
		left[c] = true
	}
	return !slices.ContainsFunc(tx.Ungiven(), func(c workspace.Conflict) bool {
		readers := tx.Readers(c)
		return !left[c] && (len(readers) == 0 || len(readers) >= client.MostReaders ||
			slices.ContainsFunc(readers, func(reader string) bool { return txnFlag.ReplaceAllString(reader, "") != own }))
	})
}

// A grepOutput prints matches a file at a time.
type grepOutput struct {
	grepRequest
	*listing
	tx      *client.Txn
	from    place
	matches []client.Match // of one file
	parts   *regexp.Regexp
	grouped bool // a group of lines has been printed
}

func (o *grepOutput) take(m client.Match) error {
	if len(o.matches) > 0 && o.matches[0].Path != m.Path {
		if err := o.flush(); err != nil {
			return err
		}
	}
	if o.Most <= 0 || len(o.matches) < o.Most {
		o.matches = append(o.matches, m)
	}
	return nil
}

func (o *grepOutput) flush() (err error) {
	matches := o.matches
	if o.matches = nil; len(matches) == 0 {
		return nil
	}
	switch name := o.from.show(matches[0].Path); {
	case o.Query.FilesOnly:
		return o.add(object{"path": api.Escape(name)}, workspace.OneLine(name))
	case o.Count:
		return o.add(object{"path": api.Escape(name), "count": len(matches)}, fmt.Sprintf("%s:%d", workspace.OneLine(name), len(matches)))
	case o.Before+o.After > 0:
		return o.withContext(matches)
	case o.OnlyMatching && slices.ContainsFunc(matches, func(m client.Match) bool { return len(m.Text) >= workspace.MaxShownLineBytes }):
		if err := o.uncut(matches); err != nil {
			return err
		}
	}
	for _, m := range matches {
		for _, m.Text = range o.shownOf(m.Text) {
			err = cmp.Or(err, o.line(m, ":"))
		}
	}
	return err
}

// uncut gives the matches of one file their whole lines, by reading it.
func (o *grepOutput) uncut(matches []client.Match) error {
	file, err := o.tx.Open(matches[0].Path)
	if err != nil {
		return err
	}
	defer file.Close()
	for lines := bufio.NewReader(file); len(matches) > 0 && err == nil; {
		var line string
		if line, err = lines.ReadString('\n'); line != "" && o.pattern().MatchString(trimNewline(line)) {
			matches[0].Text, matches = trimNewline(line), matches[1:]
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (o *grepOutput) pattern() *regexp.Regexp {
	if o.parts == nil {
		pattern := o.Query.Pattern
		if o.Query.Fixed {
			pattern = regexp.QuoteMeta(pattern)
		}
		if o.Query.IgnoreCase {
			pattern = "(?i)" + pattern
		}
		o.parts = regexp.MustCompile(pattern) // or there would have been no match
	}
	return o.parts
}

func (o *grepOutput) shownOf(text string) (parts []string) {
	if !o.OnlyMatching {
		return []string{text}
	}
	pattern := o.pattern()
	if !o.Word || o.Line {
		return slices.DeleteFunc(pattern.FindAllString(text, -1), func(part string) bool { return part == "" })
	}
	for at := pattern.FindStringSubmatchIndex(text); at != nil && at[3] > at[2]; at = pattern.FindStringSubmatchIndex(text) {
		parts, text = append(parts, text[at[2]:at[3]]), text[at[3]:] // what ends one word may start the next
	}
	return parts
}

func (o *grepOutput) withContext(matches []client.Match) error {
	content, err := o.tx.ReadFile(matches[0].Path)
	lines := strings.Split(trimNewline(string(content)), "\n")
	for printed := 0; len(matches) > 0 && err == nil; matches = matches[1:] {
		m := matches[0]
		first, last := max(m.Line-o.Before, printed+1), min(m.Line+o.After, len(lines))
		if len(matches) > 1 {
			last = min(last, matches[1].Line-1)
		}
		if o.grouped && !o.json && (printed == 0 || first > printed+1) {
			err = o.add(nil, "--")
		}
		for n := first; n <= last && err == nil; n++ {
			separator := "-"
			if n == m.Line {
				separator = ":"
			}
			err = o.line(client.Match{Path: m.Path, Line: n, Text: lines[n-1]}, separator)
		}
		printed, o.grouped = last, true
	}
	return err
}

func (o *grepOutput) line(m client.Match, separator string) error {
	name := o.from.show(m.Path)
	item, line := object{"path": api.Escape(name), "text": api.Escape(m.Text)}, workspace.OneLine(name)
	if o.Query.LineNumbers {
		item["line"], line = m.Line, fmt.Sprint(line, separator, m.Line)
	}
	if separator != ":" {
		item["context"] = true
	}
	return o.add(item, line+separator+m.Text)
}
