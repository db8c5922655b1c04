package recovery

import (
	"time"

	"harborline.example/harborline/internal/base/timing"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// An export comes in pieces, whose length follows the link so that each takes about pieceTime and a round trip.
	minPieceBytes, firstPieceBytes, maxPieceBytes = 4 << 10, 64 << 10, 8 << 20
	pieceTime                                     = 200 * time.Millisecond
	// A backfill moves to the next peer after a silence of recentTimeout, or of oldTimeout where the peer may have
	// to read its archive; both grow with what pieces take. It rests for backfillRest once each peer has failed it
	// twice in a row.
	recentTimeout, oldTimeout = time.Second, 10 * time.Second
	backfillRest              = time.Minute
	// It also moves on from a peer whose export has taken firstAllowance, which then doubles in case the link is slow.
	firstAllowance, maxAllowance = 30 * time.Second, time.Hour
	// A salvage that leaves a gap rests for leastSalvageRest, and twice as long each time.
	leastSalvageRest, maxSalvageRest = 2 * time.Second, 5 * time.Minute
	// replayRest follows a replay that failed, and shortageRest one that lacked room or descriptors.
	replayRest, shortageRest = 10 * time.Minute, 10 * time.Second
)

// backfill fills the gaps in history, which a snapshot or damage leaves. It asks the peers, from the newest record
// to the oldest, and checks each against the root after it. While they cannot help, it looks in the segments that
// its own index has lost, and then replays the chain.
type backfill struct {
	cfg     node.Config
	chain   Chain
	past    *past
	origin  replica.Origin
	program replica.Program
	fetcher *retrieval.Fetcher
	metrics *metrics

	peer     uint8
	failures int
	restedAt time.Time

	length           int             // of the next piece
	took             timing.Estimate // for a piece
	allowance        time.Duration
	beganAt, askedAt time.Time // of the export, and of the piece

	upTo    history.Mark     // where the newest gap ends, once that has been read
	asked   *wire.AskRecords // and not answered yet
	export  []byte
	working bool

	salvage     *history.Salvage // nil until it is needed
	salvageRest time.Duration
	salvagedAt  time.Time

	reclaim     *history.Reclaim // nil until it is needed
	reclaimedAt time.Time
	sparing     *sparing // nil unless it lacks room

	replay      *replay
	replayedTo  wire.Slot // no replay has asked for a later slot
	replayAfter time.Time
}

// lacksRecent reports whether a gap may hide the outcome of a submission that someone is still waiting for.
func (b *backfill) lacksRecent() bool {
	c := b.past.store.Coverage()
	return len(c.Gaps) > 0 && c.NewestGap().Time.Add(b.cfg.Network.Params.Lifetime()*3/2+10*time.Second) >= c.End.Time
}

// peers counts the chain's other executors. An observer has no seat, so for it that is all of them.
func (b *backfill) peers() int {
	size := committee(b.cfg).Size()
	if int(b.cfg.Self.Index) < size {
		return size - 1
	}
	return size
}

func (b *backfill) peersMayHelp() bool { return b.failures < 2*b.peers() }

// backfilling reports whether recent history is missing, and a peer may yet supply it.
func (b *backfill) backfilling() bool { return b.lacksRecent() && b.peersMayHelp() }

// fill takes a backfill's next step.
func (b *backfill) fill() {
	gaps := b.past.store.Coverage().Gaps
	missing := wire.Slot(0)
	for _, g := range gaps {
		missing += g.Until - g.After
	}
	b.metrics.missingSlots.Set(float64(missing))
	if missing == 0 {
		b.upTo, b.failures, b.past.spared = (history.Mark{}), 0, false
		b.salvage, b.salvageRest, b.reclaim, b.sparing = nil, 0, nil, nil
		if b.replay != nil {
			b.replay.stop()
		}
		return
	}
	switch {
	case b.asked != nil || b.working:
	case b.past.room.Full() && b.cfg.Now().Sub(b.reclaimedAt) >= shortageRest && b.past.store.Reclaimable():
		b.stepReclaim()
	case b.past.lacksRoom():
		b.failures = 2 * committee(b.cfg).Size() // so that nothing waits for the peers
		b.stepSparing(gaps)
	case b.sparing != nil:
		b.sparing, b.export, b.failures = nil, nil, 0
		b.fill()
	case b.upTo.Slot != gaps[len(gaps)-1].Until:
		b.findGapsEnd()
	case b.peersMayHelp() || (b.peers() > 0 && b.cfg.Now().Sub(b.restedAt) >= backfillRest):
		b.askRecords()
	case b.cfg.Now().Sub(b.salvagedAt) >= b.salvageRest:
		b.stepSalvage()
	default:
		b.startReplay()
	}
}

// findGapsEnd reads the root that the peers' records must lead to.
func (b *backfill) findGapsEnd() {
	p := b.past
	var end history.Mark
	var err error
	b.working = true
	b.cfg.Work(func() {
		err = p.read(history.Run{}, history.Archive, func(v *history.View) (err error) {
			end, err = v.Since()
			if err == nil && end.Time == 0 { // the chain had run nothing by then
				_, err = p.store.Add(history.Run{After: history.Mark{SlotRoot: wire.SlotRoot{Root: end.Root}}, Until: end})
			}
			return err
		})
	}, func() {
		b.working = false
		if err == nil {
			if end.Slot > b.upTo.Slot { // a new gap
				b.failures, b.salvageRest = 0, 0
			}
			b.upTo, b.export = end, nil
			b.fill()
		}
	})
}

func (b *backfill) askRecords() {
	if b.peer == b.cfg.Self.Index {
		b.nextPeer()
	}
	asked := &wire.AskRecords{Until: b.target().Slot, Offset: uint64(len(b.export)), Length: uint32(b.length)}
	b.asked, b.askedAt = asked, b.cfg.Now()
	if asked.Offset == 0 {
		b.beganAt = b.askedAt
	}
	peer, timeout := committee(b.cfg).Nodes[b.peer], oldTimeout
	if b.backfilling() {
		timeout = recentTimeout
	}
	b.cfg.Send(asked, peer)
	b.cfg.After(timeout+2*(min(b.took.Mean(), oldTimeout)+b.cfg.RoundTrip(peer)), func() {
		if b.asked == asked {
			b.length = max(min(b.length, firstPieceBytes)/2, minPieceBytes)
			b.failExport()
		}
	})
}

// askNextPiece follows a piece that was not the last.
func (b *backfill) askNextPiece() {
	now := b.cfg.Now()
	took := now.Sub(b.askedAt)
	b.took.Observe(took)
	if target := pieceTime + 2*b.cfg.RoundTrip(committee(b.cfg).Nodes[b.peer]); took < target {
		b.length = min(2*b.length, maxPieceBytes)
	} else if took > 2*target {
		b.length = max(b.length/2, minPieceBytes)
	}
	if now.Sub(b.beganAt) > b.allowance {
		b.allowance, b.export = min(2*b.allowance, maxAllowance), nil
		b.nextPeer()
	}
	b.fill()
}

func (b *backfill) failExport() {
	b.asked, b.export = nil, nil
	b.failures, b.restedAt = b.failures+1, b.cfg.Now()
	b.nextPeer()
	b.fill()
}

func (b *backfill) nextPeer() {
	b.peer = uint8((int(b.peer) + 1) % committee(b.cfg).Size())
}

func (b *backfill) takeRecords(from wire.NodeID, m *wire.Records) {
	p := b.past
	if b.asked == nil || from.Index != b.peer || m.AskRecords != *b.asked {
		return
	}
	if len(m.Data) == 0 || (m.More && len(m.Data) != int(m.Length)) || len(b.export)+len(m.Data) > maxUnvouchedBytes {
		b.failExport()
		return
	}
	b.asked, b.export = nil, append(b.export, m.Data...)
	if m.More {
		b.askNextPiece()
		return
	}
	export, upTo := b.export, b.upTo
	if b.export = nil; b.sparing != nil {
		b.spareBy(export)
		return
	}
	var run history.Run
	var refused, unwritten error
	b.working = true
	p.room.Work(func() {
		run, refused = history.CheckExport(export, upTo)
		if refused == nil {
			_, unwritten = p.store.Add(run)
		}
	}, func() {
		b.working = false
		switch {
		case refused != nil:
			b.cfg.Log.Warn("a peer's history is of no use", "peer", from.Index, "error", refused)
			b.metrics.runsRefused.Inc()
			b.failExport()
		case unwritten != nil: // the next chores try again
			p.note(unwritten)
		default:
			b.metrics.backfilled.Add(float64(len(run.Records)))
			p.merge()
			// A short export that leaves the gap open is from a peer that has no more, or that is stalling.
			if len(export) < history.ExportBytes && len(run.Records) < history.ExportRecords &&
				run.After.Slot > 0 && p.store.Coverage().NewestGap().Until == run.After.Slot {
				b.failExport()
				return
			}
			b.failures = 0
			b.fill()
		}
	})
}

func (b *backfill) stepSalvage() {
	if b.salvage == nil {
		b.salvage = b.past.store.NewSalvage()
	}
	salvage, upTo := b.salvage, b.upTo
	var more bool
	var err error
	b.working = true
	b.past.room.Work(func() { more, err = salvage.Step(upTo) }, func() {
		b.working = false
		b.past.note(err)
		b.past.merge()
		if !more {
			b.salvagedAt, b.salvageRest = b.cfg.Now(), min(max(2*b.salvageRest, leastSalvageRest), maxSalvageRest)
		}
		b.fill()
	})
}

func (b *backfill) stepReclaim() {
	if b.reclaim == nil {
		b.reclaim = b.past.store.NewReclaim()
	}
	reclaim := b.reclaim
	var more bool
	var err error
	b.working = true
	b.past.room.Work(func() { more, err = reclaim.Step() }, func() {
		b.working = false
		if b.past.note(err); !more {
			b.reclaimedAt = b.cfg.Now()
		}
		b.fill()
	})
}

// startReplay waits until the executor has caught up, which comes first, and so knows the registry of all those slots.
func (b *backfill) startReplay() {
	if b.replay != nil || b.chain.Behind() || b.chain.Final() <= b.upTo.Slot || b.cfg.Now().Before(b.replayAfter) {
		return
	}
	b.cfg.Log.Info("no peer has the missing history, so the chain is being replayed beside its work", "until", b.upTo.Slot)
	b.replayedTo = max(b.replayedTo, b.upTo.Slot)
	b.replay = startReplay(b.past, b.origin, b.program, b.fetcher, b.upTo, func(err error) {
		b.replay = nil
		if err != nil {
			if b.replayAfter = b.cfg.Now().Add(replayRest); disklog.IsShortage(err) {
				b.replayAfter = b.cfg.Now().Add(shortageRest)
			}
			b.cfg.Log.Error("the missing history could not be replayed; that and the peers are tried again", "error", err)
		}
		b.fill()
	})
}

// takeSlice reports whether a slice is old enough to answer a replay's question.
func (b *backfill) takeSlice(from wire.NodeID, p *wire.ProvenSlice) bool {
	if p.Header.Slot > b.replayedTo {
		return false
	}
	if b.replay != nil {
		b.replay.slices.Receive(from, p)
	}
	return true
}
