package node_test

import (
	"strings"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

func TestOverHTTPAnImportedHistoryIsNotListedAndGoesWithItsDirectory(t *testing.T) {
	t.Parallel()
	c := newCurl(t)
	const history = "/" + workspace.HistoryName
	for _, name := range []string{"mine/repo" + history, "mine/repo/sub" + history, "mine/repo/work", "mine/odd" + history + "/kept"} {
		put(t, c.cluster.Client(), name)
	}
	for _, how := range []object{{}, {"recursive": true}, {"detail": "CONTENT"}, {"detail": "CONTENT", "chunks": true}} {
		page := string(c.post("list", 200, object{"snapshot": c.begin()["snapshot"], "path": "mine/repo"}, how))
		if strings.Contains(page, history) || !strings.Contains(page, "mine/repo/work") {
			t.Errorf("%v lists %.300s", how, page)
		}
	}
	c.says(history, "list", 200, object{"snapshot": c.begin()["snapshot"], "path": "mine/odd"}) // a directory of that name is ordinary

	remove := func(paths ...string) object {
		var changes []object
		for _, p := range paths {
			changes = append(changes, object{"path": p, "remove": object{}})
		}
		return object{"changes": changes}
	}
	c.says("not empty", "commit", 400, c.begin(), remove("mine/odd"))
	c.says("not empty", "commit", 400, c.begin(), remove("mine/repo", "mine/repo/work"))
	c.post("commit", 200, c.begin(), remove("mine/repo", "mine/repo/work", "mine/repo/sub"))
	c.post("cat", 404, object{"snapshot": c.begin()["snapshot"], "path": "mine/repo" + history})
}
