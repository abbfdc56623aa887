package txn

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A storedEdit is an edit as a journal holds it. Paths are escaped as in the API.
type storedEdit struct {
	Task     *Task               `json:"task,omitempty"`
	Advance  workspace.Timestamp `json:"advance,omitempty"`
	Renewed  time.Time           `json:"renewed,omitzero"`
	Trees    map[string][]byte   `json:"trees,omitempty"`
	Reads    []storedRead        `json:"reads,omitempty"`
	Credits  []storedCredit      `json:"credits,omitempty"`
	Withdraw []string            `json:"withdraw,omitempty"`
	Unsearch []storedSubject     `json:"unsearch,omitempty"`
	Unread   []string            `json:"unread,omitempty"`
	Unstage  []string            `json:"unstage,omitempty"`
	Stage    []storedChange      `json:"stage,omitempty"`
	Open     []storedConflict    `json:"open,omitempty"`
	Close    []storedConflict    `json:"close,omitempty"`
	SetAside []storedSetAside    `json:"set_aside,omitempty"`
	Abandon  []string            `json:"abandon,omitempty"`
	Taints   [][2]string         `json:"taints,omitempty"`
	Untaint  []string            `json:"untaint,omitempty"`
	Writing  map[uint64]string   `json:"writing,omitempty"`
	Save     bool                `json:"save,omitempty"`
	Release  bool                `json:"release,omitempty"`
	Sends    int                 `json:"sends,omitempty"`
	Aborted  bool                `json:"aborted,omitempty"`
	End      bool                `json:"end,omitempty"`
	Landed   workspace.Timestamp `json:"landed,omitempty"`
}

type storedSubject struct {
	Path    string              `json:"path"`
	How     api.Observation_How `json:"how,omitempty"`
	Query   Query               `json:"query,omitzero"`
	Patches []byte              `json:"patches,omitempty"`
}

func storeSubject(s Subject) storedSubject {
	return storedSubject{api.Escape(s.Path), s.How, s.Query, []byte(s.Patches)}
}

func (s storedSubject) load() Subject {
	return Subject{decodePath(s.Path), s.How, s.Query, string(s.Patches)}
}

type storedRead struct {
	storedSubject
	Extent  Extent `json:"extent,omitempty"`
	Carried bool   `json:"carried,omitempty"`
	Seen    []byte `json:"seen,omitempty"`
}

func storeRead(r Read) storedRead {
	return storedRead{storeSubject(r.Subject), r.Extent, r.Carried, storeSeen(r.Seen)}
}

func loadRead(r storedRead) Read { return Read{r.load(), r.Extent, r.Carried, loadSeen(r.Seen)} }

// storeSeen gives the kind, the executable bit and any hash.
func storeSeen(s Seen) (b []byte) {
	if s.Known {
		if b = append([]byte{byte(s.Kind), 0}, storeHash(s.Hash)...); s.Executable {
			b[1] = 1
		}
	}
	return b
}

func loadSeen(b []byte) Seen {
	if len(b) < 2 {
		return Seen{}
	}
	return Seen{true, workspace.Kind(b[0]), b[1] == 1, loadHash(b[2:])}
}

func storeHash(h workspace.Hash) []byte {
	if h == (workspace.Hash{}) {
		return nil
	}
	return h[:]
}

func loadHash(b []byte) (h workspace.Hash) {
	copy(h[:], b)
	return h
}

type storedConflict struct {
	*api.Conflict
	Compared bool   `json:"compared,omitempty"`
	Base     []byte `json:"base,omitempty"`
}

func storeConflict(c workspace.Conflict) storedConflict {
	return storedConflict{api.FromConflict(c), c.Compared, storeHash(c.Base)}
}

func loadConflict(stored storedConflict) workspace.Conflict {
	c := api.ToConflicts([]*api.Conflict{stored.Conflict})[0]
	c.Compared, c.Base = stored.Compared, loadHash(stored.Base)
	return c
}

type storedCredit struct {
	storedSubject
	Command  string `json:"command"`
	StatOnly bool   `json:"stat_only,omitempty"`
}

type storedChange struct {
	Was      api.Kind `json:"was,omitempty"`
	Kind     api.Kind `json:"kind,omitempty"`
	Change   []byte   `json:"change"`         // an api.Change
	From     string   `json:"from,omitempty"` // of a Put, for which that has no place
	Unedited bool     `json:"unedited,omitempty"`
	Made     *tally   `json:"made,omitempty"`
}

type storedSetAside struct {
	Change   storedChange        `json:"change"`
	Since    workspace.Timestamp `json:"since"`
	Base     []byte              `json:"base,omitempty"`
	Conflict storedConflict      `json:"conflict"`
	OldName  string              `json:"old_name,omitempty"`
}

// Marshal returns e as a journal holds it.
func (e Edit) Marshal() ([]byte, error) {
	return json.Marshal(storedEdit{
		Task: e.Task, Advance: e.Advance, Renewed: e.Renewed, Sends: e.Sends, Aborted: e.Aborted, End: e.End, Landed: e.Landed,
		Save: e.Save, Release: e.Release,
		Trees:    mappedPairs(e.Trees, api.Escape, storeSeen),
		Writing:  mappedPairs(e.Writing, same, api.Escape),
		Reads:    mapped(e.Reads, storeRead),
		Credits:  mapped(e.Credits, func(c Credit) storedCredit { return storedCredit{storeSubject(c.Subject), c.Command, c.StatOnly} }),
		Withdraw: mapped(e.Withdraw, api.Escape), Unsearch: mapped(e.Unsearch, storeSubject), Unread: mapped(e.Unread, api.Escape),
		Unstage: mapped(e.Unstage, api.Escape), Stage: mapped(e.Stage, storeChange),
		Open: mapped(e.Open, storeConflict), Close: mapped(e.Close, storeConflict),
		SetAside: mapped(e.SetAside, func(s SetAside) storedSetAside {
			return storedSetAside{storeChange(s.Change), s.Change.Since, storeHash(s.Change.Base), storeConflict(s.Conflict), api.Escape(s.OldName)}
		}),
		Abandon: mapped(e.Abandon, api.Escape), Untaint: mapped(e.Untaint, api.Escape),
		Taints: mapped(e.Taints, func(t Taint) [2]string { return [2]string{api.Escape(t.Path), t.Cause} }),
	})
}

func storeChange(c *Change) storedChange {
	change, _ := EncodeChange(c).MarshalVT() // it cannot fail
	stored := storedChange{Was: api.Kind(c.Was), Kind: api.Kind(c.Kind), Change: change, Made: c.made}
	if c.Op == Put {
		stored.From, stored.Unedited = api.Escape(c.From), c.unedited
	}
	return stored
}

// UnmarshalEdit is the inverse of [Edit.Marshal].
func UnmarshalEdit(payload []byte) (e Edit, err error) {
	var in storedEdit
	if err := json.Unmarshal(payload, &in); err != nil {
		return Edit{}, err
	}
	conflicts := slices.Concat(in.Open, in.Close, mapped(in.SetAside, func(s storedSetAside) storedConflict { return s.Conflict }))
	if slices.ContainsFunc(conflicts, func(c storedConflict) bool { return c.Conflict == nil }) {
		return Edit{}, workspace.Corrupt
	}
	loadChange := func(c storedChange) *Change {
		var change api.Change
		if err = cmp.Or(err, change.UnmarshalVT(c.Change)); change.GetPatches() != nil && len(change.GetPatches().List) == 0 {
			err = workspace.Corrupt
		}
		loaded := decodeChange(&change, workspace.Kind(c.Was), workspace.Kind(c.Kind))
		if loaded.made = c.Made; loaded.Op == Put {
			loaded.From, loaded.unedited = decodePath(c.From), c.Unedited
		}
		return loaded
	}
	e = Edit{
		Task: in.Task, Advance: in.Advance, Renewed: in.Renewed, Sends: in.Sends, Aborted: in.Aborted, End: in.End, Landed: in.Landed,
		Save: in.Save, Release: in.Release,
		Trees:    mappedPairs(in.Trees, decodePath, loadSeen),
		Writing:  mappedPairs(in.Writing, same, decodePath),
		Reads:    mapped(in.Reads, loadRead),
		Credits:  mapped(in.Credits, func(c storedCredit) Credit { return Credit{c.load(), c.Command, c.StatOnly} }),
		Withdraw: mapped(in.Withdraw, decodePath), Unsearch: mapped(in.Unsearch, storedSubject.load), Unread: mapped(in.Unread, decodePath),
		Unstage: mapped(in.Unstage, decodePath), Stage: mapped(in.Stage, loadChange),
		Open: mapped(in.Open, loadConflict), Close: mapped(in.Close, loadConflict),
		SetAside: mapped(in.SetAside, func(s storedSetAside) SetAside {
			c := loadChange(s.Change)
			c.SetAside, c.Since, c.Base = true, s.Since, loadHash(s.Base)
			return SetAside{c, loadConflict(s.Conflict), cmp.Or(decodePath(s.OldName), c.Path)}
		}),
		Abandon: mapped(in.Abandon, decodePath), Untaint: mapped(in.Untaint, decodePath),
		Taints: mapped(in.Taints, func(t [2]string) Taint { return Taint{decodePath(t[0]), t[1]} }),
	}
	if slices.ContainsFunc(e.Stage, func(c *Change) bool { return c.Op == Patch && c.Patches.Check() != nil }) { // those set aside can be of several tries
		err = workspace.Corrupt
	}
	return e, err
}

// decodePath is for paths that were checked when they were first written.
func decodePath(s string) workspace.Path { return workspace.Path(api.Unescape(s)) }

func same[A any](a A) A { return a }

func mapped[A, B any](as []A, fn func(A) B) (bs []B) {
	for _, a := range as {
		bs = append(bs, fn(a))
	}
	return bs
}

func mappedPairs[K, L comparable, V, W any](in map[K]V, key func(K) L, value func(V) W) (out map[L]W) {
	if len(in) > 0 {
		out = make(map[L]W, len(in))
	}
	for k, v := range in {
		out[key(k)] = value(v)
	}
	return out
}
