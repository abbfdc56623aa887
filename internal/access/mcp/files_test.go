package mcp_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/kestrel-works/mews/client"
)

func TestAClientThatNeverBegins(t *testing.T) {
	m := newWorld(t, "a/x.go=one\ntwo\nthree\n", "a/sub/y.go=Two", "b/[id]/z.txt=two", "p.png=\x89PNG\xff", "blob=\x00\xff").connect()
	m.does("list_allowed_directories").is("Allowed directories:\n/repo")
	m.does("read_text_file", "path", "/repo/a/x.go").is("one\ntwo\nthree\n")
	m.does("read_file", "path", "b/../a/x.go", "head", 2).is("one\ntwo\n")
	m.does("read_file", "path", "a/x.go", "tail", 2).is("two\nthree\n")
	m.does("read_file", "path", "a/x.go", "tail", 9).is("one\ntwo\nthree\n")
	m.does("read_file", "path", "a/x.go", "head", 2, "tail", 1).is("two\n")
	m.does("read_file", "path", "blob").says("not all UTF-8")
	m.does("read_multiple_files", "paths", []string{"gone", "a/sub/y.go"}).says("gone: Error", "---\na/sub/y.go:\nTwo")
	m.does("get_file_info", "path", "a/x.go").says("size: 14\nmodified: 2", "isFile: true", "permissions: 644")
	if image := m.does("read_media_file", "path", "p.png").Content[0].(*sdk.ImageContent); string(image.Data) != "\x89PNG\xff" {
		t.Errorf("the image is %q", image.Data)
	}
	if blob := m.does("read_media_file", "path", "blob").Content[0].(*sdk.EmbeddedResource).Resource.Blob; string(blob) != "\x00\xff" {
		t.Errorf("the blob is %q", blob)
	}

	m.does("list_directory", "path", "/repo/a/").is("[DIR] sub\n[FILE] x.go")
	m.does("list_directory_with_sizes", "path", "a", "sortBy", "size").is("[FILE] x.go  14 B\n[DIR] sub")
	tree := m.does("directory_tree", "path", "a", "excludePatterns", []string{"y.*"}).body
	if got := strings.Join(strings.Fields(tree), ""); got != `[{"name":"sub","type":"directory","children":[]},{"name":"x.go","type":"file"}]` {
		t.Errorf("the tree is %s", got)
	}
	m.does("search_files", "path", "a", "pattern", "*.go").is("/repo/a/x.go")
	m.does("search_files", "path", "/repo", "pattern", "**/*.go", "excludePatterns", []string{"sub"}).is("/repo/a/x.go")
	m.does("search_files", "path", "b/[id]", "pattern", "**").is("/repo/b/[id]/z.txt")
	m.does("search_files", "path", "/repo", "pattern", "x.go").is("No matches found").says("**/")
	m.does("grep", "pattern", "tw.", "glob", "*.go", "lineNumbers", true).is("/repo/a/x.go:2:two")
	m.does("grep", "pattern", "two", "path", "a", "glob", "sub/*", "ignoreCase", true, "filesOnly", true).is("/repo/a/sub/y.go")

	m.does("write_file", "path", "/repo/c/new", "content", "1\n").says("committed at once")
	m.does("append", "path", "c/new", "content", "2\n")
	m.does("swap", "path", "c/new", "oldText", "1", "newText", "one")
	m.does("edit_file", "path", "c/new", "edits", edits("2", "no"), "dryRun", true).says("-2\n+no").omits("committed")
	m.does("edit_file", "path", "c/new", "edits", edits("2", "too", "too", "two")).says("-2\n+two")
	m.does("create_directory", "path", "d/e")
	m.does("create_directory", "path", "d/e")
	m.does("move_file", "source", "c/new", "destination", "d/e/new")
	m.holds("d/e/new", "one\ntwo\n")
	m.holds("c/new", "absent")
}

func TestBadInputChangesNothing(t *testing.T) {
	m := newWorld(t, "f=aa\nb\n", "g=g").connect()
	m.change(func(tx *client.Txn) error { return tx.Symlink("f", "link") })
	for _, outside := range []string{"/etc/passwd", "/repository/f", "/repo/../f", "../f", ".."} {
		m.fails("write_file", "path", outside, "content", "").says("outside the allowed directory")
	}
	m.fails("write_file", "path", "f").says("content")
	m.fails("write_file", "path", "", "content", "").says("empty")
	m.fails("write_file", "path", "link", "content", "").says(`link to "f"`)
	m.fails("edit_file", "path", "f", "edits", edits("b", "c", "a", "x")).says("edit 2", "more than once")
	m.fails("edit_file", "path", "f", "edits", edits("z", "x")).says("not there")
	m.fails("swap", "path", "f", "oldText", "z", "newText", "x")
	m.fails("move_file", "source", "g", "destination", "f").says("already exists")
	m.fails("read_text_file", "path", "/repo").says("list_directory")
	m.fails("grep", "pattern", "(")
	m.fails("commit").says("no transaction is open")
	m.holds("link", "aa\nb\n")
	m.holds("g", "g")
}

func TestEditsForgiveSpace(t *testing.T) {
	m := newWorld(t).connect()
	for _, c := range []struct{ before, old, new, after string }{
		{"a\r\nb\r\n", "a\nb", "a\nx\nb", "a\r\nx\r\nb\r\n"},
		{"{\n\tif a {\n\t\tb\n\t}\n}\n", "if a {\n\tb\n}", "if c {\n\tb\n}", "{\n\tif c {\n\t\tb\n\t}\n}\n"},
		{"a \nb\nc\n", "a\nb\n", "", "c\n"},
	} {
		m.put("f=" + c.before)
		m.does("read_text_file", "path", "f")
		m.does("edit_file", "path", "f", "edits", edits(c.old, c.new))
		m.holds("f", c.after)
	}
	m.put("f= a\n\ta\n")
	m.does("read_text_file", "path", "f")
	m.fails("edit_file", "path", "f", "edits", edits("a ", "b")).says("more than once")
}

// Every call also checks the size of its reply.
func TestRepliesAreBounded(t *testing.T) {
	long := strings.Join(numbered("line %d\n", 20_000), "")
	names := numbered("d%d/"+strings.Repeat("n", 200), 400)
	m := newWorld(t, append(numbered("flat/%d"+strings.Repeat("n", 200), 400), append(names, "long="+long, "wide="+strings.Repeat("€", 50_000))...)...).connect()

	whole := ""
	for head, tail, more := 0, 0, true; more; {
		r := m.does("read_text_file", "path", "long", "head", head, "tail", tail)
		whole += r.body
		var advice string
		if _, advice, more = strings.Cut(r.all, "ask with"); more {
			_, err := fmt.Sscanf(advice, " head %d and tail %d", &head, &tail)
			m.check(err)
		}
	}
	if whole != long {
		t.Errorf("following the advice gave %d bytes of %d", len(whole), len(long))
	}
	m.does("read_text_file", "path", "long", "tail", 1).is("line 19999\n")
	m.does("read_text_file", "path", "wide").says("CUT SHORT").omits("UTF-8")
	m.does("peek", "path", "wide", "tail", 1).says("CUT SHORT").omits("UTF-8")
	m.does("read_multiple_files", "paths", []string{"long"}).says("too long")
	m.does("read_multiple_files", "paths", names).says("CUT SHORT")
	m.does("grep", "pattern", "line").says("CUT SHORT")
	m.does("search_files", "path", ".", "pattern", "**").says("CUT SHORT")
	m.does("list_directory", "path", "flat").says("CUT SHORT", "400 names")
	for _, dir := range []string{".", "flat"} {
		if r := m.does("directory_tree", "path", dir).says("CUT SHORT"); !json.Valid([]byte(r.body)) {
			t.Errorf("the tree of %s is not JSON", dir)
		}
	}

	m.does("begin")
	m.does("read_multiple_files", "paths", names[:200])
	var changed []string
	for _, name := range names[:200] {
		changed = append(changed, name+"="+long[:5000])
	}
	m.put(changed...)
	m.does("read_text_file", "path", "long").says("CONFLICT", "more\n", "[cut: ")
	m.does("retry").says("more")
}

func TestGrepNamesWhatItPassesOver(t *testing.T) {
	m := newWorld(t, "many="+strings.Repeat("x\n", 300_000), "z\nforged=x").connect()
	m.does("grep", "pattern", "x").is(`"/repo/z\nforged":x`).says("NOT SEARCHED: /repo/many")
	m.does("list_directory", "path", ".").omits("\nforged")
}
