package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	calls, streams, openTags, queuedBytes prometheus.Gauge
	limited                               *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: "harborline_api_" + name, Help: help})
	}
	return &metrics{
		calls:       gauge("calls", "Calls in progress."),
		streams:     gauge("streams", "Open bidirectional streams."),
		openTags:    gauge("open_tags", "Unanswered submissions and reads on all streams."),
		queuedBytes: gauge("queued_bytes", "Replies that wait for their streams' readers."),
		limited: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "harborline_api_limited_total", Help: "Requests refused and streams ended, by the limit that they met.",
		}, []string{"limit"}),
	}
}
