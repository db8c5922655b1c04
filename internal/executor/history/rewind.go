package history

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/durable"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Rewind makes the store forget every record past a slot, durably and all at once. The log keeps their bytes, since the
// archive may have them, but the index no longer leads there. No view may be open.
func (s *Store) Rewind(slot wire.Slot) error {
	for s.Coverage().End.Slot > slot {
		v := s.View(Run{}, Archive)
		c, err := v.cutAfter(slot)
		v.Close()
		switch {
		case err == nil:
			return s.apply(c)
		case !errors.Is(err, ErrDamaged) || s.current() == v.index.state: // damage that has become a gap is passed next time
			return err
		}
	}
	return nil
}

// cut says how to end a store sooner.
type cut struct {
	end     Mark
	dropped map[disklog.Position]bool // the blocks that have a record past end
	kept    []piece                   // the other records in those blocks
}

func (v *View) cutAfter(slot wire.Slot) (c cut, err error) {
	if c.end, err = v.markUpTo(slot); err != nil {
		return c, err
	}
	c.dropped = map[disklog.Position]bool{}
	for e := range v.index.blocksFrom(keyOfPage(c.end.Slot+1, 0)) {
		if len(c.dropped) == 0 {
			if c.kept, err = v.read(e.at); err != nil {
				return c, err
			}
		}
		c.dropped[e.at] = true
	}
	c.kept = slices.DeleteFunc(c.kept, func(p piece) bool { return p.Slot > c.end.Slot })
	return c, v.indexError()
}

// markUpTo returns the chain's position after a slot, which the next record states. If a gap comes before the next record,
// it returns the latest position before the slot that is known.
func (v *View) markUpTo(slot wire.Slot) (Mark, error) {
	for {
		mark := v.End
		err := v.scan(keyOfPage(slot+1, 0), v.End.Slot, func(p *piece) bool {
			mark = p.before
			return false
		})
		if mark.Slot = slot; !errors.Is(err, ErrIncomplete) {
			return mark, err
		}
		var lastRecord wire.Slot
		for e := range v.index.blocksBefore(keyOfPage(slot+1, 0)) {
			lastRecord = e.key.slot()
			break
		}
		if lastRecord == 0 {
			return Mark{}, v.indexError()
		}
		slot = lastRecord - 1
	}
}

// passes reports whether a table is archived, and leads past the cut.
func (c *cut) passes(t *table) bool { return t.archived != nil && t.last.slot() > c.end.Slot }

// drops reports whether an entry of the index leads past the cut.
func (c *cut) drops(e entry) bool {
	switch {
	case e.key < firstAccountKey:
		return e.key.slot() > c.end.Slot
	case e.key < firstIDKey:
		return key(e.at).slot() > c.end.Slot
	default:
		return c.dropped[e.at]
	}
}

// apply writes new tables and a block without a commit. None of them counts until the manifest names it.
func (s *Store) apply(c cut) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.abandonMerges()
	if _, err := s.lose(nil, c.passes); err != nil { // peers have what those would keep, and the archive may be away
		return err
	}
	next := *s.state
	next.Coverage, next.tables = Coverage{End: c.end}, nil
	for _, g := range s.state.Gaps {
		if g.Until = min(g.Until, c.end.Slot); g.After < g.Until {
			next.Gaps = append(next.Gaps, g)
		}
	}
	for _, t := range s.state.tables {
		rest, err := s.cutTable(t, &c)
		if errors.Is(err, errIndex) {
			return s.forget(c.end)
		} else if err != nil {
			return err
		} else if rest != nil {
			next.tables = append(next.tables, rest)
		}
	}
	again, err := s.appendPieces(c.kept)
	if err != nil {
		return err
	}
	next.recent = sortEntries(append(slices.DeleteFunc(slices.Clone(next.recent), c.drops), again...))
	return s.save(next)
}

// appendPieces writes a block, and returns its entries.
func (s *Store) appendPieces(pieces []piece) ([]entry, error) {
	if len(pieces) == 0 {
		return nil, nil
	}
	var w packer
	for i := range pieces {
		w.raw = codec.Append(w.raw, &pieces[i])
	}
	w.cut()
	at, err := s.log.Append(w.blocks[0].data)
	if err != nil {
		return nil, err
	}
	return entriesOf(w.blocks[0].data, at)
}

// cutTable returns a table with the entries of t that the cut leaves, or nil if it leaves none.
func (s *Store) cutTable(t *table, c *cut) (*table, error) {
	if t.last.slot() <= c.end.Slot {
		return t, nil
	}
	s.numbered++
	in, rest := &cursor{table: t}, &table{number: s.numbered}
	for i := range t.count {
		if !c.drops(in.at(i)) {
			rest.count++
		}
	}
	if in.err != nil || rest.count == 0 {
		return nil, in.err
	}
	err := durable.Write(s.fs, s.path(rest.name()), func(out vfs.File) (err error) {
		w := tableWriter{table: rest, out: out}
		for i := uint64(0); i < t.count && err == nil; i++ {
			if e := in.at(i); !c.drops(e) {
				if w.add(e); w.written%stepEntries == 0 {
					err = w.flush()
				}
			}
		}
		return errors.Join(err, in.err, w.flush())
	})
	if err != nil {
		return nil, err
	}
	return rest, s.openTable(rest)
}
