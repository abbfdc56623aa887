package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/workspace"
)

// A Mirror keeps a git branch in step with a directory of the tree, commit for commit.
// It only ever adds to the branch, and only to a commit at which it left it.
//
// Its place is a note in the repository, and not a trailer, since it moves on without a git
// commit too. The note and the branch cannot change together. So first the objects are made
// durable, then the note names both the old place and the new, and then the branch moves:
// after a crash, the branch says which of the two holds.
type Mirror struct {
	client *client.Client
	from   workspace.Path
	repo   *gitrepo.Repo
	branch *gitrepo.Branch
	opts   Options
}

// A place says that a git commit has the tree of a snapshot. With no snapshot, it says nothing of the tree.
type place struct {
	commit  gitrepo.Hash
	through workspace.Timestamp
}

type note struct {
	Cluster string `json:"cluster"`
	Path    string `json:"path"`
	// Places maps a commit's hash to its snapshot. It has several only while the branch is moving.
	Places map[string]workspace.Timestamp `json:"places"`
	// Marker is a transaction that was aborted on purpose after those snapshots. A cluster that has been
	// put back to an older copy hands out the same timestamps again, but does not know this outcome.
	Marker string `json:"marker,omitempty"`
	// These are the cluster's when the branch was last compared with the whole tree. The marker is in only one shard, and others may lose commits without it.
	recoveries
	// Withheld says that a hazard has been left out, which only a snapshot can bring in.
	Withheld bool `json:"withheld,omitempty"`
	// Clashes has the paths at which mews has had a file, and the branch has kept its own.
	Clashes []string `json:"clashes,omitempty"`
	// Owned is the blobs that exports have put where the import left something out. Those are no longer the branch's own.
	Owned map[string]string `json:"owned,omitempty"`
	// Imported and LeftOut are those of the last snapshot's origin, for when the imported history has gone.
	Imported string   `json:"imported,omitempty"`
	LeftOut  []string `json:"left_out,omitempty"`
	// Listed says that LeftOut is complete. An older version kept such files without listing them.
	Listed bool `json:"listed,omitempty"`
	// Began is that of the imported history, as far as the branch has come.
	Began workspace.Timestamp `json:"began,omitempty"`
}

// A GitSummary says what one [Mirror.Export] did.
type GitSummary struct {
	Branch  string              `json:"branch"`
	Head    string              `json:"head"`
	Through workspace.Timestamp `json:"through"` // the snapshot whose tree Head has
	Commits int64               `json:"commits"` // added to the branch
	LeftOut int64               `json:"left_out"`
	// Snapshot, if set, is why it took the whole tree in place of the commits that made it.
	Snapshot string `json:"snapshot,omitempty"`
}

// OpenMirror claims a branch of the repository at dir, which it makes if need be. With no
// name the branch is that of HEAD. One that does not exist yet will start from a commit that mews has had: see [replay.startBranch].
func OpenMirror(c *client.Client, from workspace.Path, dir, branch string, opts Options) (*Mirror, error) {
	repo, err := gitrepo.OpenOrCreate(dir)
	if err != nil {
		return nil, err
	}
	b, err := repo.Claim(branch)
	if err != nil {
		return nil, err
	}
	return &Mirror{c, from, repo, b, opts}, nil
}

// Close lets another mirror have the branch.
func (m *Mirror) Close() error { return m.branch.Close() }

// Export brings the branch up to the present. After an error, it can be called again.
func (m *Mirror) Export(ctx context.Context) (GitSummary, error) {
	cluster, err := m.client.Cluster(ctx)
	if err != nil {
		return GitSummary{}, err
	}
	r := m.newReplay(cluster)
	defer r.onDisk.Close()
	defer r.objects.Flush() // only to wait for what a failure left under way
	if err = r.resume(ctx); err == nil {
		err = r.run(ctx)
	}
	m.opts.Overwrite = m.opts.Overwrite && err != nil // it is for what the branch held then, and not for what is committed there later
	return r.summary, err
}

func (m *Mirror) newReplay(cluster string) *replay {
	return &replay{
		Mirror: m, cluster: cluster, bare: m.repo.IsBare(), objects: m.repo.NewWriter(), summary: GitSummary{Branch: m.branch.Name}, onDisk: m.repo.NewFilterCheck(),
		submodules: map[string]bool{}, clashes: map[string]bool{}, owned: map[string]string{}, attributes: map[string]string{},
		stored: map[string]map[gitrepo.Hash]bool{},
	}
}

// Await returns once there may be something to export after a snapshot. It returns now and then
// anyway, so that the place of a quiet tree does not expire, and never so soon that a busy one keeps git busy.
func (m *Mirror) Await(ctx context.Context, after workspace.Timestamp) {
	const soonest, latest = time.Second, 15 * time.Second
	rested := time.After(soonest)
	watching, cancel := context.WithTimeout(ctx, latest)
	defer cancel()
	// One commit is enough. If an error comes instead, the export will meet it too.
	m.client.Watch(watching, m.from.String(), after)(func(client.Commit, error) bool { return false })
	select {
	case <-rested:
	case <-ctx.Done():
	}
}

// resume finds the branch's place. If it has none, the summary says why.
func (r *replay) resume(ctx context.Context) error {
	tip, err := r.branch.Tip()
	if err != nil {
		return err
	}
	r.saved, r.head = place{commit: tip}, place{commit: tip}
	r.summary.Snapshot, r.first = "this is the first export to the branch", true
	if tip.IsZero() {
		r.head.commit, err = r.repo.Head()
		return err
	}
	text, err := os.ReadFile(r.branch.Note)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var n note
	if err := json.Unmarshal(text, &n); err != nil {
		return r.unlessAsked(fmt.Errorf("the note of the last export is damaged: %w", err))
	}
	if n.Path == api.Escape(r.from) {
		r.came = origin{commit: plumbing.NewHash(n.Imported), leftOut: mapped(n.LeftOut, api.Unescape), began: n.Began, listed: n.Listed}
		if n.Cluster == r.cluster {
			maps.Copy(r.owned, n.Owned)
			r.savedOwned, r.lastExport = n.Owned, n.exported(tip)
		}
	}
	switch through, known := n.Places[tip.String()]; {
	case !known && n.neverLanded():
	case !known:
		return r.unlessAsked(gitrepo.ErrMoved)
	case through == 0:
	case n.Path != api.Escape(r.from):
		return r.unlessAsked(fmt.Errorf("it holds %q, and not %q", workspace.Path(api.Unescape(n.Path)), r.from))
	case n.Cluster != r.cluster:
		r.summary.Snapshot = "the last export was from another cluster"
	default:
		r.summary.Snapshot = ""
		if putBack, err := r.wasPutBack(ctx, n.Marker); errors.Is(err, workspace.Denied) {
			r.summary.Snapshot, r.unconfirmed = "the last export was made with another identity's token", true
		} else if putBack || err != nil {
			r.summary.Snapshot, r.putBack = "the cluster has been put back to a copy from before the last export", true
			return err
		}
		r.marker, r.recoveries, r.savedRecoveries = n.Marker, n.recoveries, n.recoveries
		r.saved.through, r.head.through = through, through
		r.withheld, r.first = n.Withheld, false
		r.savedClashes = mapped(n.Clashes, api.Unescape)
		for _, name := range r.savedClashes {
			r.clashes[name] = true
		}
		r.noted = n.Places // a git that outlived the last export may yet move the branch to one of them
	}
	return nil
}

// mark leaves a new marker, once the snapshot to export has been taken. If the cluster has no room for it, the last one stays.
func (r *replay) mark(tx *client.Txn) error {
	_, err := tx.Outcome()
	if err == nil {
		r.marker = tx.ID().String()
	} else if errors.Is(err, workspace.NoSpace) {
		return nil
	}
	return err
}

func (r *replay) wasPutBack(ctx context.Context, marker string) (bool, error) {
	id, err := workspace.ParseTxnID(marker)
	if err != nil {
		return false, nil //nolint:nilerr // an older version left none
	}
	_, decided, err := r.client.PeekOutcome(ctx, id)
	switch {
	case errors.Is(err, workspace.Invalid): // it lies in the cluster's future
		return true, nil
	case errors.Is(err, workspace.Forgotten): // the place has expired too
		return false, nil
	}
	return !decided && err == nil, err
}

// exported is the commit that an export last left the branch at, if the note can tell.
func (n note) exported(tip gitrepo.Hash) (last lastExport) {
	for commit, through := range n.Places {
		if through != 0 && (len(n.Places) == 1 || commit == tip.String()) {
			last = lastExport{plumbing.NewHash(commit), mapped(n.Clashes, api.Unescape)}
		}
	}
	return last
}

// neverLanded reports whether the note is from a first export that stopped before it was done.
func (n note) neverLanded() bool {
	for _, through := range n.Places {
		if through == 0 {
			return true
		}
	}
	return false
}

func (m *Mirror) refuse(why error) error {
	return fmt.Errorf("export to branch %s: %w; export to another branch, or, to put a snapshot on top of what this one holds, give --overwrite", m.branch.Name, why)
}

func (m *Mirror) unlessAsked(why error) error {
	if m.opts.Overwrite {
		return nil
	}
	return m.refuse(why)
}

// save moves the branch to the head.
func (r *replay) save() error {
	if err := r.objects.Flush(); err != nil {
		return err
	}
	if r.head.commit != r.saved.commit {
		if err := r.writeNote(r.saved, r.head); err != nil {
			return err
		}
		if err := r.branch.Move(r.saved.commit, r.head.commit); errors.Is(err, gitrepo.ErrMoved) {
			return r.refuse(err)
		} else if err != nil {
			return err
		}
	}
	r.summary.Commits += r.unsaved
	r.summary.Head, r.summary.Through = r.head.commit.String(), r.head.through
	r.saved, r.unsaved, r.noted, r.savedRecoveries = r.head, 0, nil, r.recoveries
	r.savedClashes, r.savedOwned = slices.Collect(maps.Keys(r.clashes)), maps.Clone(r.owned)
	return r.writeNote(r.head)
}

func (r *replay) writeNote(places ...place) error {
	n := note{Cluster: r.cluster, Marker: r.marker, recoveries: r.savedRecoveries, Path: api.Escape(r.from), Places: map[string]workspace.Timestamp{}, Withheld: r.withheld, Began: r.came.began, Listed: r.came.listed, Owned: maps.Clone(r.owned)}
	n.Owned = mergeOwned(n.Owned, r.savedOwned)                                     // the branch may stay where it is
	clashes := slices.AppendSeq(slices.Clone(r.savedClashes), maps.Keys(r.clashes)) // of both places, since a crash may leave the branch at either
	slices.Sort(clashes)
	if n.Clashes = mapped(slices.Compact(clashes), api.Escape); len(r.came.leftOut) > 0 {
		n.Imported, n.LeftOut = r.came.commit.String(), mapped(r.came.leftOut, api.Escape)
	}
	maps.Copy(n.Places, r.noted)
	for _, p := range places {
		n.Places[p.commit.String()] = p.through
	}
	text, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return r.branch.SetNote(text)
}

func mapped(names []string, fn func(string) string) (out []string) {
	for _, name := range names {
		out = append(out, fn(name))
	}
	return out
}
