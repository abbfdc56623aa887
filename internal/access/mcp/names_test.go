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
