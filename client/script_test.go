package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// TestScripts runs the interleavings in testdata. Each starts from the tree on its
// first line, and every further line is one step of a named transaction, which
// begins where it is first mentioned. A step of "other" is a transaction of its own,
// and must commit. The output has a line for each step that has something to show.
func TestScripts(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	for _, dir := range []string{"visibility", "conflicts", "anomalies", "contention"} {
		datadriven.Walk(t, "testdata/"+dir, func(t *testing.T, path string) {
			datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
				out := play(t, c, "", d.Input)
				if kept := play(t, c, t.TempDir(), d.Input); kept != out {
					t.Errorf("%s: kept on disk, the transactions give instead:\n%s", d.Pos, kept)
				}
				return out
			})
		})
	}
}

func play(t *testing.T, c *client.Client, kept, input string) string {
	lines := strings.Split(input, "\n")
	plant(t, c, strings.Fields(strings.TrimPrefix(lines[0], "tree"))...)
	s := script{client: c, kept: kept, open: map[string]*client.Txn{}}
	for _, line := range lines[1:] {
		s.run(t, line)
	}
	return strings.NewReplacer(s.names...).Replace(s.out.String())
}

type script struct {
	client *client.Client
	open   map[string]*client.Txn
	names  []string // each ID, then the name to show for it
	out    strings.Builder
	kept   string // the directory of the transactions, if they are on disk
}

func (s *script) run(t *testing.T, line string) {
	who, step, _ := strings.Cut(line, " ")
	tx := s.open[who]
	if tx == nil || who == "other" {
		var opts []client.TxnOption
		if step == "follow" {
			opts, step = append(opts, client.Follow()), "begin"
		}
		var err error
		tx, err = s.begin(t, who, opts)
		check(t, err)
		s.open[who], s.names = tx, append(s.names, tx.ID().String(), who)
	}
	if s.kept != "" && who != "other" {
		if resumed, err := s.client.Resume(t.Context(), s.kept, tx.ID()); err == nil { // unless it has ended
			tx = resumed
			defer resumed.Close()
		}
	}
	result, err := "", error(nil)
	if step == "retry" {
		var conflicts []workspace.Conflict
		s.open[who], conflicts, err = tx.Retry()
		result = "ok" + listed(conflicts)
	} else {
		result, err = perform(tx, step)
	}
	if who == "other" {
		check(t, err)
		commit(t, tx)
	}
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
		result = fmt.Sprintf("aborted (%s)", abort.Reason) + listed(abort.Conflicts)
	} else if err != nil {
		result = string(workspace.KindOf(err))
	}
	if result != "" {
		fmt.Fprintf(&s.out, "%s: %s\n", line, result)
	}
}

// begin keeps a transaction on disk if the script is run that way, to be resumed for each step.
func (s *script) begin(t *testing.T, who string, opts []client.TxnOption) (*client.Txn, error) {
	if s.kept == "" || who == "other" {
		return s.client.Begin(t.Context(), opts...)
	}
	return s.client.BeginIn(t.Context(), s.kept, opts...)
}

// listed leaves out advice, which depends on what other scripts have done.
func listed(conflicts []workspace.Conflict) (lines string) {
	for _, c := range conflicts {
		c.Advice = ""
		lines += "\n  " + c.String()
	}
	return lines
}

// perform takes one step, such as "mv a b", and returns what it showed.
func perform(tx *client.Txn, step string) (string, error) {
	args := append(strings.Fields(step), "", "")
	verb, name, arg := args[0], args[1], args[2]
	switch verb {
	case "begin":
		return "", nil
	case "commit":
		_, err := tx.Commit("")
		return "committed", err
	case "put":
		return "", tx.WriteFile(name, []byte(arg), 0o644)
	case "grep", "grep-n":
		var found []string
		err := tx.Grep(arg, client.Query{Pattern: name, LineNumbers: verb == "grep-n"}, func(m client.Match) error {
			found = append(found, fmt.Sprintf("%s:%.0d:%s", m.Path, m.Line, m.Text))
			return nil
		})
		slices.Sort(found)
		return cmp.Or(strings.Join(found, " "), "nothing"), err
	case "lines":
		return "", tx.WriteFile(name, []byte(strings.ReplaceAll(arg, ",", "\n")), 0o644)
	case "append":
		return "", tx.Append(name, []byte(arg))
	case "swap":
		return "", tx.Swap(name, []byte(arg), []byte(args[3]))
	case "peek":
		data, err := tx.Peek(name)
		return string(data), err
	case "advance":
		conflicts, err := tx.Advance()
		return map[bool]string{true: "ok", false: "stuck"}[len(conflicts) == 0] + listed(conflicts), err
	case "drop":
		return "", tx.Drop(name)
	case "given":
		kinds := map[string]client.ViewKind{"attributes": client.Attributes, "content": client.Content, "listing": client.Listing,
			"subtree": client.Subtree, "matches": client.Matches, "newest": client.Newest, "diff": client.Diff}
		p, err := workspace.ParsePath(arg)
		return "", cmp.Or(err, tx.Given(client.View{Kind: kinds[name], Path: p, Query: client.Query{Pattern: args[3]}}))
	case "taint":
		return "", tx.Proxy().Taint(name, errors.New("no answer"))
	case "chmod+x":
		return "", tx.Chmod(name, 0o755)
	case "ln":
		return "", tx.Symlink(arg, name)
	case "mkdir":
		return "", tx.Mkdir(name)
	case "mkdir-p":
		return "", tx.MkdirAll(name)
	case "rm":
		return "", tx.Remove(name)
	case "rm-r":
		return "", tx.RemoveAll(name)
	case "mv":
		return "", tx.Rename(name, arg)
	}
	return look(tx, verb, name)
}

func look(tx *client.Txn, verb, name string) (string, error) {
	var names []string
	show := func(path string, kind workspace.Kind) error {
		names = append(names, describe(path, kind, false, ""))
		return nil
	}
	switch verb {
	case "read":
		data, err := tx.ReadFile(name)
		return string(data), err
	case "stat":
		info, err := tx.Lstat(name)
		if err != nil {
			return "", err
		}
		return kindOfMode(info.Mode()).String(), nil
	case "ls":
		entries, err := tx.ReadDir(name)
		for _, e := range entries {
			_ = show(e.Name(), kindOfMode(e.Type()))
		}
		return strings.Join(names, " "), err
	case "walk":
		err := tx.Walk(name, show)
		slices.Sort(names)
		return strings.Join(names, " "), err
	case "glob":
		err := tx.Glob(name, show)
		slices.Sort(names)
		return cmp.Or(strings.Join(names, " "), "nothing"), err
	case "scan":
		return scan(tx, name)
	}
	panic("no such step: " + verb)
}
