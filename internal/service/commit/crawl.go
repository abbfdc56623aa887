package commit

import (
	"regexp"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

var programName = regexp.MustCompile(`^[\w.+-]{1,32}$`)

// blameCrawls finds the conflicts that only a crawl brought about, and returns each one's crawl by its index.
// A path that the transaction also relied on in another way would have doomed it anyway.
func (t *Txn) blameCrawls(conflicts []workspace.Conflict) map[uint32]*api.Crawl {
	if len(t.crawls) == 0 {
		return nil
	}
	type read struct {
		path workspace.Path
		why  workspace.Dependency
	}
	readOf := func(c workspace.Conflict) read {
		if c.Why == workspace.Absent {
			return read{c.Via, workspace.Read}
		}
		return read{c.Via, c.Why}
	}
	crawls := map[read]*api.Crawl{}
	for _, c := range conflicts {
		crawls[readOf(c)] = nil
	}
	for _, d := range t.reads {
		if _, broken := crawls[read{d.path, d.why}]; broken {
			crawls[read{d.path, d.why}] = t.crawlOf(d)
		}
	}
	needed := map[workspace.Path]bool{}
	for _, c := range conflicts {
		needed[c.Path] = needed[c.Path] || crawls[readOf(c)] == nil
	}
	blamed := map[uint32]*api.Crawl{}
	for i, c := range conflicts {
		if !needed[c.Path] {
			blamed[uint32(i)] = crawls[readOf(c)]
		}
	}
	return blamed
}

// crawlOf is nil unless what the client says is fit to show to others: a bare name, and a directory that holds the path.
func (t *Txn) crawlOf(d *dependency) *api.Crawl {
	if d.crawl == 0 || int(d.crawl) > len(t.crawls) {
		return nil
	}
	crawl := t.crawls[d.crawl-1]
	if dir, err := api.ParsePath(crawl.GetDir()); err == nil && dir.Contains(d.path) && programName.MatchString(crawl.GetProgram()) {
		return &api.Crawl{Program: crawl.Program, Dir: api.Escape(dir), Paths: crawl.Paths}
	}
	return nil
}
