package notice

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/workspace"
)

// A search has a topic of its own, which stands for its result. Paths cannot say whether a commit changes that, so the
// hub hands the searches that are held above its paths to the coordinator. That tries them on what it is about to write, and
// asks again about those whose results it would change. This is work for every writer, so only a firm holder may ask for it.

const (
	// A holder can hold this many searches, and a commit is asked to try this many: those of the oldest tasks.
	mostSearches = 256
	// Of those, this many may be one identity's that is not trusted, unless the commit is its own.
	mostSearchesOfAnother = 32
)

func (k Key) searchTopic(p workspace.Path, words string) topic {
	return k.topic(result, p+"\x00"+workspace.Path(words))
}

func searchWeight(s *peerpb.HeldSearch) int { return 4 + s.SizeVT()/32 }

// searchesIn returns the searches among reads that the client may reserve.
func (v view) searchesIn(reads []*api.Observation) (searches []*peerpb.HeldSearch) {
	for _, o := range reads {
		if o.GetHow() != api.Observation_SEARCH || o.Query == nil || o.Query.SizeVT() > 2*workspace.MaxPatternBytes || len(searches) == mostSearches {
			continue
		}
		if p, err := api.ParsePath(o.GetPath()); err == nil && v.mayRead(p) {
			searches = append(searches, &peerpb.HeldSearch{Topic: v.key.searchTopic(p, o.Query.Words()), Path: []byte(p), Query: o.Query})
		}
	}
	return searches
}

// reserveSearches is [audience.reserve] for searches.
func (a *audience) reserveSearches(l *listener, searches []*peerpb.HeldSearch) bool {
	for _, s := range searches {
		if l.age == 0 || l.barred || l.tentative || l.searches[s.Topic] != nil {
			continue
		}
		if len(l.searches) == mostSearches || !a.addHold(l, s.Topic, searchWeight(s)) {
			return false
		}
		if l.searches == nil {
			l.searches = map[topic]*peerpb.HeldSearch{}
		}
		// A deep copy, since a decoded request may share one buffer, which this must not keep alive.
		l.searches[s.Topic] = new(peerpb.HeldSearch)
		encoded, _ := proto.Marshal(s) // if a pattern is not text, the search is left empty, and holds nobody up
		_ = l.searches[s.Topic].UnmarshalVT(encoded)
	}
	return true
}

// A heldSearch is one holder's.
type heldSearch struct {
	*peerpb.HeldSearch
	holder *holder
}

func olderSearch(a, b heldSearch) int { return cmp.Compare(a.holder.age, b.holder.age) }

func (r *reservations) addSearch(h *holder, s *peerpb.HeldSearch) {
	p, held := workspace.Path(s.Path), heldSearch{s, h}
	i, _ := slices.BinarySearchFunc(r.searches[p], held, olderSearch)
	r.searches[p], h.searched = slices.Insert(r.searches[p], i, held), append(h.searched, p)
}

func (r *reservations) releaseSearches(h *holder) {
	slices.Sort(h.searched)
	for _, p := range slices.Compact(h.searched) {
		if r.searches[p] = slices.DeleteFunc(r.searches[p], func(s heldSearch) bool { return s.holder == h }); len(r.searches[p]) == 0 {
			delete(r.searches, p)
		}
	}
}

// searchesAt returns the searches of these paths for which w would have to wait, if it changed their results.
func (h *Hub) searchesAt(paths []workspace.Path, w writer, now time.Time) (offered []*peerpb.HeldSearch) {
	const mostLookedAt = 16 * mostSearches
	var found []heldSearch
	for _, p := range paths {
		all := h.reservations.searches[p]
		found = append(found, all[:min(len(all), mostLookedAt-len(found))]...)
	}
	slices.SortStableFunc(found, olderSearch)
	seen, ofAnother := map[topic]bool{}, map[*quota]int{}
	for _, s := range found {
		limited := s.holder.limitedAgainst(w)
		if seen[s.Topic] || len(offered) == mostSearches || !h.holdsAgainst(s.holder, s.Topic, w, now) ||
			limited && (s.holder.unproven || ofAnother[s.holder.quota] == mostSearchesOfAnother) {
			continue
		}
		seen[s.Topic] = true
		ofAnother[s.holder.quota]++
		offered = append(offered, &peerpb.HeldSearch{Topic: s.Topic, Path: s.Path, Query: s.Query, Limited: limited})
	}
	return offered
}
