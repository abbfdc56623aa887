package main

import (
	"testing"

	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

func TestIgnoredFilesComeBackFromAMoveThatDoesNotLand(t *testing.T) {
	s := startForRuns(t).newShell(t)
	layerCase{{script: "echo rows > d/x.o"}, {script: "mv d e; exit 3", code: 3}}.check(t, s)
	knownbug.Expect(t, "a-move-that-does-not-land-loses-ignored-files", breachIf(s.run(t, "test ! -e d/x.o"), "it is gone"), "is gone")
}
