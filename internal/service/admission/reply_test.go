package admission

import (
	"context"
	"testing"
)

func TestAReplyOfAnySizeLeavesRoomForOthers(t *testing.T) {
	r := newRig(t)
	holds := []*Hold{r.arrive("mallory"), r.arrive("mallory"), r.arrive("mallory")}
	for _, h := range holds {
		h.Keep(2 * sharedBytes)
	}
	if err := r.arrive("alice").Take(sharedBytes / 8); err != nil {
		t.Error(err)
	}
	for _, h := range holds {
		h.Close()
	}
	if held := r.memory.held["mallory"]; held != 0 {
		t.Errorf("%d bytes are still charged", held)
	}
}

func TestAnAdminHasRoomThoughItsOwnAgentsHaveTakenTheirShare(t *testing.T) {
	r := newRig(t)
	r.arrive("admin").Keep(sharedBytes)
	ctx, cancel := context.WithCancelCause(r.as("admin"))
	if _, _, err := r.Arrive(ctx, cancel, false); err == nil {
		t.Error("the share has not been taken")
	}
	if _, _, err := r.ArriveAsAdmin(ctx, cancel); err != nil {
		t.Error(err)
	}
}
