package run

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/base/metric"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/executor/state"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

type metrics struct {
	slot, openLegs, waitingCalls, provisionalCalls, backlogBytes, keys, ids prometheus.Gauge
	outcomes, runs, rollbacks, conflicts, withdrawals, panics               prometheus.Counter
	lapsedErrands                                                           prometheus.Counter
	asideSeconds                                                            prometheus.Counter
	refusals                                                                *prometheus.CounterVec

	onDisk                     prometheus.Gauge
	pageReads, pageBytes       prometheus.Counter
	countedReads, countedBytes uint64

	guessedCalls, rightGuesses prometheus.Counter
	overdueGuess               prometheus.Gauge
	countedGuesses             speculate.Stats

	counted      resolve.Stats // what the counters have been told
	mostOpenLegs int
	outcomeCount uint64
	panicLogged  time.Time
}

func newMetrics(registerer prometheus.Registerer) metrics {
	family := metric.Of(registerer, "executor")
	return metrics{
		slot:             family.Gauge("slot", "The newest slot that has run."),
		openLegs:         family.Gauge("open_legs", "Legs of unresolved bundles."),
		waitingCalls:     family.Gauge("waiting_calls", "Calls that wait for a key or their sender."),
		provisionalCalls: family.Gauge("provisional_calls", "Unconfirmed deciding legs and the calls after them."),
		backlogBytes:     family.Gauge("backlog_bytes", "Arguments and effects of unresolved work."),
		keys:             family.Gauge("keys", "Keys in the final state."),
		ids:              family.Gauge("remembered_ids", "Ids that are used up and not yet forgotten."),
		outcomes:         family.Counter("outcomes", "Submissions that became final."),
		runs:             family.Counter("runs", "Runs of calls, repeats included."),
		rollbacks:        family.Counter("rollbacks", "Missed reports, after which unconfirmed work ran again."),
		withdrawals:      family.Counter("withdrawals", "Times that the chain asked the log to end a bundle that kept calls waiting."),
		conflicts:        family.Counter("conflicts", "Calls that failed since they waited too long for a key."),
		panics:           family.Counter("panics", "Slots in which the application panicked."),
		lapsedErrands:    family.Counter("lapsed_errands", "Errands of the chain that reached their end without a commit."),
		asideSeconds:     family.Counter("large_slot_seconds", "Time in which large slots ran. A chain is full when that is all its time."),
		onDisk:           family.Gauge("state_on_disk", "1 if the state has outgrown its memory, and lies in pages on the disk."),
		pageReads:        family.Counter("page_reads", "Reads of those pages."),
		pageBytes:        family.Counter("page_written_bytes", "Bytes of those pages that were written."),
		guessedCalls:     family.Counter("guessed_calls", "Calls of the slots in which calls also ran ahead of their turn, on other cores."),
		rightGuesses:     family.Counter("right_guesses", "Those of them that did not have to run again at their turn."),
		overdueGuess:     family.Gauge("overdue_guess", "1 while such a run has not returned, so that calls run on one core."),
		refusals:         family.CounterBy("limit", "refusals", "Calls that met a limit."),
	}
}

// count follows each step. It logs at most one panic a second, since any user may be able to cause them.
func (m *metrics) count(cfg node.Config, out *resolve.Output) {
	m.outcomeCount += uint64(len(out.Outcomes))
	m.outcomes.Add(float64(len(out.Outcomes)))
	for i := range out.Outcomes {
		if o := &out.Outcomes[i]; o.Place.Batch == wire.ScheduledBatch && len(o.Events) > 0 && o.Events[0].Name == errand.EventLapsed {
			m.lapsedErrands.Inc()
		}
	}
	if out.Panic == "" {
		return
	}
	m.panics.Inc()
	if cfg.Now().Sub(m.panicLogged) >= time.Second {
		m.panicLogged = cfg.Now()
		cfg.Log.Warn("the application panicked, which failed its call", "slot", out.Slot, "panic", out.Panic)
	}
}

// observe records the chain's figures, once for all the steps of a turn.
func (m *metrics) observe(r *replica.Replica, slot wire.Slot) {
	s := r.Chain.Stats()
	m.mostOpenLegs = max(m.mostOpenLegs, s.OpenLegs)
	m.slot.Set(float64(slot))
	m.openLegs.Set(float64(s.OpenLegs))
	m.waitingCalls.Set(float64(s.Waiting))
	m.provisionalCalls.Set(float64(s.Provisional))
	m.backlogBytes.Set(float64(s.BacklogBytes))
	m.ids.Set(float64(s.IDs))
	m.keys.Set(float64(r.State.Size().Keys))
	m.observeDisk(r.State)
	m.observeGuesses(r.Speculator.Stats())
	m.runs.Add(float64(s.Runs - m.counted.Runs))
	m.rollbacks.Add(float64(s.Rollbacks - m.counted.Rollbacks))
	m.withdrawals.Add(float64(s.Withdrawals - m.counted.Withdrawals))
	m.conflicts.Add(float64(s.Conflicts - m.counted.Conflicts))
	for limit, count := range s.Refusals {
		m.refused(resolve.Limit(limit).String(), count-m.counted.Refusals[limit])
	}
	m.refused("state_bytes", s.StateFull-m.counted.StateFull)
	m.refused("heavy_writes", s.TooHeavy-m.counted.TooHeavy)
	m.counted = s
}

func (m *metrics) observeDisk(s *state.State) {
	if !s.OnDisk() {
		m.onDisk.Set(0)
		return
	}
	reads, written := s.DiskUse()
	m.onDisk.Set(1)
	m.pageReads.Add(float64(reads - m.countedReads))
	m.pageBytes.Add(float64(written - m.countedBytes))
	m.countedReads, m.countedBytes = reads, written
}

func (m *metrics) observeGuesses(s speculate.Stats) {
	if s == m.countedGuesses {
		return
	}
	m.guessedCalls.Add(float64(s.Calls - m.countedGuesses.Calls))
	m.rightGuesses.Add(float64(s.Replayed - m.countedGuesses.Replayed))
	if m.overdueGuess.Set(0); s.Overdue {
		m.overdueGuess.Set(1)
	}
	m.countedGuesses = s
}

func (m *metrics) refused(limit string, calls uint64) {
	if calls > 0 {
		m.refusals.WithLabelValues(limit).Add(float64(calls))
	}
}
