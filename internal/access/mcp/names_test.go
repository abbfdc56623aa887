package mcp_test

import "testing"

func TestANameThatIsNotUTF8IsNotShownAsAnother(t *testing.T) {
	m := newWorld(t, "d/caf\xe8=one", "d/caf\xe9=one", "d/café=one").connect()
	for _, call := range [][]any{
		{"list_directory", "path", "d"}, {"list_directory_with_sizes", "path", "d"}, {"directory_tree", "path", "d"},
		{"search_files", "path", "d", "pattern", "*"}, {"grep", "pattern", "one"},
	} {
		m.does(call[0].(string), call[1:]...).says(`\xe8`, `\xe9`, "café").omits("\uFFFD").omits(`\ufffd`)
	}
}

func TestAConflictDoesNotShowANameAsAnother(t *testing.T) {
	w := newWorld(t, "d/caf\xe9=one")
	m := w.connect()
	m.does("begin")
	m.does("grep", "pattern", "one")
	m.does("write_file", "path", "z", "content", "mine")
	tx, err := w.other.Begin(w.Context())
	w.check(err)
	w.check(tx.Remove("d/caf\xe9"))
	_, err = tx.Commit("")
	w.check(err)
	m.fails("commit").says(`caf\xe9`).omits("\uFFFD")
	m.does("retry", "show", true).says(`caf\xe9`).omits("\uFFFD")
}
