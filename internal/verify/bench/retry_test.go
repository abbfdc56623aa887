package bench

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestOnlyStepsAfterTheLastThoughtAreTakenAgain(t *testing.T) {
	for _, c := range []struct {
		task, conflicts string
		want            []int
	}{
		{"read a, think 1, edit b, edit c, append log", "b", []int{2}},
		{"list d, think 1, stat d/b, create d/new, edit d/b", "d/b", []int{2, 4}},
		{"edit a, edit b", "a b", []int{0, 1}},
		{"read b, think 1, edit b", "b", nil},
		{"think 1, edit b, think 1", "b", nil},
		{"read a, think 1, edit b", "a b", nil},
		{"think 1, edit d/b, rename d e", "d/b", nil},
		{"think 1, rename a b, edit b", "b", nil},
		{"think 1, edit b", "b other", nil},
		{"edit a, read a/b", "a", nil},
		{"edit a/b, edit a", "a a/b", nil},
		{"stat a, edit a/b", "a a/b", []int{0, 1}},
		{"edit d/b, walk d", "d d/b", []int{1, 0}},
	} {
		var conflicts []workspace.Conflict
		for p := range strings.FieldsSeq(c.conflicts) {
			conflicts = append(conflicts, workspace.Conflict{Path: workspace.Path(p), Via: workspace.Path(p)})
		}
		for task, err := range script(t, "a", c.task).Tasks(0) {
			if got := spoiled(task.Steps, conflicts); err != nil || !slices.Equal(got, c.want) {
				t.Errorf("%q, over %s: got %v, %v, want %v", c.task, c.conflicts, got, err, c.want)
			}
		}
	}
}
