package exchange

import (
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/quirk"
)

// Each side of a book is one list in price-time order, cut into pages of one key each. The market lists the pages.
// So resting or cancelling an order usually writes a single page, however deep the book is.
const (
	pageOrders = 16
	maxPages   = 512 // of one side. When they are used up, the page with the worst prices is cancelled.
)

// directory lists a side's pages, best first. None is empty. Each has its id in 8 bytes and its bound in 4.
// Like a page, it is used as it is stored: decoding it would cost every order more than its search does.
type directory struct{ app.Stored }

const entryBytes = 12

func (d directory) count() int { return d.Len() / entryBytes }

func (d directory) id(i int) uint64 { return d.Uint64(i * entryBytes) }

// bound is no better than any rank in page i, and no worse than any in the next. The last page's means nothing.
func (d directory) bound(i int) int64 {
	return int64(int32(d.Uint32(i*entryBytes + 8)))
}

// from returns the first page that may hold an order of this rank or a worse one.
func (d directory) from(rank int64) int {
	return sort.Search(max(d.count()-1, 0), func(i int) bool { return d.bound(i) >= rank })
}

// with returns a directory that has an entry, or none, in place of pages from up to to.
func (d directory) with(from, to int, entry []byte) directory {
	before := d.Slice(0, from*entryBytes).AppendTo(make([]byte, 0, d.Len()+len(entry)))
	return directory{app.StoredOf(d.Slice(to*entryBytes, d.Len()).AppendTo(append(before, entry...)))}
}

// resting is an order in a book.
type resting struct {
	owner       app.Account
	id          uint64
	size, price int64
	margin      int64 // set aside for each lot
}

// storedPage is orders of restingBytes each: the owner, then the id, size, price and margin, in 8, 8, 4 and 4 bytes.
// It is read as it is stored, since most calls look at only a few of its orders.
type storedPage struct{ app.Stored }

const restingBytes = 56

func (p storedPage) count() int { return p.Len() / restingBytes }

func (p storedPage) price(i int) int64 { return int64(p.Uint32(i*restingBytes + 48)) }

func (p storedPage) at(i int) resting {
	at := i * restingBytes
	return resting{
		owner: p.Account(at), id: p.Uint64(at + 32), size: int64(p.Uint64(at + 40)), price: p.price(i), margin: int64(p.Uint32(at + 52)),
	}
}

// page is a copy that is being edited.
type page []byte

// pageRoom holds a page with an order too many, as it is before it splits.
type pageRoom [(pageOrders + 1) * restingBytes]byte

func (p storedPage) copyTo(room *pageRoom) page { return p.AppendTo(room[:0]) }

func (p page) read() storedPage { return storedPage{app.StoredOf(p)} }

func (p page) put(i int, o resting) {
	b := p[i*restingBytes:][:restingBytes]
	copy(b, o.owner[:])
	binary.BigEndian.PutUint64(b[32:], o.id)
	binary.BigEndian.PutUint64(b[40:], uint64(o.size))
	binary.BigEndian.PutUint32(b[48:], uint32(o.price))
	binary.BigEndian.PutUint32(b[52:], uint32(o.margin))
}

func (p page) insert(i int, o resting) page {
	p = slices.Insert(p, i*restingBytes, make([]byte, restingBytes)...)
	p.put(i, o)
	return p
}

func (p page) remove(i int) page { return slices.Delete(p, i*restingBytes, (i+1)*restingBytes) }

func (p storedPage) hasOrderOf(owner app.Account) bool {
	for i := range p.count() {
		if p.at(i).owner == owner {
			return true
		}
	}
	return false
}

func (m *market) pageKey(id uint64) string {
	return string(binary.AppendUvarint(append(append(make([]byte, 0, 16), "page/"...), m.ID), id))
}

// An order that rests has its page padded: as many zeros follow the orders as they have
// bytes. A cancel then frees as much as a new key for its owner's balance takes, so a full state does not refuse it.
// Nothing else pads a page, or a full state would refuse that.

// load returns a page without its padding.
func (m *market) load(state *app.View, side Side, index int) (p storedPage, padded bool) {
	p = storedPage{state.Peek(m.pageKey(m.Pages[side].id(index)))}
	if p.Len() > 0 && p.price(p.count()-1) == 0 {
		return storedPage{p.Slice(0, p.Len()/2)}, true
	}
	return p, false
}

// store writes a page back, or drops it from the market if it is empty.
func (m *market) store(ctx *app.Context, side Side, index int, p page, padded bool) {
	if padded {
		var room [2 * pageOrders * restingBytes]byte
		p = room[:2*copy(room[:], p)]
	}
	ctx.Set(m.pageKey(m.Pages[side].id(index)), p)
	if len(p) == 0 {
		m.Pages[side] = m.Pages[side].with(index, index+1, nil)
		m.save(ctx)
	}
}

// addPage puts a new page before the one at index.
func (m *market) addPage(ctx *app.Context, side Side, index int, p page) {
	m.NextPage++
	id, bound := m.NextPage, side.rank(p.read().price(p.read().count()-1))
	if index < m.Pages[side].count() && !quirk.Of(ctx).UnfilteredPages {
		id = m.filteredID(&ctx.View, p.read())
	}
	entry := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, id), uint32(bound))
	m.Pages[side] = m.Pages[side].with(index, index, entry)
	m.store(ctx, side, index, p, !quirk.Of(ctx).NoPadding)
	m.save(ctx)
}

// rest queues an order behind all others at its price or a better one, and takes its margin from its owner.
// It reports false, and does nothing, if the book is full of better orders.
func (m *market) rest(ctx *app.Context, side Side, o resting) (bool, error) {
	o.margin = m.initialMargin() + max(side.sign()*(o.price-m.Mark), 0) // and the loss at the mark, were it to trade
	if m.Pages[side].count() == 0 {
		m.addPage(ctx, side, 0, page(nil).insert(0, o))
		return true, takeMargin(ctx, o.owner, o.margin*o.size)
	}
	rank := side.rank(o.price)
	index := m.Pages[side].from(rank + 1)
	old, _ := m.load(&ctx.View, side, index)
	p := old.copyTo(new(pageRoom)).insert(sort.Search(old.count(), func(i int) bool { return side.rank(old.price(i)) > rank }), o)
	if old.count() >= pageOrders {
		if m.Pages[side].count() == maxPages {
			if evicted, err := m.evict(ctx, side, index); !evicted {
				return false, err
			}
		}
		const half = pageOrders / 2 * restingBytes
		m.addPage(ctx, side, index, p[:half])
		index, p = index+1, p[half:]
	}
	m.store(ctx, side, index, p, !quirk.Of(ctx).NoPadding)
	return true, takeMargin(ctx, o.owner, o.margin*o.size)
}

// evict cancels the worst page beyond the one at index that has none of the operator's orders. Refusing new orders
// instead would let anyone close a market by filling it with bad prices.
func (m *market) evict(ctx *app.Context, side Side, index int) (bool, error) {
	for worst := m.Pages[side].count() - 1; worst > index; worst-- {
		p, _ := m.load(&ctx.View, side, worst)
		if p.hasOrderOf(m.Operator) {
			continue
		}
		for i := range p.count() {
			if err := m.drop(ctx, side, p.at(i)); err != nil {
				return false, err
			}
		}
		m.store(ctx, side, worst, nil, false)
		return true, nil
	}
	return false, nil
}

func (o resting) refund(ctx *app.Context) error {
	return bank.Balances.Add(ctx, o.owner, uint64(o.margin*o.size))
}

// withdraw removes the signer's oldest order with this price and id, and returns the lots that were left of it.
func (m *market) withdraw(ctx *app.Context, side Side, price int64, id uint64) (int64, error) {
	pages, rank, bits := m.Pages[side], side.rank(price), filterOf(ctx.Signer(), id)
	for index := pages.from(rank); index < pages.count(); index++ {
		if pages.lacks(index, rank, bits) {
			continue
		}
		p, padded := m.load(&ctx.View, side, index)
		for i := range p.count() {
			if p.price(i) != price {
				continue
			}
			if o := p.at(i); o.id == id && o.owner == ctx.Signer() {
				m.store(ctx, side, index, p.copyTo(new(pageRoom)).remove(i), padded)
				ctx.AllowGrowth(bank.BalanceBytes) // for an old page without padding
				return o.size, o.refund(ctx)
			}
		}
		if pages.bound(index) > rank {
			break
		}
	}
	return 0, nil
}
