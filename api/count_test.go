package api_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-works/mews/api"
)

func TestElementsAreCountedAlikeInProtobufAndJSON(t *testing.T) {
	for text, want := range map[string]int{
		`{}`:                                 0,
		`{"reads": [ ], "txn": "{[,\"{,\\"}`: 0,
		`{"reads": [{}, {"path": "a", "at": 1}, {"query": {}}]}`:                       4,
		`{"changes": [{"patches": {"list": [{}, {}]}}, {"put": {"content": {}}}]}`:     7,
		`{"changes": [{"put": {"content": {"chunks": [{}, {}]}}}], "reads": [{}, {}]}`: 7,
	} {
		var request api.CommitRequest
		if err := protojson.Unmarshal([]byte(text), &request); err != nil {
			t.Fatal(err)
		}
		wire, _ := request.MarshalVT()
		if got := api.CountElements(wire, request.ProtoReflect().Descriptor()); got != want {
			t.Errorf("%s has %d elements as protobuf, want %d", text, got, want)
		}
		if got := api.CountJSONElements([]byte(text)); got != want+1 { // and the request itself
			t.Errorf("%s has %d elements as JSON, want %d", text, got, want+1)
		}
	}
	if got := api.CountJSONElements([]byte(`{"hashes": ["", "", ""]}`)); got != 4 {
		t.Errorf("three hashes and their request count as %d", got)
	}
}
