package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/protocol/wire"
)

type metrics struct {
	receipts, repaired, dropped, damaged, shedReads prometheus.Counter
	storedBytes, servedBytes, scrubbedBytes         prometheus.Counter
	reindexes, scrubPasses, freedSegments           prometheus.Counter
	syncs, unreadPieces, lostSegments               prometheus.Counter
	adoptedPages, released                          prometheus.Counter
	refusals                                        *prometheus.CounterVec

	slot, signing, diskFull, diskHung, lost, missed prometheus.Gauge
	unsettled, unwrittenBytes, queuedReads, repairs prometheus.Gauge
	gapSlots                                        prometheus.Gauge
	// These have no value while the node is not current.
	redundancy, lacking, critical *prometheus.GaugeVec

	syncsCounted int
}

func newMetrics(registry prometheus.Registerer) *metrics {
	family := metric.Of(registry, "storage")
	optional := func(name, help string) *prometheus.GaugeVec {
		return promauto.With(registry).NewGaugeVec(prometheus.GaugeOpts{Name: "harborline_storage_" + name, Help: help}, nil)
	}
	return &metrics{
		redundancy: optional("least_redundancy", "Shards on live nodes that every saved batch has at least."),
		lacking:    optional("lacking_nodes", "Nodes of the group that are not known to hold all their shards."),
		critical:   optional("redundancy_critical", "1 if f more lost disks could lose a batch."),

		receipts:      family.Counter("receipts", "Receipts signed."),
		repaired:      family.Counter("repaired_batches", "Batches rebuilt from other nodes."),
		dropped:       family.Counter("dropped_batches", "Records dropped because no slot can order them any more."),
		damaged:       family.Counter("damaged_batches", "Batches found damaged on disk."),
		shedReads:     family.Counter("shed_reads", "Requests for shards that were answered as busy."),
		storedBytes:   family.Counter("stored_bytes", "Bytes of records made durable."),
		servedBytes:   family.Counter("served_bytes", "Bytes of shards and proofs served."),
		scrubbedBytes: family.Counter("scrubbed_bytes", "Bytes of records that the scrub found sound."),
		scrubPasses:   family.Counter("scrub_passes", "Passes of the scrub over the whole log."),
		freedSegments: family.Counter("freed_segments",
			"Segments deleted to free the room of dropped or damaged records."),
		reindexes:    family.Counter("reindexes", "Times that the index was found damaged, and made again."),
		unreadPieces: family.Counter("unread_pieces", "Sections' shards that the archive lacked, or returned wrong."),
		lostSegments: family.Counter("lost_segments", "Segments that a sweep found missing, short or replaced."),
		adoptedPages: family.Counter("adopted_pages", "Pages in the archive that have taken the place of their batches in the index."),
		released:     family.Counter("released_batches", "Batches whose shards were let go, since an ordered pack has them."),
		syncs:        family.Counter("syncs", "Syncs of the shard log, each for a group of records."),
		refusals:     family.CounterBy("cause", "refusals", "Stores answered without a receipt."),

		slot:           family.Gauge("slot", "The last slot read from the overview."),
		signing:        family.Gauge("signing", "1 unless the node is catching up."),
		diskFull:       family.Gauge("disk_full", "1 while batches are refused for lack of room."),
		diskHung:       family.Gauge("disk_hung", "1 while writes to the shards or the index do not end."),
		lost:           family.Gauge("lost_batches", "Ordered batches that the node signed for and lacks."),
		missed:         family.Gauge("missed_batches", "Ordered batches that the node lacks and is not known to have signed for."),
		gapSlots:       family.Gauge("gap_slots", "Past slots whose batches the node has yet to account for."),
		unsettled:      family.Gauge("unsettled_batches", "Batches that are not yet in the index, nor dropped."),
		unwrittenBytes: family.Gauge("unwritten_bytes", "Bytes of records that wait for a sync."),
		queuedReads:    family.Gauge("queued_reads", "Requests for shards that wait for the disk."),
		repairs:        family.Gauge("repairs", "Batches being rebuilt."),
	}
}

func (n *Node) observe() {
	flag := func(set bool) float64 {
		if set {
			return 1
		}
		return 0
	}
	m := n.metrics
	m.syncs.Add(float64(n.writer.Syncs() - m.syncsCounted))
	m.syncsCounted = n.writer.Syncs()
	m.slot.Set(float64(n.follower.Head()))
	m.signing.Set(flag(n.standing.signing))
	m.diskFull.Set(flag(n.diskFull()))
	m.diskHung.Set(flag(n.diskHung()))
	if r, known := n.redundancy(); known {
		m.redundancy.WithLabelValues().Set(float64(r.least))
		m.lacking.WithLabelValues().Set(float64(r.lacking))
		m.critical.WithLabelValues().Set(flag(r.critical))
	} else {
		m.redundancy.Reset()
		m.lacking.Reset()
		m.critical.Reset()
	}
	m.lost.Set(float64(n.books.checkpoint.Lost))
	m.missed.Set(float64(n.books.checkpoint.Missed))
	var gapSlots wire.Slot
	for _, gap := range n.openGaps() {
		gapSlots += gap.Until - gap.After
	}
	m.gapSlots.Set(float64(gapSlots))
	m.unsettled.Set(float64(len(n.intake.inLog)))
	m.unwrittenBytes.Set(float64(n.writer.PendingBytes()))
	m.queuedReads.Set(float64(len(n.server.queue)))
	m.repairs.Set(float64(len(n.repairs.active)))
}
