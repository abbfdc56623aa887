package client

import (
	"testing"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

func TestTheCallThatHasWaitedLongestComesBackSoonest(t *testing.T) {
	refusal := &workspace.Error{Kind: workspace.Overloaded, RetryAfter: time.Second}
	for left, least := range map[time.Duration]time.Duration{
		30 * time.Second:       time.Second, // the whole hint
		5 * time.Second:        250 * time.Millisecond,
		200 * time.Millisecond: 50 * time.Millisecond, // never a busy loop
	} {
		for range 100 {
			if pause := new(Client).pauseAfter(1, refusal, left); pause < least || pause >= 2*least {
				t.Fatalf("with %v left it pauses for %v, want %v to %v", left, pause, least, 2*least)
			}
		}
	}
}
