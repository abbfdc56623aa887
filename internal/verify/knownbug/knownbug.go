// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
// Such a test runs in full, and breaks the build once the bug is gone or shows in another way.
package knownbug

import (
	"strings"
	"testing"
)

// Expect passes only if the bug still shows: breach, which is nil once mews does right, must
// mention symptom. The bug is named by its file in journal/bugs, without the extension.
func Expect(t testing.TB, bug string, breach error, symptom string) {
	t.Helper()
	switch {
	case breach == nil:
		t.Errorf("%s no longer shows: make this an ordinary test, and take it out of the README's known issues", bug)
	case !strings.Contains(breach.Error(), symptom):
		t.Errorf("%s should show as %q, but the test failed in another way: %v", bug, symptom, breach)
	default:
		t.Logf("expected failure, see journal/bugs/%s.md: %v", bug, breach)
	}
}
