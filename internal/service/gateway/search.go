package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/workspace"
)

// Search implements api.MewsServer.
func (g *Gateway) Search(ctx context.Context, r *api.SearchRequest) (*api.SearchResponse, error) {
	if err := g.checkCluster(r.Cluster, workspace.Expired); err != nil {
		return nil, err
	}
	p, at, err := g.locate(ctx, r.Path, r.Snapshot)
	if err == nil {
		_, err = r.Query.Compile()
	}
	if err != nil {
		return nil, err
	}
	response, span := new(api.SearchResponse), keys.Subtree(p)
	if r.Query.Shallow(p) {
		span = keys.Children(p)
	}
	if len(r.After) > 0 {
		if span, err = resume(span, r.After, p); err != nil {
			return nil, err
		}
	} else if own, err := g.lookUp(ctx, p, at, api.ListRequest_NAMES); err != nil {
		return nil, err
	} else if response.Kind = own.Entry.GetKind(); response.Kind != api.Kind_DIR {
		if response.Kind != api.Kind_FILE || r.Query.Pattern == "" { // a glob finds only what is under its path
			return response, nil
		}
		span = keys.Entry(p).Only()
	}
	return response, g.searchPage(ctx, span, &peerpb.Search{At: r.Snapshot, Query: r.Query}, response)
}

// A probe is a search of one shard, on its way.
type probe struct {
	span     keys.Span
	done     chan struct{}
	response *peerpb.Response
	err      error
}

// searchPage has many shards search at once, and takes their answers in order.
func (g *Gateway) searchPage(ctx context.Context, rest keys.Span, search *peerpb.Search, page *api.SearchResponse) error {
	const atOnce, pageBytes, longest = 32, 2 << 20, 3 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var probes []*probe
	for size, began := 0, time.Now(); !rest.Empty() || len(probes) > 0; {
		for !rest.Empty() && len(probes) < atOnce {
			first, err := g.Router.First(ctx, rest)
			if err != nil {
				return err
			}
			probes, rest.Start = append(probes, g.probe(ctx, first, search, len(probes) > 0)), first.End
		}
		next := probes[0]
		<-next.done
		for _, m := range next.response.GetMatches() {
			if m.PassedOver != "" { // kept apart, so that no caller takes it for a match
				page.PassedOver = append(page.PassedOver, m)
			} else {
				page.Matches = append(page.Matches, m)
			}
		}
		size += next.response.SizeVT()
		left := keys.Span{Start: keys.Key(next.response.GetNext()), End: next.span.End}
		switch {
		case errors.Is(next.err, router.ErrSplit):
			rest.Start, probes = next.span.Start, nil
			continue
		case next.err != nil:
			return next.err
		case left.Start == "":
			left.Start, probes = left.End, probes[1:]
		default:
			probes[0] = g.probe(ctx, left, search, false)
		}
		if (size >= pageBytes || time.Since(began) > longest) && left.Start < rest.End {
			page.Next = []byte(left.Start)
			break
		}
	}
	return nil
}

// probe asks again and again without waiting for its turn, or the shards would take their later pages one at a time.
// One that runs ahead of its turn keeps only what the caller has room for, and leaves the rest to be searched again.
func (g *Gateway) probe(ctx context.Context, span keys.Span, search *peerpb.Search, ahead bool) *probe {
	const enoughBytes, longest = 1 << 20, 2 * time.Second
	p := &probe{span: span, done: make(chan struct{}), response: new(peerpb.Response)}
	go func() {
		defer close(p.done)
		for size, began := 0, time.Now(); ; {
			part, err := g.Router.Send(ctx, span, &peerpb.Request{Small: ahead, Op: &peerpb.Request_Search{Search: search}})
			if err != nil {
				if span == p.span { // or else the next probe will meet it
					p.err = err
				}
				return
			}
			if ahead && admission.HoldOf(ctx).Take(2*part.SizeVT()) != nil {
				p.response.Next = []byte(span.Start)
				return
			}
			p.response.Matches, p.response.Next = append(p.response.Matches, part.Matches...), part.Next
			stuck := len(part.Matches) == 0 && keys.Key(part.Next) == span.Start // at a file with too many matches to search ahead
			span.Start, size = keys.Key(part.Next), size+part.SizeVT()
			if span.Start == "" || stuck || size >= enoughBytes || time.Since(began) > longest {
				return
			}
		}
	}()
	return p
}

// resume is the part of span from where an earlier page ended.
func resume(span keys.Span, after []byte, p workspace.Path) (keys.Span, error) {
	start := keys.Key(after)
	if !span.Contains(start) || !start.IsBoundary() {
		return span, workspace.Errorf(workspace.Invalid, "after must be the next of the previous page").At(p)
	}
	return keys.Span{Start: start, End: span.End}, nil
}
