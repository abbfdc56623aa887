package api_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
)

func TestContentThatWasStoredWithUnknownFieldsCanBeRead(t *testing.T) {
	want := &api.Content{Chunks: []*api.Chunk{{Hash: make([]byte, 32), Size: 5}}, Data: []byte("tail")}
	stored := proto.CloneOf(want)
	stored.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 5<<20)))
	if got, err := api.UnpackContent(stored.Pack()); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %d bytes of content (%v), want %d", got.SizeVT(), err, want.SizeVT())
	}
}
