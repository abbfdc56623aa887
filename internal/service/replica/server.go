// Package replica serves requests from the replicas on this node. It joins the
// deterministic shard to what the shard cannot know: whether it is up to date
// (read.go), and what became of the intents that it holds (settle.go).
package replica

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/service/account"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/service/notice"
	"github.com/kestrel-works/mews/internal/service/oracle"
	"github.com/kestrel-works/mews/internal/service/peerpb"
	"github.com/kestrel-works/mews/internal/service/router"
	"github.com/kestrel-works/mews/internal/service/space"
	"github.com/kestrel-works/mews/internal/state/keys"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A machine is a shard, with what this replica has learned about it.
type machine struct {
	*shard.Shard
	space *space.Keeper
	// Every commit stamped at or below safe has its versions, or its intents, here.
	safe  oracle.Watermark
	gauge gauge
	line  line
	// collected is when it last had no expired versions to drop, or when that was first tried.
	collected  atomic.Pointer[time.Time]
	recordScan recordScan
}

// Loader opens shards for replication.Config.
func Loader(db *pebble.DB, heads *shard.Heads, space *space.Keeper) func(keys.ShardID, keys.Span) (replication.Machine, error) {
	return func(id keys.ShardID, span keys.Span) (replication.Machine, error) {
		s, err := shard.Load(db, heads, id, span)
		s.LongestKept = func() float64 { return space.Window().Seconds() }
		return &machine{Shard: s, space: space}, err
	}
}

// Apply charges for a command on every replica, so each node knows who has taken its own disk, through whichever gateway.
func (m *machine) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	result, err := m.Shard.Apply(batch, index, command)
	if applied, _ := result.(shard.Applied); applied.Cost.Payer != "" {
		m.space.Charge(applied.Cost.Payer, applied.Cost.Stored, applied.Cost.Kept)
		m.space.ChargeDeletion(applied.Cost.Payer, applied.Cost.Deleting)
		m.space.ChargeRecord(applied.Cost.Payer, applied.Cost.Recorded)
	}
	return result, err
}

// A replica is a group, and the machine that it had when a request arrived.
type replica struct {
	group *replication.Group
	*machine
}

func replicaOf(g *replication.Group) (replica, bool) {
	m, ok := g.Machine().(*machine)
	return replica{g, m}, ok
}

// A Server implements peerpb.ShardsServer.
type Server struct {
	// CPU paces and measures what is done here for clients, and Limited names those that it slows.
	CPU     *admission.CPU
	Limited account.Recorder
	// Revoked is given the revocations that another node passes on.
	Revoked func(*statepb.Revocations)

	host      *replication.Host
	router    *router.Router
	space     *space.Keeper
	clock     *oracle.Clock
	oracle    *oracle.Oracle
	settler   *settler
	assembler *assembler
	hub       *notice.Hub
	log       *slog.Logger
	// duty is the calls to the oracle and the hub.
	duty gauge

	// Long searches, and long runs of swaps, take turns on some of the cores and leave the rest to everything else.
	searching, swapping turns
	// largeResults is for searches of files with megabytes of matches.
	largeResults admission.Turns
	// largeChronicles is for pages of history that are not small, which every gateway may ask for at once.
	largeChronicles admission.Turns
	// matcherBytes is the weight of the compiled queries that validations are keeping.
	matcherBytes atomic.Int64
	// Each fold holds a part of a file in memory.
	folds   turns
	folding sync.Map // the backlog of each key that is being folded
	// foldsDue counts the files that have a turn at folding, or are waiting for one.
	foldsDue atomic.Int32

	// open is held for reading by each call, so that Close can wait for them all.
	open   sync.RWMutex
	closed atomic.Bool
	reads  atomic.Int32
	// backlogged says that the store's compactions are behind.
	backlogged atomic.Bool
	ready      atomic.Bool
}

// maxReads bounds what all the other nodes together can pile up on this one.
const maxReads = 4096

// NewServer returns a server whose background work ends with ctx.
func NewServer(ctx context.Context, host *replication.Host, r *router.Router, space *space.Keeper, clock *oracle.Clock, wall func() time.Time) *Server {
	s := &Server{host: host, router: r, space: space, clock: clock, settler: newSettler(ctx, r), assembler: newAssembler(r), hub: notice.NewHub(), log: host.Log}
	s.searching, s.swapping = make(turns, (3*runtime.GOMAXPROCS(0)+1)/4), make(turns, (runtime.GOMAXPROCS(0)+3)/4)
	s.folds = make(turns, foldsAtOnce)
	s.largeResults, s.largeChronicles = admission.NewTurns(4), admission.NewTurns(4)
	s.oracle = oracle.New(ctx, ceiling{s}, wall)
	return s
}

// Hub is this node's hub.
func (s *Server) Hub() *notice.Hub { return s.hub }

// Close waits for the calls in progress, and refuses all later ones.
// It polls, because a call may sleep, and virtual time stands still while anyone waits for a mutex.
func (s *Server) Close() {
	for s.closed.Store(true); !s.open.TryLock(); {
		time.Sleep(time.Millisecond)
	}
}

// enter takes the lock for reading, unless the server is being closed.
func (s *Server) enter() bool { return !s.closed.Load() && s.open.TryRLock() }

// Call implements peerpb.ShardsServer.
func (s *Server) Call(ctx context.Context, request *peerpb.Request) (*peerpb.Response, error) {
	if cluster, _ := s.router.Directory.History(); request.Cluster != cluster || !s.enter() {
		return nil, workspace.Errorf(workspace.Unavailable, "the node is stopping, or belongs to another cluster")
	}
	defer s.open.RUnlock()
	if request.GetRoom() {
		return &peerpb.Response{Room: s.space.Room()}, nil
	} else if all := request.GetRevoked(); all != nil {
		s.Revoked(all)
		return &peerpb.Response{}, nil
	}
	if request.Account != "" && account.Of(ctx) == "" { // it came through another node
		ctx = account.With(ctx, request.Account, s.Limited)
		s.CPU.Note(request.Account)
	}
	if request.Sheddable() {
		defer s.reads.Add(-1)
		if s.reads.Add(1) > maxReads {
			return nil, &workspace.Error{Kind: workspace.Overloaded, Message: "the node has too many reads waiting", RetryAfter: 100 * time.Millisecond}
		}
	}
	span := request.Span.Keys()
	r, err := s.owner(span)
	var response *peerpb.Response
	if err == nil {
		if response, err = s.serve(ctx, r, span, request); r.group.NoteDamage(err) {
			return nil, workspace.Errorf(workspace.Corrupt, "a disk is damaged where it has this (%v); see mews status", err)
		}
	}
	if errors.Is(err, replication.ErrElsewhere) || errors.Is(err, shard.ErrNotOwned) {
		return &peerpb.Response{Redirect: s.redirect(span)}, nil
	}
	return response, err
}

func (s *Server) owner(span keys.Span) (replica, error) {
	if groups := s.host.Overlapping(span); len(groups) == 1 {
		if r, ok := replicaOf(groups[0]); ok && r.View().Span.Covers(span) {
			return r, nil
		}
	}
	return replica{}, shard.ErrNotOwned
}

func (s *Server) redirect(span keys.Span) *peerpb.Redirect {
	redirect := new(peerpb.Redirect)
	for _, g := range s.host.Overlapping(span) {
		redirect.Shards = append(redirect.Shards, g.Descriptor())
		if g.Span().Contains(span.Start) {
			redirect.Leader = g.Leader()
		}
	}
	return redirect
}

func (s *Server) serve(ctx context.Context, r replica, span keys.Span, request *peerpb.Request) (*peerpb.Response, error) {
	switch op := request.Op.(type) {
	case *peerpb.Request_Get:
		return s.get(ctx, r, span, op.Get)
	case *peerpb.Request_Scan:
		return s.scan(ctx, r, span, op.Scan)
	case *peerpb.Request_Validate:
		return s.validate(ctx, r, span, op.Validate)
	case *peerpb.Request_GetChunk:
		return s.getChunk(ctx, r, span, op.GetChunk)
	case *peerpb.Request_Census:
		return s.census(ctx, r, span, op.Census)
	case *peerpb.Request_Search:
		return s.search(ctx, r, span, op.Search, request.Small)
	case *peerpb.Request_Chronicle:
		return s.chronicle(ctx, r, span, op.Chronicle, request.Small)
	case *peerpb.Request_Recall:
		return s.recall(ctx, r, span, op.Recall, request.Small)
	case *peerpb.Request_MapSince:
		if len(r.group.Awaits()) > 0 { // it may be waiting for a node that a newer map says is lost
			return nil, replication.ErrElsewhere
		}
		if m := r.View().Map; m != nil {
			return &peerpb.Response{Map: m.Since(op.MapSince)}, nil
		}
	case *peerpb.Request_RevokedSince:
		return revokedSince(ctx, r, op.RevokedSince)
	case *peerpb.Request_Command:
		result, err := s.command(ctx, r, op.Command)
		return &peerpb.Response{Result: result}, err
	case *peerpb.Request_RoomForOutcome:
		record := new(statepb.Outcome)
		_, _ = statepb.Load(s.host.DB, keys.Record(span.Start), record) // it is only a hint
		return &peerpb.Response{Result: &statepb.Result{Outcome: &statepb.Outcome{Standings: record.Standings}}}, s.roomForOutcome(ctx, r, int(op.RoomForOutcome), false)
	case *peerpb.Request_RoomToSettle:
		return &peerpb.Response{}, s.roomForOutcome(ctx, r, 0, true)
	case *peerpb.Request_Timestamps:
		return s.timestamps(ctx, r, op.Timestamps)
	case *peerpb.Request_Split:
		return s.split(ctx, r, span.Start)
	case *peerpb.Request_Move:
		return s.move(ctx, r, op.Move.GetNodes())
	case *peerpb.Request_Exchange, *peerpb.Request_Yield, *peerpb.Request_Loss, *peerpb.Request_Hot, *peerpb.Request_Release, *peerpb.Request_Holders:
		if !r.group.Leads() {
			return nil, replication.ErrElsewhere
		}
		s.duty.count.Add(dutyLoad)
		return s.hub.Serve(request), nil
	}
	return nil, errMalformed
}

// revokedSince misses no revocation that was made before it was asked.
func revokedSince(ctx context.Context, r replica, version uint64) (*peerpb.Response, error) {
	if err := r.group.CatchUp(ctx); err != nil {
		return nil, err
	}
	switch revoked := r.View().Revoked; {
	case revoked == nil: // the replica has just been closed
		return nil, replication.ErrElsewhere
	case revoked.Version > version:
		return &peerpb.Response{Revoked: revoked}, nil
	}
	return &peerpb.Response{}, nil
}

// roomForOutcome treats a long message as new content. A short one must pass on a full disk, so that files can be deleted.
func (s *Server) roomForOutcome(ctx context.Context, r replica, messageBytes int, settling bool) error {
	if !r.group.Leads() {
		return replication.ErrElsewhere
	} else if messageBytes > shard.ShortMessageBytes {
		if err := s.space.Admit(r.group.Descriptor(), account.Of(ctx)); err != nil {
			return workspace.Errorf(workspace.NoSpace, "%v. A message of over %d bytes counts as new content, so give a deletion a shorter one", err, shard.ShortMessageBytes)
		}
	}
	return s.space.AdmitRecord(r.group.Descriptor(), account.Of(ctx), settling)
}

var errMalformed = workspace.Errorf(workspace.Invalid, "malformed request")

func (s *Server) command(ctx context.Context, r replica, c *statepb.Command) (*statepb.Result, error) {
	r.gauge.command(c)
	if err := s.yieldIfBulk(ctx, c); err != nil {
		return nil, err
	}
	if r.group.Leads() && shard.AddsContent(c) {
		if err := s.space.Admit(r.group.Descriptor(), c.Payer); err != nil {
			return nil, err
		}
	} else if r.group.Leads() && c.GetPrepare() != nil {
		if err := s.space.AdmitDeletion(r.group.Descriptor(), c.Payer, c.SizeVT()); err != nil {
			return nil, err
		}
	}
	if p := c.GetPrepare(); p.GetAttempt() != nil && r.group.Leads() {
		done, err := s.admitPatches(ctx, r, p)
		defer done()
		if err != nil {
			return nil, err
		}
		return s.prepare(ctx, r, c)
	}
	result, err := r.propose(ctx, c)
	if result.GetBlocked() { // it has only just become the leader
		return nil, replication.ErrElsewhere
	}
	return result, err
}

// bulky reports whether a command is large enough, before compression, to be taken for part of an import.
func bulky(c *statepb.Command) bool {
	size := c.SizeVT() + int(c.GetPutChunk().GetSize())
	for _, w := range c.GetPrepare().GetWrites() {
		if !w.GetVersion().GetChunked() {
			size += int(w.GetVersion().GetSize())
		}
	}
	return size >= 640<<10
}

// yieldIfBulk holds large writes back while compactions catch up. Otherwise an
// import would deepen the store until every read was slow, and every write stalled.
func (s *Server) yieldIfBulk(ctx context.Context, c *statepb.Command) error {
	for s.backlogged.Load() && bulky(c) {
		if err := router.Pause(ctx, 8); err != nil {
			return err
		}
	}
	return nil
}

func (r replica) propose(ctx context.Context, c *statepb.Command) (*statepb.Result, error) {
	// An entry that could not be sent to the followers would stop the shard for good.
	const largest = workspace.MaxRequestBytes / 2
	if c.SizeVT() > largest {
		return nil, workspace.Errorf(workspace.TooLarge, "one shard's part of the write is over the limit of %d MiB; split the commit", largest>>20)
	}
	answer, err := r.group.Propose(ctx, c)
	if err != nil {
		return nil, err
	}
	applied := answer.(shard.Applied)
	return applied.Result, applied.Refusal
}
