package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
)

const metricPrefix = "harborline_gateway_"

type metrics struct {
	lags, sheds *prometheus.GaugeVec
	refusals    *prometheus.CounterVec
	batchBytes  prometheus.Histogram

	saved, finished, reads, polls, inquestSlices                 prometheus.Counter
	resentStores, resentCertificates, stuckLanes, droppedResults prometheus.Counter

	levels    []level
	lag, shed []prometheus.Gauge // by chain, from 0
}

// level is a gauge that is read from the gateway's state.
type level struct {
	gauge prometheus.Gauge
	read  func(*Gateway) int
}

func newMetrics(cfg node.Config) *metrics {
	with := promauto.With(cfg.Metrics)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help})
	}
	m := &metrics{
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "refusals_total", Help: "Requests refused.",
		}, []string{"code"}),
		batchBytes: with.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "batch_bytes", Help: "Sizes of sealed batches.",
			Buckets: prometheus.ExponentialBuckets(1<<10, 4, 7),
		}),
		saved:              counter("saved", "Submissions ordered."),
		finished:           counter("final", "Submissions followed to their outcomes."),
		reads:              counter("reads", "Reads served."),
		polls:              counter("polls", "Legs whose outcomes had to be asked for."),
		inquestSlices:      counter("inquest_slices", "Slices read to infer the abort of bundles whose chains are all down."),
		resentStores:       counter("resent_stores", "Shards of a batch sent to a storage node again."),
		resentCertificates: counter("resent_certificates", "Certificates sent to the sequencers again."),
		stuckLanes:         counter("stuck_lanes", "Lanes given up with batches in them."),
		droppedResults:     counter("dropped_results", "Results dropped since their executor has too many held."),
	}
	m.addLevels(with)
	perChain := func(name, help string) *prometheus.GaugeVec {
		return with.NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, []string{"chain"})
	}
	m.lags = perChain("chain_lag_slots", "Age of a chain's oldest work that no report covers.")
	m.sheds = perChain("chain_shed_share", "Share of a chain's submissions being refused.")
	return m
}

func (m *metrics) addChain(name string) {
	m.lag, m.shed = append(m.lag, m.lags.WithLabelValues(name)), append(m.shed, m.sheds.WithLabelValues(name))
}

func (m *metrics) addLevels(with promauto.Factory) {
	add := func(name, help string, read func(*Gateway) int) {
		gauge := with.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help})
		m.levels = append(m.levels, level{gauge, read})
	}
	add("slot", "The newest slot.", func(g *Gateway) int { return int(g.newest.Slot) })
	add("in_flight", "Submissions being followed.", func(g *Gateway) int { return len(g.flights.byID) })
	add("watchers", "Callers waiting for submissions.", func(g *Gateway) int { return g.flights.watching })
	add("unsaved", "Submissions accepted and not yet ordered.", func(g *Gateway) int { return g.admitter.unsaved })
	add("unsaved_limit", "The most that may be.", func(g *Gateway) int { return g.admitter.window.Limit() })
	add("unsaved_bytes", "Their bytes.", func(g *Gateway) int {
		return g.admitter.unsavedBytes[small] + g.admitter.unsavedBytes[large]
	})
	add("attestations", "Attestations held.", func(g *Gateway) int { return len(g.outcomes.byAge) })
	add("signatures_queued", "Nodes' signatures to check.", func(g *Gateway) int { return g.verifier.queued })
	add("questions", "Questions of unfinished reads.", func(g *Gateway) int { return g.reads.questions })
	add("lookups", "Callers waiting for a lookup.", func(g *Gateway) int { return g.lookups.callers })
	add("spans", "Callers waiting for a span.", func(g *Gateway) int { return g.spans.callers })
	add("fetches", "Batches being read back.", func(g *Gateway) int { return len(g.fetches.open) })
	add("probes", "Callers waiting for roots or the status.", func(g *Gateway) int {
		return len(g.probes.roots) + len(g.probes.callers)
	})
}

// refused is safe for concurrent use.
func (m *metrics) refused(no *refusal.Error) { m.refusals.WithLabelValues(string(no.Code)).Inc() }

func (m *metrics) observe(g *Gateway) {
	for _, l := range m.levels {
		l.gauge.Set(float64(l.read(g)))
	}
	for i, chain := range g.admitter.chains[1:] {
		m.lag[i].Set(float64(chain.Lag()))
		m.shed[i].Set(chain.Shed())
	}
}
