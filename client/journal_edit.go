package client

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A storedEdit is an edit as a journal holds it. Paths are escaped as in the API.
type storedEdit struct {
	Reads     []storedRead        `json:"reads,omitempty"`
	Unseen    bool                `json:"unseen,omitempty"`
	Task      *task               `json:"task,omitempty"`
	Advance   workspace.Timestamp `json:"advance,omitempty"`
	Open      []*api.Conflict     `json:"open,omitempty"`
	Owed      []storedDebt        `json:"owed,omitempty"`
	Lift      []string            `json:"lift,omitempty"`
	Waive     []string            `json:"waive,omitempty"`
	Unread    []string            `json:"unread,omitempty"`
	Unglimpse []string            `json:"unglimpse,omitempty"`
	Drop      []string            `json:"drop,omitempty"`
	Set       []storedChange      `json:"set,omitempty"`
	Sends     int                 `json:"sends,omitempty"`
	End       bool                `json:"end,omitempty"`
	Landed    workspace.Timestamp `json:"landed,omitempty"`
}

type storedRead struct {
	Path    string              `json:"path"`
	How     api.Observation_How `json:"how,omitempty"`
	Query   Query               `json:"query,omitzero"`
	Glimpse bool                `json:"glimpse,omitempty"`
	Patches []byte              `json:"patches,omitempty"`
}

type storedChange struct {
	Was    api.Kind `json:"was,omitempty"`
	Kind   api.Kind `json:"kind,omitempty"`
	Change []byte   `json:"change"` // an api.Change
}

type storedDebt struct {
	Change   storedChange  `json:"change"`
	Conflict *api.Conflict `json:"conflict"`
}

func encodeEdit(e edit) ([]byte, error) {
	out := storedEdit{
		Task: e.task, Advance: e.advance, Unseen: e.unseen, Sends: e.sends, End: e.end, Landed: e.landed,
		Unglimpse: mapped(e.unglimpse, api.Escape), Drop: mapped(e.drop, api.Escape), Set: mapped(e.set, storeChange), Unread: mapped(e.unread, api.Escape),
		Open: api.FromConflicts(e.open), Lift: mapped(e.lift, api.Escape), Waive: mapped(e.waive, api.Escape),
	}
	for _, o := range e.reads {
		out.Reads = append(out.Reads, storedRead{api.Escape(o.path), o.how, o.query, o.glimpse, []byte(o.patches)})
	}
	for _, d := range e.owed {
		out.Owed = append(out.Owed, storedDebt{storeChange(d.change), api.FromConflicts([]workspace.Conflict{d.conflict})[0]})
	}
	return json.Marshal(out)
}

func storeChange(c *Change) storedChange {
	change, _ := c.encode().MarshalVT() // it cannot fail
	return storedChange{api.Kind(c.Was), api.Kind(c.Kind), change}
}

func decodeEdit(payload []byte) (e edit, err error) {
	var in storedEdit
	if err := json.Unmarshal(payload, &in); err != nil {
		return edit{}, err
	}
	if slices.Contains(in.Open, nil) || slices.ContainsFunc(in.Owed, func(d storedDebt) bool { return d.Conflict == nil }) {
		return edit{}, workspace.Corrupt
	}
	loadChange := func(c storedChange) *Change {
		var change api.Change
		if err = cmp.Or(err, change.UnmarshalVT(c.Change)); change.GetPatches() != nil && change.GetPatches().Check() != nil {
			err = workspace.Corrupt
		}
		return decodeChange(&change, workspace.Kind(c.Was), workspace.Kind(c.Kind))
	}
	e = edit{
		task: in.Task, advance: in.Advance, unseen: in.Unseen, sends: in.Sends, end: in.End, landed: in.Landed,
		unglimpse: mapped(in.Unglimpse, decodePath), drop: mapped(in.Drop, decodePath), set: mapped(in.Set, loadChange),
		ruling: ruling{open: api.ToConflicts(in.Open), lift: mapped(in.Lift, decodePath), waive: mapped(in.Waive, decodePath), unread: mapped(in.Unread, decodePath)},
	}
	for _, o := range in.Reads {
		e.reads = append(e.reads, observation{decodePath(o.Path), o.How, o.Query, string(o.Patches), o.Glimpse})
	}
	for _, d := range in.Owed {
		e.owed = append(e.owed, debt{loadChange(d.Change), api.ToConflicts([]*api.Conflict{d.Conflict})[0]})
	}
	return e, err
}

func mapped[A, B any](as []A, fn func(A) B) (bs []B) {
	for _, a := range as {
		bs = append(bs, fn(a))
	}
	return bs
}
