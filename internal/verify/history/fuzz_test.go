package history

import (
	"bytes"
	"encoding/json"
	"testing"
)

// The checker is for records of a cluster gone wrong, so no record may crash it or its explanations.
func FuzzRecord(f *testing.F) {
	for _, text := range []string{
		`a begin 20; a rename d x/y; a chmod x/y/f +x; a link l t1; a remove-all e; a walk x y/; a check; a commit !unknown; a outcome 30`,
		`a begin 20; a read d/f f0; a list d f; b begin 21; b write d/f f1; b remove d/g; b commit 30; a commit conflict d/f,modified,b@30,read,d/f`,
		retried + mended + `r advance >36; r commit 40`,
		claimed + `a peek d/b [b][2]; a append l 1; a notice` + lostRow + `a watch d 20 d/b,modified,b@30`,
	} {
		var record bytes.Buffer
		for _, e := range script(f, setup+text) {
			_ = json.NewEncoder(&record).Encode(e)
		}
		f.Add(record.Bytes())
	}
	f.Fuzz(func(_ *testing.T, record []byte) {
		if events, err := Load(bytes.NewReader(record)); err == nil {
			_ = Check(events).Err()
		}
	})
}
