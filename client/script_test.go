package client_test

import (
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
	for _, dir := range []string{"visibility", "conflicts", "anomalies"} {
		datadriven.Walk(t, "testdata/"+dir, func(t *testing.T, path string) {
			datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
				lines := strings.Split(d.Input, "\n")
				plant(t, c, strings.Fields(strings.TrimPrefix(lines[0], "tree"))...)
				s := script{client: c, open: map[string]*client.Txn{}}
				for _, line := range lines[1:] {
					s.run(t, line)
				}
				return strings.NewReplacer(s.names...).Replace(s.out.String())
			})
		})
	}
}

type script struct {
	client *client.Client
	open   map[string]*client.Txn
	names  []string // each ID, then the name to show for it
	out    strings.Builder
}

func (s *script) run(t *testing.T, line string) {
	who, step, _ := strings.Cut(line, " ")
	tx := s.open[who]
	if tx == nil || who == "other" {
		tx = begin(t, s.client)
		s.open[who], s.names = tx, append(s.names, tx.ID().String(), who)
	}
	result, err := perform(tx, step)
	if who == "other" {
		check(t, err)
		commit(t, tx)
	}
	if abort, ok := errors.AsType[*workspace.AbortError](err); ok {
		result = fmt.Sprintf("aborted (%s)", abort.Reason)
		for _, c := range abort.Conflicts {
			result += "\n  " + c.String()
		}
	} else if err != nil {
		result = string(workspace.KindOf(err))
	}
	if result != "" {
		fmt.Fprintf(&s.out, "%s: %s\n", line, result)
	}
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
	case "scan":
		return scan(tx, name)
	}
	panic("no such step: " + verb)
}
