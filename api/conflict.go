package api

import "github.com/kestrel-works/mews/workspace"

// ConflictPageBytes is about the most that one reply holds of conflicts.
const ConflictPageBytes = 8 << 20

// FromConflict encodes one conflict.
func FromConflict(c workspace.Conflict) *Conflict {
	return &Conflict{
		Path: Escape(c.Path), Effect: string(c.Effect), By: c.By.String(), At: uint64(c.At),
		Why: string(c.Why), Via: Escape(c.Via), Advice: c.Advice, Search: c.Search, More: string(c.More),
	}
}

// FromConflicts encodes conflicts one for one.
func FromConflicts(conflicts []workspace.Conflict) []*Conflict {
	out := make([]*Conflict, len(conflicts))
	for i, c := range conflicts {
		out[i] = FromConflict(c)
	}
	return out
}

// FromConflictsByPath encodes sorted conflicts for a client, with each path once.
func FromConflictsByPath(conflicts []workspace.Conflict) (out []*Conflict) {
	for _, p := range workspace.ByPath(conflicts) {
		c := FromConflict(p.Conflict)
		for _, other := range p.Also {
			other.Path = workspace.Root
			c.Also = append(c.Also, FromConflict(other))
		}
		out = append(out, c)
	}
	return out
}

// ToConflicts decodes conflicts in either form.
func ToConflicts(conflicts []*Conflict) (out []workspace.Conflict) {
	for _, c := range conflicts {
		path := workspace.Path(Unescape(c.GetPath()))
		out = append(out, c.decode(path))
		for _, other := range c.GetAlso() {
			out = append(out, other.decode(path))
		}
	}
	return out
}

func (c *Conflict) decode(path workspace.Path) workspace.Conflict {
	by, _ := workspace.ParseTxnID(c.GetBy()) // a server wrote it
	return workspace.Conflict{
		Path: path, Effect: workspace.Effect(c.GetEffect()), By: by, At: workspace.Timestamp(c.GetAt()), Why: workspace.Dependency(c.GetWhy()),
		Via: workspace.Path(Unescape(c.GetVia())), Advice: c.GetAdvice(), Search: c.GetSearch(), More: workspace.More(c.GetMore()),
	}
}

// ConflictBytes is about how much of a page c takes.
func ConflictBytes(c workspace.Conflict) int {
	const overhead = 80
	return overhead + len(c.Path) + len(c.Via) + len(c.Search)
}
