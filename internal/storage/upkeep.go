package storage

import (
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/disklog"
)

const (
	upkeepStepBytes = 8 << 20
	// releasesAtOnce segments share one flush of the index.
	releasesAtOnce = 256
	// The scrub reads leastScrubBytes a second, or as much more as a pass within a week takes. It never ends on a busy
	// node, and shares a processor with live batches, so a step must be short: this takes about 4 ms.
	leastScrubBytes = 512 << 10
	// A segment is compacted once one part in wasteShare of it is batches that were never ordered, or half of it is
	// padding. The last one is sealed for that if such batches have minWasteBytes.
	wasteShare    = 16
	minWasteBytes = 128 << 10
	// The copy is padded too. Where that alone fills a segment, it would be rewritten for ever.
	copyPaddingBytes = 4 << 10
)

// upkeep reads the settled part of the log on the disk in the background. Scrubbing checks each record, and its index
// entry. Compacting copies what is held in a segment and not packed to the log's end, and deletes the segment once the index is
// durable (release.go).
type upkeep struct {
	busy    bool
	settled disklog.Segment // no start reads the segments before this

	scrubAt, scrubEnd disklog.Position
	scrubRate         int
	scrubAfter        time.Time

	skimming  bool
	wasteful  []disklog.Segment // to be copied next
	compactAt disklog.Position  // zero unless a segment is being copied
	emptied   []disklog.Segment // copied, and waiting for a round to delete them

	turns turns
	seal  disklog.Segment // the open one, once its turn for the archive has come
}

// wasteful returns the segments that packs cover, or else one that is worth compacting. So is one without an entry, which a crash just
// before its deletion leaves. It also forgets the usage of archived segments, so that this pass stays short. Compacting
// does not know what pages hold, so it leaves alone a segment that has been copied back from the archive.
func (x *index) wasteful(log *disklog.Log, r *round) (found []disklog.Segment, _ error) {
	if x.checkpoint.reindexing() || x.openGaps().Overlaps(slots{Until: x.checkpoint.Unclaimed}) {
		return nil, nil
	}
	last := log.End().Segment()
	settled := min(x.checkpoint.From.Segment(), last)
	usages := map[disklog.Segment]usage{}
	onDisk, forget := log.Segments(), x.begin()
	err := x.scanSegments(func(segment disklog.Segment, u usage) bool {
		if _, here := slices.BinarySearch(onDisk, segment); here {
			usages[segment] = u
		} else if log.Archived(segment) {
			forget.forget(segment)
			forget.checkpoint.Archived = max(forget.checkpoint.Archived, segment)
			forget.checkpoint.Passed = max(forget.checkpoint.Passed, u.Oldest)
		}
		return true
	})
	if len(onDisk) > 0 && log.Archived(onDisk[0]-1) {
		forget.checkpoint.Archived = max(forget.checkpoint.Archived, onDisk[0]-1)
	}
	err = errors.Join(err, forget.commit())
	releasable := x.checkpoint.releasable(r.readable)
	unread := x.checkpoint.unread(releasable)
	for _, segment := range onDisk {
		if unread.Overlaps(x.undecided[segment]) || slices.Contains(r.freed, segment) {
			continue
		}
		u := usages[segment]
		packed := segment < min(settled, r.keptFrom) && u.allReleasable(releasable, r.packsKeepUp)
		waits := r.packsKeepUp && !u.Damaged && u.Dead < u.Live // its copies would soon go anyway
		due := !waits && u.Live <= r.roomToCompact && (segment < settled || (segment == last && u.Dead >= minWasteBytes))
		switch {
		case segment <= x.checkpoint.Folded || !x.spares(&x.checkpoint, u, r.oldReceiptsExpired):
		case packed && len(found) < releasesAtOnce:
			found, r.arePacked = append(found, segment), true
		case len(found) == 0 && due && u.worthCompacting(log, segment):
			return []disklog.Segment{segment}, err
		}
	}
	return found, err
}

func (u usage) worthCompacting(log *disklog.Log, segment disklog.Segment) bool {
	return u.Damaged || u.Dead*wasteShare >= u.Live+u.Dead || log.Sparse(segment, u.Live+copyPaddingBytes)
}

// spares reports whether a segment may go once what the index holds in it is copied. One that is damaged or unknown may
// have the last copy of any batch that is owed, is of a lost slot, or is yet to be ordered until old receipts have expired, so it stays.
func (x *index) spares(p *checkpoint, u usage, oldReceiptsExpired bool) bool {
	return (!u.Damaged && u != usage{}) || (oldReceiptsExpired && p.owed() == 0 && len(p.Gaps)+len(x.lostSlots) == 0)
}

func (n *Node) flushed(r *round) {
	u := &n.upkeep
	u.settled, u.turns, u.emptied = r.from.Segment(), r.turns, u.emptied[min(len(r.emptied), len(u.emptied)):]
	if !u.idle() {
		return
	} else if u.wasteful = r.wasteful; r.arePacked {
		n.skim()
	} else {
		n.nextCompaction()
	}
}

// idle reports whether no shard is on its way out.
func (u *upkeep) idle() bool { return !u.skimming && u.compactAt == 0 && len(u.emptied) == 0 }

// mayEmpty holds only for a segment that is settled. Compacting reads only the disk, and would take an archived one for empty.
func (n *Node) mayEmpty(segment disklog.Segment, onDisk []disklog.Segment) bool {
	return segment < n.upkeep.settled && !n.archiver.Moving(segment) && slices.Contains(onDisk, segment) && !n.mustUnpack()
}

func (n *Node) nextCompaction() {
	u, onDisk := &n.upkeep, n.log.Segments()
	for u.compactAt = 0; u.compactAt == 0 && len(u.wasteful) > 0; u.wasteful = u.wasteful[1:] {
		if n.mayEmpty(u.wasteful[0], onDisk) {
			u.compactAt = u.wasteful[0].Start()
		}
	}
}

func (n *Node) takeStep(s *step, visit func(disklog.Entry, label) error, done func()) {
	n.upkeep.busy = true
	n.readIndex(func(*index) error { return s.read(n.log.Reader, visit) }, func(err error) {
		if n.upkeep.busy = false; err == nil {
			n.report(s.damages)
			done()
		} else if !errors.Is(err, errIndex) {
			n.cfg.Log.Warn("reading the shard log failed; trying again", "error", err)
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
	s := n.newStep(u.scrubAt, u.scrubEnd, u.scrubRate)
	n.takeStep(s, func(e disklog.Entry, l label) error {
		n.metrics.scrubbedBytes.Add(float64(len(e.Data)))
		_, err := n.index.locate(l.Root)
		return err
	}, func() {
		if u.scrubAt = s.at; s.at >= s.end {
			u.scrubAt, u.scrubEnd, u.scrubAfter = 0, 0, n.cfg.Now().Add(disklog.ScrubPause)
			n.metrics.scrubPasses.Inc()
		}
	})
}

// roomToCompact is the bytes that copies may take. They free room in the end, so they may use most of the reserve.
func (n *Node) roomToCompact() uint64 { return n.room.Free() - min(n.room.Free(), reserveBytes/4) }

// compact takes one tick's step. Only what it copies counts as upkeep, so a segment of waste goes at once, and a
// gateway that has nothing ordered cannot fill the disk. No record is waste while a slot that could order it is unread.
func (n *Node) compact() {
	u := &n.upkeep
	if u.busy || n.books.broken || u.compactAt == 0 || n.writer.Full() ||
		n.writer.PendingBytes() >= maxRepairUnwrittenBytes {
		return
	}
	segment := u.compactAt.Segment()
	s := n.newStep(u.compactAt, (segment + 1).Start(), upkeepStepBytes)
	var copies []*batch
	var records [][]byte
	var unclaimed []slots // for each such record, those that could order it
	var released []archived
	life, rule := windowLives*n.cfg.Network.Params.BatchLife, n.books.checkpoint.deletion(n.packs.Readable())
	n.takeStep(s, func(e disklog.Entry, old label) error {
		held, err := n.index.locate(old.Root)
		last := max(old.LastSlot, old.Slot)
		mayOrder := slots{After: last - min(last, life+1), Until: last}
		found := rule.fateOf(e.At, held, mayOrder)
		switch found {
		case fateUndecided, fateUnordered:
			unclaimed = append(unclaimed, mayOrder)
		case fatePacked:
			released = append(released, archived{root: old.Root, at: e.At})
		}
		if found != fateNeeded {
			s.budget += len(e.Data)
			return err
		}
		b := &batch{label: label{Root: old.Root, contents: held.contents}}
		copies, records = append(copies, b), append(records, relabel(e.Data, &b.label))
		return nil
	}, func() {
		rule.unread = n.books.checkpoint.unread(rule.releasable) // a gap may have opened meanwhile
		stays := func(mayOrder slots) bool { return !rule.fateOfUnclaimed(mayOrder).goes() }
		if at := slices.IndexFunc(unclaimed, stays); at >= 0 {
			n.nextCompaction()
			n.books.changes = append(n.books.changes, change{apply: func(u *update) { u.undecided[segment] = unclaimed[at] }})
			return
		}
		if len(copies) > 0 && n.roomToCompact() == 0 {
			u.compactAt = 0
			return
		}
		for i, b := range copies {
			n.keep(b, records[i], func() {})
		}
		n.forgetReleased(released)
		u.busy = true
		n.writer.Barrier(func() {
			if u.busy, u.compactAt = false, s.at; s.at >= s.end {
				u.emptied = append(u.emptied, segment)
				n.nextCompaction()
				n.releaseOn()
			}
		})
	})
}
