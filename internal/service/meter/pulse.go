package meter

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/kestrel-works/mews/api"
)

// Pulse returns the few counts that show how the fleet is doing.
func (m *Meter) Pulse() *api.NodePulse {
	p := &api.NodePulse{
		StartedMs: uint64(m.started.UnixMilli()), UptimeMs: uint64(time.Since(m.began).Milliseconds()),
		Commits: uint64(count(m.commits)), Refusals: uint64(count(m.refusals)),
		LandedMs: uint64(1000 * count(m.landed)), LostMs: uint64(1000 * count(m.lost)),
		ReadLatency:   m.buckets(api.Mews_Read_FullMethodName, api.Mews_List_FullMethodName),
		CommitLatency: m.buckets(api.Mews_Commit_FullMethodName),
	}
	for _, reason := range abortReasons {
		p.Aborts += uint64(count(m.aborts.WithLabelValues(string(reason))))
	}
	for _, n := range p.ReadLatency {
		p.Reads += n
	}
	return p
}

// buckets adds up the methods' latencies. Each of Prometheus's buckets includes those before it, and ours do not.
func (m *Meter) buckets(methods ...string) []uint64 {
	counts := make([]uint64, len(Bounds())+1)
	for _, name := range methods {
		h, faster := read(m.methods[name].latency).Histogram, uint64(0)
		for i, b := range h.Bucket {
			counts[i] += b.GetCumulativeCount() - faster
			faster = b.GetCumulativeCount()
		}
		counts[len(counts)-1] += h.GetSampleCount() - faster
	}
	return counts
}

func count(c prometheus.Counter) float64 { return read(c).Counter.GetValue() }

func read(metric prometheus.Metric) *dto.Metric {
	state := new(dto.Metric)
	_ = metric.Write(state) // counters and histograms cannot fail
	return state
}
