package given

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A step is a command through one door, such as "cli: mews cat $P". $P and $Q are paths, and $M is a line of ours.
type step string

// A look is a step that changes nothing.
type look struct {
	step   step
	relies aspect
	// complete is what it shows in full if it succeeds and is not cut.
	complete aspect
}

// fullLooks show all that they rely on. Those through the mount must still clear nothing that they do not print.
var fullLooks = []look{
	{"cli: mews cat $P", content, content},
	{"cli: mews stat $P", attributes, attributes},
	{"cli: mews ls $P/", listing, listing},
	{"cli: mews ls -R $P", subtree, subtree},
	{"cli: mews grep ^head $P", matches, matches},
	{`cli: mews glob "$P/**/n*"`, names, names},
	{`mcp: read_text_file {"path": "$P"}`, content, content},
	{`mcp: read_media_file {"path": "$P"}`, content, content},
	{`mcp: get_file_info {"path": "$P"}`, attributes, attributes},
	{`mcp: list_directory {"path": "$P"}`, listing, listing},
	{`mcp: directory_tree {"path": "$P"}`, listing, subtree},
	{`mcp: grep {"pattern": "^head", "path": "$P"}`, matches, matches},
	{`mcp: search_files {"pattern": "**/n*", "path": "$P"}`, names, names},
	{"cli: rm -rf $TMP; mews export $TMP $P && find $TMP -type f -exec cat {} +", content, nothing},
	{"sdk: read and acknowledge", content, content},
	{"sdk: stat and acknowledge", attributes, attributes},
	{"sdk: list and acknowledge", listing, listing},
	{"mount: cat $P", content, nothing},
	{"mount: stat -c %s $P", attributes, nothing},
	{"mount: ls -f $P/", listing, nothing},
}

// partialLooks show nothing, or a part, or something else.
var partialLooks = []look{
	{"cli: mews ls $P", nothing, listing},
	{"cli: mews --json stat $P", attributes, attributes},
	{`mcp: get_file_info {"path": "$P"}`, attributes, attributes},
	{"sdk: stat and acknowledge", attributes, attributes},
	{"cli: mews cat --length 0 $P", attributes, nothing},
	{"cli: mews cat --length 12 $P", content, nothing},
	{"cli: mews cat --offset 14 $P", content, nothing},
	{"cli: mews cat --offset 9999999 $P", attributes, nothing},
	{"cli: mews cat $D/l", content, nothing},
	{"cli: mews stat $D/l", nothing, nothing},
	{"cli: mews cat $P >/dev/full", nothing, nothing},
	{"cli: mews cat $P 1</dev/null", nothing, nothing},
	{"cli: mews stat $P >/dev/full", nothing, nothing},
	{"cli: mews ls $P >/dev/full", nothing, nothing},
	{"cli: mews --json ls -R $P >/dev/full", nothing, nothing},
	{"cli: mews grep ^head $P >/dev/full", nothing, nothing},
	{"cli: mews peek $P >/dev/full", nothing, nothing},
	{"cli: mews cat --at $THEIRS^ $P", nothing, nothing},
	{"cli: mews cat --mine $P", nothing, nothing},
	{"cli: mews peek $P", nothing, newest},
	{"cli: mews grep absent $P", nothing, nothing},
	{"cli: mews grep -l ^head $P", nothing, nothing},
	{"cli: mews grep -g b ^head $P", nothing, nothing},
	{"cli: mews glob $P", nothing, nothing},
	{"cli: mews diff >/dev/null", nothing, nothing},
	{"cli: mews check", nothing, nothing},
	{"cli: rm -rf $TMP; mews export $TMP $P", nothing, nothing},
	{`mcp: read_text_file {"path": "$P", "head": 1}`, content, nothing},
	{`mcp: read_text_file {"path": "$P", "tail": 1}`, content, nothing},
	{`mcp: read_text_file {"path": "$P", "head": 99, "tail": 95}`, content, nothing},
	{`mcp: read_multiple_files {"paths": ["$Q", "$P"]}`, content, nothing},
	{`mcp: list_directory_with_sizes {"path": "$P"}`, listing, listing},
	{`mcp: directory_tree {"path": "$P", "excludePatterns": ["n*", "a"]}`, nothing, subtree},
	{`mcp: search_files {"pattern": "**/n*", "path": "$P", "excludePatterns": ["n*"]}`, nothing, names},
	{`mcp: grep {"pattern": "^head", "path": "$P", "filesOnly": true}`, nothing, nothing},
	{`mcp: peek {"path": "$P", "head": 1}`, nothing, nothing},
	{`mcp: edit_file {"path": "$P", "edits": [{"oldText": "absent", "newText": ""}]}`, nothing, nothing},
	{`mcp: edit_file {"path": "$P", "edits": [{"oldText": "slot", "newText": "x"}], "dryRun": true}`, nothing, nothing},
	{`mcp: append {"path": "$D/l/x", "content": ""}`, nothing, nothing},
	{`mcp: check {}`, nothing, nothing},
	{"sdk: read", nothing, nothing},
	{"sdk: stat", nothing, nothing},
	{"sdk: list", nothing, nothing},
	{"mount: cat $P >/dev/null", attributes, nothing},
	{"mount: head -1 $P", content, nothing},
	{"mount: wc -c $D/l", nothing, nothing},
	{"mount: test -e $P", attributes, nothing},
	{"mount: du -s . >/dev/null", nothing, nothing},
	{"mount: grep -rq absent $P", nothing, nothing},
	{"mount: ls -l $P >/dev/null", nothing, nothing},
	{"mount: echo >unrelated", nothing, nothing},
}

var (
	puts = []step{
		"cli: echo $M | mews put $P", `mcp: write_file {"path": "$P", "content": "$M\n"}`, "sdk: put",
		"mount: echo $M >$P", "mount: echo $M >tmp && mv -T tmp $P", "mount: rm -rf $TMP; echo $M >$TMP && cp -T $TMP $P",
	}
	appends  = []step{"cli: echo $M | mews append $P", `mcp: append {"path": "$P", "content": "$M\n"}`, "sdk: append", "mount: echo $M >>$P"}
	swaps    = []step{`cli: mews swap $P "$Q" $M`, `mcp: swap {"path": "$P", "oldText": "$Q", "newText": "$M"}`, "sdk: swap"}
	removals = []step{"cli: mews rm -r $P", "cli: mews rm $P", "mount: rm -r $P"}
	renames  = []step{"cli: mews mv $P $Q", `mcp: move_file {"source": "$P", "destination": "$Q"}`, "sdk: rename", "mount: mv -T $P $Q"}
	drops    = []step{"cli: mews drop $P", `mcp: drop {"path": "$P"}`, "sdk: drop"}
	// touches may change a path, and destroy nothing.
	touches = []step{"cli: mews mkdir -p $P", `mcp: create_directory {"path": "$P"}`, "sdk: chmod", "mount: chmod +x $P", "mount: mkdir $P"}
)

// do runs a step. For a swap, q is the old text.
func (t *trial) do(s step, p, q, mark string) (r result) {
	door, command, _ := strings.Cut(string(s), ": ")
	fill := func(dir string) string {
		second := q
		if !strings.HasPrefix(q, "slot ") {
			second = dir + "/" + q
		}
		return strings.NewReplacer("$P", strings.TrimSuffix(dir+"/"+p, "/."), "$Q", second, "$M", mark, "$D", dir).Replace(command)
	}
	switch door {
	case "cli":
		r = t.sh(fill(t.dir), false)
	case "mount":
		r = t.sh(fill("."), true)
	case "mcp":
		tool, text, _ := strings.Cut(fill(t.dir), " ")
		var arguments args
		t.must(json.Unmarshal([]byte(text), &arguments))
		r = t.tool(tool, arguments)
	case "sdk":
		r = t.sdk(func(tx *client.Txn) (string, error) { return t.callSDK(tx, command, t.full(p), q, mark) })
		command += " $P $Q $M"
	}
	t.note("%s: %s => ok=%t %.200q", door, fill("."), r.ok, r.output)
	return r
}

func (t *trial) callSDK(tx *client.Txn, command, name, q, mark string) (string, error) {
	switch command {
	case "put":
		return "", tx.WriteFile(name, []byte(mark+"\n"), 0o644)
	case "append":
		return "", tx.Append(name, []byte(mark+"\n"))
	case "swap":
		return "", tx.Swap(name, []byte(q), []byte(mark))
	case "rename":
		return "", tx.Rename(name, t.full(q))
	case "chmod":
		return "", tx.Chmod(name, 0o755)
	case "drop":
		return "", tx.Drop(name)
	case "commit":
		_, err := tx.Commit("")
		return "", err
	case "retry":
		next, _, err := tx.Retry()
		if err != nil {
			return "", err
		}
		return next.ID().String(), next.Close()
	}
	verb, acknowledge := strings.CutSuffix(command, " and acknowledge")
	view, out, err := readWithSDK(tx, verb, name)
	if !acknowledge {
		return "", err // what a program keeps to itself is not given
	} else if err != nil {
		return "", err
	}
	return out, tx.Given(view)
}

func readWithSDK(tx *client.Txn, verb, name string) (view client.View, out string, err error) {
	view = client.View{Kind: client.Content, Path: workspace.Path(name)}
	switch verb {
	case "read":
		data, err := tx.ReadFile(name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, workspace.NotDir) {
			return view, "gone", nil
		}
		return view, string(data), err
	case "stat":
		view.Kind = client.Attributes
		info, err := tx.Lstat(name)
		if err != nil {
			return view, "", err
		}
		return view, fmt.Sprint(info.Size()), nil
	}
	view.Kind = client.Listing
	entries, err := tx.ReadDir(name)
	for _, e := range entries {
		out += e.Name() + "\n"
	}
	return view, out, err
}
