package history

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// index reads all tables of a state as one.
type index struct {
	*state
	cursors []*cursor
}

// newIndex needs no view if only the entries of blocks are read.
func newIndex(st *state, v *View) index {
	x := index{state: st}
	for _, t := range append(slices.Clip(st.tables), memoryTable(st.recent)) {
		c := &cursor{table: t, view: v}
		if x.cursors = append(x.cursors, c); t.archived != nil {
			c.kept = &cursor{table: t.stub()}
		}
	}
	return x
}

// failure must be asked before anything is made of what was read.
func (x index) failure() (*table, error) {
	for _, c := range x.cursors {
		if c.err != nil {
			return c.table, c.err
		}
	}
	return nil, nil
}

// blocksFrom yields the blocks that end at or past a page, in order.
func (x index) blocksFrom(from key) iter.Seq[entry] { return x.blocks(from, 1) }

// blocksUpTo is blocksFrom, as far as they may have pages of a slot or of earlier ones.
func (x index) blocksUpTo(from key, until wire.Slot) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for e := range x.blocksFrom(from) {
			if !yield(e) || e.key.slot() > until {
				return
			}
		}
	}
}

// blocksBefore yields those that end before a page, last first.
func (x index) blocksBefore(to key) iter.Seq[entry] { return x.blocks(to, -1) }

func (x index) blocks(from key, step int) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		for e := range x.entries(entry{key: from}, step) {
			if x.counts(e) && !yield(e) {
				return
			}
		}
	}
}

// entries yields those of one kind from an entry on, or with a step of -1 those before it, last first.
func (x index) entries(from entry, step int) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		next := make([]int, len(x.cursors))
		for i, c := range x.cursors {
			next[i] = int(c.search(from)) + min(step, 0)
		}
		for {
			chosen, first := -1, entry{}
			for i, c := range x.cursors {
				if start, end, _, _ := c.kindOf(from.key); next[i] >= int(start) && next[i] < int(end) {
					if e := c.at(uint64(next[i])); chosen < 0 || byKey(e, first) == -step {
						chosen, first = i, e
					}
				}
			}
			if _, err := x.failure(); chosen < 0 || err != nil || !yield(first) {
				return
			}
			next[chosen] += step
		}
	}
}

// Source says where a view may read.
type Source struct {
	waits    bool
	recalled *Recalled
}

// A view of the Disk fails with disklog.ErrArchived where one of the Archive waits for that.
var (
	Disk    = Source{}
	Archive = Source{waits: true}
)

// Source is the disk, and the blocks that have been recalled.
func (r *Recalled) Source() Source { return Source{recalled: r} }

// readAheadBytes are read from the archive at once by a scan, since a quiet chain's blocks are tiny.
const readAheadBytes = 192 << 10

// View reads a store as of one moment, together with the newest records, which are not in it yet. It serves one
// goroutine, and must be closed.
type View struct {
	// Coverage is the store's, and reaches at least to where unsaved begins.
	Coverage
	store *Store
	index index
	Source
	unsaved []*Record
	ahead   map[disklog.Position][]byte
}

// View takes the records past some slot. Their Until is not used.
func (s *Store) View(unsaved Run, source Source) *View {
	st := s.acquire()
	v := &View{Coverage: st.Coverage, store: s, Source: source}
	v.index = newIndex(st, v)
	if after := unsaved.After; after.Slot > st.End.Slot || st.End == (Mark{}) {
		v.Coverage = st.with(after, after)
		v.End = after
	}
	v.unsaved = unsaved.Records[sort.Search(len(unsaved.Records), func(i int) bool {
		return unsaved.Records[i].Slot > v.End.Slot
	}):]
	return v
}

// Close ends the view.
func (v *View) Close() { v.store.release(v.index.state) }

// indexError tells the store of damage.
func (v *View) indexError() error {
	t, err := v.index.failure()
	if errors.Is(err, errIndex) {
		return errors.Join(err, v.store.loseTable(t))
	}
	return err
}

func (v *View) readEntry(at disklog.Position) ([]byte, error) {
	log, data := v.store.log.Reader, v.ahead[at]
	var err error
	if v.waits {
		log = v.store.log.WithArchive()
	} else if r := v.recalled; r != nil {
		data, err = r.blocks[at].data, r.blocks[at].damage
	}
	if data == nil && err == nil {
		return log.Read(at)
	}
	return data, err
}

// read returns a block's pieces, and tells the store of damage.
func (v *View) read(at disklog.Position) ([]piece, error) {
	data, err := v.readEntry(at)
	if err != nil && !disklog.IsDamage(err) {
		return nil, err
	}
	var pieces []piece
	if err == nil {
		pieces, err = unpack(data)
	}
	if err != nil {
		_, failed := v.store.Lose(at.Segment().Whole())
		return nil, errors.Join(fmt.Errorf("%w: %w", ErrDamaged, err), failed)
	}
	return pieces, nil
}

// readAhead leaves any failure for read to meet.
func (v *View) readAhead(at disklog.Position) {
	if !v.waits || v.ahead[at] != nil || !v.store.log.Archived(at.Segment()) {
		return
	}
	v.ahead = map[disklog.Position][]byte{}
	_ = v.store.log.WithArchive().Replay(at, func(e disklog.Entry) bool {
		v.ahead[e.At] = bytes.Clone(e.Data)
		return e.Next-at < readAheadBytes
	})
}

// scan visits the pieces from a page on, up to a slot, until visit returns false. It fails where it meets a gap.
func (v *View) scan(from key, until wire.Slot, visit func(*piece) bool) (err error) {
	if i := slices.IndexFunc(v.Gaps, func(g Gap) bool { return g.Until >= from.slot() }); i >= 0 &&
		v.Gaps[i].After < until {
		until, err = v.Gaps[i].After, ErrIncomplete
	}
	more := true
	each := func(pieces []piece) bool {
		for i := range pieces {
			if p := &pieces[i]; p.Slot > until {
				return false
			} else if p.key() >= from {
				if from, more = p.key()+1, visit(p); !more {
					return false
				}
			}
		}
		return true
	}
	if from.slot() <= min(until, v.End.Slot) {
		for e := range v.index.blocksFrom(from) {
			if e.key < from { // a page that was stored twice
				continue
			}
			v.readAhead(e.at)
			if pieces, err := v.read(e.at); err != nil {
				if errors.Is(err, disklog.ErrArchived) {
					v.want(v.index.extents(v.index.blocksUpTo(from, until)), math.MaxInt, readAheadBytes)
				}
				return err
			} else if !each(pieces) {
				break
			}
		}
		if err := v.indexError(); err != nil {
			return err
		}
	}
	for i := 0; i < len(v.unsaved) && more && v.unsaved[i].Slot <= until; i++ {
		if v.unsaved[i].Slot >= from.slot() {
			each(v.unsaved[i].pieces())
		}
	}
	if !more {
		return nil
	}
	return err
}

// Span returns the span that answers ask, without its chain, and its data. The chain must have run all its slots.
func (v *View) Span(ask wire.AskSpan) (span wire.Span, data []byte, err error) {
	span = wire.Span{From: ask.From, FromPage: ask.FromPage, Until: ask.Until}
	records, enough := 0, wire.SpanBytes
	if ask.Short {
		enough = wire.ShortSpanBytes
	}
	err = v.scan(keyOfPage(ask.From, ask.FromPage), ask.Until, func(p *piece) bool {
		if len(data) == 0 && p.Slot == ask.From {
			span.First = p.first
		}
		if p.pages > 0 {
			data = wire.AppendSpanSlot(data, p.Slot, p.time, p.page.Outcomes, p.page.Calls)
		}
		if p.index+1 < p.pages {
			if len(data) >= wire.SpanCutBytes {
				span.Until, span.NextPage = p.Slot-1, p.index+1
			}
			return span.NextPage == 0
		}
		if records++; len(data) >= enough || records == wire.SpanRecords {
			span.Until = p.Slot
		}
		return p.Slot < span.Until
	})
	if err != nil {
		return span, nil, err
	}
	pages, err := wire.SplitSpan(data)
	span.Seal(data, pages)
	return span, data, err
}

// Since returns the chain's position where the newest gap ends, or at genesis. All later records are here.
func (v *View) Since() (since Mark, err error) {
	since, slot := v.End, v.NewestGap().Until
	err = v.scan(keyOfPage(slot+1, 0), ^wire.Slot(0), func(p *piece) bool {
		since = p.before
		return false
	})
	since.Slot = slot
	return since, err
}

// RootAt returns the root after a slot, as the next record states it. It returns false if that record is not here.
func (v *View) RootAt(slot wire.Slot) (root wire.SlotRoot, found bool, err error) {
	err = v.scan(keyOfPage(slot+1, 0), ^wire.Slot(0), func(p *piece) bool {
		root, found = wire.SlotRoot{Slot: slot, Root: p.before.Root}, v.Has(slot, p.Slot)
		return false
	})
	return root, found && err == nil, err
}

// Roots lists up to limit changes of the root, from a slot on. The root at Since counts as the first change.
func (v *View) Roots(from wire.Slot, limit int) (roots []wire.SlotRoot, err error) {
	if from <= v.NewestGap().Until {
		since, err := v.Since()
		if roots, from = append(roots, since.SlotRoot), since.Slot+1; err != nil || limit == 1 {
			return roots, err
		}
	}
	err = v.scan(keyOfPage(from, 0), ^wire.Slot(0), func(p *piece) bool {
		if p.index == 0 {
			roots = append(roots, p.SlotRoot)
		}
		return len(roots) < limit
	})
	return roots, err
}
