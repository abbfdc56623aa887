package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// A terminal shows what is written to it, and obeys none of it. Names, messages and file
// content come from other agents, who could otherwise wipe lines, retitle the window or fill the clipboard.
type terminal struct {
	raw io.Writer

	mu      sync.Mutex
	partial []byte // the start of a character, which the next write may finish
}

// forDisplay guards f if it is a terminal. What goes to a pipe or a file stays exact.
func forDisplay(f *os.File) io.Writer {
	if term.IsTerminal(int(f.Fd())) {
		return &terminal{raw: f}
	}
	return f
}

// exact is w without its guard, for a file's own bytes and for the programs that mews runs.
func exact(w io.Writer) io.Writer {
	if t, ok := w.(*terminal); ok {
		return t.raw
	}
	return w
}

func (t *terminal) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	text := string(t.partial) + string(p)
	whole := max(len(text)-utf8.UTFMax, 0)
	for whole < len(text) && utf8.FullRuneInString(text[whole:]) {
		whole++
	}
	t.partial = []byte(text[whole:])
	lines := strings.Split(text[:whole], "\n")
	for i, line := range lines {
		lines[i] = harmless(line)
	}
	if _, err := io.WriteString(t.raw, strings.Join(lines, "\n")); err != nil {
		return 0, err
	}
	return len(p), nil
}

// harmless spells out control characters, marks that reorder text, and bytes that are not UTF-8.
// Those that JSON may hold unescaped are spelt as in JSON, so a JSON result keeps its meaning.
func harmless(line string) string {
	var b strings.Builder
	for len(line) > 0 {
		r, size := utf8.DecodeRuneInString(line)
		switch {
		case r < ' ' && r != '\t', r == utf8.RuneError && size == 1:
			fmt.Fprintf(&b, `\x%02x`, line[0])
		case r != '\t' && unicode.In(r, unicode.Cc, unicode.Bidi_Control):
			fmt.Fprintf(&b, `\u%04x`, r)
		default:
			b.WriteString(line[:size])
		}
		line = line[size:]
	}
	return b.String()
}
