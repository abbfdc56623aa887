package txn

import (
	"maps"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// To remove or rename a directory is to rely on all that is under it, without reading any of that. Versions tell a
// comparison what has been written there, but nothing tells of a removal. So the draft keeps a digest of the names.

// Took returns the walk of the snapshot's directory that the plan removes or renames, if it does.
func (pl *Plan) Took() []Subject { return pl.took }

// noteTaken is for a change that removes something.
func (pl *Plan) noteTaken(gone *Change) {
	if parent := pl.staged.Find(gone.Path.Parent()); gone.Was == workspace.Dir && parent.Shows {
		pl.took = []Subject{{Path: parent.Source.Join(gone.Path.Name()), How: api.Observation_WALK}}
	}
}

// validatedTrees is the digests that still hold at a later snapshot, up to which the draft has met these conflicts.
// A directory that is no longer taken has not been checked.
func (d *Draft) validatedTrees(found []workspace.Conflict) map[workspace.Path]Seen {
	if len(d.trees) == 0 {
		return nil
	}
	trees := map[workspace.Path]Seen{}
	for _, p := range d.premisesOfChanges() {
		if p.OfTree() && p.Was.Known {
			trees[p.Path] = p.Was
		}
	}
	for _, c := range found {
		delete(trees, c.Path)
		for dir := range c.Path.Ancestors() {
			delete(trees, dir)
		}
	}
	return trees
}

func (d *Draft) applyToTrees(e Edit) {
	if e.Advance != 0 {
		d.trees = d.validatedTrees(nil)
	}
	if d.trees == nil {
		d.trees = maps.Clone(e.Trees)
	}
	maps.Copy(d.trees, e.Trees)
}
