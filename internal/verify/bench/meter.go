package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The latency targets are for reads and commits up to these sizes. Larger ones are timed apart.
const (
	smallReadBytes   = 64 << 10
	smallCommitBytes = 1 << 20
)

// missed is the least that a failed call is taken to have lasted, so that a
// cluster cannot improve its latency by refusing.
const missed = 30 * time.Second

// A callKind is a kind of call that is timed.
type callKind int

const (
	begins callKind = iota
	reads           // and stats
	largeReads
	lists // and walks
	peeks
	commits
	largeCommits
	waits           // the part of a small commit that went on reservations, if any did
	commitsLessWait // the rest of every small commit
	callKinds
)

// A meter is what all agents count on.
type meter struct {
	latencies [callKinds]struct {
		sync.Mutex
		*hdrhistogram.Histogram                         // in microseconds
		lately                  *hdrhistogram.Histogram // since the timeline's last line
	}

	mu         sync.Mutex
	scorer     scorer
	thought    bool // some task had think time
	counts     Progress
	firstError error
	lastCommit time.Time
	longestGap time.Duration // between commits, since the timeline's last line
}

func newMeter() *meter {
	m := &meter{}
	for kind := range m.latencies {
		m.latencies[kind].Histogram = hdrhistogram.New(1, time.Hour.Microseconds(), 3)
		m.latencies[kind].lately = roughHistogram()
	}
	return m
}

func (m *meter) time(kind callKind, start time.Time, err error) {
	m.count(kind, time.Since(start), err)
}

// timeCommit also times a small commit's two parts, for a wait is another task's doing and says nothing of the cluster.
func (m *meter) timeCommit(size uint64, took, waited time.Duration, err error) {
	if size > smallCommitBytes {
		m.count(largeCommits, took, err)
		return
	}
	m.count(commits, took, err)
	m.count(commitsLessWait, took-waited, err)
	if waited > 0 {
		m.count(waits, waited, nil)
	}
}

func (m *meter) count(kind callKind, took time.Duration, err error) {
	if err != nil {
		took = max(took, missed)
	}
	h := &m.latencies[kind]
	h.Lock()
	defer h.Unlock()
	record(h.Histogram, took.Microseconds())
	record(h.lately, took.Microseconds())
}

func (m *meter) latency(kind callKind) Latency {
	h := &m.latencies[kind]
	h.Lock()
	defer h.Unlock()
	return Latency{
		Count: int(h.TotalCount()),
		P50:   thousandths(h.Histogram, 50), P99: thousandths(h.Histogram, 99),
		P999: thousandths(h.Histogram, 99.9), Max: thousandths(h.Histogram, 100),
	}
}

func (m *meter) land(class string, think, age time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scorer.land(class, think, age)
	m.counts.Landed++
	m.thought = m.thought || think > 0
}

func (m *meter) cutOff(class string, think, age, open time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scorer.cutOff(class, think, age, open)
	m.thought = m.thought || think > 0
}

func (m *meter) abort(class string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scorer.abort(class)
	m.counts.Aborts++
}

func (m *meter) retry(class string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.scorer.class(class).Retries++
}

func (m *meter) commit() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Commits++
	m.noteGap()
	m.lastCommit = time.Now()
}

// fail counts an attempt that was lost to anything but a conflict.
func (m *meter) fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts.Errors++
	if m.firstError == nil {
		m.firstError = err
	}
}

func (m *meter) progress() Progress {
	read := m.latency(reads).Count + m.latency(largeReads).Count
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.counts
	p.Reads = read
	return p
}
