package mcp

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// mostBytes bounds the text of one reply, at some 16,000 tokens.
const mostBytes = 64 << 10

var errFull = errors.New("the reply is full")

// A reply is a body, and notes about it. They are separate blocks of the result,
// so that nothing of ours can be taken for part of a file.
type reply struct {
	body   strings.Builder
	media  sdk.Content // in place of the body
	notes  []string
	failed bool
	cut    bool
	found  map[workspace.Path]string // what a listing or a search says of each path
	// heldBack says that it has failed only because an earlier call did.
	heldBack bool

	// What the client has once this has reached it.
	views      []client.View // these clear conflicts, so only what is shown whole
	page       page          // that the body is, if any
	sightings  []sighting
	from, to   workspace.Path   // of a move
	told       []workspace.Path // that have changed since it read them
	watch      *result          // that the body is, if it is to be watched
	settled    []*result        // that it has been shown again, or told of a change to
	onlyLooked bool             // the sightings are not of the client's own changes
}

func say(format string, args ...any) *reply {
	r := new(reply)
	fmt.Fprintf(&r.body, format, args...)
	return r
}

func failure(format string, args ...any) *reply {
	r := say(format, args...)
	r.failed = true
	return r
}

// line adds a line to the body, or returns errFull.
func (r *reply) line(format string, args ...any) error {
	text := fmt.Sprintf(format, args...)
	if r.body.Len() > 0 {
		text = "\n" + text
	}
	if r.body.Len()+len(text) > mostBytes {
		return errFull
	}
	r.body.WriteString(text)
	return nil
}

// lineFor is line, for a listing or a search that has found something at p.
func (r *reply) lineFor(p workspace.Path, format string, args ...any) error {
	if r.found == nil {
		r.found = map[workspace.Path]string{}
	}
	r.found[p] += fmt.Sprintf(format+"\n", args...)
	return r.line(format, args...)
}

// shows notes that the body is the whole of a view.
func (r *reply) shows(kind client.ViewKind, p workspace.Path) {
	r.views = append(r.views, client.View{Kind: kind, Path: p})
}

func (r *reply) note(format string, args ...any) {
	r.notes = append(r.notes, fmt.Sprintf(format, args...))
}

// finish ends a body that was made line by line, and says what to do if they did not all fit.
func (r *reply) finish(err error, ifEmpty, ifCut string) (*reply, error) {
	switch {
	case errors.Is(err, errFull):
		r.views, r.cut = nil, true
		r.note("CUT SHORT: there is more than one reply holds. %s", ifCut)
	case err != nil:
		return nil, err
	case r.body.Len() == 0:
		r.body.WriteString(ifEmpty)
	}
	return r, nil
}

func (r *reply) result() *sdk.CallToolResult {
	result := &sdk.CallToolResult{IsError: r.failed, Content: []sdk.Content{r.media}}
	if r.media == nil {
		result.Content[0] = &sdk.TextContent{Text: escapeInvalid(clip(r.body.String(), mostBytes))}
	}
	for _, note := range r.notes {
		result.Content = append(result.Content, &sdk.TextContent{Text: escapeInvalid(note)})
	}
	return result
}

// escapeInvalid spells out the bytes that are not UTF-8, which JSON would all turn into one character, and so a name into another.
func escapeInvalid(text string) string {
	var b strings.Builder
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if c == utf8.RuneError && size == 1 {
			fmt.Fprintf(&b, `\x%02x`, text[0])
		} else {
			b.WriteString(text[:size])
		}
		text = text[size:]
	}
	return b.String()
}

// clip shortens text to about n bytes, and says so.
func clip(text string, n int) string {
	if len(text) <= n {
		return text
	}
	kept := prefix(text, n)
	return fmt.Sprintf("%s [cut: %d more bytes]", kept, len(text)-len(kept))
}

// prefix is the first n bytes of a longer text, less any part of a character.
func prefix(text string, n int) string {
	for least := max(n-utf8.UTFMax, 0); n > least && !utf8.RuneStart(text[n]); {
		n--
	}
	return text[:n]
}
