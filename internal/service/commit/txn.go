package commit

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/blake3"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A Txn is a client's request, checked for everything that needs no reading.
type Txn struct {
	id       workspace.TxnID
	snapshot workspace.Timestamp
	message  string
	// author is who the client says that it is, and identity who its token does.
	author, identity string
	digest           []byte
	// age is when its task began, and birth when it did, if that is known.
	age, birth workspace.Timestamp
	// first is the birth of its task's first transaction, or zero if it names none.
	first workspace.Timestamp

	// inConflict says that the client has a conflict from an earlier attempt still open.
	inConflict bool
	crawls     []*api.Crawl
	repairs    bool

	reads    []*dependency
	searches int                   // not counting those of patched files
	queries  map[string]*byContent // by their words
	changes  map[workspace.Path]*change
	sources  map[workspace.Path]bool // of moves
}

// A change is what one path is to become.
type change struct {
	path workspace.Path
	// kind is NONE for a removal, and for a move, whose kind is its source's.
	kind       api.Kind
	content    *api.Content
	patches    *api.Patches
	executable bool
	shared     bool
	replace    bool
	vacated    bool
	from       workspace.Path // not the root, if it is a move
}

func (c *change) removes() bool { return c.kind == api.Kind_NONE && c.from == workspace.Root }

// Parse checks a commit.
func Parse(ctx context.Context, r *api.CommitRequest, identity string) (*Txn, error) {
	id, err := workspace.ParseTxnID(r.Txn)
	if err != nil {
		return nil, err
	}
	if len(r.Message) > workspace.MaxMessageBytes {
		return nil, workspace.Errorf(workspace.TooLarge, "a message of %d bytes is over the limit of %d", len(r.Message), workspace.MaxMessageBytes)
	}
	if len(r.Author) > workspace.MaxAuthorBytes {
		return nil, workspace.Errorf(workspace.TooLarge, "an author of %d bytes is over the limit of %d", len(r.Author), workspace.MaxAuthorBytes)
	}
	if !utf8.ValidString(r.Message) || !utf8.ValidString(r.Author) { // JSON could not carry it to the readers of the log
		return nil, workspace.Errorf(workspace.Invalid, "the message and the author must be UTF-8")
	}
	t, err := parseWork(ctx, workspace.Timestamp(r.Snapshot), r.Reads, r.Changes)
	if err != nil {
		return nil, err
	}
	digest := blake3.Sum256(statepb.Encode(r))
	t.message, t.author, t.identity, t.digest = r.Message, r.Author, identity, digest[:16]
	t.crawls, t.repairs = r.Crawls, r.Repairs
	t.id, t.birth, t.age = id, id.Birth(), cmp.Or(workspace.Timestamp(r.Age), id.Birth())
	return t, t.parseFirst(r.FirstTxn)
}

// ParseCheck checks a check.
func ParseCheck(ctx context.Context, r *api.CheckRequest) (*Txn, error) {
	t, err := parseWork(ctx, workspace.Timestamp(r.Snapshot), r.Reads, r.Changes)
	if err != nil || r.Txn == "" {
		return t, err
	}
	t.id, err = workspace.ParseTxnID(r.Txn)
	t.birth, t.age, t.crawls, t.repairs = t.id.Birth(), workspace.Timestamp(r.Age), r.Crawls, r.Repairs
	return t, cmp.Or(err, t.parseFirst(r.FirstTxn))
}

func (t *Txn) parseFirst(txn string) error {
	if txn == "" {
		return nil
	}
	first, err := workspace.ParseTxnID(txn)
	t.first = first.Birth()
	return err
}

func parseWork(ctx context.Context, snapshot workspace.Timestamp, reads []*api.Observation, changes []*api.Change) (*Txn, error) {
	if len(reads) > workspace.MaxReads {
		return nil, workspace.Errorf(workspace.TooLarge, "%d reads are over the limit of %d in one commit", len(reads), workspace.MaxReads)
	}
	if len(changes) > 2*workspace.MaxChanges { // a move may come with the removal of its source
		return nil, errTooManyChanges
	}
	ctx, done := admission.Pace(ctx)
	defer done()
	t := &Txn{changes: make(map[workspace.Path]*change, len(changes)), sources: map[workspace.Path]bool{}, queries: map[string]*byContent{}}
	t.snapshot, t.reads = snapshot, make([]*dependency, 0, len(reads))
	for _, o := range reads {
		if err := cmp.Or(t.addRead(o, snapshot), ctx.Err()); err != nil {
			return nil, err
		}
	}
	var pathBytes int
	for _, c := range changes {
		if pathBytes += len(c.GetPath()) + len(c.GetMove().GetFrom()); pathBytes > 2*workspace.MaxChangedPathBytes { // a source may come twice
			return nil, errPathsTooLong
		}
		if err := cmp.Or(t.addChange(c), ctx.Err()); err != nil {
			return nil, err
		}
	}
	return t, t.vacateSources()
}

var errTooManyChanges = workspace.Errorf(workspace.TooLarge,
	"the commit is over the limit of %d changed entries, counting all under a directory that is moved or removed; split it (\"mews drop DIR\" takes such a change back)", workspace.MaxChanges)

var errPathsTooLong = workspace.Errorf(workspace.TooLarge,
	"the paths that the commit changes are together over the limit of %d MiB, counting missing parents and all under a directory that is moved or removed; split it (\"mews drop DIR\" takes such a change back)",
	workspace.MaxChangedPathBytes>>20)

// locate parses the path of a read, and the snapshot that it rests on.
func locate(path string, at uint64, snapshot workspace.Timestamp) (workspace.Path, workspace.Timestamp, error) {
	p, err := api.ParsePath(path)
	switch {
	case err != nil:
	case at == 0:
		at = uint64(snapshot)
	case at > uint64(snapshot):
		err = workspace.Errorf(workspace.Invalid, "timestamp %d is later than the transaction's snapshot", at).At(p)
	}
	return p, workspace.Timestamp(at), err
}

func (t *Txn) addRead(o *api.Observation, snapshot workspace.Timestamp) error {
	p, at, err := locate(o.GetPath(), o.GetAt(), snapshot)
	if err != nil {
		return err
	}
	if o.GetHow() == api.Observation_SEARCH {
		return t.addSearch(p, at, o.Query, o.Patches)
	} else if o.GetHow() == api.Observation_CONFLICT {
		t.inConflict = true
		return nil
	} else if o.GetQuery() != nil {
		return workspace.Errorf(workspace.Invalid, "a read that has a query needs how to be SEARCH").At(p)
	}
	why, ok := dependencyOf[o.GetHow()]
	if !ok {
		return workspace.Errorf(workspace.Invalid, "how must be READ, LIST, WALK, SEARCH or CONFLICT").At(p)
	}
	if p != workspace.Root {
		t.reads = append(t.reads, &dependency{path: p, why: why, since: at, crawl: o.GetCrawl()})
	}
	if why != workspace.Read {
		t.reads = append(t.reads, &dependency{path: p, why: why, since: at, crawl: o.GetCrawl(), below: true})
	}
	return nil
}

func (t *Txn) addSearch(p workspace.Path, at workspace.Timestamp, q *api.Query, patches *api.Patches) error {
	if patches == nil {
		t.searches++
	} else if err := patches.Check(); err != nil {
		return err.At(p)
	}
	words := q.Words()
	if t.queries[words] == nil {
		if _, err := q.Compile(); err != nil {
			return err
		}
		t.queries[words] = &byContent{query: q, words: words}
	}
	if max(t.searches, len(t.queries)) > workspace.MaxSearches {
		return workspace.Errorf(workspace.TooLarge, "the commit is over the limit of %d different searches; split the work", workspace.MaxSearches)
	}
	own, below := guard(p, workspace.Searched, at, false), guard(p, workspace.Searched, at, true)
	if below.byContent = t.queries[words]; p != workspace.Root && q.Pattern != "" { // a glob finds only what is under its path
		own.byContent = &byContent{query: q, words: below.words, patches: patches}
		t.reads = append(t.reads, own)
	}
	if patches == nil {
		t.reads = append(t.reads, below)
	}
	return nil
}

var dependencyOf = map[api.Observation_How]workspace.Dependency{
	api.Observation_READ: workspace.Read, api.Observation_LIST: workspace.Listed, api.Observation_WALK: workspace.Walked,
}

func (t *Txn) addChange(asked *api.Change) error {
	p, err := api.ParsePath(asked.GetPath())
	switch {
	case err != nil:
		return err
	case p == workspace.Root:
		return workspace.Errorf(workspace.Invalid, "the root cannot be changed; give each change a path")
	case len(asked.ProtoReflect().GetUnknown()) > 0: // it might be a condition, which must not be ignored
		return workspace.Errorf(workspace.Invalid, "the change has a field that this cluster does not know; use a client of the same version").At(p)
	case t.changes[p] != nil:
		return workspace.Errorf(workspace.Invalid, "it is changed twice; send only the net change").At(p)
	}
	c := &change{path: p, replace: asked.Replace, vacated: asked.Vacated}
	if err := c.parseOp(asked); err != nil {
		return err.At(p)
	}
	t.changes[p] = c
	return nil
}

func (c *change) parseOp(asked *api.Change) *workspace.Error {
	switch op := asked.Op.(type) {
	case *api.Change_Put_:
		c.kind, c.content, c.executable = api.Kind_FILE, op.Put.GetContent(), op.Put.GetExecutable()
		if text := op.Put.GetText(); text != "" && c.content != nil {
			return workspace.Errorf(workspace.Invalid, "give content or text, not both")
		} else if text != "" {
			c.content = &api.Content{Data: []byte(text)}
		}
		return checkContent(c.content)
	case *api.Change_Patches:
		if c.replace {
			return workspace.Errorf(workspace.Invalid, "patches replace nothing; leave replace out")
		}
		c.kind, c.patches = api.Kind_FILE, op.Patches
		return c.patches.Check()
	case *api.Change_Symlink_:
		target := api.Unescape(op.Symlink.GetTarget())
		if target == "" || len(target) > workspace.MaxPathBytes || strings.Contains(target, "\x00") {
			return workspace.Errorf(workspace.Invalid, "a link's target is 1 to %d bytes, none of them NUL", workspace.MaxPathBytes)
		}
		c.kind, c.content = api.Kind_SYMLINK, &api.Content{Data: []byte(target)}
	case *api.Change_Mkdir_:
		c.kind, c.shared = api.Kind_DIR, op.Mkdir.GetShared() && !c.replace
	case *api.Change_Remove_:
	case *api.Change_Move_:
		from, err := api.ParsePath(op.Move.GetFrom())
		if err != nil {
			return workspace.Errorf(workspace.KindOf(err), "moving from %v", err)
		} else if c.from = from; from == workspace.Root {
			return workspace.Errorf(workspace.Invalid, "the root cannot be moved; give the move a from")
		}
	default:
		return workspace.Errorf(workspace.Invalid, "a change needs one of put, symlink, mkdir, remove, move and patches")
	}
	return nil
}

func checkContent(c *api.Content) *workspace.Error {
	switch {
	case len(c.GetData()) > workspace.MaxInlineBytes:
		return workspace.Errorf(workspace.TooLarge, "%d bytes of data are over the limit of %d; upload them as chunks", len(c.Data), workspace.MaxInlineBytes)
	case len(c.GetChunks()) > workspace.MaxFileChunks:
		return workspace.Errorf(workspace.TooLarge, "%d chunks are over the limit of %d in one file", len(c.Chunks), workspace.MaxFileChunks)
	case c.Len() > workspace.MaxFileBytes:
		return workspace.Errorf(workspace.TooLarge, "a file of %d bytes is over the limit of %d", c.Len(), workspace.MaxFileBytes)
	}
	for _, chunk := range c.GetChunks() {
		if len(chunk.GetHash()) != len(workspace.Hash{}) || chunk.Size == 0 {
			return workspace.Errorf(workspace.Invalid, "a chunk needs the hash and size that its upload returned")
		}
		chunk.Seal = nil // it was for the caller alone
	}
	return nil
}

// vacateSources makes sure that what is moved also leaves where it was.
func (t *Txn) vacateSources() error {
	var moves []*change
	for _, c := range t.changes {
		if c.from != workspace.Root {
			moves, t.sources[c.from] = append(moves, c), true
		}
	}
	slices.SortFunc(moves, func(a, b *change) int { return cmp.Compare(a.from, b.from) })
	for _, c := range moves {
		switch own := t.changes[c.from]; {
		case own != nil && own.patches != nil:
			return workspace.Errorf(workspace.Invalid, "it cannot be both moved and patched; put its content instead").At(c.from)
		case own != nil:
			own.replace, own.shared = true, false
		case t.supplanted(c.from):
		case c.from.Contains(c.path):
			return workspace.Errorf(workspace.Invalid, "a directory cannot be moved into itself").At(c.from)
		default:
			t.changes[c.from] = &change{path: c.from, replace: true}
		}
	}
	return nil
}

// supplanted reports whether a change to a directory above p hides what the snapshot has there.
func (t *Txn) supplanted(p workspace.Path) bool {
	for dir := range p.Ancestors() {
		if c := t.changes[dir]; c != nil && !c.shared {
			return true
		}
	}
	return false
}
