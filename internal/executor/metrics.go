package executor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/metric"
	"harborline.example/harborline/internal/resolve"
)

type metrics struct {
	slot, savedSlot, queuedSlots, hintBytes, waitingReads, unsavedBytes prometheus.Gauge
	overdueQueries, missingSlots                                        prometheus.Gauge
	openLegs, waitingCalls, provisionalCalls, backlogBytes, keys, ids   prometheus.Gauge

	pushed, fetched, invalid, pushesDropped, malformed, outcomes, runs, rollbacks, panics prometheus.Counter
	resends, readsRefused, lookupsDropped, savedBytes, rebuilds                           prometheus.Counter
	dissents, snapshots, snapshotsFailed, backfilled, runsRefused                         prometheus.Counter
	excused, excusesMissed, writesFailed, conflicts                                       prometheus.Counter
	refusals                                                                              *prometheus.CounterVec

	counted     resolve.Stats // what the counters have been told
	panicLogged time.Time
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	family := metric.Of(registerer, "executor")
	return &metrics{
		slot:         family.Gauge("slot", "The newest slot that has run."),
		savedSlot:    family.Gauge("saved_slot", "The slot of the newest checkpoint written since the start."),
		missingSlots: family.Gauge("history_missing_slots", "Old slots whose outcomes have yet to be fetched or replayed."),
		queuedSlots:  family.Gauge("queued_slots", "Delivered slots that wait to run."),
		hintBytes:    family.Gauge("hint_bytes", "Pushed sections that wait for their slot."),
		waitingReads: family.Gauge("waiting_reads", "Reads that wait for their slot."),
		overdueQueries: family.Gauge("overdue_queries",
			"Queries that were given up and have not returned. Their names are refused."),
		unsavedBytes:     family.Gauge("unsaved_bytes", "Changes and outcomes that wait for a checkpoint."),
		openLegs:         family.Gauge("open_legs", "Legs of unresolved bundles."),
		waitingCalls:     family.Gauge("waiting_calls", "Calls that wait for a key or their sender."),
		provisionalCalls: family.Gauge("provisional_calls", "Unconfirmed deciding legs and the calls after them."),
		backlogBytes:     family.Gauge("backlog_bytes", "Arguments and effects of unresolved work."),
		keys:             family.Gauge("keys", "Keys in the final state."),
		ids:              family.Gauge("remembered_ids", "Ids that are used up and not yet forgotten."),
		pushed:           family.Counter("sections_pushed", "Ordered sections that a push supplied."),
		fetched:          family.Counter("sections_fetched", "Ordered sections that came from storage."),
		invalid:          family.Counter("sections_invalid", "Ordered sections that failed the recoding check."),
		pushesDropped: family.Counter("pushes_dropped",
			"Pushes that did not fit, were repeated or were never ordered."),
		malformed: family.Counter("malformed_entries", "Entries that were not well formed."),
		excused: family.Counter("excused_entries",
			"Entries that a quorum of peers checked in this replica's place."),
		excusesMissed: family.Counter("excuses_missed",
			"Times that the peers were late, and this replica checked after all."),
		outcomes:        family.Counter("outcomes", "Submissions that became final."),
		runs:            family.Counter("runs", "Runs of calls, repeats included."),
		rollbacks:       family.Counter("rollbacks", "Missed reports, after which unconfirmed work ran again."),
		conflicts:       family.Counter("conflicts", "Calls that failed since they waited too long for a key."),
		panics:          family.Counter("panics", "Slots in which the application panicked."),
		resends:         family.Counter("report_resends", "Report shares sent to all sequencers."),
		readsRefused:    family.Counter("reads_refused", "Reads answered as too old or busy."),
		lookupsDropped:  family.Counter("lookups_dropped", "Questions about ids or roots that were over a limit."),
		savedBytes:      family.Counter("saved_bytes", "Bytes of checkpoints and of new history."),
		writesFailed:    family.Counter("writes_failed", "Tries at a checkpoint that the disk did not take."),
		rebuilds:        family.Counter("rebuilds", "Times that the store was found damaged."),
		dissents:        family.Counter("dissents", "Roots signed by a peer that differ from this replica's."),
		snapshots:       family.Counter("snapshots", "Snapshots adopted from a peer."),
		snapshotsFailed: family.Counter("snapshots_failed", "Snapshots that did not arrive or had a wrong root."),
		backfilled:      family.Counter("backfilled_slots", "Slots whose outcomes and roots came from a peer."),
		runsRefused: family.Counter("backfills_refused",
			"Runs of a peer's history that did not lead to the right root."),
		refusals: family.CounterBy("limit", "refusals", "Calls that met a limit."),
	}
}

// observe records the chain's figures after a step.
func (e *executor) observe() {
	m, s := e.metrics, e.chain.Stats()
	e.mostOpenLegs = max(e.mostOpenLegs, s.OpenLegs)
	m.openLegs.Set(float64(s.OpenLegs))
	m.waitingCalls.Set(float64(s.Waiting))
	m.provisionalCalls.Set(float64(s.Provisional))
	m.backlogBytes.Set(float64(s.BacklogBytes))
	m.ids.Set(float64(s.IDs))
	m.keys.Set(float64(e.state.Table().Len()))
	m.unsavedBytes.Set(float64(e.disk.unsavedBytes))
	m.runs.Add(float64(s.Runs - m.counted.Runs))
	m.rollbacks.Add(float64(s.Rollbacks - m.counted.Rollbacks))
	m.conflicts.Add(float64(s.Conflicts - m.counted.Conflicts))
	for limit, count := range s.Refusals {
		if more := count - m.counted.Refusals[limit]; more > 0 {
			m.refusals.WithLabelValues(resolve.Limit(limit).String()).Add(float64(more))
		}
	}
	m.counted = s
}

// notePanic logs at most one panic a second, since any user may be able to cause them.
func (e *executor) notePanic(out *resolve.Output) {
	if e.metrics.panics.Inc(); e.Now().Sub(e.metrics.panicLogged) >= time.Second {
		e.metrics.panicLogged = e.Now()
		e.Log.Warn("the application panicked, which failed its call", "slot", out.Slot, "panic", out.Panic)
	}
}
