package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only a table as large as leastMovedSegments is archived, since each costs a lookup of an unknown id one read of the archive.
const leastMovedSegments = 4

// move is a table on its way into the log. A restart begins it again.
type move struct {
	tableWriter // of the stub
	input       *cursor
	next        uint64 // the first entry that has not been taken
	moved       *table
}

// largestLocal returns the table that should be archived next, or nil.
func (s *Store) largestLocal(st *state) (largest *table) {
	for _, t := range st.tables {
		if t.archived == nil && t.count*entryBytes >= s.leastMoved && (largest == nil || t.level() > largest.level()) {
			largest = t
		}
	}
	return largest
}

// HasMovableTable reports whether MoveTable would free room on the disk. It does not block.
func (s *Store) HasMovableTable() bool { return s.largestLocal(s.current()) != nil }

// MoveTable does one short step of archiving the oldest of the largest tables. The log must have an archive.
func (s *Store) MoveTable() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.move != nil && !slices.Contains(s.state.tables, s.move.input.table) {
		s.abandonMove()
	}
	if s.move == nil {
		t := s.largestLocal(s.state)
		if t == nil {
			return nil
		} else if err := s.startMove(t); err != nil {
			return err
		}
	}
	m := s.move
	if err := s.stepMove(m); err != nil {
		s.abandonMove()
		return err
	}
	if m.next < m.input.count {
		if s.log.End().Segment() > s.state.indexed.Segment() { // only then may the segment leave
			return s.save(*s.state)
		}
		return nil
	}
	if s.move = nil; s.merges[m.input.level()] != nil {
		s.abandon(m.input.level())
	}
	return s.replace([]*table{m.input.table}, m.moved, m.out)
}

func (s *Store) startMove(t *table) (err error) {
	s.numbered++
	moved := &table{number: s.numbered, count: t.count, blocks: t.blocks, last: t.last, ids: t.ids}
	moved.archived = &archivedPart{firstPage: t.last, time: s.state.End.Time}
	m := &move{tableWriter: tableWriter{table: moved.stub()}, input: &cursor{table: t}, moved: moved}
	if m.out, err = s.fs.Create(s.path(m.name()), vfs.WriteCategoryUnspecified); err == nil {
		s.move = m
	}
	return err
}

func (s *Store) stepMove(m *move) error {
	in, part, end := m.input, m.moved.archived, min(m.next+stepEntries, m.input.count)
	for ; m.next < min(in.blocks, end); m.next++ {
		m.add(in.at(m.next))
	}
	var chunks [][]byte
	var lasts []entry
	for m.next < end {
		chunk := append(make([]byte, 0, 1+chunkEntries*entryBytes), tagChunk)
		var e entry
		for last := min(m.next+chunkEntries, in.count); m.next < last; m.next++ {
			if e = in.at(m.next); e.key < firstIDKey {
				part.firstPage = min(part.firstPage, key(e.at))
			}
			chunk = e.appendTo(chunk)
		}
		chunks, lasts = append(chunks, chunk), append(lasts, e)
	}
	if errors.Is(in.err, errIndex) {
		return errors.Join(in.err, s.forget(s.state.End))
	} else if in.err != nil {
		return in.err
	}
	if len(chunks) > 0 {
		at, err := s.log.Append(chunks...)
		if err != nil {
			return err
		}
		part.chunks.From = cmp.Or(part.chunks.From, at)
		for i, chunk := range chunks {
			m.add(lasts[i])
			m.add(entry{at: at})
			at = at.Next(len(chunk))
		}
		part.chunks.To = at
	}
	return errors.Join(m.flush(), m.out.Sync(), s.log.Sync())
}

// abandonMove leaves the chunks so far in the log, where nothing leads to them.
func (s *Store) abandonMove() {
	if m := s.move; m != nil {
		s.move = nil
		_ = errors.Join(m.out.Close(), s.fs.Remove(s.path(m.name()))) // or else the next Open does
	}
}
