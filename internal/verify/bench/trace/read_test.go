package trace

import (
	"iter"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func open(t *testing.T, tree, tasks string) (*Dir, error) {
	dir := t.TempDir()
	for name, text := range map[string]string{treeFile: tree, tasksFile: tasks} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	d, err := Open(dir)
	if err == nil {
		t.Cleanup(func() { d.Close() })
	}
	return d, err
}

func collect[T any](seq iter.Seq2[T, error]) (all []T, _ error) {
	for item, err := range seq {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

func TestATraceIsReadAndWrittenBack(t *testing.T) {
	// Agents may take turns, lines may be blank or very long, and unknown fields are passed over.
	d, err := open(t, `{"path":"a/b.go","size":12}`+"\r\n"+`{"path":"/board","size":0}`, `
{"agent":17,"class":"edit","steps":[{"op":"think","ms":1.5},{"op":"edit","path":"a/b.go","size":0},{"op":"walk","path":""}]}
{"agent":3,"steps":[],"note":"`+strings.Repeat("x", 100_000)+`"}

{"agent":17,"class":"move","steps":[{"op":"rename","path":"./a/","to":"c"},{"op":"claim","path":"board","row":4}]}`)
	if err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	if err := Write(dir, d, time.Hour); err != nil {
		t.Fatal(err)
	}
	if Write(dir, d, time.Hour) == nil {
		t.Error("wrote over a trace")
	}
	copied, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer copied.Close()

	want := []any{2, true, false, []File{{"a/b.go", 12}, {"board", 0}}, []Task{
		{"edit", []Step{{Op: Think, Think: 1500 * time.Microsecond}, {Op: Edit, Path: "a/b.go"}, {Op: Walk}}},
		{"move", []Step{{Op: Rename, Path: "a", To: "c"}, {Op: Claim, Path: "board", Row: 4}}},
	}, []Task{{"task", []Step{}}}}
	for _, tr := range []Trace{d, copied} {
		files, _ := collect(tr.Files())
		first, _ := collect(tr.Tasks(0))
		second, _ := collect(tr.Tasks(1))
		if got := []any{tr.Agents(), tr.IsBoard("board"), tr.IsBoard("a/b.go"), files, first, second}; !reflect.DeepEqual(got, want) {
			t.Errorf("got  %v\nwant %v", got, want)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	const good = `{"agent":1,"steps":[]}` + "\n"
	step := func(s string) string { return `{"agent":1,"steps":[{"op":"think","ms":1},` + s + `]}` }
	for line, want := range map[string]string{
		`{"agent":1,"steps":[`:                      "unexpected end",
		`{"steps":[]}`:                              `needs an "agent"`,
		step(`{"op":"chmod"}`):                      `step 2 ("chmod"): "op" must be`,
		step(`{"op":"think","ms":-1}`):              `"ms" is -1`,
		step(`{"op":"read"}`):                       `"path" is missing`,
		step(`{"op":"read","path":"../a"}`):         `".." is not allowed`,
		step(`{"op":"edit","path":"a"}`):            `"size" is missing`,
		step(`{"op":"claim","path":"a"}`):           `"row" is missing`,
		step(`{"op":"rename","path":"a","to":"."}`): `"to" cannot be the root`,
	} {
		_, err := open(t, "", good+line+"\n"+good)
		if err == nil || !strings.Contains(err.Error(), "tasks.jsonl:2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", line, err, want)
		}
	}

	d, err := open(t, `{"path":"a","size":1}`+"\n"+`{"path":"b"}`, good)
	if err == nil {
		_, err = collect(d.Files())
	}
	if err == nil || !strings.Contains(err.Error(), `tree.jsonl:2: "size" is missing`) {
		t.Errorf("a file with no size: %v", err)
	}
	if _, err := open(t, "", "\n"); err == nil || !strings.Contains(err.Error(), "no tasks") {
		t.Errorf("no tasks: %v", err)
	}
	if _, err := Open(t.TempDir()); err == nil || !strings.Contains(err.Error(), "a trace is a directory that holds") {
		t.Errorf("no files: %v", err)
	}
}
