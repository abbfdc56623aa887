package search_test

import (
	"fmt"
	"testing"
)

// TestNoFilesWereSearched gives ripgrep no path and nothing to find, among more ignored files than it is ever shown at once.
func TestNoFilesWereSearched(t *testing.T) {
	const command = "rg nothing 2> /dev/null; echo $?"
	for _, ignored := range []int{30, 2100} {
		t.Run(fmt.Sprint(ignored), func(t *testing.T) {
			w := newWorld(t)
			tree := []change{{"", ".ignore", "*.o\n"}}
			for i := range ignored {
				tree = append(tree, change{"", fmt.Sprintf("d%d/f%d.o", i%15, i), "x"})
			}
			w.commit(tree...)
			k := w.mounted(nil, func(root string) { w.prints(root, command, "2") })
			if w.commit(change{"", "z/z/last", "x"}); len(k.conflicts(t)) == 0 {
				t.Error("no conflict with the first file to search")
			}

			k = w.mounted(nil, func(root string) { w.prints(root, "rg nothing & rg zero; wait; "+command, "1") })
			if w.commit(change{"", "z/z/last", "y"}, change{"", "z/new.o", "x"}, change{"remove", "d1", ""}); len(k.conflicts(t)) > 0 {
				t.Errorf("conflicts: %v", k.conflicts(t))
			}
			if w.commit(change{"remove", "z/z/last", ""}); len(k.conflicts(t)) == 0 {
				t.Error("no conflict with the removal of the only file to search")
			}
		})
	}
}

func TestASampleGivesWayToAMatch(t *testing.T) {
	w := newWorld(t)
	w.commit(change{"", "a", "x"}, change{"", "z/z", "pin"})
	k := w.mounted(nil, func(root string) { w.prints(root, "rg --sort=path -l pin", "z/z") })
	if w.commit(change{"remove", "a", ""}, change{"", "b", "x"}); len(k.conflicts(t)) > 0 {
		t.Errorf("conflicts: %v", k.conflicts(t))
	}
}

// The first search leaves a node that holds a match, which is gone by the time that the second is shown the file.
func TestASampleHasNoOldContent(t *testing.T) {
	w := newWorld(t)
	w.commit(change{"", "a", "x old"})
	w.mounted(nil, func(root string) {
		w.prints(root, "rg -l x .", "./a")
		w.commit(change{"", "a", "x"})
		w.prints(root, "rg old; echo $?", "1")
	})
}
