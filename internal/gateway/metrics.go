package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway/admission"
	"harborline.example/harborline/internal/gateway/pending"
	"harborline.example/harborline/internal/gateway/view"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// metrics has the refusals of all parts, and the gauges that are set once a slot.
type metrics struct {
	refusals                                           *prometheus.CounterVec
	slot, inFlight, watchers, attestations, signatures prometheus.Gauge
	queued, unsaved, unsavedLimit, unsavedBytes        prometheus.Gauge

	lags, sheds *prometheus.GaugeVec
	chains      []chainMetrics // from chain 1
}

type chainMetrics struct{ lag, shed prometheus.Gauge }

func newMetrics(cfg node.Config) *metrics {
	family := metric.Of(cfg.Metrics, "gateway")
	return &metrics{
		refusals:     family.CounterBy("code", "refusals", "Requests refused."),
		slot:         family.Gauge("slot", "The newest slot."),
		inFlight:     family.Gauge("in_flight", "Submissions being followed."),
		watchers:     family.Gauge("watchers", "Callers waiting for submissions."),
		attestations: family.Gauge("attestations", "Attestations held."),
		signatures:   family.Gauge("signatures_queued", "Nodes' signatures to check."),
		queued:       family.Gauge("queued", "Cost of the submissions that wait in the gateway, before a batch."),
		unsaved:      family.Gauge("unsaved", "Cost of the submissions that are accepted and not yet ordered."),
		unsavedLimit: family.Gauge("unsaved_limit", "The gateway's window for that."),
		unsavedBytes: family.Gauge("unsaved_bytes", "Their bytes."),
		lags:         family.GaugeBy("chain", "chain_lag_slots", "Age of a chain's oldest work that no report covers."),
		sheds:        family.GaugeBy("chain", "chain_shed_share", "Share of a chain's submissions being refused."),
	}
}

func (m *metrics) addChains(n *wire.Network) {
	for id := wire.ChainID(len(m.chains) + 1); n.HasChain(id); id++ {
		name := n.Chain(id).Name
		m.chains = append(m.chains, chainMetrics{m.lags.WithLabelValues(name), m.sheds.WithLabelValues(name)})
	}
}

// refused is safe for concurrent use.
func (m *metrics) refused(no *refusal.Error) { m.refusals.WithLabelValues(string(no.Code)).Inc() }

func (m *metrics) observe(v *view.View, control *admission.Control, counts pending.Counts, signatures int) {
	load := control.Load()
	m.slot.Set(float64(v.Header.Slot))
	m.inFlight.Set(float64(counts.Submissions))
	m.watchers.Set(float64(counts.Watchers))
	m.attestations.Set(float64(counts.Attestations))
	m.signatures.Set(float64(signatures))
	m.queued.Set(float64(load.Queued))
	m.unsaved.Set(float64(load.Unsaved))
	m.unsavedLimit.Set(float64(load.UnsavedLimit))
	m.unsavedBytes.Set(float64(load.UnsavedBytes))
}

func (m *metrics) observeChain(id wire.ChainID, health view.Chain, suspended bool) {
	if suspended { // it only seems to lag, since its reports are kept out
		health = view.Chain{}
	}
	m.chains[id-1].lag.Set(float64(health.Lag))
	m.chains[id-1].shed.Set(health.Shed)
}
