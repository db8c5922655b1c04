package sequencer

import (
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
)

type metrics struct {
	slot, lagging, poolBytes, followers, unwrittenPages              prometheus.Gauge
	batches, reports, slices, pageReads, fetchedSlots, repairedPages prometheus.Counter
	scrubPasses, proposed, leaps                                     prometheus.Counter
	diskFull, damagedPages, gapSlots                                 prometheus.Gauge
	refused, backfilled                                              *prometheus.CounterVec
	syncSeconds                                                      prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer) *metrics {
	family := metric.Of(registry, "sequencer")
	return &metrics{
		slot:           family.Gauge("slot", "The newest final slot."),
		lagging:        family.Gauge("lagging_chains", "Chains that the newest slot flags."),
		poolBytes:      family.Gauge("pool_bytes", "Certificates and shares that wait for a block."),
		followers:      family.Gauge("followers", "Live subscriptions."),
		unwrittenPages: family.Gauge("unwritten_pages", "Full pages of slots that wait for the disk."),
		batches:        family.Counter("batches", "Batches ordered."),
		reports:        family.Counter("reports", "Reports admitted."),
		slices:         family.Counter("slices_sent", "Slices sent to followers."),
		proposed:       family.Counter("proposed_slices_sent", "Slices of blocks that were not final yet, sent to followers."),
		pageReads:      family.Counter("page_reads", "Pages of slots read from disk."),
		fetchedSlots:   family.Counter("fetched_slots", "Slots taken from peers to catch up."),
		repairedPages:  family.Counter("repaired_pages", "Damaged pages fetched again from peers."),
		damagedPages:   family.Gauge("damaged_pages", "Pages that were found damaged or missing, and are not mended yet."),
		leaps:          family.Counter("leaps", "Times that the node went on from a recent page, without the earlier ones."),
		gapSlots:       family.Gauge("gap_slots", "Slots that the node has passed over, and has yet to backfill."),
		backfilled:     family.CounterBy("source", "backfilled_pages", "Pages of the gap that were verified, from its own segments or from peers."),
		scrubPasses:    family.Counter("scrub_passes", "Passes of the scrub over the pages on the disk."),
		diskFull:       family.Gauge("disk_full", "1 while the node stays out of consensus for lack of room."),
		refused:        family.CounterBy("reason", "refused", "Certificates, shares and requests that were dropped."),
		syncSeconds: family.Histogram("journal_wait_seconds", "How long a vote waits for the disk.",
			prometheus.ExponentialBuckets(0.000125, 2, 14)),
	}
}
