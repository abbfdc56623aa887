package main

import (
	"strings"
	"testing"
)

func TestATerminalGetsTheSameHoweverTheTextIsCut(t *testing.T) {
	const text, want = "é\t😀\x1b[0m\u009b\x9b\u202e\r\n", "é\t😀" + `\x1b[0m\u009b\x9b\u202e\x0d` + "\n"
	for cut := range len(text) {
		var got strings.Builder
		w := &terminal{raw: &got}
		for _, part := range []string{text[:cut], text[cut:]} {
			if n, err := w.Write([]byte(part)); n != len(part) || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, len(part), err)
			}
		}
		if got.String() != want {
			t.Errorf("cut at %d: got %q, want %q", cut, &got, want)
		}
	}
}
