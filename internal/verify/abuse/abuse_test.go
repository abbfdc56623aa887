package main

import (
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/kestrel-works/mews/internal/verify/bench"
)

func TestAForgedPathHasItsVictimsHash(t *testing.T) {
	for _, victim := range []string{"a", "bench/team00001/pkg3/a rather long name for a file.go"} {
		if forged := collide(victim); xxhash.Sum64String(forged) != xxhash.Sum64String(victim) || !strings.HasPrefix(forged, home+"/") {
			t.Errorf("%q does not stand in for %q", forged, victim)
		}
	}
}

func TestHarmThatLastsDoesNotLowerTheBaseline(t *testing.T) {
	timeline := []bench.Second{
		{Unix: 1, Commits: 100, CommitTimes: [][2]int64{{1000, 98}, {4000, 1}, {9000, 1}}},
		{Unix: 2, Commits: 50, CommitTimes: [][2]int64{{9000, 50}}},
		{Unix: 3, Commits: 10, CommitTimes: [][2]int64{{9000, 10}}},
	}
	r := result{abuse: control, quiet: baseline(timeline, []span{{0, 1}, {2, 3}}), abused: measure(timeline, span{1, 2})}
	if r.quiet != (service{commits: 100, rate: 100, p99: 4}) || strings.Join(r.failures(), " ") != "rate p99" {
		t.Errorf("the baseline is %+v, and the failures are %v", r.quiet, r.failures())
	}
}
