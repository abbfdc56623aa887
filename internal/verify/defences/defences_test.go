package main

import (
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"testing"
)

// The full trial takes many minutes. This only keeps its table from rotting.
func TestEveryRemovalStillApplies(t *testing.T) {
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range defences {
		source, err := d.removed(root)
		if err == nil {
			_, err = parser.ParseFile(token.NewFileSet(), d.file, source, 0)
		}
		if err != nil {
			t.Errorf("%s: %v", d.name, err)
		}
		if exec.Command("grep", "-rq", "^func "+d.guard.test+"(", filepath.Join(root, d.guard.pkg)).Run() != nil {
			t.Errorf("%s: there is no %s in %s", d.name, d.guard.test, d.guard.pkg)
		}
	}
}

func TestOnlyTheExpectedFailureCounts(t *testing.T) {
	for _, c := range []struct {
		output string
		passed bool
		want   verdict
	}{
		{"seed 3 failed\npromises were broken: map[lost-commit:2 wrong-read:1]", false, caught},
		{"seed 3 failed\npromises were broken: map[wrong-read:1]", false, broken},
		{"seed 3 failed\npanic: test timed out", false, broken},
		{"PASS", true, missed},
	} {
		if got, _ := simulation("lost-commit").judge(c.output, c.passed); got != c.want {
			t.Errorf("%q: got %s, want %s", c.output, got, c.want)
		}
	}
}
