package executor

import (
	"time"

	"harborline.example/harborline/internal/executor/checkpoint"
	"harborline.example/harborline/internal/wire"
)

const (
	// runPartBytes is the most in one wire.Records. Only a run with a very large slot takes several.
	runPartBytes = 8 << 20
	// A backfill moves to the next peer after a silence of runPatience. It rests for backfillRest once each peer has
	// failed it twice in a row.
	runPatience  = 2 * askEvery
	backfillRest = time.Minute
)

// backfill fetches the outcomes and roots from before the series's history, which is short after a snapshot or
// damage. It goes from the newest to the oldest, one run at a time, and checks each against the root after it.
type backfill struct {
	peer     uint8
	failures int
	restedAt time.Time

	asked   *wire.AskRecords // and not answered yet
	run     []byte
	working bool
	upTo    checkpoint.Mark      // that run and checked lead to
	checked []*checkpoint.Record // waiting for the disk
}

// backfilling reports whether history is short, and a peer may yet supply more of it.
func (e *executor) backfilling() bool {
	return e.disk.series.Short(e.retention()) && e.backfill.failures < 2*(e.committee().Size()-1)
}

// fillHistory takes a backfill's next step.
func (e *executor) fillHistory() {
	b, d := &e.backfill, &e.disk
	if b.asked != nil || b.working || d.broken || d.saving || e.stopped || !d.series.Short(e.retention()) {
		return
	}
	if b.upTo != d.series.Since {
		b.upTo, b.run, b.checked, b.failures = d.series.Since, nil, nil, 0
	}
	switch {
	case b.checked != nil:
		e.extendHistory()
	case e.backfilling() || e.Now().Sub(b.restedAt) >= backfillRest:
		if b.peer == e.Self.Index {
			e.nextPeer()
		}
		asked := &wire.AskRecords{Until: b.upTo.Slot, Offset: uint64(len(b.run))}
		b.asked = asked
		e.Send(asked, e.committee().Nodes[b.peer])
		e.After(runPatience, func() {
			if b.asked == asked {
				e.failRun()
			}
		})
	}
}

func (e *executor) failRun() {
	b := &e.backfill
	b.asked, b.run, b.failures, b.restedAt = nil, nil, b.failures+1, e.Now()
	e.nextPeer()
	e.fillHistory()
}

func (e *executor) nextPeer() {
	e.backfill.peer = uint8((int(e.backfill.peer) + 1) % e.committee().Size())
}

func (e *executor) takeRecords(from wire.NodeID, m *wire.Records) {
	b := &e.backfill
	if b.asked == nil || from.Index != b.peer || m.AskRecords != *b.asked {
		return
	}
	if len(m.Data) == 0 || (m.More && len(m.Data) != runPartBytes) || len(b.run)+len(m.Data) > maxUnvouchedBytes {
		e.failRun()
		return
	}
	if b.asked, b.run = nil, append(b.run, m.Data...); m.More {
		e.fillHistory()
		return
	}
	run, upTo := b.run, b.upTo
	if len(run) < checkpoint.RunBytes { // it has no more, or it is stalling
		e.nextPeer()
	}
	var records []*checkpoint.Record
	var err error
	b.run, b.working = nil, true
	e.Work(func() { records, err = checkpoint.CheckRun(run, upTo) }, func() {
		if b.working, b.checked = false, records; err != nil {
			e.Log.Warn("a peer's history is of no use", "peer", from.Index, "error", err)
			e.metrics.runsRefused.Inc()
			e.failRun()
		}
		e.fillHistory()
	})
}

func (e *executor) extendHistory() {
	d, saved, records := &e.disk, e.disk.series, e.backfill.checked
	d.saving, e.backfill.checked = true, nil
	e.write(func() (*checkpoint.Series, error) { return saved.Extend(records) }, func() {
		e.metrics.backfilled.Add(float64(len(records)))
	})
}

// serveRecords leaves a peer to ask again while the records that it wants are not saved yet.
func (e *executor) serveRecords(to wire.NodeID, m *wire.AskRecords) {
	p, saved, answer := &e.peers.byIndex[to.Index], e.disk.series, &wire.Records{AskRecords: *m}
	if m.Until > saved.End().Slot && e.last.Slot > saved.End().Slot {
		e.checkpoint()
		return
	}
	if p.serving || e.disk.broken {
		return
	}
	var run []byte
	var err error
	p.serving = true
	e.Work(func() { run, err = saved.Run(min(m.Until, saved.End().Slot)) }, func() {
		if p.serving = false; err == nil {
			run = run[min(m.Offset, uint64(len(run))):]
			answer.Data, answer.More = run[:min(len(run), runPartBytes)], len(run) > runPartBytes
			e.Send(answer, to)
		}
		e.afterRead(saved, err)
	})
}
