package guard

import (
	"context"
	"crypto/hmac"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Caller is the bearer of a genuine token. It never changes. On an open cluster, every caller is nil.
type Caller struct {
	authority   *Authority
	grant       *api.Grant
	read, write prefixes
}

// identities takes milliseconds to compile, which every command would otherwise pay at its start.
var identities = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[\pL\pN][\pL\pN@._/+-]{0,63}$`) })

func newCaller(a *Authority, g *api.Grant) (*Caller, error) {
	if !identities().MatchString(g.Identity) {
		return nil, workspace.Errorf(workspace.Invalid, "%.80q cannot be an identity; use 1 to 64 letters, digits and @._/+-", g.Identity)
	}
	c := &Caller{authority: a, grant: g}
	for i, text := range slices.Concat(g.Write, g.Read) {
		p, err := api.ParsePath(text)
		if err != nil {
			return nil, err
		} else if text == "" { // more likely an unset variable than a wish for the root
			return nil, workspace.Errorf(workspace.Invalid, `a token's path cannot be empty; the root is "."`)
		}
		if c.read = append(c.read, p); i < len(g.Write) {
			c.write = append(c.write, p)
		}
	}
	if g.Admin {
		c.read, c.write = prefixes{workspace.Root}, prefixes{workspace.Root}
	}
	return c, nil
}

type callerKey struct{}

// CallerOf finds who is making the call that ctx is for.
func CallerOf(ctx context.Context) *Caller {
	c, _ := ctx.Value(callerKey{}).(*Caller)
	return c
}

// Identity is who the caller is, or empty.
func (c *Caller) Identity() string {
	if c == nil {
		return ""
	}
	return c.grant.Identity
}

// NewTxnID names a transaction so that any node can tell whose it is, with nothing stored.
// No two have the same birth.
func (c *Caller) NewTxnID(birth workspace.Timestamp) workspace.TxnID {
	id := workspace.NewTxnID(birth)
	if c != nil {
		copy(id[8:], c.authority.prove("transaction", c.Identity(), id[:8]))
	}
	return id
}

func (c *Caller) owns(txn string) error {
	id, err := workspace.ParseTxnID(txn)
	if own := c.NewTxnID(id.Birth()); err == nil && !hmac.Equal(id[:], own[:]) {
		return workspace.Errorf(workspace.Denied, "transaction %s was not begun by %s, whose token this is", id, c.Identity())
	}
	return err
}

// MayRead reports whether the caller may read p, and all that is under it.
func (c *Caller) MayRead(p workspace.Path) bool { return c == nil || c.read.cover(p) }

// offline reports whether the token was made from a node's directory, and not by asking the cluster.
func (c *Caller) offline() bool { return c.grant.Issued == 0 }

// justMade is how long a token that was made from a node's directory works even if cluster time is past its expiry.
const justMade = 10 * time.Minute

// madeWithin reports whether the token was made from a node's directory, no further than d from now.
func (c *Caller) madeWithin(d time.Duration, now time.Time) bool {
	return c.offline() && c.grant.TtlS != 0 && now.Sub(time.Unix(c.grant.Expires-int64(c.grant.TtlS), 0)).Abs() < d
}

// clusterExpiry is when the token expires in cluster time, which may be far from the time of day.
func (c *Caller) clusterExpiry() time.Time {
	if c.offline() || c.grant.TtlS == 0 {
		return time.Unix(c.grant.Expires, 0).Add(time.Minute)
	}
	return inClusterTime(workspace.Timestamp(c.grant.Issued), time.Duration(c.grant.TtlS)*time.Second)
}

// inClusterTime is the latest that cluster time can be once d has passed. It runs up to a twentieth fast, and a new oracle starts ahead.
func inClusterTime(from workspace.Timestamp, d time.Duration) time.Time {
	return from.Time().Add(d + d/20 + 2*time.Second)
}

// seesAll reports whether there is no file, and so no chunk, that the caller may not read.
func (c *Caller) seesAll() bool { return c.read.cover(workspace.Root) }

func (c *Caller) seal(hash []byte) []byte { return c.authority.prove("chunk", c.Identity(), hash) }

// knows reports whether the caller has read or uploaded a chunk, and did not merely come by its hash.
func (c *Caller) knows(hash, seal []byte) bool { return c.seesAll() || hmac.Equal(seal, c.seal(hash)) }

// sealed makes a copy if it must change anything, since content may be shared with a cache.
func (c *Caller) sealed(content *api.Content) *api.Content {
	if len(content.GetChunks()) == 0 {
		return content
	}
	sealed := &api.Content{Data: content.Data}
	for _, chunk := range content.Chunks {
		sealed.Chunks = append(sealed.Chunks, &api.Chunk{Hash: chunk.Hash, Size: chunk.Size, Seal: c.seal(chunk.Hash)})
	}
	return sealed
}

// prefixes are paths, each with all that is under it.
type prefixes []workspace.Path

func (ps prefixes) cover(p workspace.Path) bool {
	return slices.ContainsFunc(ps, func(prefix workspace.Path) bool { return prefix.Contains(p) })
}

// reach reports whether p is covered, or is a directory on the way to something that is.
func (ps prefixes) reach(p workspace.Path) bool {
	return ps.cover(p) || slices.ContainsFunc(ps, p.Contains)
}
