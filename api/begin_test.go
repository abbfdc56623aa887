package api

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

// An HTTP client adds its changes to what Begin has answered, and a node refuses a field that it does not know.
func TestAllThatBeginAnswersMayBePassedOn(t *testing.T) {
	fields := new(BeginResponse).ProtoReflect().Descriptor().Fields()
	for _, request := range []proto.Message{new(CheckRequest), new(CommitRequest)} {
		takes := request.ProtoReflect().Descriptor()
		for i := range fields.Len() {
			if name := fields.Get(i).Name(); takes.Fields().ByName(name) == nil {
				t.Errorf("%s has no field %s", takes.Name(), name)
			}
		}
	}
}
