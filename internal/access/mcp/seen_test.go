package mcp_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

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

func TestNeitherAMoveNorAPeekStandsForARead(t *testing.T) {
	w := newWorld(t, "dir/old=1", "peeked=1", "target=1", "spare=1")
	m := w.connect()
	m.does("read_text_file", "path", "dir/old")
	w.put("dir/old=theirs")
	m.does("begin")
	m.fails("move_file", "source", "dir", "destination", "new").says("/repo/dir/old")
	m.does("move_file", "source", "dir", "destination", "new")
	m.fails("write_file", "path", "new/old", "content", "1+mine").says("CONFLICT")
	m.does("peek", "path", "peeked")
	w.put("peeked=theirs")
	m.fails("write_file", "path", "peeked", "content", "1+mine").says("CONFLICT")

	// What the transaction has read goes along with a move, and outlasts a peek.
	m.does("read_text_file", "path", "new/old")
	m.does("move_file", "source", "new/old", "destination", "newer")
	m.does("write_file", "path", "newer", "content", "theirs+mine")
	m.does("read_text_file", "path", "peeked")
	m.does("write_file", "path", "peeked", "content", "once")
	m.does("peek", "path", "peeked")
	m.does("write_file", "path", "peeked", "content", "twice")

	// To know that a name was free is not to know what has been moved there.
	m.fails("read_text_file", "path", "free")
	m.does("move_file", "source", "spare", "destination", "free")
	m.fails("write_file", "path", "free", "content", "blind").says("Read it first")
	m.does("commit")
	w.holds("newer", "theirs+mine")
	w.holds("free", "1")
}

func TestOnlyAFileThatHasBeenShownIsReplaced(t *testing.T) {
	w := newWorld(t)
	for _, inTxn := range []bool{false, true} {
		for _, glimpse := range [][]any{
			{"list_allowed_directories"},
			{"get_file_info"},
			{"read_text_file", "head", 1},
			{"read_text_file", "head", 2, "tail", 1},
			{"edit_file", "edits", edits("a", "A")},
			{"edit_file", "edits", edits("a", "A"), "dryRun", true},
			{"edit_file", "edits", edits("absent", "")},
			{"append", "content", "more"},
		} {
			w.put("f=a\ntheirs\n")
			m := w.connect()
			if inTxn {
				m.does("begin")
			}
			m.call(glimpse[0].(string), append(glimpse[1:], "path", "f")...)
			m.fails("write_file", "path", "f", "content", "mine").says("Read it first")
			m.does("read_text_file", "path", "f")
			m.does("write_file", "path", "f", "content", "mine")
			m.call("commit")
			w.holds("f", "mine")
		}
	}
}

func TestAFileMayBeReadInPagesAndThenReplaced(t *testing.T) {
	m := newWorld(t, "f=1\n2\n3\n4\n5").connect()
	m.does("read_text_file", "path", "f", "head", 2)
	m.does("read_text_file", "path", "f", "head", 6, "tail", 2).is("5")
	m.fails("write_file", "path", "f", "content", "mine")
	m.does("read_text_file", "path", "f", "head", 4, "tail", 2)
	m.does("read_text_file", "path", "f", "head", 6, "tail", 2)
	m.does("write_file", "path", "f", "content", "1\n2\n")

	m.does("read_text_file", "path", "f", "head", 1)
	m.put("f=theirs\n2\n")
	m.does("read_text_file", "path", "f", "head", 2, "tail", 1)
	m.fails("write_file", "path", "f", "content", "mine")
}

func TestAReadInATransactionOutlivesTheServer(t *testing.T) {
	w := newWorld(t, "read=1", "unread=1", "sampled=1\n2", "edited=1\n2")
	m := w.connect()
	id := m.does("begin").txn()
	m.does("read_text_file", "path", "read")
	m.does("write_file", "path", "made", "content", "1")
	m.does("read_text_file", "path", "sampled", "head", 1)
	m.does("edit_file", "path", "edited", "edits", edits("1", "one"))
	m.disconnect()
	m = w.connect()
	m.does("begin", "txn", id)
	for _, path := range []string{"unread", "sampled", "edited"} {
		m.fails("write_file", "path", path, "content", "2").says("Read it first")
	}
	m.does("write_file", "path", "read", "content", "2")
	m.does("write_file", "path", "made", "content", "2")
	m.does("commit")
}

func TestADiffStandsForAReadAndADropDoesNot(t *testing.T) {
	m := newWorld(t, "shown=1", "dropped=1").connect()
	m.does("begin")
	m.does("read_multiple_files", "paths", []string{"shown", "dropped"})
	m.put("shown=2", "dropped=2")
	m.does("retry")
	m.does("drop", "path", "dropped")
	m.does("retry", "show", true)
	m.fails("write_file", "path", "dropped", "content", "1+mine").says("CONFLICT")
	m.does("write_file", "path", "shown", "content", "2+mine")
	m.does("commit")
	m.does("write_file", "path", "next", "content", "")
}

func TestAChangeToAnotherFileThatWasReadRefusesTheNextChangeOnce(t *testing.T) {
	m := newWorld(t, "api=1", "gone=1", "stated=1", "peeked=1", "log=").connect()
	look := func() {
		m.does("read_text_file", "path", "api")
		m.does("peek", "path", "peeked")
	}
	look()
	m.does("read_text_file", "path", "gone")
	m.does("get_file_info", "path", "stated")
	m.does("write_file", "path", "first", "content", "")
	m.put("api=2", "stated=2", "peeked=2", "first=theirs")
	m.change(func(tx *client.Txn) error { return tx.Remove("gone") })
	m.fails("write_file", "path", "user", "content", "1").says("- /repo/api", "- /repo/gone", "- /repo/stated").omits("peeked").omits("first")
	m.holds("user", "absent")
	m.does("write_file", "path", "user", "content", "2")

	look()
	m.does("begin")
	m.put("api=3")
	m.fails("append", "path", "log", "content", "3").says("- /repo/api")
	m.does("abort")

	look()
	m.does("begin")
	m.does("append", "path", "log", "content", "3")
	m.put("api=4")
	m.fails("commit").says("- /repo/api")
	m.does("commit")
}

func TestAChangeToAListingOrASearchRefusesTheNextChangeOnce(t *testing.T) {
	m := newWorld(t, "d/old=call()").connect()
	for i, call := range [][]any{
		{"list_directory"}, {"list_directory_with_sizes"}, {"directory_tree"}, {"search_files", "pattern", "*"}, {"grep", "pattern", "call"},
	} {
		look := func() { m.does(call[0].(string), append([]any{"path", "d"}, call[1:]...)...) }
		theirs := fmt.Sprint("d/theirs", i)
		look()
		m.put(fmt.Sprint("elsewhere=call()", i))
		m.does("write_file", "path", fmt.Sprint("d/own", i, "/f"), "content", "call()")
		m.put(theirs + "=call()")
		m.fails("append", "path", "log", "content", "x").says("- /repo/" + theirs).omits("own").omits("old")
		m.does("append", "path", "log", "content", "x")

		look()
		m.put(theirs + "b=call()")
		look() // so it knows
		m.does("begin")
		m.does("append", "path", "log", "content", "x")
		m.change(func(tx *client.Txn) error { return tx.Remove(theirs) })
		m.fails("commit").says("- /repo/" + theirs)
		m.does("commit")
	}

	m.does("list_directory", "path", "d")
	m.change(func(tx *client.Txn) error { return errors.Join(tx.RemoveAll("d"), tx.WriteFile("d", nil, 0o644)) })
	m.fails("append", "path", "log", "content", "x").says("- /repo/d/old")
	m.does("append", "path", "log", "content", "x")
}

func TestTheClientsOwnChangesRefuseNothing(t *testing.T) {
	m := newWorld(t).connect()
	for _, end := range []string{"", "commit", "abort"} {
		m.change(func(tx *client.Txn) error { return errors.Join(tx.RemoveAll("d"), tx.RemoveAll("e")) })
		m.put("written=1", "edited=1", "patched=1", "d/moved=1")
		m.does("read_multiple_files", "paths", []string{"written", "edited", "patched", "d/moved", "e/moved"})
		m.does("directory_tree", "path", ".")
		m.does("list_directory", "path", "d")
		m.does("list_directory_with_sizes", "path", ".")
		m.does("grep", "pattern", "[12]", "lineNumbers", true)
		if end != "" {
			m.does("begin")
		}
		m.does("write_file", "path", "written", "content", "2")
		m.does("edit_file", "path", "edited", "edits", edits("1", "2"))
		m.does("append", "path", "patched", "content", "2")
		m.does("move_file", "source", "d", "destination", "e")
		m.does("create_directory", "path", "last")
		if end != "" {
			m.does(end)
		}
		m.does("write_file", "path", "after-"+end, "content", "")
	}
}

func TestWhatWasKnownOfAMoveThatIsSetAsideCoversNothingAtItsTarget(t *testing.T) {
	m := newWorld(t, "d/f=1").connect()
	m.does("begin")
	m.does("read_text_file", "path", "d/f")
	m.does("move_file", "source", "d", "destination", "e")
	m.put("e/f=theirs")
	m.does("retry")
	m.does("drop", "path", "e")
	m.fails("write_file", "path", "e/f", "content", "1+mine").says("CONFLICT")
}

func TestWhatATransactionOnlyReliesOnHasNotBeenShown(t *testing.T) {
	w := newWorld(t)
	lines := strings.Join(numbered("line %d", 100), "\n") + "\n"
	for name, glimpse := range map[string]func(*model){
		"a diff": func(m *model) {
			m.does("move_file", "source", "src", "destination", "lib")
			m.put("src/f=" + lines + "theirs\n")
			m.does("retry", "show", true)
		},
		"a directory in its place": func(m *model) { m.fails("create_directory", "path", "src/f") },
		"a move under it":          func(m *model) { m.fails("move_file", "source", "other", "destination", "src/f/x") },
	} {
		t.Log(name)
		w.put("src/f="+lines, "other=")
		m := w.connect()
		m.does("begin")
		glimpse(m)
		m.does("read_text_file", "path", "src/f", "head", 1)
		m.fails("write_file", "path", "src/f", "content", "mine").says("Read it first")
		m.does("read_text_file", "path", "src/f")
		id := m.does("retry").txn()
		m.disconnect()
		m = w.connect()
		m.does("begin", "txn", id)
		m.does("write_file", "path", "src/f", "content", "mine")
		m.does("abort")
	}
}

func TestAnotherProgramsStatShowsNothing(t *testing.T) {
	w := newWorld(t, "f=1\n2\n3\n")
	for _, steps := range []string{"stat head", "head stat", "head cached", "stat head retry", "stat stat stat stat head"} {
		t.Log(steps)
		m := w.connect()
		id := m.does("begin").txn()
		as := func(command string) *client.Txn {
			parsed, err := workspace.ParseTxnID(id)
			w.check(err)
			tx, err := w.other.Resume(w.Context(), w.config.StateDir, parsed)
			w.check(err)
			w.Cleanup(func() { tx.Close() })
			return tx.As(command)
		}
		var program string
		for i, step := range strings.Fields(steps) {
			switch step {
			case "stat":
				program = fmt.Sprint("program ", i)
				_, err := as(program).Stat("f")
				w.check(err)
			case "cached":
				program = "in a mount"
				w.check(as(program).Proxy().Restat("f"))
			case "head":
				m.does("read_text_file", "path", "f", "head", 1)
			case "retry":
				id = m.does("retry").txn()
			}
		}
		m.fails("write_file", "path", "f", "content", "mine").says("Read it first")
		_, err := as(program).ReadFile("f")
		w.check(err)
		m.does("write_file", "path", "f", "content", "mine")
		m.does("abort")
	}
}

func TestAChangeIsNamedHoweverThePathWasLookedAt(t *testing.T) {
	w := newWorld(t, "v1=1", "v2=2")
	link := func(target string) func(*client.Txn, string) error {
		return func(tx *client.Txn, p string) error { return errors.Join(tx.RemoveAll(p), tx.Symlink(target, p)) }
	}
	file := func(text string) func(*client.Txn, string) error {
		return func(tx *client.Txn, p string) error {
			return errors.Join(tx.RemoveAll(p), tx.WriteFile(p, []byte(text), 0o644))
		}
	}
	nothing, read, stat, head := (*client.Txn).RemoveAll, []any{"read_text_file"}, []any{"get_file_info"}, []any{"read_text_file", "head", 1}
	for i, c := range []struct {
		before, after func(*client.Txn, string) error
		look          []any
		then          [][]any
	}{
		{file("a\n1"), file("a\n2"), read, [][]any{head}},
		{file("a\n1"), file("a\n2"), read, [][]any{{"peek", "head", 1}}},
		{file("a\n1"), file("a\n2"), read, [][]any{{"begin"}, head}},
		{link("v1"), link("v2"), read, nil},
		{link("v1"), file("v1"), stat, nil},
		{link("missing"), link("v2"), read, nil},
		{nothing, file("a"), stat, nil},
		{nothing, (*client.Txn).Mkdir, stat, nil},
		{(*client.Txn).Mkdir, nothing, stat, nil},
		{nothing, file("a"), []any{"grep", "pattern", "a"}, nil},
		{nothing, func(tx *client.Txn, p string) error { return tx.Mkdir(p + "/x") }, []any{"list_directory"}, nil},
	} {
		m, p := w.connect(), fmt.Sprint("case", i)
		call := func(words []any) {
			if words[0] == "begin" {
				m.does("begin")
			} else {
				m.call(words[0].(string), append([]any{"path", p}, words[1:]...)...)
			}
		}
		w.change(func(tx *client.Txn) error { return c.before(tx, p) })
		call(c.look)
		m.does("append", "path", "log", "content", "x")
		w.change(func(tx *client.Txn) error { return c.after(tx, p) })
		for _, words := range c.then {
			call(words)
		}
		m.fails("append", "path", "log", "content", "x").says("- /repo/" + p)
		m.does("append", "path", "log", "content", "x")
	}
}

func TestToMakeWhatWasFoundMissingRefusesNothing(t *testing.T) {
	w := newWorld(t)
	for _, end := range []string{"", "commit", "abort"} {
		m, top := w.connect(), "top"+end
		for _, p := range []string{"", "/made", "/parent", "/parent/f", "/log"} {
			m.fails("get_file_info", "path", top+p)
			m.fails("list_directory", "path", top+p)
		}
		if end != "" {
			m.does("begin")
		}
		m.does("create_directory", "path", top+"/made")
		m.does("write_file", "path", top+"/parent/f", "content", "1")
		m.does("append", "path", top+"/log", "content", "1")
		m.does("get_file_info", "path", top+"/made")
		m.does("move_file", "source", top+"/made", "destination", top+"/moved")
		if end != "" {
			m.does(end)
		}
		m.does("write_file", "path", "after-"+end, "content", "")
	}
}

func TestWhatWasReadBeforeBeginIsCheckedAsTheCommitLands(t *testing.T) {
	w := newWorld(t, "d/api=1")
	for i, look := range [][]any{{"read_text_file", "path", "d/api"}, {"grep", "path", "d", "pattern", "."}} {
		var rival sync.Once
		m := w.connectThrough(w.dial(client.WithTimeout(5*time.Minute), client.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			return hookedConn{conn, "a slow commit", func() { rival.Do(func() { w.put(fmt.Sprint("d/api=theirs", i)) }) }}, err
		})))
		user := fmt.Sprint("user", i)
		m.does(look[0].(string), look[1:]...)
		m.does("begin")
		m.does("write_file", "path", user, "content", "mine")
		m.fails("commit", "message", "a slow commit").says("NOT COMMITTED", "d/api")
		w.holds(user, "absent")
		m.does("retry", "show", true)
		m.call("commit") // a search may be named once more
		m.call("commit")
		w.holds(user, "mine")
	}
}

// A hookedConn calls before ahead of sending its words.
type hookedConn struct {
	net.Conn
	words  string
	before func()
}

func (c hookedConn) Write(p []byte) (int, error) {
	if strings.Contains(string(p), c.words) {
		c.before()
	}
	return c.Conn.Write(p)
}

func TestAFileIsStillWatchedAfterAnAbortOrADiff(t *testing.T) {
	m := newWorld(t, "edited=1", "moved=1", "shown=1").connect()
	m.does("read_multiple_files", "paths", []string{"edited", "moved"})
	m.does("begin")
	m.does("edit_file", "path", "edited", "edits", edits("1", "mine"))
	m.does("move_file", "source", "moved", "destination", "elsewhere")
	m.does("abort")

	m.does("begin")
	m.does("read_text_file", "path", "shown")
	m.does("append", "path", "shown", "content", "mine")
	m.put("shown=2")
	m.does("retry", "show", true)
	m.does("commit")
	m.does("append", "path", "log", "content", "x")

	m.put("edited=3", "moved=3", "shown=3")
	m.fails("append", "path", "log", "content", "x").says("/repo/edited", "/repo/moved", "/repo/shown")
}

func TestADiffTellsOfAChangeOnlyIfItStartsFromWhatWasRead(t *testing.T) {
	w := newWorld(t)
	grep := func(m *model, dir string) { m.does("grep", "path", dir, "pattern", "v") }
	for dir, c := range map[string]struct {
		steps func(m *model, dir string)
		told  bool
	}{
		"whole": {func(m *model, dir string) { m.does("begin"); grep(m, dir) }, true},
		"later": {func(m *model, dir string) { w.put(dir + "/api=v2"); m.does("begin"); grep(m, dir) }, false},
		"named": {func(m *model, dir string) {
			m.does("begin")
			m.does("list_directory", "path", dir)
			w.change(func(tx *client.Txn) error { return tx.Remove(dir + "/api") })
		}, false},
	} {
		t.Log(dir)
		w.put(dir + "/api=v1")
		m := w.connect()
		m.does("read_text_file", "path", dir+"/api")
		c.steps(m, dir)
		w.put(dir + "/api=v3")
		if m.does("retry", "show", true); !c.told {
			m.fails("write_file", "path", dir+"-user", "content", "mine").says("- /repo/" + dir + "/api")
		}
		m.does("write_file", "path", dir+"-user", "content", "mine")
		m.does("abort")
	}
}
