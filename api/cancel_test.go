package api_test

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-works/mews/api"
)

func TestSwapsStopOnceTheirCallerHasGone(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	swaps := &api.Patches{List: []*api.Patch{{Old: []byte("a"), New: []byte("b")}}}
	if _, err := swaps.ApplyContext(ctx, []byte("a")); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
