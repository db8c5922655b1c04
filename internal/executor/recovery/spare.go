package recovery

import (
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/protocol/wire"
)

// sparing frees a disk on which lost segments take the room that their records would need. They may be the only copy, so
// the backfill first fetches and checks all missing records without storing any. Then the segments can be spared.
type sparing struct {
	segments []disklog.Segment // that were lost when it began
	upTo     history.Mark      // the peers have shown the records past this one
	after    wire.Slot         // no earlier record was missing
}

// target is where the next export must end.
func (b *backfill) target() history.Mark {
	if b.sparing != nil {
		return b.sparing.upTo
	}
	return b.upTo
}

// stepSparing is the backfill's step while it lacks room.
func (b *backfill) stepSparing(gaps []history.Gap) {
	switch {
	case b.peers() == 0 || !b.past.store.Reclaimable():
	case b.sparing == nil && b.upTo.Slot != gaps[len(gaps)-1].Until:
		b.findGapsEnd()
	case b.cfg.Now().Sub(b.restedAt).Abs() >= shortageRest:
		if b.sparing == nil {
			b.sparing, b.export = &sparing{b.past.store.LostOnDisk(), b.upTo, gaps[0].After}, nil
		}
		b.askRecords()
	}
}

// spareBy takes a whole export.
func (b *backfill) spareBy(export []byte) {
	s := b.sparing
	var run history.Run
	var refused, undeleted error
	shown := false
	b.working = true
	b.past.room.Work(func() {
		run, refused = history.CheckExport(export, s.upTo)
		if shown = refused == nil && run.After.Slot <= s.after; shown {
			undeleted = b.past.store.Drop(s.segments)
		}
	}, func() {
		b.working = false
		switch b.past.note(undeleted); {
		case refused != nil:
			b.metrics.runsRefused.Inc()
			b.failExport()
		case shown:
			b.cfg.Log.Info("the peers have all of the missing history, so its old segments were deleted for their room")
			b.sparing, b.past.spared, b.failures, b.restedAt = nil, true, 0, b.cfg.Now()
			b.fill()
		default:
			s.upTo = run.After
			b.fill()
		}
	})
}
