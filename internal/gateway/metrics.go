package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
)

type metrics struct {
	lags, sheds *prometheus.GaugeVec
	refusals    *prometheus.CounterVec
	batchBytes  prometheus.Histogram

	saved, finished, polls                                       prometheus.Counter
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
	family := metric.Of(cfg.Metrics, "gateway")
	m := &metrics{
		refusals: family.CounterBy("code", "refusals", "Requests refused."),
		batchBytes: family.Histogram("batch_bytes", "Sizes of sealed batches.",
			prometheus.ExponentialBuckets(1<<10, 4, 7)),
		saved:              family.Counter("saved", "Submissions ordered."),
		finished:           family.Counter("final", "Submissions followed to their outcomes."),
		polls:              family.Counter("polls", "Legs whose outcomes had to be asked for."),
		resentStores:       family.Counter("resent_stores", "Shards of a batch sent to a storage node again."),
		resentCertificates: family.Counter("resent_certificates", "Certificates sent to the sequencers again."),
		stuckLanes:         family.Counter("stuck_lanes", "Lanes given up with batches in them."),
		droppedResults: family.Counter("dropped_results",
			"Results dropped since their executor has too many held."),
	}
	m.addLevels(family)
	m.lags = family.GaugeBy("chain", "chain_lag_slots", "Age of a chain's oldest work that no report covers.")
	m.sheds = family.GaugeBy("chain", "chain_shed_share", "Share of a chain's submissions being refused.")
	return m
}

func (m *metrics) addChain(name string) {
	m.lag, m.shed = append(m.lag, m.lags.WithLabelValues(name)), append(m.shed, m.sheds.WithLabelValues(name))
}

func (m *metrics) addLevels(family metric.Family) {
	add := func(name, help string, read func(*Gateway) int) {
		m.levels = append(m.levels, level{family.Gauge(name, help), read})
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
	add("signatures_queued", "Nodes' signatures to check.", func(g *Gateway) int { return g.verifier.Queued() })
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
