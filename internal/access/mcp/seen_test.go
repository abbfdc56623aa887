package mcp_test

import "testing"

func TestAWriteIsCheckedAgainstAReadFromBeforeBegin(t *testing.T) {
	w := newWorld(t, "f=1")
	m := w.connect()
	m.does("read_text_file", "path", "f")
	w.put("f=theirs")
	m.does("begin")
	m.fails("write_file", "path", "f", "content", "1+mine").says("CONFLICT")
	m.does("read_text_file", "path", "f").is("theirs")
	m.does("write_file", "path", "f", "content", "theirs+mine")
	m.does("commit")
	w.holds("f", "theirs+mine")
}
