package client

import (
	"encoding/json"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A storedEdit is an edit as a journal holds it. Paths are escaped as in the API.
type storedEdit struct {
	Reads  []storedRead        `json:"reads,omitempty"`
	At     workspace.Timestamp `json:"at,omitempty"`
	Drop   []string            `json:"drop,omitempty"`
	Set    []storedChange      `json:"set,omitempty"`
	Sends  int                 `json:"sends,omitempty"`
	End    bool                `json:"end,omitempty"`
	Landed workspace.Timestamp `json:"landed,omitempty"`
}

type storedRead struct {
	Path string              `json:"path"`
	How  api.Observation_How `json:"how,omitempty"`
}

type storedChange struct {
	Was    api.Kind `json:"was,omitempty"`
	Kind   api.Kind `json:"kind,omitempty"`
	Change []byte   `json:"change"` // an api.Change
}

func encodeEdit(e edit) ([]byte, error) {
	out := storedEdit{At: e.at, Sends: e.sends, End: e.end, Landed: e.landed}
	for _, o := range e.reads {
		out.Reads = append(out.Reads, storedRead{api.Escape(o.path), o.how})
	}
	for _, p := range e.drop {
		out.Drop = append(out.Drop, api.Escape(p))
	}
	for _, c := range e.set {
		change, err := c.encode().MarshalVT()
		if err != nil {
			return nil, err
		}
		out.Set = append(out.Set, storedChange{api.Kind(c.Was), api.Kind(c.Kind), change})
	}
	return json.Marshal(out)
}

func decodeEdit(payload []byte) (edit, error) {
	var in storedEdit
	if err := json.Unmarshal(payload, &in); err != nil {
		return edit{}, err
	}
	e := edit{at: in.At, sends: in.Sends, end: in.End, landed: in.Landed}
	for _, o := range in.Reads {
		e.reads = append(e.reads, observation{decodePath(o.Path), o.How})
	}
	for _, p := range in.Drop {
		e.drop = append(e.drop, decodePath(p))
	}
	for _, c := range in.Set {
		var change api.Change
		if err := change.UnmarshalVT(c.Change); err != nil {
			return edit{}, err
		}
		e.set = append(e.set, decodeChange(&change, workspace.Kind(c.Was), workspace.Kind(c.Kind)))
	}
	return e, nil
}
