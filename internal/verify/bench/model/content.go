package model

import (
	"bytes"
	"slices"
)

// Content can make a file's bytes. They are wanted only of files that are patched.
type Content interface {
	// Bytes returns a slice that the caller may change.
	Bytes() []byte
}

// An overwrite is some content with a few bytes written over it, or at its end.
// A hot file's versions are a chain of these, so none costs a copy of the file.
type overwrite struct {
	below Content // nil for an empty file
	at    int64
	text  []byte
}

func (o *overwrite) Bytes() (data []byte) {
	const longestChain = 256
	var chain []*overwrite
	var base Content = o
	for next, ok := o, true; ok; next, ok = base.(*overwrite) {
		chain, base = append(chain, next), next.below
	}
	if base != nil {
		data = base.Bytes()
	}
	for _, w := range slices.Backward(chain) {
		data = append(data, w.text[copy(data[w.at:], w.text):]...)
	}
	if base != nil || len(chain) > longestChain { // a base is dearer to make than to copy
		*o = overwrite{text: bytes.Clone(data)}
	}
	return data
}

// Bytes is all that a file holds.
func (e Entry) Bytes() []byte {
	if e.Content == nil {
		return nil
	}
	return e.Content.Bytes()
}

// Patched reports whether e was made by a patch. It then has no Sum.
func (e Entry) Patched() bool {
	_, patched := e.Content.(*overwrite)
	return patched
}

// Once returns where text is in data, or -1 unless it is there exactly once.
func Once(data, text []byte) int {
	if at := bytes.Index(data, text); at >= 0 && !bytes.Contains(data[at+1:], text) {
		return at
	}
	return -1
}
