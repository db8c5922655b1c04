package history

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Once there are mergeWidth tables of about one size, they are merged. So an entry is written again each time that
	// history grows eightfold, and there are at most seven tables of each size.
	mergeBits  = 3
	mergeWidth = 1 << mergeBits
	// A merge of large tables takes at most one part in mergeShare of the disk.
	mergeShare = 10
	// stepEntries are merged in one step, which keeps other writes waiting: 2 MB.
	stepEntries = 512 * sectorEntries
)

func (t *table) level() int { return (bits.Len64(t.count/flushEntries) + mergeBits - 1) / mergeBits }

// merge is a table being written from others. A restart begins it again.
type merge struct {
	tableWriter
	inputs []*cursor
	next   []uint64 // the first entry of each input that has not been taken
	heads  []entry  // those entries
}

// dueMerge returns the smallest tables that should be merged, or nil. It names the same ones until they are.
func (s *Store) dueMerge(st *state) (due []*table) {
	byLevel := map[int][]*table{}
	for _, t := range st.tables {
		if bytes := t.count * entryBytes; t.archived != nil || (bytes >= s.leastMoved && bytes*mergeWidth > s.diskBytes/mergeShare) {
			continue
		}
		like := append(byLevel[t.level()], t)
		if byLevel[t.level()] = like; len(like) == mergeWidth && (due == nil || t.level() < due[0].level()) {
			due = like
		}
	}
	return due
}

// MergeDue reports whether Merge has work. It does not block.
func (s *Store) MergeDue() bool { return s.dueMerge(s.current()) != nil }

// Merge does one short step of merging the index. A large merge pauses while a smaller one is due.
func (s *Store) Merge() (err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	inputs := s.dueMerge(s.state)
	if inputs == nil {
		return nil
	}
	level := inputs[0].level()
	if s.merges[level] == nil {
		if s.merges[level], err = s.startMerge(inputs); err != nil {
			delete(s.merges, level)
			return err
		}
	}
	m := s.merges[level]
	if err = m.step(); err == nil && m.written < m.count {
		return nil
	}
	if err != nil {
		s.abandon(level)
		if errors.Is(err, errIndex) {
			return errors.Join(err, s.forget(s.state.End))
		}
		return err
	}
	delete(s.merges, level)
	return s.replace(inputs, m.table, m.out)
}

// replace puts a table whose file has been written and synced in the place of others.
func (s *Store) replace(old []*table, t *table, written vfs.File) error {
	if err := errors.Join(written.Close(), s.openTable(t)); err != nil {
		return err
	}
	next := *s.state
	next.tables = append(without(next.tables, old), t)
	err := s.save(next)
	if err != nil {
		_ = t.file.Close() // it was only read
	}
	return err
}

func without(all, some []*table) []*table {
	return slices.DeleteFunc(slices.Clone(all), func(t *table) bool { return slices.Contains(some, t) })
}

func (s *Store) startMerge(inputs []*table) (m *merge, err error) {
	s.numbered++
	m = &merge{tableWriter: tableWriter{table: &table{number: s.numbered}}, next: make([]uint64, len(inputs))}
	for _, t := range inputs {
		c := &cursor{table: t}
		m.count, m.inputs, m.heads = m.count+t.count, append(m.inputs, c), append(m.heads, c.at(0))
	}
	m.out, err = s.fs.Create(s.path(m.name()), vfs.WriteCategoryUnspecified)
	return m, err
}

func (m *merge) step() error {
	count := min(stepEntries, m.count-m.written)
	m.buf = make([]byte, 0, (count/sectorEntries+1)*sectorBytes)
	defer func() { m.buf = nil }()
	for range count {
		least, lowest := 0, m.heads[0]
		for i, head := range m.heads {
			if head.before(lowest) {
				least, lowest = i, head
			}
		}
		in := m.inputs[least]
		if in.err != nil {
			return in.err
		}
		m.add(m.heads[least])
		if m.next[least]++; m.next[least] < in.count {
			m.heads[least] = in.at(m.next[least])
		} else {
			m.inputs, m.next = slices.Delete(m.inputs, least, least+1), slices.Delete(m.next, least, least+1)
			m.heads = slices.Delete(m.heads, least, least+1)
		}
	}
	if err := m.flush(); err != nil {
		return err
	}
	return m.out.Sync()
}

// abandon ends a merge. If its file cannot be removed, the next Open does that.
func (s *Store) abandon(level int) {
	m := s.merges[level]
	delete(s.merges, level)
	_ = errors.Join(m.out.Close(), s.fs.Remove(s.path(m.name())))
}
