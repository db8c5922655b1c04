package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	receipts, repaired, dropped, damaged, shedReads prometheus.Counter
	storedBytes, servedBytes, scrubbedBytes         prometheus.Counter
	reindexes, scrubPasses, freedSegments           prometheus.Counter
	syncs, unreadPieces                             prometheus.Counter
	refusals                                        *prometheus.CounterVec

	slot, signing, diskFull, redundancy, lost, missed prometheus.Gauge
	unsettled, unwrittenBytes, queuedReads, repairs   prometheus.Gauge

	syncsCounted int
}

func newMetrics(registry prometheus.Registerer) *metrics {
	const prefix = "harborline_storage_"
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		receipts:      counter("receipts", "Receipts signed."),
		repaired:      counter("repaired_batches", "Batches rebuilt from other nodes."),
		dropped:       counter("dropped_batches", "Records dropped because no slot can order them any more."),
		damaged:       counter("damaged_batches", "Batches found damaged on disk."),
		shedReads:     counter("shed_reads", "Requests for shards that were answered as busy."),
		storedBytes:   counter("stored_bytes", "Bytes of records made durable."),
		servedBytes:   counter("served_bytes", "Bytes of shards and proofs served."),
		scrubbedBytes: counter("scrubbed_bytes", "Bytes of records that the scrub found sound."),
		scrubPasses:   counter("scrub_passes", "Passes of the scrub over the whole log."),
		freedSegments: counter("freed_segments", "Segments deleted to free the room of dropped or damaged records."),
		reindexes:     counter("reindexes", "Times that the index was found damaged, and made again."),
		unreadPieces:  counter("unread_pieces", "Sections' shards that the archive lacked, or returned wrong."),
		syncs:         counter("syncs", "Syncs of the shard log, each for a group of records."),
		refusals: with.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "refusals_total", Help: "Stores answered without a receipt."}, []string{"cause"}),

		slot:           gauge("slot", "The last slot read from the overview."),
		signing:        gauge("signing", "1 unless the node is catching up."),
		diskFull:       gauge("disk_full", "1 while batches are refused for lack of room."),
		redundancy:     gauge("least_redundancy", "Shards on live nodes that every saved batch has at least."),
		lost:           gauge("lost_batches", "Ordered batches that the node signed for and lacks."),
		missed:         gauge("missed_batches", "Ordered batches that the node lacks and did not sign for."),
		unsettled:      gauge("unsettled_batches", "Batches that are not yet in the index, nor dropped."),
		unwrittenBytes: gauge("unwritten_bytes", "Bytes of records that wait for a sync."),
		queuedReads:    gauge("queued_reads", "Requests for shards that wait for the disk."),
		repairs:        gauge("repairs", "Batches being rebuilt."),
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
	m.redundancy.Set(float64(n.redundancy()))
	m.lost.Set(float64(n.books.checkpoint.Lost))
	m.missed.Set(float64(n.books.checkpoint.Missed))
	m.unsettled.Set(float64(len(n.intake.inLog)))
	m.unwrittenBytes.Set(float64(n.writer.PendingBytes()))
	m.queuedReads.Set(float64(len(n.server.queue)))
	m.repairs.Set(float64(len(n.repairs.active)))
}
