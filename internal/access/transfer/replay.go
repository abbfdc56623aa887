package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

// saveEvery bounds the work that a crash wastes, but for one commit or a snapshot.
const saveEvery = 5 * time.Second

// A replay is one export of a [Mirror].
type replay struct {
	*Mirror
	cluster string
	bare    bool
	marker  string // see [note]
	objects *gitrepo.Writer
	summary GitSummary

	saved, head place // where the branch is, and how far the objects have come
	unsaved     int64 // the commits between the two
	headTree    gitrepo.Hash
	noted       map[string]workspace.Timestamp // the places that the last export left

	baseTree gitrepo.Hash // that of the branch before this export
	first    bool         // no export from this cluster has made what the branch holds
	fromHead bool         // the branch is new, and starts from HEAD for want of a commit that mews has had
	withheld bool         // the branch lacks something that was left out as a hazard
	came     origin       // as of the last snapshot
	lacked   gitrepo.Hash // the commit that was imported, if the repository does not have it

	lastExport lastExport   // from this cluster
	unmerged   gitrepo.Hash // for a new branch, the latest export to any other, if it goes on from this one's start

	// unconfirmed says that the cluster may have been put back to before the branch's place, since this identity may not ask.
	unconfirmed bool
	putBack     bool // it is known to have been
	recovered   bool // some shards may have lost commits
	lost        bool // [replay.checkReplaced] has found that they have
	expired     bool // [replay.hadAtPlace] has found that the cluster no longer keeps the branch's place
	// mayDiffer is set for [replay.checkNothingLost], and is true of the paths at which the branch is known to keep its own.
	mayDiffer func(name string) bool

	recoveries, savedRecoveries recoveries // see [note]

	savedClashes []string          // the clashes where the branch is
	savedOwned   map[string]string // and what is owned there

	mu sync.Mutex // for files that arrive together
	// submodules are those in which something has been left out.
	submodules map[string]bool
	clashes    map[string]bool   // see [replay.spares]
	owned      map[string]string // see [note]
	tree       *gitrepo.Tree     // that of the head, on its way to the next commit's
	replaced   *gitrepo.Tree     // that of the head, once a snapshot has begun

	// See [replay.filtersIn].
	base            *gitrepo.Tree
	filters         map[string]dirFilters
	localAttributes string
	onDisk          *gitrepo.FilterCheck
	attributes      map[string]string                // the files of them that this export changes; one that it removes is empty
	atPlace         *conversions                     // see [replay.hadAtPlace]
	stored          map[string]map[gitrepo.Hash]bool // see [replay.findStored]
}

func (r *replay) run(ctx context.Context) (err error) {
	if r.headTree, err = r.repo.TreeOf(r.head.commit); err != nil {
		return err
	}
	if r.baseTree = r.headTree; r.summary.Snapshot == "" {
		if err = r.commits(ctx); errors.Is(err, workspace.Expired) {
			r.summary.Snapshot = "the cluster no longer keeps the commits since the last export"
		} else if err == nil && r.withheld && !r.guarded() {
			r.summary.Snapshot = "an earlier export left out unsafe links"
		} else if err == nil && len(r.clashes) > 0 && r.opts.Overwrite {
			r.summary.Snapshot = "an earlier export left out files that would have replaced the branch's own, or needed a filter"
		} else if err == nil && r.recovered && r.opts.Overwrite {
			r.summary.Snapshot = "a node has been confirmed, removed or declared lost since the last export"
		} else if err == nil && r.lost {
			r.summary.Snapshot = "the cluster has lost something that the branch had"
		}
	}
	if r.summary.Snapshot != "" {
		err = r.snapshot(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.save(); err != nil || !r.withheld || r.guarded() {
		return err
	}
	r.withheld = false // only now that the branch has it all
	return r.writeNote(r.head)
}

// guarded reports whether hazards are kept out of the commits. Git puts on
// disk whatever a commit has, now or when its branch is next checked out.
func (r *replay) guarded() bool { return !r.opts.UnsafeLinks && !r.bare }

// begin refuses any cluster but the one that the export began with, and takes the branch's place to be in.
func (r *replay) begin(ctx context.Context) (*client.Txn, error) {
	tx, err := r.client.Begin(ctx)
	if err != nil {
		return nil, err
	}
	cluster, err := tx.Proxy().Cluster()
	if err == nil && cluster != r.cluster {
		err = workspace.Errorf(workspace.Invalid, "cluster %s has been replaced by %s during the export; to export from that one, run it again", r.cluster, cluster)
	}
	return tx, err
}

// snapshot makes one commit of the present.
func (r *replay) snapshot(outer context.Context) error {
	group, ctx := errgroup.WithContext(outer)
	group.SetLimit(exportWorkers + 1)
	tx, err := r.begin(ctx)
	if err != nil {
		return err
	}
	if !r.first && !r.unconfirmed && !r.opts.Overwrite && recoveriesOf(tx) != r.recoveries { // too late for checkNothingLost
		return workspace.Errorf(workspace.Unavailable, "a node has been confirmed, removed or declared lost during the export; run it again")
	}
	if err := r.mark(tx); err != nil {
		return err
	}
	total, err := measure(tx, r.from)
	if err != nil {
		return err
	}
	meter := startMeter(r.opts.Progress, "exporting", total.Files, total.Bytes)
	defer meter.stop()
	earlier := r.came
	if err := r.findImport(tx); err != nil {
		return err
	} else if err := r.ownEarlierExports(earlier); err != nil {
		return err
	} else if err := r.startSnapshot(ctx, tx); err != nil {
		return err
	} else if err := tx.Find(r.from.String(), client.Query{Glob: "**/.gitattributes"}, func(p string, kind workspace.Kind) error {
		if _, err := nameUnder(r.from, workspace.Path(p)); err != nil {
			return err
		}
		return r.addAttributes(tx, workspace.Path(p), kind)
	}); err != nil {
		return err
	}
	group.Go(func() error {
		return tx.Scan(r.from.String(), true, func(path string, e *api.Entry, content *api.Content) error {
			if _, err := nameUnder(r.from, workspace.Path(path)); err != nil {
				return err
			}
			if name, ok := r.admit(workspace.Path(path), workspace.Kind(e.Kind)); ok {
				group.Go(func() error {
					defer meter.files.Add(1)
					return r.put(ctx, name, true, e, content, meter)
				})
			}
			return ctx.Err()
		})
	})
	if err := group.Wait(); err != nil {
		return err
	} else if err := r.keepConverted(); err != nil {
		return err
	} else if err := r.checkOldImport(); err != nil {
		return err
	} else if err := r.checkUndoes(outer); err != nil {
		return err
	} else if err := r.checkMerge(outer); err != nil {
		return err
	}
	r.recoveries, r.came.listed = recoveriesOf(tx), true
	return r.advance(tx.Snapshot(), gitrepo.Commit{
		Message: fmt.Sprintf("Snapshot of %q from mews\n\nIt stands for all earlier commits: %s.", r.from, r.summary.Snapshot),
		Trailer: fmt.Sprintf("Mews-Snapshot: %d", tx.Snapshot()),
	})
}

// commits replays those from the head to the present.
func (r *replay) commits(ctx context.Context) error {
	now, err := r.begin(ctx)
	if err != nil {
		return err
	}
	if err := r.mark(now); err != nil {
		return err
	}
	if r.recovered = recoveriesOf(now) != r.recoveries; r.recovered && !r.opts.Overwrite {
		if err := r.checkNothingLost(ctx, recoveriesOf(now)); err != nil {
			return err
		}
	}
	r.tree = r.objects.Edit(r.headTree)
	lastSave := time.Now()
	for commit, err := range r.client.Log(ctx, r.from.String(), r.head.through, now.Snapshot()) {
		if err == nil {
			err = r.commit(ctx, commit)
		}
		if err == nil && time.Since(lastSave) > saveEvery {
			err = r.save()
			r.tree, lastSave = r.objects.Edit(r.headTree), time.Now() // and forget the directories read so far
		}
		if err != nil {
			return err
		}
	}
	r.head.through = now.Snapshot()
	_, err = r.begin(ctx) // another cluster would have answered that there were no more
	return err
}

// commit replays one. It lists every entry of a directory that it moved or removed, so only
// files and links matter. Removals go first, for where a file and a directory trade places.
func (r *replay) commit(outer context.Context, commit client.Commit) error {
	for _, c := range commit.Changes {
		if _, err := nameUnder(r.from, c.Path); err != nil && c.Path != r.from {
			return err
		}
	}
	replaced, err := r.replacedBy(commit)
	if err != nil {
		return err
	}
	for _, c := range commit.Changes {
		if c.Path == r.from.Join(workspace.HistoryName) && !isBlob(c.Was) {
			if history, err := imported.Open(r.client.At(outer, commit.At), r.from); err == nil { // or else a later snapshot keeps more
				r.came.began = history.Began
			}
		}
		if isBlob(c.Was) && !isBlob(c.Kind) {
			if err := r.remove(r.nameOf(c.Path)); err != nil {
				return err
			}
		}
	}
	group, ctx := errgroup.WithContext(outer)
	group.SetLimit(exportWorkers)
	tx := r.client.At(ctx, commit.At)
	for _, c := range commit.Changes {
		if err := r.addAttributes(tx, c.Path, c.Kind); err != nil {
			return err
		}
	}
	before := r.client.At(ctx, commit.At-1)
	for _, file := range replaced {
		group.Go(func() error { return r.readReplaced(ctx, before, file) })
	}
	for _, c := range commit.Changes {
		name, ok := r.admit(c.Path, c.Kind)
		switch {
		case ok:
			group.Go(func() error {
				e, content, err := tx.Content(string(c.Path))
				if err != nil {
					return err
				}
				return r.put(ctx, name, !isBlob(c.Was), e, content, io.Discard)
			})
		case isBlob(c.Was) && isBlob(c.Kind): // a file that git had has become a link that it will not take
			group.Go(func() error { return r.edit(func() error { return r.remove(name) }) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	} else if err := r.checkReplaced(replaced); err != nil {
		return err
	} else if err := r.putNoLongerConverted(outer, commit); err != nil {
		return err
	}
	return r.advance(commit.At, gitrepo.Commit{Author: commit.Author, Message: r.messageOf(commit), Trailer: "Mews-Transaction: " + commit.Txn.String()})
}

func isBlob(k workspace.Kind) bool { return k == workspace.File || k == workspace.Symlink }

func (r *replay) nameOf(p workspace.Path) string { return string(p.Rebase(r.from, workspace.Root)) }

// admit returns the name in git of what is at p, and whether git is to have it.
func (r *replay) admit(p workspace.Path, kind workspace.Kind) (string, bool) {
	name := r.nameOf(p)
	if !isBlob(kind) || p == r.from || p.IsHistory() && kind == workspace.File {
		return name, false
	}
	err := gitrepo.CheckPath(name, kind == workspace.Symlink)
	r.mu.Lock()
	defer r.mu.Unlock()
	if sub, _ := r.tree.Submodule(name); sub != "" { // if the tree cannot be read, setting the file will say so
		if !r.submodules[sub] {
			r.submodules[sub] = true
			r.leaveOut(sub, errors.New("the branch has a submodule there; export it to its own repository"))
		}
		return name, false
	} else if err != nil {
		r.leaveOut(name, err)
	}
	return name, err == nil
}

// remove spares a submodule and a clash, since what mews had at its path was never exported.
func (r *replay) remove(name string) error {
	if sub, err := r.tree.Submodule(name); sub != "" || err != nil {
		return err
	} else if !r.clashes[name] {
		return r.tree.Remove(name)
	}
	theirs, err := r.tree.InTheWay(name)
	if theirs.Name == name {
		r.leaveOut(name, errors.New("mews has removed it, but the branch keeps its own version; if that was imported, --overwrite removes it"))
	}
	return err
}

// leaveOut needs r.mu held.
func (r *replay) leaveOut(name string, why error) {
	r.summary.LeftOut++
	r.opts.leaveOut(workspace.Path(name).Rebase(workspace.Root, r.from), why)
}

// put sets a file or a link in the tree, and shows its bytes to progress. If isNew, the tree has no earlier version of it from mews.
func (r *replay) put(ctx context.Context, name string, isNew bool, e *api.Entry, content *api.Content, progress io.Writer) error {
	mode, blob, err := r.store(ctx, e, content, progress)
	if err != nil {
		return fmt.Errorf("export %s: %w", name, err)
	}
	if spared, err := r.spares(object.TreeEntry{Name: name, Mode: mode, Hash: blob}, content.GetData(), isNew); spared || err != nil {
		return err
	}
	r.own(name, blob)
	if why := tooLongToCheckOut(name, e.Kind, content); why != nil && !r.bare {
		return r.edit(func() error {
			r.leaveOut(name, why)
			return r.tree.Remove(name)
		})
	}
	why := checkoutHazard(name, e.Kind, content)
	if why == nil || !r.guarded() {
		return r.edit(func() error { return r.tree.Set(name, mode, blob) })
	}
	// One that the branch has already is its owner's own, and an export must not commit its removal.
	own, err := r.repo.Holds(r.baseTree, name, mode, blob)
	if err != nil {
		return err
	}
	return r.edit(func() error {
		if own {
			return r.tree.Set(name, mode, blob)
		}
		r.withheld = true
		r.leaveOut(name, why)
		return r.tree.Remove(name)
	})
}

// store gives the repository the content of a file or a link.
func (r *replay) store(ctx context.Context, e *api.Entry, content *api.Content, progress io.Writer) (mode filemode.FileMode, blob gitrepo.Hash, err error) {
	if len(content.GetChunks()) == 0 {
		blob = r.objects.Blob(content.GetData())
		_, err = progress.Write(content.GetData())
	} else {
		blob, err = r.objects.StreamBlob(int64(e.Size), func(w io.Writer) error {
			return r.client.Download(ctx, content, io.MultiWriter(w, progress))
		})
	}
	mode = filemode.Regular
	if e.Kind == api.Kind_SYMLINK {
		mode = filemode.Symlink
	} else if e.Executable {
		mode = filemode.Executable
	}
	return mode, blob, err
}

func (r *replay) edit(fn func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return fn()
}

// advance makes the tree that of the head, by a commit if git can tell it from the last.
func (r *replay) advance(at workspace.Timestamp, c gitrepo.Commit) (err error) {
	if c.Tree, err = r.tree.Write(); err != nil {
		return err
	}
	if c.Tree != r.headTree {
		c.Parent, c.Time = r.head.commit, at.Time()
		if r.head.commit, err = r.objects.Commit(c); err != nil {
			return err
		}
		r.unsaved++
	}
	r.head.through, r.headTree = at, c.Tree
	return nil
}

// messageOf makes up a subject for a commit that has no message, since git's tools show little else.
func (r *replay) messageOf(commit client.Commit) string {
	if strings.TrimSpace(commit.Message) != "" {
		return commit.Message
	}
	var names []string
	for _, c := range commit.Changes {
		if isBlob(c.Kind) || isBlob(c.Was) {
			names = append(names, r.nameOf(c.Path))
		}
	}
	if len(names) == 1 {
		return fmt.Sprintf("Change %q", names[0])
	}
	return fmt.Sprintf("Change %d files", len(names))
}
