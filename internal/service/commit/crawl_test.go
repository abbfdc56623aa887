package commit

import (
	"testing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Others are shown what a client says of a crawl, so it must be no way to pass them text, or to blame their directories.
func TestACrawlIsBlamedOnlyIfItIsFitToShow(t *testing.T) {
	for name, c := range map[string]struct {
		crawl  *api.Crawl
		number uint32
		blamed bool
	}{
		"plain":               {&api.Crawl{Program: "rg", Dir: "mine"}, 1, true},
		"with arguments":      {&api.Crawl{Program: "rg s3cret", Dir: "mine"}, 1, false},
		"another's directory": {&api.Crawl{Program: "rg", Dir: "theirs"}, 1, false},
		"out of range":        {&api.Crawl{Program: "rg", Dir: "mine"}, 2, false},
		"null":                {nil, 1, false},
	} {
		txn, err := ParseCheck(t.Context(), &api.CheckRequest{
			Snapshot: 1, Txn: workspace.NewTxnID(1).String(), Reads: []*api.Observation{{Path: "mine/a", Crawl: c.number}}, Crawls: []*api.Crawl{c.crawl},
		})
		if err != nil {
			t.Fatal(err)
		}
		if got := txn.blameCrawls([]workspace.Conflict{{Path: "mine/a", Via: "mine/a", Why: workspace.Read}}); (got[0] != nil) != c.blamed {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
