package history

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"github.com/kestrel-works/mews/workspace"
)

// Filler, in a record, stands for a long run of bytes that no other text has.
// So files of megabytes can be patched, and the record and the model stay small.
const Filler = "…"

var filling = bytes.Repeat([]byte{'~'}, 16<<10)

// Unabridged is the content that a record's text stands for.
func Unabridged(text string) []byte { return bytes.ReplaceAll([]byte(text), []byte(Filler), filling) }

// Abridged is the inverse of [Unabridged].
func Abridged(content []byte) string {
	return string(bytes.ReplaceAll(content, filling, []byte(Filler)))
}

// Digest stands for content in a record.
func Digest(content []byte) string { return digest(Abridged(content)) }

// digest lets a few letters stand for themselves.
func digest(text string) string {
	const length = 16
	if len(text) < length && utf8.ValidString(text) {
		return text
	}
	return workspace.HashOf([]byte(text)).String()[:length]
}

// FileOf is the entry of a file that holds this abridged text.
func FileOf(text string) Entry {
	size := len(text) + strings.Count(text, Filler)*(len(filling)-len(Filler))
	return Entry{Kind: File, Size: int64(size), Digest: digest(text)}
}
