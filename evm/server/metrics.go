package server

import (
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/harborline/evm/server/jsonrpc"
)

type metrics struct {
	block, blockTime, pooled prometheus.Gauge
	transactions, rollbacks  prometheus.Counter
	calls                    *prometheus.HistogramVec
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("harborline_evm_", registry))
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		block:        gauge("block", "The number of the newest block."),
		blockTime:    gauge("block_timestamp_seconds", "The time of the newest block."),
		pooled:       gauge("pooled_transactions", "Transactions in the pool, as of the newest block."),
		transactions: counter("transactions_total", "Transactions in the blocks that the server has followed."),
		rollbacks:    counter("rollbacks_total", "Recoveries after which the server has taken blocks back."),
		calls: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "call_seconds", Help: "Time to answer a call of JSON-RPC.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"method", "result"}),
	}
}

func (m *metrics) onBlock(b *block, p *pool) {
	m.block.Set(float64(b.number()))
	m.blockTime.Set(float64(b.header.Time))
	m.transactions.Add(float64(b.count))
	m.pooled.Set(float64(p.count()))
}

func (m *metrics) onCall(method string, took time.Duration, err error) {
	result := "ok"
	if errors.Is(err, jsonrpc.ErrBusy) {
		result = "busy"
	} else if err != nil {
		result = "error"
	}
	m.calls.WithLabelValues(method, result).Observe(took.Seconds())
}
