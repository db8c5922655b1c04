package storage

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/disklog"
)

const (
	upkeepStepBytes = 8 << 20
	// The scrub reads leastScrubBytes a second, or as much more as a pass within a week takes. It never ends on a busy
	// node, and shares a processor with live batches, so a step must be short: this takes about 4 ms.
	leastScrubBytes = 512 << 10
	// A segment is compacted once one part in wasteShare of it is batches that were never ordered, or half of it is
	// padding. The last one is sealed for that if such batches have minWasteBytes.
	wasteShare    = 16
	minWasteBytes = 128 << 10
)

// upkeep reads the settled part of the log on the disk in the background. Scrubbing checks each record, and its index
// entry. Compacting copies what is held in a segment to the log's end, and deletes the segment once the index is
// durable.
type upkeep struct {
	busy     bool
	settled  disklog.Segment   // no start reads the segments before this
	suspects []disklog.Stretch // of the archive

	scrubAt, scrubEnd disklog.Position
	scrubRate         int
	scrubAfter        time.Time

	compactAt disklog.Position // zero unless a segment is being copied
	emptied   disklog.Segment  // copied, and waiting for a round to delete it
}

// wasteful returns a segment that is worth compacting, or zero. So is one without an entry, which a crash just
// before its deletion leaves. It also forgets the usage of archived segments, so that this pass stays short.
func (x *index) wasteful(log *disklog.Log) (disklog.Segment, error) {
	if x.checkpoint.reindexing() {
		return 0, nil
	}
	last := log.End().Segment()
	settled := min(x.checkpoint.From.Segment(), last)
	usages := map[disklog.Segment]usage{}
	onDisk, forget := log.Segments(), x.begin()
	err := x.scanSegments(func(segment disklog.Segment, u usage) bool {
		if _, found := slices.BinarySearch(onDisk, segment); found {
			usages[segment] = u
		} else if log.Archived(segment) {
			forget.forget(segment)
		}
		return true
	})
	err = errors.Join(err, forget.commit())
	for _, segment := range onDisk {
		u := usages[segment]
		due := segment < settled || (segment == last && u.Dead >= minWasteBytes)
		if due && (u.Damaged || u.Dead*wasteShare >= u.Live+u.Dead || log.Sparse(segment, u.Live)) {
			return segment, err
		}
	}
	return 0, err
}

func (n *Node) flushed(r *round) {
	u := &n.upkeep
	if u.settled = r.from.Segment(); r.emptied != 0 {
		u.emptied = 0
	}
	// Compacting reads only the disk, and would take an archived segment for an empty one.
	if u.compactAt == 0 && u.emptied == 0 && !n.archiver.Moving(r.wasteful) &&
		slices.Contains(n.log.Segments(), r.wasteful) {
		u.compactAt = r.wasteful.Start()
	}
}

// step is one stretch of the log that upkeep reads.
type step struct {
	at, end disklog.Position // at reaches end when nothing is left
	budget  int              // of bytes to read
	damages []damage
	copies  []*batch
	records [][]byte
}

// read visits the sound records of the next stretch. If the disk cannot be read there, the rest of the segment
// counts as damaged.
func (s *step) read(log disklog.Reader, visit func(disklog.Entry) error) (err error) {
	paused := false
	readErr := log.Replay(s.at, func(e disklog.Entry) bool {
		if paused = s.budget <= 0 && e.At < s.end; paused || e.At >= s.end {
			return false
		}
		if s.budget -= len(e.Data); e.Damage != nil {
			s.damages = append(s.damages, damage{from: e.At, to: e.Next})
		} else {
			err = visit(e)
		}
		s.at = e.Next
		return err == nil
	})
	switch {
	case readErr != nil && unreadable(readErr):
		next := (s.at.Segment() + 1).Start()
		s.damages, s.at = append(s.damages, damage{from: s.at, to: min(next, s.end)}), next
		return nil
	case readErr == nil && !paused:
		s.at = s.end
	}
	return cmp.Or(err, readErr)
}

func (n *Node) takeStep(s *step, visit func(disklog.Entry) error, done func()) {
	n.upkeep.busy = true
	var err error
	n.cfg.Work(func() { err = s.read(n.log.Reader, visit) }, func() {
		switch n.upkeep.busy = false; {
		case errors.Is(err, errIndex):
			n.indexFailed(err)
		case err != nil:
			n.cfg.Log.Warn("reading the shard log failed; trying again", "error", err)
		default:
			n.report(s.damages)
			done()
		}
	})
}

// scrub takes one second's step.
func (n *Node) scrub() {
	u := &n.upkeep
	if u.busy || n.books.broken || n.cfg.Now().Before(u.scrubAfter) {
		return
	}
	if u.scrubEnd == 0 {
		u.scrubEnd, u.scrubRate = n.books.checkpoint.From, n.log.ScrubRate(leastScrubBytes)
	}
	s := &step{at: u.scrubAt, end: u.scrubEnd, budget: u.scrubRate}
	n.takeStep(s, func(e disklog.Entry) error {
		n.metrics.scrubbedBytes.Add(float64(len(e.Data)))
		_, _, err := n.index.locateRecord(e.Data)
		return err
	}, func() {
		if u.scrubAt = s.at; s.at >= s.end {
			u.scrubAt, u.scrubEnd, u.scrubAfter = 0, 0, n.cfg.Now().Add(disklog.ScrubPause)
			n.metrics.scrubPasses.Inc()
		}
	})
}

// compact takes one tick's step. Only what it copies counts as upkeep, so a segment of waste goes at once, and a
// gateway that has nothing ordered cannot fill the disk.
func (n *Node) compact() {
	u := &n.upkeep
	if u.busy || n.books.broken || u.compactAt == 0 || n.writer.Full() ||
		n.writer.PendingBytes() >= maxRepairUnwrittenBytes {
		return
	}
	segment := u.compactAt.Segment()
	s := &step{at: u.compactAt, end: (segment + 1).Start(), budget: upkeepStepBytes}
	n.takeStep(s, func(e disklog.Entry) error {
		old, held, err := n.index.locateRecord(e.Data)
		if held.At != e.At || held.Slot == 0 {
			s.budget += len(e.Data)
			return err
		}
		b := &batch{label: label{Root: old.Root, contents: held.contents}}
		s.copies, s.records = append(s.copies, b), append(s.records, relabel(e.Data, &b.label))
		return nil
	}, func() {
		for i, b := range s.copies {
			n.keep(b, s.records[i], func() {})
		}
		u.busy = true
		n.writer.Barrier(func() {
			if u.busy, u.compactAt = false, s.at; s.at >= s.end {
				u.compactAt, u.emptied = 0, segment
			}
		})
	})
}
