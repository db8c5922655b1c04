package storage

import (
	"cmp"
	"time"

	"harborline.example/harborline/internal/disklog"
)

const (
	// upkeepStepBytes of the log are read a second, to scrub or to compact: 700 GB a day.
	upkeepStepBytes = 8 << 20
	// scrubPause lies between passes, so that a node with little data sleeps.
	scrubPause = 30 * time.Second
	// A sealed segment is compacted once one part in wasteShare of it is batches that were never ordered.
	wasteShare = 16
)

// upkeep reads the settled part of the log in the background. Scrubbing checks each record's checksum.
// Compacting copies what is held in a segment to the log's end, and deletes the segment once the index is durable.
type upkeep struct {
	busy bool

	scrubAt, scrubEnd disklog.Position
	scrubAfter        time.Time

	compactAt disklog.Position // zero unless a segment is being copied
	emptied   disklog.Segment  // copied, and waiting for a round to delete it
}

// wasteful returns a segment that is worth compacting, or zero. So is one without an entry, which a crash just
// before its deletion leaves.
func (x *index) wasteful(log *disklog.Log) (disklog.Segment, error) {
	settled := min(x.checkpoint.From, log.End()).Segment()
	usages := map[disklog.Segment]usage{}
	err := x.scanSegments(func(segment disklog.Segment, u usage) bool {
		usages[segment] = u
		return true
	})
	for _, segment := range log.Segments() {
		if u := usages[segment]; segment < settled && (u.Damaged || u.Dead*wasteShare >= u.Live+u.Dead) {
			return segment, err
		}
	}
	return 0, err
}

func (u *upkeep) flushed(r *round) {
	if r.emptied != 0 {
		u.emptied = 0
	}
	if u.compactAt == 0 && u.emptied == 0 {
		u.compactAt = r.wasteful.Start()
	}
}

// step is one stretch of the log that upkeep reads.
type step struct {
	at, end disklog.Position // at reaches end when nothing is left
	damages []damage
	copies  []*batch
	records [][]byte
}

// read visits the sound records of the next stretch. If the disk cannot be read there, the rest of the segment
// counts as damaged.
func (s *step) read(log *disklog.Log, visit func(disklog.Entry) error) (err error) {
	budget, paused := upkeepStepBytes, false
	readErr := log.Replay(s.at, func(e disklog.Entry) bool {
		if paused = budget <= 0 && e.At < s.end; paused || e.At >= s.end {
			return false
		}
		if budget -= len(e.Data); e.Damage != nil {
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

func (n *Node) maintain() {
	switch u := &n.upkeep; {
	case u.busy:
	case u.compactAt != 0 && !n.writer.Full() && n.writer.PendingBytes() < maxRepairUnwrittenBytes:
		n.compact()
	case !n.cfg.Now().Before(u.scrubAfter):
		n.scrub()
	}
}

func (n *Node) takeStep(s *step, visit func(disklog.Entry) error, done func()) {
	n.upkeep.busy = true
	var err error
	n.cfg.Work(func() { err = s.read(n.log, visit) }, func() {
		if n.upkeep.busy = false; err != nil {
			n.cfg.Log.Warn("reading the shard log failed; trying again", "error", err)
			return
		}
		n.report(s.damages)
		done()
	})
}

func (n *Node) scrub() {
	u := &n.upkeep
	if u.scrubEnd == 0 {
		u.scrubEnd = n.books.checkpoint.From
	}
	s := &step{at: u.scrubAt, end: u.scrubEnd}
	n.takeStep(s, func(e disklog.Entry) error {
		n.metrics.scrubbedBytes.Add(float64(len(e.Data)))
		return nil
	}, func() {
		if u.scrubAt = s.at; s.at >= s.end {
			u.scrubAt, u.scrubEnd, u.scrubAfter = 0, 0, n.cfg.Now().Add(scrubPause)
		}
	})
}

func (n *Node) compact() {
	u := &n.upkeep
	segment := u.compactAt.Segment()
	s := &step{at: u.compactAt, end: (segment + 1).Start()}
	n.takeStep(s, func(e disklog.Entry) error {
		old, err := decodeLabel(e.Data)
		if err != nil {
			return err
		}
		held, err := n.index.locate(old.Root)
		if held.At == e.At {
			b := &batch{label: label{Root: old.Root, contents: held.contents}}
			s.copies, s.records = append(s.copies, b), append(s.records, relabel(e.Data, &b.label))
		}
		return err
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
