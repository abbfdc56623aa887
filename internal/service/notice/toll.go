package notice

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A culprit is a path, or a program that crawled the directory there.
type culprit struct {
	path    workspace.Path
	crawler string
}

// A toll is what one culprit has cost.
type toll struct {
	aborts       int
	lost, waited time.Duration
	why          workspace.Dependency
	// These are the last to have made a commit wait.
	holder, holderTxn string
}

// tolls covers the last 30 to 60 minutes.
type tolls struct {
	now, before   map[culprit]*toll
	began, turned time.Time
	counted       *lru.Cache[workspace.TxnID, struct{}] // a doomed transaction may be checked many times
}

func (t *tolls) age(now time.Time) {
	const turn, remembered = 30 * time.Minute, 1 << 16
	switch since := now.Sub(t.turned); {
	case since > 2*turn:
		t.now, t.before, t.began, t.turned = map[culprit]*toll{}, nil, now, now
		t.counted, _ = lru.New[workspace.TxnID, struct{}](remembered) // it fails only for a size below one
	case since > turn:
		t.now, t.before, t.began, t.turned = map[culprit]*toll{}, t.now, t.turned, now
	}
}

func (t *tolls) of(p culprit) *toll {
	const mostPaths = 20_000
	if t.now[p] == nil {
		if len(t.now) >= mostPaths {
			for _, cheap := range costliest(t.now)[mostPaths/2:] {
				delete(t.now, cheap)
			}
		}
		t.now[p] = new(toll)
	}
	return t.now[p]
}

func costliest(tolls map[culprit]*toll) []culprit {
	return slices.SortedFunc(maps.Keys(tolls), func(p, q culprit) int {
		return cmp.Or(cmp.Compare(tolls[q].lost+tolls[q].waited, tolls[p].lost+tolls[p].waited), cmp.Compare(p.path, q.path), cmp.Compare(p.crawler, q.crawler))
	})
}

// loss shares a transaction's time among the paths and the crawls that doomed it, and advises on those that will again.
func (h *Hub) loss(l *peerpb.Loss) []*api.Conflict {
	conflicts := api.ToConflicts(l.GetConflicts())
	blamed := map[culprit]workspace.Dependency{}
	for i, c := range conflicts {
		if crawl := l.GetCrawls()[uint32(i)]; crawl != nil {
			dir := workspace.Path(api.Unescape(crawl.Dir))
			blamed[culprit{dir, crawl.Program}] = c.Why
			conflicts[i].Advice = fmt.Sprintf("only %s needed it, among %d paths under %s; %s", crawl.Program, crawl.Paths, dir, crawlAdvice)
			continue
		}
		blamed[culprit{path: c.Via}] = c.Why
		t := h.Key.topicOf(c.Via, c.Why)
		if c.Why == workspace.Searched {
			t = h.Key.searchTopic(c.Via, c.Search)
		}
		if h.heat.hot(t) && c.Why != workspace.Swapped && c.Why != workspace.Appended {
			conflicts[i].Advice = advice(c.Why, true)
		}
	}
	if counted, _ := h.tolls.counted.ContainsOrAdd(statepb.TxnID(l.GetTxn()), struct{}{}); !counted {
		h.tasks.lost(l.GetAge())
		if h.Doomed != nil {
			h.Doomed(time.Duration(l.OpenMs) * time.Millisecond)
		}
		for p, why := range blamed {
			t := h.tolls.of(p)
			t.aborts, t.why = t.aborts+1, why
			t.lost += time.Duration(l.OpenMs) * time.Millisecond / time.Duration(len(blamed))
		}
	}
	return api.FromConflicts(conflicts)
}

func (h *Hub) hot(now time.Time) *api.HotResponse {
	const shown = 100
	all := map[culprit]*toll{}
	for _, period := range []map[culprit]*toll{h.tolls.before, h.tolls.now} {
		for p, t := range period {
			sum := cmp.Or(all[p], new(toll))
			all[p] = &toll{
				sum.aborts + t.aborts, sum.lost + t.lost, sum.waited + t.waited,
				cmp.Or(t.why, sum.why), cmp.Or(t.holder, sum.holder), cmp.Or(t.holderTxn, sum.holderTxn),
			}
		}
	}
	response := &api.HotResponse{WindowMs: uint64(now.Sub(h.tolls.began).Milliseconds())}
	for _, p := range costliest(all)[:min(len(all), shown)] {
		t := all[p]
		touched := h.Key.topicOf(p.path, t.why)
		todo := advice(t.why, h.heat.hot(touched))
		if p.crawler != "" {
			touched, todo = h.Key.topic(allBelow, p.path), "it reads very many paths, and relies on them all; "+crawlAdvice
		}
		response.Paths = append(response.Paths, &api.HotPath{
			Path: api.Escape(p.path), Crawler: p.crawler, Aborts: uint64(t.aborts), LostMs: uint64(t.lost.Milliseconds()), WaitedMs: uint64(t.waited.Milliseconds()),
			Changes: uint32(h.heat.count(touched)), Why: string(t.why), Advice: todo,
			Holder: t.holder, HolderTxn: t.holderTxn,
		})
	}
	return response
}

func (k Key) topicOf(p workspace.Path, why workspace.Dependency) topic {
	switch why {
	case workspace.Listed:
		return k.topic(children, p)
	case workspace.Walked:
		return k.topic(namesBelow, p)
	case workspace.TookTree:
		return k.topic(allBelow, p)
	}
	return k.topic(entry, p)
}

const crawlAdvice = `run it in a smaller directory, or search with "mews grep", which relies only on what it finds`

func advice(why workspace.Dependency, hot bool) string {
	switch {
	case why == "":
		return "writers wait here for a long task that has read it; let that task read it later, or peek"
	case why == workspace.Swapped:
		return "agents race for the same text; peek just before the swap, and commit a claim by itself"
	case why == workspace.Searched:
		return "what agents search for here keeps changing; use a narrower pattern or directory, and leave out line numbers"
	case why == workspace.Walked:
		return "a walk minds every name below, and cannot be reserved where those change often; walk a smaller directory, or list only those needed"
	case why == workspace.TookTree:
		return "moving or removing a directory minds every change below; do it in a short transaction of its own"
	case why == workspace.Listed && hot:
		return "its names change too often to reserve; stat the names that matter instead of listing it"
	case hot:
		return "it changes too often to reserve; peek at it, change it with append or swap, or follow and read it last"
	}
	return "follow, so that it is read fresh; a task that keeps losing to it reserves it"
}
