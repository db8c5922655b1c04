package history

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// A listing ends, however few outcomes it has, once the pages that it has read cost listingWork. A page costs its
// bytes, and more for reaching it. Every executor must cut at the same place, so nothing counts that depends on where
// one has its records.
const (
	listingWork  = 4 << 20
	nextPageWork = 1 << 10  // for a page beside the last
	seekPageWork = 16 << 10 // for one that the index named
)

// Listing returns the listing that answers ask, without its chain, and its data. The chain must have run all its slots.
func (v *View) Listing(ask wire.AskListing) (wire.Listing, []byte, error) {
	l := newLister(ask)
	w := walk{View: v, from: l.first, until: l.last, step: l.step}
	cut := w.stopAtGap()
	pieces, reach := w.everyPage(), nextPageWork
	if ask.Account != (sig.PublicKey{}) {
		pieces, reach = w.pagesOf(keyOfAccount(ask.Account[:])), seekPageWork
	}
	var err error
	for p := range pieces {
		if err = l.read(p, reach); err != nil || l.More {
			break
		}
	}
	if errors.Is(w.err, disklog.ErrArchived) {
		if ask.Account == (sig.PublicKey{}) {
			v.want(v.index.extents(w.everyBlock()), math.MaxInt, readAheadBytes)
		} else { // one more shows whether there are more
			v.want(w.blocksOf(keyOfAccount(ask.Account[:])), l.limit()-l.count+1, maxWantedBytes)
		}
	}
	if err = cmp.Or(err, w.err, v.indexError()); err == nil && cut && !l.More {
		err = ErrIncomplete
	}
	if !l.More {
		l.Next = l.end
	}
	l.Outcomes = wire.ListingDigest(l.data)
	return l.Listing, l.data, err
}

// lister makes one listing.
type lister struct {
	wire.Listing
	step        int           // 1 forwards, or -1
	start, end  wire.Position // the cursors between which it searches
	first, last key           // the pages that may lie between those
	matches     func(*wire.Listed) bool

	data        []byte
	count, work int
}

func newLister(ask wire.AskListing) *lister {
	l := &lister{Listing: wire.Listing{AskListing: ask}, start: ask.Cursor, matches: (&wire.Filter{Account: ask.Account}).Matcher()}
	oldest, newest := wire.Position{Slot: 1}, wire.Position{Slot: ask.Newest + 1}
	if ask.OldestFirst {
		l.step, l.start = 1, cmp.Or(l.start, oldest)
		l.end = slices.MaxFunc([]wire.Position{l.start, newest}, wire.Position.Compare)
		l.first, l.last = keyOfPage(l.start.Slot, 0), lastKeyOf(ask.Newest)
		return l
	}
	l.step, l.start = -1, slices.MinFunc([]wire.Position{cmp.Or(l.start, newest), newest}, wire.Position.Compare)
	l.end, l.first, l.last = oldest, lastKeyOf(l.start.Slot), keyOfPage(1, 0)
	if l.start.Index == 0 {
		l.first = lastKeyOf(l.start.Slot - 1)
	}
	return l
}

func (l *lister) limit() int { return int(min(max(l.Limit, 1), wire.MaxListed)) }

func lastKeyOf(slot wire.Slot) key { return keyOfPage(slot, 1<<pageBits-1) }

// ahead reports whether an outcome lies past the cursor, in the listing's direction.
func (l *lister) ahead(slot wire.Slot, index uint32) bool {
	return (wire.Position{Slot: slot, Index: index}.Compare(l.start) >= 0) == (l.step > 0)
}

// pass moves Next over some outcomes of a slot.
func (l *lister) pass(slot wire.Slot, first, count uint32) {
	if l.Next = (wire.Position{Slot: slot, Index: first}); l.step > 0 {
		l.Next.Index += count
	}
}

// read adds a page's outcomes. It sets More at the first that there is no room for, or if the work is used up.
func (l *lister) read(p *piece, reach int) error {
	if !l.ahead(p.Slot, p.first) && !l.ahead(p.Slot, p.first+max(p.page.Count, 1)-1) {
		return nil // which costs nothing, so that every listing advances
	}
	outcomes, calls, err := p.decode()
	if err != nil {
		return err
	}
	for i, o := range inOrder(outcomes, l.step) {
		listed := wire.Listed{
			Position: wire.Position{Slot: p.Slot, Index: p.first + uint32(i)}, Time: p.time, Call: calls.At(i), Outcome: o,
		}
		if !l.ahead(p.Slot, listed.Index) || !l.matches(&listed) {
			continue
		}
		if l.More = l.count == l.limit() || len(l.data) >= wire.ListingBytes; l.More {
			return nil
		}
		l.add(listed)
	}
	l.pass(p.Slot, p.first, p.page.Count)
	l.work += reach + p.page.bytes()
	l.More = l.work >= listingWork
	return nil
}

func (l *lister) add(listed wire.Listed) {
	l.data, l.count = codec.Append(l.data, &listed), l.count+1
	l.pass(listed.Slot, listed.Index, 1)
}

func inOrder[T any](list []T, step int) iter.Seq2[int, T] {
	if step > 0 {
		return slices.All(list)
	}
	return slices.Backward(list)
}

// walk visits pages in either direction, from one key until another.
type walk struct {
	*View
	from, until key
	step        int
	block       []piece // the last that was read
	err         error
}

// beyond reports whether one key comes after another, in the walk's direction.
func (w *walk) beyond(a, b key) bool { return cmp.Compare(a, b) == w.step }

// stopAtGap ends the walk before the first gap on its way, and reports whether there is one.
func (w *walk) stopAtGap() bool {
	for _, g := range inOrder(w.Gaps, w.step) {
		near, far := keyOfPage(g.After+1, 0), lastKeyOf(g.Until)
		if w.step < 0 {
			near, far = far, near
		}
		if !w.beyond(w.from, far) && !w.beyond(near, w.until) && !w.beyond(w.from, w.until) {
			w.until = near - key(w.step)
			return true
		}
	}
	return false
}

// join puts the saved pages and the wanted unsaved ones in order, and keeps to the walk's range.
func (w *walk) join(saved iter.Seq[*piece], wanted func(*Page) bool) iter.Seq[*piece] {
	unsaved := func(yield func(*piece) bool) {
		var room []piece
		for _, r := range inOrder(w.unsaved, w.step) {
			room = r.piecesIn(room)
			for i := range inOrder(room, w.step) {
				if wanted(&room[i].page) && !yield(&room[i]) {
					return
				}
			}
		}
	}
	return func(yield func(*piece) bool) {
		for _, part := range inOrder([]iter.Seq[*piece]{saved, unsaved}, w.step) {
			for p := range part {
				if w.beyond(w.from, p.key()) {
					continue
				}
				if w.from = p.key() + key(w.step); w.beyond(p.key(), w.until) || !yield(p) {
					return
				}
			}
			if _, err := w.index.failure(); err != nil || w.err != nil {
				return
			}
		}
	}
}

// everyBlock yields those that the walk has yet to pass.
func (w *walk) everyBlock() iter.Seq[entry] {
	from := w.from
	if w.step < 0 { // a block has the key of its last page
		from++
		for e := range w.index.blocksFrom(w.from) {
			from = e.key + 1
			break
		}
	}
	return w.index.blocks(from, w.step)
}

// blocksOf yields the block of each of an account's pages that the walk has yet to pass.
func (w *walk) blocksOf(account key) iter.Seq[disklog.Record] {
	return func(yield func(disklog.Record) bool) {
		for page := range w.index.pagesOf(account, w.from, w.step) {
			if block, found := w.index.blockOf(page); !found || w.beyond(page, w.until) || !yield(block) {
				return
			}
		}
	}
}

// everyPage also yields a piece for each record that has no page.
func (w *walk) everyPage() iter.Seq[*piece] {
	return w.join(func(yield func(*piece) bool) {
		for e := range w.everyBlock() {
			if w.block, w.err = w.read(e.at); w.err != nil {
				return
			}
			for i := range inOrder(w.block, w.step) {
				if !yield(&w.block[i]) {
					return
				}
			}
		}
	}, func(*Page) bool { return true })
}

func (w *walk) pagesOf(account key) iter.Seq[*piece] {
	return w.join(func(yield func(*piece) bool) {
		for page := range w.index.pagesOf(account, w.from, w.step) {
			if w.beyond(page, w.until) {
				return
			}
			if p := w.savedPage(page); p == nil || !yield(p) {
				return
			}
		}
	}, func(p *Page) bool { return slices.Contains(p.accounts, account) })
}

var errNoPage = errors.New("the index names a page that the store lacks")

// savedPage returns nil after an error.
func (w *walk) savedPage(page key) *piece {
	find := func() int { return slices.IndexFunc(w.block, func(p piece) bool { return p.key() == page }) }
	if find() < 0 {
		for e := range w.index.blocksFrom(page) {
			w.block, w.err = w.read(e.at)
			break
		}
	}
	if at := find(); at >= 0 {
		return &w.block[at]
	}
	w.err = cmp.Or(w.err, w.indexError(), errNoPage)
	return nil
}
