package commit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
)

// With their missing parents these are 81,680 entries, and no path is over 4,096 bytes.
func TestACommitMayHaveManyEntriesWithLongPaths(t *testing.T) {
	var changes []*api.Change
	for i := range 40 {
		changes = append(changes, put(fmt.Sprint(i, "/", strings.Repeat("d/", 2040), "f")))
	}
	_, err := connect(t).commit(changes...)
	knownbug.Expect(t, "a-commit-of-many-long-paths-is-refused", err, "64 MiB")
}
