package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-works/mews/internal/access/mount"
)

func TestOnlyATestedVersionHasItsScansExempted(t *testing.T) {
	dir := t.TempDir()
	command, asked := filepath.Join(dir, "agent"), filepath.Join(dir, "asked")
	every := func(mount.Process) bool { return true }
	h := &Harness{Name: "agent", Tested: []string{"1.2.3"}, Needless: every, Attach: func(*Launch) (Hooks, error) { return nil, nil }}
	h.Scans = func(*Launch, mount.Process) bool { return true }
	for _, c := range []struct {
		prints                string
		strict, exempt, warns bool
	}{
		{prints: "agent 1.2.3", exempt: true},
		{prints: "1.2.3 (Agent)", strict: true},
		{prints: "1.2.30", warns: true},
		{prints: "1.2.3-beta", warns: true},
		{prints: "usage", warns: true},
	} {
		check(t, os.WriteFile(command, fmt.Appendf(nil, "#!/bin/sh\necho >>%s\necho '%s'\n", asked, c.prints), 0o700))
		check(t, os.RemoveAll(asked))
		for range 2 {
			var warning error
			launch := &Launch{Args: []string{command}, Scratch: filepath.Join(dir, "scratch"), Strict: c.strict}
			s, err := h.Open(t.Context(), launch, filepath.Join(dir, "cache"), func(err error) { warning = err })
			check(t, err)
			if p := (mount.Process{}); s.Scans(p) != c.exempt || (s.View(p, func(mount.Process) mount.View { return nil }) != nil) != c.exempt || (warning != nil) != c.warns {
				t.Errorf("%+v: scans are exempt: %v, with the warning %v", c, s.Scans(p), warning)
			}
		}
		if times, _ := os.ReadFile(asked); len(times) != 1 && c.prints != "usage" {
			t.Errorf("%+v: the version was asked for %d times", c, len(times))
		}
	}
}
