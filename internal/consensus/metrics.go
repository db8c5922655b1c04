package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	view, leader, timeout, reach, interval, signing, epoch prometheus.Gauge
	fetches, fallbacks                                     prometheus.Counter
	nullified                                              *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	const prefix = "harborline_sequencer_"
	with := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		view:      gauge("view", "The current view."),
		epoch:     gauge("epoch", "How often a sequencer's key has changed, up to the last slot."),
		leader:    gauge("leader", "The index of the current view's leader."),
		timeout:   gauge("timeout_seconds", "How long a leader is waited for."),
		reach:     gauge("round_trip_seconds", "The least round trip to a quorum of the sequencers."),
		interval:  gauge("slot_interval_seconds", "The time between slots under load. It grows while votes are slow."),
		signing:   gauge("signing", "1 once the node has joined and votes."),
		fetches:   counter("view_fetches_total", "Requests for missed decisions and blocks."),
		fallbacks: counter("fallback_joins_total", "Starts at which too few were signing to confirm the nonce."),
		nullified: with.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "nullify_votes_total", Help: "Votes to nullify a view.",
		}, []string{"reason"}),
	}
}
