package given

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// TestMCPWithoutBeginReplacesOnlyWhatItHasRead is about a client that knows nothing of transactions.
func TestMCPWithoutBeginReplacesOnlyWhatItHasRead(t *testing.T) {
	t.Parallel()
	d := newDesk(t, nodetest.Start(t, nodetest.Options{}))
	rapid.Check(t, func(rt *rapid.T) {
		r := reader{trial: newTrial(rt, d, "alone"), known: tree{}, sampled: tree{}}
		for range 80 {
			pick(r.trial, []func(){r.otherCommits, r.read, r.glance, r.glance, r.patch, r.replace, r.replace, r.move})()
		}
	})
}

// A reader is an MCP client that never calls begin.
type reader struct {
	*trial
	// known has the text of each file that it has read or written, as far as it has been shown.
	known tree
	// sampled has the last version of which it has read any part. That is enough for an edit, which names its own place.
	sampled tree
}

var (
	wholeReads = []step{`mcp: read_text_file {"path": "$P"}`, `mcp: read_multiple_files {"paths": ["$P"]}`, `mcp: read_media_file {"path": "$P"}`}
	patches    = []step{`mcp: append {"path": "$P", "content": "$M\n"}`, `mcp: swap {"path": "$P", "oldText": "tail ", "newText": "$M\ntail "}`}
	rewrites   = []step{
		`mcp: write_file {"path": "$P", "content": "head $M\nslot \ntail \n"}`,
		`mcp: edit_file {"path": "$P", "edits": [{"oldText": "head ", "newText": "head $M "}]}`,
	}
)

// stale reports whether a file that it has read has lines that it has not been shown.
func (r reader) stale(p string) bool {
	return r.known[p] != "" && slices.ContainsFunc(markers(r.newest[p]), func(m string) bool { return !strings.Contains(r.known[p], m) })
}

func (r reader) shown(output string, counts bool) {
	places := r.newest.places()
	for _, m := range markers(output) {
		if p := places[m]; r.known[p] != "" {
			r.known[p] += " " + m
		} else if counts {
			r.known[p] = r.newest[p] // whatever part it asked for, this is the version that it has read
		}
	}
}

// read checks too that reading the whole file lets it be written.
func (r reader) read() {
	p := r.someEntry()
	got := r.do(pick(r.trial, wholeReads), p, "", "")
	if !got.ok {
		return
	}
	r.shown(got.output, true)
	r.sampled[p] = r.newest[p]
	if text := r.newest[p]; !isFile(text) || !strings.Contains(got.output, text) || !pick(r.trial, []bool{false, false, true}) || r.rewrite(rewrites[0], p) {
		return
	}
	// A change to some other file that it has read refuses one write, and no more.
	if refusal := r.log[len(r.log)-1]; !strings.Contains(refusal, "something that you have read has changed") || !r.rewrite(rewrites[0], p) {
		r.fail("%s has just been read, and cannot be written", p)
	}
}

func (r reader) glance() {
	l := pick(r.trial, slices.DeleteFunc(slices.Concat(fullLooks, partialLooks), func(l look) bool { return !strings.HasPrefix(string(l.step), "mcp") }))
	p := r.someEntry()
	if got := r.do(l.step, p, pick(r.trial, paths), ""); got.ok {
		if r.shown(got.output, l.relies == content); strings.Contains(string(l.step), "read_") || strings.Contains(string(l.step), "peek") {
			r.sampled[p] = r.newest[p]
		}
	}
}

// patch changes a file without showing it, so it must not pass for a read.
func (r reader) patch() {
	p, mark := r.someEntry(), r.mark("m")
	if r.do(pick(r.trial, patches), p, "", mark).ok {
		current := r.sampled[p] == r.newest[p]
		if r.newest = r.committed(); current {
			r.sampled[p] = r.newest[p]
		}
		r.shown(mark, false)
	}
}

func (r reader) replace() { r.rewrite(pick(r.trial, rewrites), r.someEntry()) }

func (r reader) rewrite(s step, p string) bool {
	mark := r.mark("m")
	if !r.do(s, p, "", mark).ok {
		return false
	} else if r.stale(p) && (s == rewrites[0] || r.sampled[p] != r.newest[p]) {
		r.fail("%s was written, though it had changed since it was read", p)
	}
	r.newest = r.committed()
	r.sampled[p] = r.newest[p]
	r.shown(mark, false)
	return true
}

func (r reader) move() {
	from, to := r.someEntry(), pick(r.trial, paths)
	if from == to || !r.do(`mcp: move_file {"source": "$P", "destination": "$Q"}`, from, to, "").ok {
		return
	} else if r.newest[to] != "" {
		r.fail("%s was moved over %s", from, to)
	}
	// What it has read goes along, so that a rename is no way round.
	for _, seen := range []tree{r.known, r.sampled} {
		maps.DeleteFunc(seen, func(p, _ string) bool { return within(p, to) })
		for p, text := range maps.Clone(seen) {
			if within(p, from) {
				delete(seen, p)
				seen[to+strings.TrimPrefix(p, from)] = text
			}
		}
	}
	r.newest = r.committed()
}
