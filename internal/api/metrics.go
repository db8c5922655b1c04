package api

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
)

type metrics struct {
	calls, streams, openTags, queuedBytes prometheus.Gauge
	limited                               *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	family := metric.Of(registry, "api")
	return &metrics{
		calls:       family.Gauge("calls", "Calls in progress."),
		streams:     family.Gauge("streams", "Open bidirectional streams."),
		openTags:    family.Gauge("open_tags", "Unanswered submissions and reads on all streams."),
		queuedBytes: family.Gauge("queued_bytes", "Replies that wait for their streams' readers."),
		limited: family.CounterBy("limit", "limited",
			"Requests refused and streams ended, by the limit that they met."),
	}
}
