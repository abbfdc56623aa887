package journal

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestAJournalOfAnUnknownFormatIsRefused(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "future.txn"))
	if err != nil {
		t.Fatal(err)
	}
	j := newJournal(file)
	if err := errors.Join(j.write([]byte("mews transaction 9\nsnapshot"), false), j.Close()); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Open(file.Name()); !errors.Is(err, workspace.Invalid) || !strings.Contains(err.Error(), `format "mews transaction 9"`) {
		t.Errorf("opening it: %v", err)
	}
}
