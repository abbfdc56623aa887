// Package workload holds the built-in traces. Each is endless, made as it is
// played, and fixed by its options. They know nothing of any store.
package workload

import "math/rand/v2"

// Options scale a workload. Zero means its default.
type Options struct {
	Agents  int
	Files   int
	Sharing Sharing // fleet only
	Rows    int     // of the board, if there is one
	Seed    uint64
}

// Each use of randomness has a stream of its own, so that none disturbs another.
const (
	layoutStream = iota << 32
	taskStream
)

func (o Options) random(stream uint64, n int) *rand.Rand {
	return rand.New(rand.NewPCG(o.Seed, stream+uint64(n)))
}

// popular draws n different numbers below limit by Zipf's law, and scatters them
// so that the favourites are not neighbours. Limit must be well above n.
func popular(r *rand.Rand, n, limit int) []int {
	const scatter = 1_000_000_007 // prime, so multiplying by it permutes any smaller range
	zipf := rand.NewZipf(r, 1.1, 1, uint64(limit-1))
	drawn, seen := make([]int, 0, n), make(map[uint64]bool, n)
	for len(drawn) < n {
		if rank := zipf.Uint64(); !seen[rank] {
			seen[rank] = true
			drawn = append(drawn, int(rank*scatter%uint64(limit)))
		}
	}
	return drawn
}
