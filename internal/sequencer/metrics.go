package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	slot, lagging, poolBytes, followers, unwrittenPages              prometheus.Gauge
	batches, reports, slices, pageReads, fetchedSlots, repairedPages prometheus.Counter
	scrubPasses                                                      prometheus.Counter
	diskFull                                                         prometheus.Gauge
	refused                                                          *prometheus.CounterVec
	syncSeconds                                                      prometheus.Histogram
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
		slot:           gauge("slot", "The newest final slot."),
		lagging:        gauge("lagging_chains", "Chains that the newest slot flags."),
		poolBytes:      gauge("pool_bytes", "Certificates and shares that wait for a block."),
		followers:      gauge("followers", "Live subscriptions."),
		unwrittenPages: gauge("unwritten_pages", "Full pages of slots that wait for the disk."),
		batches:        counter("batches_total", "Batches ordered."),
		reports:        counter("reports_total", "Reports admitted."),
		slices:         counter("slices_sent_total", "Slices sent to followers."),
		pageReads:      counter("page_reads_total", "Pages of slots read from disk."),
		fetchedSlots:   counter("fetched_slots_total", "Slots taken from peers to catch up."),
		repairedPages:  counter("repaired_pages_total", "Damaged pages fetched again from peers."),
		scrubPasses:    counter("scrub_passes_total", "Passes of the scrub over the pages on the disk."),
		diskFull:       gauge("disk_full", "1 while the node stays out of consensus for lack of room."),
		refused: with.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "refused_total", Help: "Certificates, shares and requests that were dropped.",
		}, []string{"reason"}),
		syncSeconds: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "journal_wait_seconds", Help: "How long a vote waits for the disk.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 14),
		}),
	}
}
