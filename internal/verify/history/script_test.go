package history

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

// A script is a history written by hand, one call to a line or between semicolons:
//
//	a begin 20                    transaction a gets the snapshot 20
//	a write d/f v1                content is one word
//	a read d/f v1                 so is an answer; an error is !not-exist
//	a stat d/f s@10               the version: a file of two bytes
//	a list d f g sub/             names end in a slash if they are directories
//	a commit 30                   or: commit fenced, commit !unknown, outcome 30
//	a commit conflict d/f,modified,b@25,read,d/f
//	a swap d/f old new            and: append d/f text
//	a grep d ^f f=f0              the pattern, then each match; and: glob d d/* f sub/
//	a advance >30                 any call may move the snapshot
//	a retry r@30 CONFLICTS        its successor is r
//	r given d/f content           a view; for a search: given d matches PATTERN
//	a watch d 20 d/f,modified,b@25 >30
//
// Each call is sent after the one before it returned. One that starts with
// "&" is sent before that, and one that starts with "^" is on another clock.
func script(t testing.TB, text string) []*Event {
	t.Helper()
	var events []*Event
	for _, line := range strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == ';' }) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		now := time.Duration(len(events)+1) * time.Second
		e := &Event{Clock: "here", Sent: now, Done: now + time.Second/2}
		switch words[0] {
		case "&":
			e.Sent, words = events[len(events)-1].Sent+1, words[1:]
		case "^":
			e.Clock, words = "there", words[1:]
		}
		e.Txn, e.Op, words = id(words[0]), Op(words[1]), words[2:]
		if e.Op.onTree() || e.Op == Peek || e.Op == Given || e.Op == Drop || e.Op == Watch {
			e.Path, words = workspace.Path(words[0]), words[1:]
		}
		if n := len(words) - 1; n >= 0 && words[n][0] == '!' {
			e.Err, words = workspace.ErrorKind(words[n][1:]), words[:n]
		}
		if n := len(words) - 1; n >= 0 && words[n][0] == '>' {
			e.Snapshot, words = stamp(t, words[n][1:]), words[:n]
		}
		if len(words) > 0 {
			fill(t, e, words)
		}
		events = append(events, e)
	}
	return events
}

func fill(t testing.TB, e *Event, words []string) {
	switch e.Op {
	case Begin:
		e.Snapshot, e.Follows, e.Reserves = stamp(t, words[0]), slices.Contains(words, "follows"), slices.Contains(words, "reserves")
		e.Renews = slices.Contains(words, "renews")
	case Append:
		e.Text = words[0]
	case Swap:
		e.Old, e.Text = words[0], words[1]
	case Grep:
		e.Query = Query{Pattern: words[0], Words: words[0]}
		for _, word := range words[1:] {
			name, text, _ := strings.Cut(word, "=")
			e.Matches = append(e.Matches, Match{Path: e.Path.Join(name), Text: text})
		}
	case Glob:
		e.Query = Query{Glob: words[0], Words: words[0]}
		for _, word := range words[1:] {
			name, isDir := strings.CutSuffix(word, "/")
			e.Matches = append(e.Matches, Match{Path: e.Path.Join(name), Kind: map[bool]Kind{false: File, true: Dir}[isDir]})
		}
	case Retry:
		next := version(t, words[0])
		e.Next, e.Snapshot, e.Conflicts = next.By, next.At, conflicts(t, words[1:])
	case Given:
		e.View, e.Query.Words = View(words[0]), strings.Join(words[1:], "")
	case Watch:
		e.After, e.Until, e.Snapshot, e.Seen = stamp(t, words[0]), e.Snapshot, 0, sightings(t, words[1:])
	case Read, Peek:
		e.Entry = Entry{Kind: File, Digest: words[0]}
	case Write:
		e.Entry, e.Text = FileOf(words[0]), words[0]
	case Link:
		e.Entry = Entry{Kind: Symlink, Digest: words[0], Size: int64(len(words[0]))}
	case Chmod:
		e.Entry.Executable = words[0] == "+x"
	case Stat:
		e.Entry, e.Version = Entry{Kind: File, Size: 2}, version(t, words[0])
	case Rename:
		e.To = workspace.Path(words[0])
	case List, Walk, Audit:
		for _, word := range words {
			name, isDir := strings.CutSuffix(word, "/")
			e.Items = append(e.Items, Item{e.Path.Join(name), map[bool]Kind{false: File, true: Dir}[isDir]})
		}
	case Precheck, Advance, Notice:
		e.Conflicts = conflicts(t, words)
	case Commit, Ask:
		if words[0][0] > '9' {
			e.Outcome, e.Conflicts = &workspace.Outcome{Reason: workspace.ErrorKind(words[0])}, conflicts(t, words[1:])
		} else {
			e.Outcome = &workspace.Outcome{Committed: true, At: stamp(t, words[0])}
		}
	}
}

func conflicts(t testing.TB, words []string) (out []workspace.Conflict) {
	for _, word := range words {
		f := strings.Split(word, ",")
		by := version(t, f[2])
		out = append(out, workspace.Conflict{
			Path: workspace.Path(f[0]), Effect: workspace.Effect(f[1]), By: by.By, At: by.At,
			Why: workspace.Dependency(f[3]), Via: workspace.Path(f[4]), Search: strings.Join(f[5:], ""),
		})
	}
	return out
}

// sightings are of files that were modified or moved.
func sightings(t testing.TB, words []string) (out []Sighting) {
	for _, word := range words {
		f := strings.Split(word, ",")
		out = append(out, Sighting{version(t, f[2]), workspace.Path(f[0]), workspace.Effect(f[1]), File, map[string]Kind{"modified": File}[f[1]]})
	}
	return out
}

func id(name string) (id workspace.TxnID) {
	copy(id[:], name)
	return id
}

func version(t testing.TB, word string) Version {
	name, at, _ := strings.Cut(word, "@")
	return Version{id(name), stamp(t, at)}
}

func stamp(t testing.TB, word string) workspace.Timestamp {
	n, err := strconv.Atoi(word)
	if err != nil {
		t.Fatal(err)
	}
	return workspace.Timestamp(n)
}

// setup is the commit at 10 that every script follows.
const setup = `s begin 1; s write d/f f0; s write d/g g0; s write d/sub/h h0; s mkdir e; s commit 10;`

// expect checks that the script breaks the promises in exactly these ways.
func expect(t *testing.T, text string, want ...Breach) *Report {
	t.Helper()
	report := Check(script(t, setup+text))
	var got []Breach
	for _, v := range report.Violations {
		got = append(got, v.Breach)
	}
	slices.Sort(got)
	slices.Sort(want)
	if !slices.Equal(got, want) {
		t.Errorf("%s\ngot %v, want %v\n%v", text, got, want, report.Err())
	}
	return report
}
