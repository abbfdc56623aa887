// Package meter counts what a node does, for Prometheus and for Pulse.
//
// A call that succeeds costs one map lookup and one histogram update. Whatever the
// node knows anyway is not copied here as it changes, but read when somebody asks.
// No label holds anything that a client chose, and only a bounded number name an identity.
package meter

import (
	"log/slog"
	"path"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Meter is one node's. It is safe for concurrent use.
type Meter struct {
	registry *prometheus.Registry
	// started is the time of day, and began the same instant on the monotonic clock.
	started, began time.Time
	now            func() workspace.Timestamp

	methods      map[string]*method // by full name; it never changes
	calls        *prometheus.CounterVec
	commits      prometheus.Counter
	aborts       *prometheus.CounterVec
	refusals     prometheus.Counter
	landed, lost prometheus.Counter
	limited      *limited
}

// A method of the public API has its busiest series looked up beforehand.
type method struct {
	name    string
	ok      prometheus.Counter
	latency prometheus.Histogram
}

// abortReasons are all that an outcome can give.
var abortReasons = []workspace.ErrorKind{workspace.Conflicted, workspace.Fenced, workspace.Expired}

// Bounds returns the upper bounds of the latency buckets: they double from 0.125 ms to 16 s.
func Bounds() []float64 { return prometheus.ExponentialBuckets(125e-6, 2, 18) }

// New returns a meter at zero. The function now gives a recent cluster time, without waiting.
func New(started time.Time, now func() workspace.Timestamp, log *slog.Logger) *Meter {
	m := &Meter{registry: prometheus.NewRegistry(), started: started, began: time.Now(), now: now, methods: map[string]*method{}}
	m.calls = m.counters("calls_total", "Calls from clients and operators, by outcome: ok, or the kind of error.", "method", "outcome")
	m.commits = m.counters("commits_total", "Commits answered as committed.").WithLabelValues()
	m.aborts = m.counters("aborts_total", "Transactions that could not commit.", "reason")
	m.refusals = m.counters("refusals_total", "Calls refused for overload.").WithLabelValues()
	m.limited = newLimited(m.counters("limited_total", "Times that a limit refused or slowed an identity.", "identity", "limit"), log)
	agent := m.counters("agent_seconds_total", "How long transactions were open, by whether they landed or were lost.", "fate")
	m.landed, m.lost = agent.WithLabelValues("landed"), agent.WithLabelValues("lost")
	for _, reason := range abortReasons {
		m.aborts.WithLabelValues(string(reason))
	}
	for _, service := range []*grpc.ServiceDesc{&api.Mews_ServiceDesc, &api.Admin_ServiceDesc} {
		for _, d := range service.Methods {
			latency := m.histogram("call_seconds", "How long the calls that succeeded took, waiting included.", prometheus.Labels{"method": d.MethodName})
			m.methods[path.Join("/", service.ServiceName, d.MethodName)] = &method{d.MethodName, m.calls.WithLabelValues(d.MethodName, "ok"), latency}
			// An alert on a rise would miss the first of these, if it were also the first of its series.
			m.calls.WithLabelValues(d.MethodName, string(workspace.Internal))
			m.calls.WithLabelValues(d.MethodName, string(workspace.Corrupt))
		}
	}
	return m
}

func (m *Meter) counters(name, help string, labels ...string) *prometheus.CounterVec {
	c := prometheus.NewCounterVec(prometheus.CounterOpts{Namespace: "mews", Name: name, Help: help}, labels)
	m.registry.MustRegister(c)
	return c
}

func (m *Meter) histogram(name, help string, labels prometheus.Labels) prometheus.Histogram {
	h := prometheus.NewHistogram(prometheus.HistogramOpts{Namespace: "mews", Name: name, Help: help, ConstLabels: labels, Buckets: Bounds()})
	m.registry.MustRegister(h)
	return h
}

// Call counts a call that has ended, with a gRPC status if it failed. Those between nodes are left out.
func (m *Meter) Call(fullMethod string, took time.Duration, request, response any, status error) {
	method := m.methods[fullMethod]
	if method == nil {
		return
	}
	if status != nil {
		kind := workspace.KindOf(api.FromStatus(status))
		m.calls.WithLabelValues(method.name, string(kind)).Inc()
		if kind == workspace.Overloaded {
			m.refusals.Inc()
		}
		return
	}
	method.ok.Inc()
	method.latency.Observe(took.Seconds())
	if r, ok := response.(*api.CommitResponse); ok {
		m.decided(request.(*api.CommitRequest).Txn, r.Outcome)
	}
}

func (m *Meter) decided(txn string, outcome *api.Outcome) {
	id, _ := workspace.ParseTxnID(txn) // the gateway has accepted it
	openUntil := func(end workspace.Timestamp) float64 { return max(end.Time().Sub(id.Birth().Time()).Seconds(), 0) }
	if outcome.State == api.Outcome_COMMITTED {
		m.commits.Inc()
		m.landed.Add(openUntil(workspace.Timestamp(outcome.At)))
	} else if outcome.Reason != string(workspace.Conflicted) { // which comes by way of Doomed
		m.aborts.WithLabelValues(outcome.Reason).Inc()
		m.lost.Add(openUntil(m.now()))
	}
}

// Doomed counts a transaction that has a conflict. Most never reach Commit, and one may be
// checked on many nodes, so only the hub can count each once.
func (m *Meter) Doomed(open time.Duration) {
	m.aborts.WithLabelValues(string(workspace.Conflicted)).Inc()
	m.lost.Add(open.Seconds())
}
