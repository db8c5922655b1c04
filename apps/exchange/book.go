package exchange

import (
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
)

// Each side of a book is one list in price-time order, cut into pages of one key each. The market lists the pages.
// So resting or cancelling an order usually writes a single page, however deep the book is.
const (
	pageOrders = 32
	maxPages   = 256 // of one side. When they are used up, the page with the worst prices is cancelled.
)

// pageRef is a page's entry in its market. Pages are listed best first, and none is empty.
type pageRef struct {
	ID uint64
	// Bound is no better than any rank in this page, and no worse than any in the next. The last page has none.
	Bound int64
}

// resting is an order in a book.
type resting struct {
	owner       app.Account
	id          uint64
	size, price int64
	margin      int64 // set aside for each lot
}

// page is orders of restingBytes each: the owner, then the id, size, price and margin, in 8, 8, 4 and 4 bytes.
// It is edited as it is stored, since most calls look at only a few of its orders.
type page []byte

const restingBytes = 56

func (p page) count() int { return len(p) / restingBytes }

func (p page) at(i int) resting {
	b := p[i*restingBytes:][:restingBytes]
	return resting{
		owner: app.Account(b), id: binary.BigEndian.Uint64(b[32:]), size: int64(binary.BigEndian.Uint64(b[40:])),
		price: int64(binary.BigEndian.Uint32(b[48:])), margin: int64(binary.BigEndian.Uint32(b[52:])),
	}
}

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

func (p page) hasOrderOf(owner app.Account) bool {
	for i := range p.count() {
		if p.at(i).owner == owner {
			return true
		}
	}
	return false
}

// getter is a view or a context.
type getter interface{ Get(key string) []byte }

func (m *market) pageKey(id uint64) string {
	return string(binary.AppendUvarint(append(append(make([]byte, 0, 16), "page/"...), m.ID), id))
}

func (m *market) load(state getter, side Side, index int) page {
	return state.Get(m.pageKey(m.Pages[side][index].ID))
}

// store writes a page back, or drops it from the market if it is empty.
func (m *market) store(ctx *app.Context, side Side, index int, p page) {
	ctx.Set(m.pageKey(m.Pages[side][index].ID), p)
	if len(p) == 0 {
		m.Pages[side] = slices.Delete(m.Pages[side], index, index+1)
		m.save(ctx)
	}
}

// addPage puts a new page before the one at index.
func (m *market) addPage(ctx *app.Context, side Side, index int, p page) {
	m.NextPage++
	ref := pageRef{ID: m.NextPage, Bound: side.rank(p.at(p.count() - 1).price)}
	m.Pages[side] = slices.Insert(m.Pages[side], index, ref)
	m.store(ctx, side, index, p)
	m.save(ctx)
}

// pageFrom returns the first page that may hold an order of this rank or a worse one. The side must have a page.
func (m *market) pageFrom(side Side, rank int64) int {
	refs := m.Pages[side]
	return sort.Search(len(refs)-1, func(i int) bool { return refs[i].Bound >= rank })
}

// rest queues an order behind all others at its price or a better one, and takes its margin from its owner.
// It reports false, and does nothing, if the book is full of better orders.
func (m *market) rest(ctx *app.Context, side Side, o resting) (bool, error) {
	o.margin = m.initialMargin() + max(side.sign()*(o.price-m.Mark), 0) // and the loss at the mark, were it to trade
	if len(m.Pages[side]) == 0 {
		m.addPage(ctx, side, 0, page(nil).insert(0, o))
		return true, takeMargin(ctx, o.owner, o.margin*o.size)
	}
	rank := side.rank(o.price)
	index := m.pageFrom(side, rank+1)
	p := m.load(ctx, side, index)
	p = p.insert(sort.Search(p.count(), func(i int) bool { return side.rank(p.at(i).price) > rank }), o)
	if p.count() > pageOrders {
		if len(m.Pages[side]) == maxPages {
			if evicted, err := m.evict(ctx, side, index); !evicted {
				return false, err
			}
		}
		const half = pageOrders / 2 * restingBytes
		m.addPage(ctx, side, index, p[:half])
		index, p = index+1, p[half:]
	}
	m.store(ctx, side, index, p)
	return true, takeMargin(ctx, o.owner, o.margin*o.size)
}

// evict cancels the worst page beyond the one at index that has none of the operator's orders. Refusing new orders
// instead would let anyone close a market by filling it with bad prices.
func (m *market) evict(ctx *app.Context, side Side, index int) (bool, error) {
	for worst := len(m.Pages[side]) - 1; worst > index; worst-- {
		p := m.load(ctx, side, worst)
		if p.hasOrderOf(m.Operator) {
			continue
		}
		for i := range p.count() {
			if err := p.at(i).refund(ctx); err != nil {
				return false, err
			}
		}
		m.store(ctx, side, worst, nil)
		return true, nil
	}
	return false, nil
}

func (o resting) refund(ctx *app.Context) error {
	return bank.Balances.Add(ctx, o.owner, uint64(o.margin*o.size))
}

// withdraw removes the signer's oldest order with this price and id, and returns the lots that were left of it.
func (m *market) withdraw(ctx *app.Context, side Side, price int64, id uint64) (int64, error) {
	refs, rank := m.Pages[side], side.rank(price)
	if len(refs) == 0 {
		return 0, nil
	}
	for index := m.pageFrom(side, rank); index < len(refs); index++ {
		p := m.load(ctx, side, index)
		for i := range p.count() {
			if o := p.at(i); o.id == id && o.price == price && o.owner == ctx.Signer() {
				m.store(ctx, side, index, p.remove(i))
				return o.size, o.refund(ctx)
			}
		}
		if refs[index].Bound > rank {
			break
		}
	}
	return 0, nil
}
