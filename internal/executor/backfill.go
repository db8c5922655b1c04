package executor

import (
	"time"

	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/wire"
)

const (
	// exportPartBytes is the most in one wire.Records. Only an export with a very large slot takes several.
	exportPartBytes = 8 << 20
	// A backfill moves to the next peer after a silence of recentPatience, or of oldPatience where the peer may have
	// to read its archive. It rests for backfillRest once each peer has failed it twice in a row.
	recentPatience, oldPatience = 2 * askEvery, 10 * time.Second
	backfillRest                = time.Minute
	// replayRest follows a replay that failed.
	replayRest = 10 * time.Minute
)

// backfill fills the gaps in history, which a snapshot or damage leaves. It asks the peers, from the newest record
// to the oldest, and checks each against the root after it. While they cannot help, it replays the chain.
type backfill struct {
	peer     uint8
	failures int
	restedAt time.Time

	upTo    history.Mark     // where the newest gap ends, once that has been read
	asked   *wire.AskRecords // and not answered yet
	export  []byte
	working bool

	replay         *replay
	replayedTo     wire.Slot // no replay has asked for a later slot
	replayFailedAt time.Time
}

// lacksRecent reports whether a gap may hide the outcome of a submission that someone is still waiting for.
func (e *executor) lacksRecent() bool {
	c := e.past.store.Coverage()
	return len(c.Gaps) > 0 && c.NewestGap().Time.Add(e.Network.Params.Lifetime()*3/2+10*time.Second) >= c.End.Time
}

func (e *executor) peersMayHelp() bool { return e.backfill.failures < 2*(e.committee().Size()-1) }

// backfilling reports whether recent history is missing, and a peer may yet supply it.
func (e *executor) backfilling() bool { return e.lacksRecent() && e.peersMayHelp() }

// fillHistory takes a backfill's next step.
func (e *executor) fillHistory() {
	b, gaps := &e.backfill, e.past.store.Coverage().Gaps
	missing := wire.Slot(0)
	for _, g := range gaps {
		missing += g.Until - g.After
	}
	if e.metrics.missingSlots.Set(float64(missing)); missing == 0 || e.stopped {
		if b.upTo, b.failures = (history.Mark{}), 0; b.replay != nil {
			b.replay.stop()
		}
		return
	}
	switch {
	case b.asked != nil || b.working:
	case e.past.room.Full():
		b.failures = 2 * e.committee().Size() // so that nothing waits for the peers
	case b.upTo.Slot != gaps[len(gaps)-1].Until:
		e.findGapsEnd()
	case e.peersMayHelp() || (e.committee().Size() > 1 && e.Now().Sub(b.restedAt) >= backfillRest):
		e.askRecords()
	default:
		e.startReplay()
	}
}

// findGapsEnd reads the root that the peers' records must lead to.
func (e *executor) findGapsEnd() {
	b, p := &e.backfill, e.past
	var end history.Mark
	var err error
	b.working = true
	e.Work(func() {
		err = p.read(history.Run{}, history.Archive, func(v *history.View) (err error) {
			if end, err = v.Since(); err == nil && end.Time == 0 { // the chain had run nothing by then
				_, err = p.store.Add(history.Run{After: history.Mark{SlotRoot: wire.SlotRoot{Root: end.Root}}, Until: end})
			}
			return err
		})
	}, func() {
		if b.working = false; err == nil {
			if end.Slot > b.upTo.Slot { // a new gap
				b.failures = 0
			}
			b.upTo, b.export = end, nil
			e.fillHistory()
		}
	})
}

func (e *executor) askRecords() {
	b := &e.backfill
	if b.peer == e.Self.Index {
		e.nextPeer()
	}
	asked, patience := &wire.AskRecords{Until: b.upTo.Slot, Offset: uint64(len(b.export))}, oldPatience
	if b.asked = asked; e.backfilling() {
		patience = recentPatience
	}
	e.Send(asked, e.committee().Nodes[b.peer])
	e.After(patience, func() {
		if b.asked == asked {
			e.failExport()
		}
	})
}

func (e *executor) failExport() {
	b := &e.backfill
	b.asked, b.export, b.failures, b.restedAt = nil, nil, b.failures+1, e.Now()
	e.nextPeer()
	e.fillHistory()
}

func (e *executor) nextPeer() {
	e.backfill.peer = uint8((int(e.backfill.peer) + 1) % e.committee().Size())
}

func (e *executor) takeRecords(from wire.NodeID, m *wire.Records) {
	b, p := &e.backfill, e.past
	if b.asked == nil || from.Index != b.peer || m.AskRecords != *b.asked {
		return
	}
	if len(m.Data) == 0 || (m.More && len(m.Data) != exportPartBytes) || len(b.export)+len(m.Data) > maxUnvouchedBytes {
		e.failExport()
		return
	}
	if b.asked, b.export = nil, append(b.export, m.Data...); m.More {
		e.fillHistory()
		return
	}
	export, upTo := b.export, b.upTo
	var run history.Run
	var refused, unwritten error
	b.export, b.working = nil, true
	e.Work(func() {
		if run, refused = history.CheckExport(export, upTo); refused == nil {
			_, unwritten = p.store.Add(run)
		}
	}, func() {
		switch b.working = false; {
		case refused != nil:
			e.Log.Warn("a peer's history is of no use", "peer", from.Index, "error", refused)
			e.metrics.runsRefused.Inc()
			e.failExport()
		case unwritten != nil: // the next chores try again
			p.note(unwritten)
		default:
			e.metrics.backfilled.Add(float64(len(run.Records)))
			p.merge()
			// A short export that leaves the gap open is from a peer that has no more, or that is stalling.
			if len(export) < history.ExportBytes && len(run.Records) < history.ExportRecords &&
				run.After.Slot > 0 && p.store.Coverage().NewestGap().Until == run.After.Slot {
				e.failExport()
				return
			}
			b.failures = 0
			e.fillHistory()
		}
	})
}

// serveRecords leaves a peer to ask again while the slots that it wants have not run.
func (e *executor) serveRecords(to wire.NodeID, m *wire.AskRecords) {
	p, unsaved, answer := &e.peers.byIndex[to.Index], e.disk.unsaved(), &wire.Records{AskRecords: *m}
	if p.serving || m.Until > e.sealed() {
		return
	}
	var export []byte
	var err error
	p.serving = true
	e.Work(func() {
		err = e.past.read(unsaved, history.Archive, func(v *history.View) (err error) {
			export, err = v.Export(m.Until)
			return err
		})
	}, func() {
		if p.serving = false; err == nil {
			export = export[min(m.Offset, uint64(len(export))):]
			answer.Data, answer.More = export[:min(len(export), exportPartBytes)], len(export) > exportPartBytes
			e.Send(answer, to)
		}
	})
}

// startReplay waits until the executor has caught up, which comes first, and so knows the registry of all those slots.
func (e *executor) startReplay() {
	b := &e.backfill
	if b.replay != nil || e.behind() || e.rulebook.through <= b.upTo.Slot || e.Now().Sub(b.replayFailedAt) < replayRest {
		return
	}
	e.Log.Info("no peer has the missing history, so the chain is being replayed beside its work", "until", b.upTo.Slot)
	b.replayedTo = max(b.replayedTo, b.upTo.Slot)
	b.replay = startReplay(e.past, e.origin, e.rulebook.program, e.inbox.fetcher, b.upTo, func(err error) {
		if b.replay = nil; err != nil {
			b.replayFailedAt = e.Now()
			e.Log.Error("the missing history could not be replayed; that and the peers are tried again", "error", err)
		}
		e.fillHistory()
	})
}

// hearSlice takes the answer to a replay's question, or to a probe.
func (e *executor) hearSlice(from wire.NodeID, p *wire.ProvenSlice) {
	if b := &e.backfill; p.Header.Slot > b.replayedTo {
		e.hearNewest(from, p)
	} else if b.replay != nil {
		b.replay.slices.Receive(from, p)
	}
}
