package disklog

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
)

// A list shows no rot, and on a quiet network a segment stays on the disk for years. So the early copies have a Round of their own, which
// compares each with the disk. It counts all segments, and passes over those that have left, so its pace does not depend on how many stay.

const (
	copiesRoundName = "copies-read.v1"
	// maxRechecks of one segment may fail before the round goes on without it.
	maxRechecks = 3
)

// nextRecheck returns the segment whose copies are due to be read, or zero.
func (a *Archiver) nextRecheck() Segment {
	c, now, last := &a.copies, a.cfg.Now(), a.log.End().Segment()
	if c.round == nil {
		c.round = loadRound(a.cfg, a.log.segments.dir, copiesRoundName, last)
	}
	for passed := 0; passed < listLength && c.round.Due(now, last); passed++ {
		segment := c.round.Next(last)
		if a.log.segments.has(segment) && !a.Moving(segment) {
			return segment
		}
		c.round.Advance(now, segment, last)
	}
	return 0
}

// recheck reads the copies of the segments whose turns have come. New copies go first.
func (a *Archiver) recheck() {
	c := &a.copies
	if a.startCopy(); c.busy {
		return
	}
	segment := a.nextRecheck()
	if segment == 0 {
		return
	}
	sealed := segment < a.log.End().Segment()
	var mended bool
	var err error
	c.busy = true
	a.cfg.Work(func() { mended, err = a.log.recheck(segment, sealed) }, func() {
		if mended {
			a.cfg.Log.Warn("the archive had a damaged copy of slots that are on the disk; it has been replaced", "segment", segment)
		}
		if c.busy, c.rechecks = false, c.rechecks+1; err != nil && c.rechecks < maxRechecks {
			return
		} else if err != nil {
			a.cfg.Log.Warn("the archive's copy of slots that are on the disk cannot be checked", "segment", segment, "error", err)
		}
		c.rechecks = 0
		c.round.Advance(a.cfg.Now(), segment, a.log.End().Segment())
		a.recheck()
	})
}

// recheck replaces the damaged copies that a restore would take. It leaves them alone if the disk has damage, since they may be all that is left.
func (l *Log) recheck(segment Segment, sealed bool) (mended bool, err error) {
	s := l.segments
	r, err := s.acquire(segment, false)
	if isAny(err, ErrGone, ErrArchived) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer s.release(r)
	var rotten []copyPart
	if sealed {
		rotten, err = s.rottenCopies(r)
	} else {
		rotten, err = s.rottenPieces(r)
	}
	if err != nil || len(rotten) == 0 {
		return false, err
	}
	var damage error
	if err := l.ReplaySegment(segment, func(e Entry) bool { damage = e.Damage; return damage == nil }); err != nil || damage != nil {
		return false, errors.Join(err, damage)
	}
	for _, part := range rotten {
		if err := s.archive.Put(part.name, io.NewSectionReader(r, part.from, part.to-part.from)); err != nil {
			return false, err
		}
	}
	return true, nil
}

// copyPart is an archived file, and the bytes of its segment that it stands for.
type copyPart struct {
	name     string
	from, to int64
}

// rottenCopies leaves out a sound file with other bytes, which a copy of this disk has sealed elsewhere (move.go).
func (s *segments) rottenCopies(r *reader) (rotten []copyPart, _ error) {
	files, err := s.listedWith(s.copyOf(r.segment, identity{}).name[:len(s.prefixOf(r.segment))+listDigits])
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		if file.Locked || !s.namesCopy([]node.ArchivedFile{file}, r.segment) {
			continue
		}
		n, _ := parseName(file.Name)
		name := s.copyOf(r.segment, n.identity).name
		if err := compare(s.archive, name, r, file.Size); err == nil {
			continue
		} else if !errors.Is(err, errOtherBytes) {
			return nil, err
		}
		if sound, err := s.isSound(Twin{r.segment, listing{n.identity, file.Size}}); err != nil {
			return nil, err
		} else if !sound {
			rotten = append(rotten, copyPart{name, 0, file.Size})
		}
	}
	return rotten, nil
}

// isSound reports whether an archived file is a sealed segment without damage.
func (s *segments) isSound(file Twin) (bool, error) {
	apart, _, err := openSegments(vfs.NewMem(), s.fs.PathBase(s.dir), Options{archive: s.archive})
	if err != nil {
		return false, err
	}
	defer apart.close()
	if err := apart.fetch(file.segment, file); err != nil {
		return false, err
	}
	apart.add(file.segment, file.identity)
	l := &Log{segments: apart}
	l.Reader = Reader{log: l}
	if _, err := l.findEnd(file.segment); err != nil && !IsDamage(err) {
		return false, err
	}
	damage, err := l.check(file.segment)
	return l.sealed && len(damage) == 0, err
}

func (s *segments) rottenPieces(r *reader) (rotten []copyPart, _ error) {
	found, err := s.joinPieces(r.segment)
	if err != nil {
		return nil, err
	}
	for _, p := range found[fileName(r.segment, s.identityOf(r.segment))].pieces {
		own := make([]byte, p.to-p.from)
		theirs, err := s.archive.Get(s.pieceName(p), 0, len(own))
		if err = errors.Join(err, r.readFull(own, p.from)); err != nil {
			return nil, err
		} else if !bytes.Equal(own, theirs) {
			rotten = append(rotten, copyPart{s.pieceName(p), p.from, p.to})
		}
	}
	return rotten, nil
}
