// Package metric names a node's Prometheus metrics: all start with "harborline_" and their part of the node, and
// counters end in "_total". The docs, the alerts and the dashboard rely on those names.
package metric

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Family makes and registers the metrics of one part of a node.
type Family struct {
	factory promauto.Factory
	prefix  string
}

// Of returns the family of a part, such as "storage". With a nil registry its metrics count, and nobody sees them.
func Of(registry prometheus.Registerer, part string) Family {
	return Family{promauto.With(registry), "harborline_" + part + "_"}
}

// Counter makes a counter.
func (f Family) Counter(name, help string) prometheus.Counter {
	return f.factory.NewCounter(f.counterOpts(name, help))
}

// CounterBy makes a counter for each value of a label.
func (f Family) CounterBy(label, name, help string) *prometheus.CounterVec {
	return f.factory.NewCounterVec(f.counterOpts(name, help), []string{label})
}

func (f Family) counterOpts(name, help string) prometheus.CounterOpts {
	return prometheus.CounterOpts{Name: f.prefix + name + "_total", Help: help}
}

// Gauge makes a gauge.
func (f Family) Gauge(name, help string) prometheus.Gauge {
	return f.factory.NewGauge(prometheus.GaugeOpts{Name: f.prefix + name, Help: help})
}

// GaugeBy makes a gauge for each value of a label.
func (f Family) GaugeBy(label, name, help string) *prometheus.GaugeVec {
	return f.factory.NewGaugeVec(prometheus.GaugeOpts{Name: f.prefix + name, Help: help}, []string{label})
}

// Histogram makes a histogram with these upper bounds.
func (f Family) Histogram(name, help string, buckets []float64) prometheus.Histogram {
	return f.factory.NewHistogram(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: buckets})
}

// HistogramBy is Histogram with a label.
func (f Family) HistogramBy(label, name, help string, buckets []float64) *prometheus.HistogramVec {
	return f.factory.NewHistogramVec(prometheus.HistogramOpts{Name: f.prefix + name, Help: help, Buckets: buckets}, []string{label})
}
