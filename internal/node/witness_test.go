package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestTheWitnessIsOnlyWhereNobodyElseCanWrite(t *testing.T) {
	log := slog.New(slog.DiscardHandler)
	plant := func(dir string, mode os.FileMode) string {
		if err := os.Mkdir(dir, 0o700); err != nil || os.Chmod(dir, mode) != nil || os.WriteFile(filepath.Join(dir, "count"), nil, 0o600) != nil {
			t.Fatal("making a directory: ", err)
		}
		return dir
	}
	counts := func(dir string) int { entries, _ := os.ReadDir(dir); return len(entries) }
	me := os.Getuid()

	if dir := filepath.Join(t.TempDir(), "new"); witnessIn(dir, me, log, "").FS == nil {
		t.Error("a new directory is not used")
	}
	if dir := plant(filepath.Join(t.TempDir(), "mine"), 0o700); witnessIn(dir, me, log, "").FS == nil || counts(dir) != 1 {
		t.Error("the node's own directory is not used as it is")
	}
	if dir := plant(filepath.Join(t.TempDir(), "theirs"), 0o700); witnessIn(dir, me+1, log, "").FS != nil {
		t.Error("another user's directory is used")
	}
	if dir := plant(filepath.Join(t.TempDir(), "open"), 0o777); witnessIn(dir, me, log, "").FS != nil || counts(dir) != 0 {
		t.Error("a directory that all can write is used, or its counts are left to be trusted later")
	}
	link := filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(plant(filepath.Join(t.TempDir(), "target"), 0o700), link); err != nil {
		t.Fatal(err)
	}
	if witnessIn(link, me, log, "").FS != nil {
		t.Error("a link is followed")
	}
}
