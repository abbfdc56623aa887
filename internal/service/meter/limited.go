package meter

import (
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// Only the pairs of identity and limit that were met most recently have a series.
	mostLimitedSeries = 256
	logLimitedEvery   = 10 * time.Second
)

// limited counts and logs who has met which limit.
type limited struct {
	log    *slog.Logger
	counts *prometheus.CounterVec

	mu     sync.Mutex
	recent *simplelru.LRU[limitedKey, *limitedLog]
}

type limitedKey struct{ identity, limit string }

type limitedLog struct {
	logged time.Time
	since  int // times that have not been logged
}

func newLimited(counts *prometheus.CounterVec, log *slog.Logger) *limited {
	l := &limited{log: log, counts: counts}
	// It fails only for a size below one.
	l.recent, _ = simplelru.NewLRU(mostLimitedSeries, func(k limitedKey, _ *limitedLog) { counts.DeleteLabelValues(k.identity, k.limit) })
	return l
}

// Limited records that a limit refused or slowed an identity. It logs each such pair at most once in ten seconds.
func (m *Meter) Limited(identity, limit string) {
	if times := m.limited.add(limitedKey{identity, limit}); times > 0 {
		m.limited.log.Warn("an identity is over a limit", "identity", identity, "limit", limit, "times", times)
	}
}

// add returns how many times to log, which is zero if the pair was logged lately.
func (l *limited) add(k limitedKey) (times int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entry, ok := l.recent.Get(k)
	if !ok {
		entry = new(limitedLog)
		l.recent.Add(k, entry)
	}
	l.counts.WithLabelValues(k.identity, k.limit).Inc()
	if entry.since++; time.Since(entry.logged) >= logLimitedEvery {
		times, *entry = entry.since, limitedLog{logged: time.Now()}
	}
	return times
}
