package meter

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Handler serves the metrics, with the usual ones of Go and the process. Call it once.
func (m *Meter) Handler() http.Handler {
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4})
}

// OnScrape has report called each time that the metrics are fetched.
func (m *Meter) OnScrape(report func(Scrape)) { m.registry.MustRegister(reporter(report)) }

// A reporter describes nothing in advance, so it may leave out what it does not know.
type reporter func(Scrape)

func (reporter) Describe(chan<- *prometheus.Desc)       {}
func (r reporter) Collect(out chan<- prometheus.Metric) { r(Scrape{out}) }

// A Scrape is one fetch of the metrics. Each name that it is given gets the prefix mews_.
type Scrape struct{ out chan<- prometheus.Metric }

// Gauge reports a value. Labels are pairs of a name and a value.
func (s Scrape) Gauge(name, help string, value float64, labels ...string) {
	named := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		named[labels[i]] = labels[i+1]
	}
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("mews_"+name, help, nil, named), prometheus.GaugeValue, value)
}

// Durations reports one of Pebble's histograms, which have a hundred buckets of nanoseconds, as twenty of seconds.
func (s Scrape) Durations(name, help string, nanoseconds prometheus.Histogram) {
	h, buckets := read(nanoseconds).Histogram, map[float64]uint64{}
	for i := 4; i < len(h.Bucket); i += 5 {
		buckets[h.Bucket[i].GetUpperBound()/1e9] = h.Bucket[i].GetCumulativeCount()
	}
	s.out <- prometheus.MustNewConstHistogram(prometheus.NewDesc("mews_"+name, help, nil, nil), h.GetSampleCount(), h.GetSampleSum()/1e9, buckets)
}
