package mcp_test

import "testing"

func TestWhatAnotherHasStagedIsNotOverwritten(t *testing.T) {
	w := newWorld(t)
	for _, theirs := range [][]any{
		{"edit_file", "edits", edits("b", "B")},
		{"append", "content", "B\n"},
		{"swap", "oldText", "b", "newText", "B"},
	} {
		w.put("f=a\nb\n")
		m, other := w.connect(), w.connect()
		other.does("begin", "txn", m.does("begin").txn())
		m.does("read_text_file", "path", "f")
		other.does(theirs[0].(string), append(theirs[1:], "path", "f")...)
		m.fails("write_file", "path", "f", "content", "mine").says("CONFLICT")
		m.fails("edit_file", "path", "f", "edits", edits("a", "A")).says("CONFLICT")
		m.does("append", "path", "f", "content", "c\n")
		m.fails("write_file", "path", "f", "content", "mine").says("CONFLICT")
		m.does("read_text_file", "path", "f")
		m.does("write_file", "path", "f", "content", "both")
		m.does("commit")
		w.holds("f", "both")
	}
}

func TestWhatTheClientHasStagedMayBeOverwritten(t *testing.T) {
	m := newWorld(t, "f=a\n", "api=1").connect()
	m.does("begin")
	m.does("read_multiple_files", "paths", []string{"f", "api"})
	m.does("append", "path", "f", "content", "b\n")
	m.does("swap", "path", "f", "oldText", "a", "newText", "A")
	m.put("api=2")
	m.does("retry", "show", true)
	m.does("move_file", "source", "f", "destination", "g")
	m.does("edit_file", "path", "g", "edits", edits("b", "B"))
	m.does("append", "path", "g", "content", "c\n")
	m.does("write_file", "path", "g", "content", "mine")
	m.does("commit")
	m.holds("g", "mine")
}
