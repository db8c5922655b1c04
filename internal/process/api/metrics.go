package api

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/protocol/refusal"
)

type metrics struct {
	calls, streams, watches, openTags, queuedBytes prometheus.Gauge
	limited                                        *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	family := metric.Of(registry, "api")
	return &metrics{
		calls:       family.Gauge("calls", "Calls in progress."),
		streams:     family.Gauge("streams", "Open streams and Watches."),
		watches:     family.Gauge("watches", "Open watches, on streams and as calls."),
		openTags:    family.Gauge("open_tags", "Unanswered submissions and reads on all streams."),
		queuedBytes: family.Gauge("queued_bytes", "Replies that wait for their streams' readers."),
		limited: family.CounterBy("limit", "limited",
			"Requests refused and streams ended, by the limit that they met."),
	}
}

// full counts a limit that was met, and returns the refusal for it.
func (m *metrics) full(limit string) *refusal.Error {
	m.limited.WithLabelValues(limit).Inc()
	return refusal.New(refusal.Overloaded, "the gateway has reached its limit of %s", limit).After(100 * time.Millisecond)
}
