package txn

import (
	"bytes"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A tally sums up the swaps and appends to a file, to tell whether those that a retry has set aside have been made again.
// It outlasts the patches themselves, which a rename, a chmod or their own size turns into the file's whole content.
type tally struct {
	Swaps    int    `json:"swaps,omitempty"`
	Appended int    `json:"appended,omitempty"` // bytes
	Text     []byte `json:"text,omitempty"`     // those bytes, or the first of them
}

func (t tally) plus(patches ...*api.Patch) tally {
	t.Text = slices.Clip(t.Text)
	for _, p := range patches {
		if p.IsSwap() {
			t.Swaps++
			continue
		} else if len(t.Text) == t.Appended {
			t.Text = append(t.Text, p.New...)
		}
		t.Appended += len(p.New)
	}
	return t
}

// kept is t as a change holds it: short, since the journal has it again with each patch.
func (t tally) kept() *tally {
	const longest = 4 << 10
	if t.Swaps+t.Appended == 0 {
		return nil
	}
	t.Text = bytes.Clone(t.Text[:min(len(t.Text), longest)])
	return &t
}

// tally is false unless c consists of patches.
func (c *Change) tally() (_ tally, ok bool) {
	if c.made != nil {
		return *c.made, true
	}
	return tally{}.plus(c.Patches.GetList()...), c.Op == Patch
}

// Count notes in c, the whole new content of a file, the patches that it was made from: those that are staged,
// and one more unless that is nil. It notes none if the transaction has also written the file.
func (pl *Plan) Count(c Change, next *api.Patch) Change {
	at := pl.staged.Find(c.Path)
	sum, ok := tally{}, at.Shows || pl.staged.vacated(c.Path)
	if at.Staged != nil {
		sum, ok = at.Staged.tally()
		ok = ok || at.Staged.Op == Move || at.Staged.unedited
	}
	if next != nil {
		sum = sum.plus(next)
	}
	if ok {
		c.made = sum.kept()
	}
	return c
}

// vacated reports whether a rename has taken away what was at p, or a directory above it.
func (o *Overlay) vacated(p workspace.Path) bool {
	for ; p != workspace.Root; p = p.Parent() {
		if c := o.Get(p); c != nil && c.vacated {
			return true
		}
	}
	return false
}

// lacksPatchesOf goes by number, since a patch that is made again may have other text. Appends in a row are joined and have
// no number, so any will do but a part of what was appended before, or what may be one. For one swap alone, any patch will do.
func (c *Change) lacksPatchesOf(aside *Change) bool {
	now, isPatches := c.tally()
	before, werePatches := aside.tally()
	if !isPatches || !werePatches || before.Swaps == 1 && before.Appended == 0 {
		return false
	}
	onNewLine := func(text []byte) []byte { return append([]byte{'\n'}, text...) }
	return now.Swaps < before.Swaps ||
		now.Appended < before.Appended && (len(before.Text) < before.Appended || bytes.Contains(onNewLine(before.Text), onNewLine(now.Text)))
}

// withPatchesOf adds to patches that are set aside what a later try at them had besides: further swaps, and other text to append.
// Unless both are patches, it returns c.
func (c *Change) withPatchesOf(later *Change) *Change {
	sum, werePatches := c.tally()
	more, isPatches := later.tally()
	if !werePatches || !isPatches {
		return c
	}
	both, appendsMore := *c, more.Appended > sum.Appended || !bytes.Contains(sum.Text, more.Text)
	if c.Op == Patch {
		both.Patches = &api.Patches{List: slices.Clone(c.Patches.List)}
		swaps := sum.Swaps
		for _, p := range later.Patches.GetList() {
			if p.IsSwap() {
				swaps--
			}
			if p.IsSwap() && swaps < 0 || !p.IsSwap() && appendsMore {
				both.Patches.List = append(both.Patches.List, p)
			}
		}
	}
	if c.made != nil || later.made != nil { // so the list does not have them all
		if sum.Swaps = max(sum.Swaps, more.Swaps); appendsMore {
			sum = sum.plus(&api.Patch{New: more.Text})
			sum.Appended += more.Appended - len(more.Text)
		}
		both.made = sum.kept()
	}
	return &both
}
