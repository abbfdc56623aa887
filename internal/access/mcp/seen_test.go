package mcp_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/kestrel-works/mews/client"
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
