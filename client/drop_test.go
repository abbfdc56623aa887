package client_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestADropKeepsAnEditThatIsInNoConflictBesideTwoRenames(t *testing.T) {
	t.Parallel()
	_, c := start(t)
	plant(t, c, "d/a=1", "d/b=1", "d/c=1")
	tx := begin(t, c)
	check(t, errors.Join(tx.Rename("d", "r"), tx.Rename("r/c", "r/x"), tx.WriteFile("r/b", []byte("mine"), 0o644)))
	land(t, c, "d/a", "2")
	tx, _, err := tx.Retry()
	check(t, err)
	refused := tx.Drop("d/a")
	var breach error
	if refused == nil && !slices.ContainsFunc(tx.Changes(), func(c client.Change) bool { return c.Path.Name() == "b" }) {
		breach = errors.New("the edit of b is gone")
	}
	knownbug.Expect(t, "a-drop-beside-two-renames-takes-another-edit-along", breach, "is gone")
}
