package disklog

import (
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
)

// A segment may stay on the disk for weeks, and a restore has only the archive. So a log with Options.Copied puts each sealed
// segment there at once, as the file that its move will find, and the open one in pieces. The node does not count on these copies.

// copies is what an Archiver knows of them.
type copies struct {
	sealed  map[Segment]bool // on the disk, and in the archive too
	wanted  Position         // the open segment should be there up to here
	last    segmentPiece     // that the archive has taken
	checked time.Time        // when the archive's lists were last compared with these

	round    *Round // of recheck.go; nil until the first check
	rechecks int    // of its next segment

	busy      bool
	failed    Segment // as for moves
	rest      time.Duration
	restUntil time.Time
}

// CopyToEnd has the archive get all that the log has now, which must be synced.
func (a *Archiver) CopyToEnd() {
	a.copies.wanted = a.log.End()
	a.startCopy()
}

// uncopied lists the segments that the archive lacks some of, oldest first.
func (a *Archiver) uncopied() []Segment {
	c, onDisk, open := &a.copies, a.log.Segments(), a.log.End().Segment()
	maps.DeleteFunc(c.sealed, func(segment Segment, _ bool) bool { return !a.log.segments.has(segment) })
	return slices.DeleteFunc(onDisk, func(segment Segment) bool {
		if segment >= open {
			return c.wanted <= max(segment.Start(), c.last.segment.Start()+Position(c.last.to))
		}
		return c.sealed[segment] || a.Moving(segment)
	})
}

func (a *Archiver) startCopy() {
	c := &a.copies
	if !a.log.opts.Copied || a.log.segments.archive == nil || c.busy || a.crowding == shutOut || a.cfg.Now().Before(c.restUntil) {
		return
	}
	due := a.uncopied()
	if len(due) == 0 {
		if a.checkDue() {
			a.checkCopies()
		}
		return
	}
	segment := due[(slices.Index(due, c.failed)+1)%len(due)]
	if c.busy = true; segment < a.log.End().Segment() {
		a.copySealed(segment)
	} else {
		a.copyOpen()
	}
}

// copySealed claims the archive as a move does, since the seat's next disk will take the file up.
func (a *Archiver) copySealed(segment Segment) {
	a.moving = append(a.moving, segment)
	var found crowding
	var err error
	claim := a.claimArchive()
	a.cfg.Work(func() {
		if a.log.segments.hasCopy(segment) {
			found = uncounted
		} else if found, err = claim(); err == nil && found != shutOut {
			_, err = a.log.store(segment)
		}
	}, func() {
		a.moving = slices.DeleteFunc(a.moving, func(s Segment) bool { return s == segment })
		a.noteCrowding(found)
		a.copies.sealed[segment] = err == nil && found != shutOut
		a.finishCopy(segment, err)
	})
}

// copyOpen looks for the last piece first. If that is gone, the archive may have been emptied, and all is copied again.
func (a *Archiver) copyOpen() {
	c, files := &a.copies, a.log.segments
	segment, last := c.wanted.Segment(), c.last
	next := segmentPiece{segmentName: segmentName{segment, files.identityOf(segment)}, to: c.wanted.offset()}
	if last.segment == segment {
		next.from = last.to
	}
	var emptied bool
	var err error
	a.cfg.Work(func() {
		if emptied = last.segment != 0 && files.lacksPiece(last); emptied {
			next.from = 0
		}
		err = files.putPiece(next)
	}, func() {
		if emptied {
			clear(c.sealed)
		}
		if err == nil {
			c.last = next
		}
		a.finishCopy(segment, err)
	})
}

func (a *Archiver) finishCopy(segment Segment, err error) {
	c := &a.copies
	if c.busy = false; err == nil {
		c.rest, c.failed = 0, 0
		a.startMoves()
		return
	}
	if c.rest == 0 {
		a.cfg.Log.Warn("copying new slots to the archive failed, so a restore would lack them; trying again", "error", err)
	}
	c.rest = min(max(2*c.rest, moveEvery), maxMoveRest)
	c.failed, c.restUntil = segment, a.cfg.Now().Add(c.rest)
	a.log.segments.archive.failures.WithLabelValues("move").Inc()
}

// checkCopies compares the copies with the archive's lists, and forgets those that are missing or short, so that they are made again.
// A list that fails says nothing. One that is late costs a spare piece at most.
func (a *Archiver) checkCopies() {
	c, files := &a.copies, a.log.segments
	sealed, last, open := slices.Sorted(maps.Keys(c.sealed)), c.last, a.log.End().Segment()
	var lost []Segment
	c.busy = true
	a.cfg.Work(func() {
		var list []node.ArchivedFile
		var err error
		for i, segment := range sealed {
			if i == 0 || listOf(segment) != listOf(sealed[i-1]) {
				list, err = files.archive.List(files.prefixOf(segment))
			}
			if err == nil && files.has(segment) && !files.namesCopy(list, segment) {
				lost = append(lost, segment)
			}
		}
		if last.segment == open {
			last = files.lastJoined(last)
		}
	}, func() {
		if len(lost) > 0 || last != c.last {
			a.cfg.Log.Warn("the archive lacks copies of slots that are on the disk; copying them again", "segments", lost, "pieces", last != c.last)
		}
		for _, segment := range lost {
			delete(c.sealed, segment)
		}
		c.busy, c.last, c.checked = false, last, a.cfg.Now()
		a.recheck()
	})
}

// checkDue keeps the pace of the scrub's lists.
func (a *Archiver) checkDue() bool {
	pause := day / time.Duration(max(a.scrub.budget.daily/(2*listBytes), 1))
	return a.cfg.Now().Sub(a.copies.checked) >= max(pause, stepEvery)
}

// hasCopy reports whether the archive lists a file as long as a segment on the disk. It spares each start reading them all back.
func (s *segments) hasCopy(segment Segment) bool {
	files, _ := s.listedWith(s.copyOf(segment, identity{}).name[:len(s.prefixOf(segment))+listDigits])
	return s.namesCopy(files, segment)
}

func (s *segments) namesCopy(files []node.ArchivedFile, segment Segment) bool {
	own := segmentName{segment, s.identityOf(segment)}
	size, err := s.fileSize(own)
	own.digest = 0 // a restore keeps that of the file which it has fetched
	return err == nil && slices.ContainsFunc(files, func(file node.ArchivedFile) bool {
		if file.Size != size {
			return false
		}
		n, _ := parseName(file.Name)
		n.digest = 0
		return n == own
	})
}
