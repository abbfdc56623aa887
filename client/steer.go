package client

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// Any node answers a read, but one that has no replica of it must ask another. So nodes say where
// the replicas are, and the client goes straight to the nearest, if it was given that address.
// A hint that has gone stale costs one such detour, which brings a new one.
type hints struct {
	mu sync.RWMutex
	// byDir has, for a directory and all under it that has no hint of its own, indexes of nodes.
	byDir map[workspace.Path][]int
}

// chunkDir is where hints have a chunk: in a directory for each bit of its hash.
func chunkDir(hash []byte) workspace.Path {
	dir := make([]byte, 0, 2*api.HintBits)
	for i := range min(api.HintBits, 8*len(hash)) {
		dir = append(dir, '/', '0'+hash[i/8]>>(7-i%8)&1)
	}
	return workspace.Path(dir[min(1, len(dir)):])
}

const (
	mostHints = 1 << 16
	// A replica that is passed over is still measured now and then, or one slow handshake would make it look distant for good.
	remeasureOneIn = 256
	// After this long a steered read is asked again in the usual way.
	steeredPatience = 250 * time.Millisecond
)

// steer returns the index of the best node for what is in dir, or false.
func (c *Client) steer(h *hints, dir workspace.Path) (int, bool) {
	h.mu.RLock()
	replicas, known := h.byDir[dir]
	for !known && dir != workspace.Root {
		dir = dir.Parent()
		replicas, known = h.byDir[dir]
	}
	h.mu.RUnlock()

	// The leader comes first, and is passed over only for a replica that is clearly nearer.
	const clearly = 500 * time.Microsecond
	best, distance := 0, time.Duration(0)
	for _, at := range replicas {
		if l := c.nodes[at].line.Load(); l != nil {
			if d := time.Duration(l.distance.Load()); (distance == 0 || d+max(clearly, d/2) < distance) && c.trusts(c.nodes[at]) {
				best, distance = at, d
			}
		}
	}
	if i := rand.N(remeasureOneIn); i < len(replicas) && replicas[i] != best {
		c.nodes[replicas[i]].line.Load().ping()
	}
	return best, distance > 0
}

// heed takes in a hint that came with an answer about what is in dir.
func (c *Client) heed(h *hints, dir workspace.Path, hint *api.Hint) {
	if hint == nil || len(c.nodes) == 1 {
		return
	}
	var replicas []int
	for _, addr := range hint.Addrs {
		if at, given := c.byAddr[addr]; given {
			replicas = append(replicas, at)
			c.lineTo(c.nodes[at])
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byDir == nil || len(h.byDir) >= mostHints {
		h.byDir = map[workspace.Path][]int{}
	}
	for ; dir != workspace.Root && strings.Count(string(dir), "/") >= int(hint.Depth); dir = dir.Parent() {
		delete(h.byDir, dir)
	}
	h.byDir[dir] = replicas
}

// nodeFor is the best node to take a chunk to, or to ask for it.
func (c *Client) nodeFor(hash []byte) int {
	if at, ok := c.steer(&c.chunks, chunkDir(hash)); ok {
		return at
	}
	return c.anyNode()
}

// inquire is a call for what is in dir. It leaves the transaction's home where it is, unless that has to answer.
func (t *Txn) inquire(dir workspace.Path, do request) error {
	if at, ok := t.client.steer(&t.client.paths, dir); ok {
		n := t.client.nodes[at]
		switch _, err := t.client.try(t.ctx, n, pace{patience: steeredPatience}, time.Now(), do); {
		case err == nil:
			return nil
		case err.Kind == workspace.Overloaded:
			t.client.refusals.Add(1)
			_ = sleep(t.ctx, t.client.pauseAfter(1, err, t.client.timeout)) // call will notice
		case err.Kind == workspace.Unavailable && t.ctx.Err() == nil:
			n.suspect.Store(true)
		}
	}
	return t.call(quick, do)
}

// witness keeps the newest proof that a snapshot has been issued. Shown to a node, it spares that from asking the oracle.
func (c *Client) witness(issued *api.Issued) {
	for old := c.issued.Load(); issued.GetSnapshot() > old.GetSnapshot() && !c.issued.CompareAndSwap(old, issued); {
		old = c.issued.Load()
	}
}

func (c *Client) read(ctx context.Context, n *node, req *api.ReadRequest) (*api.ReadResponse, error) {
	l := c.lineTo(n)
	if l == nil || !n.isOf(req.Cluster) {
		resp, err := n.mews.Read(ctx, req)
		n.accepted(req.Cluster, err)
		return resp, err
	}
	q := &api.Question{Snapshot: req.Snapshot, Path: req.Path}
	if req.KindOnly {
		q.Want = api.Question_KIND
	} else if req.StatOnly {
		q.Want = api.Question_ENTRY
	}
	answer, err := l.ask(ctx, q)
	if err != nil {
		return nil, err
	}
	c.heed(&c.paths, decodePath(req.Path).Parent(), answer.Hint)
	resp := new(api.ReadResponse)
	if resp.UnmarshalVT(answer.Response) != nil {
		return nil, errGarbled
	}
	if answer.Packed != nil {
		resp.Content, err = api.UnpackContent(answer.Packed)
	}
	return resp, err
}

func (c *Client) list(ctx context.Context, n *node, req *api.ListRequest) (*api.ListResponse, error) {
	l := c.lineTo(n)
	if l == nil || !n.isOf(req.Cluster) || req.Recursive || req.Detail != api.ListRequest_NAMES || len(req.After) > 0 || req.Limit != 0 {
		page, err := n.mews.List(ctx, req)
		n.accepted(req.Cluster, err)
		return page, err
	}
	answer, err := l.ask(ctx, &api.Question{Snapshot: req.Snapshot, Path: req.Path, Want: api.Question_NAMES})
	if err != nil {
		return nil, err
	}
	c.heed(&c.paths, decodePath(req.Path), answer.Hint)
	page := new(api.ListResponse)
	if page.UnmarshalVTUnsafe(answer.Response) != nil {
		return nil, errGarbled
	}
	return page, nil
}

var errGarbled = workspace.Errorf(workspace.Corrupt, "the node's answer makes no sense")
