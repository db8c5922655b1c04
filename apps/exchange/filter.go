package exchange

import (
	"encoding/binary"

	"harborline.example/harborline/app"
)

// A new order joins the last page of its price. So any other page but a side's last never gains an order at its bound, and a filter
// of those orders stays true for as long as the page lasts. That filter is part of the page's id, which costs no write and no room.
// A cancel skips about sixteen in seventeen of the pages at its price by it.
//
// Such an id has the top bit set, then the filter, and then a number that keeps it apart from the other pages' ids.
const (
	hasFilter              = 1 << 63
	filterBits, numberBits = 47, 16
	bitsPerOrder           = 4
)

// filterOf returns the bits that an order sets in an id.
func filterOf(owner app.Account, id uint64) (bits uint64) {
	const mix = 0x9e3779b97f4a7c15
	hash := binary.BigEndian.Uint64(owner[:]) ^ binary.BigEndian.Uint64(owner[len(owner)-8:]) + id
	for range bitsPerOrder {
		hash = (hash ^ hash>>32) * mix
		bits |= 1 << (numberBits + (hash>>32)%filterBits)
	}
	return bits
}

// filteredID returns an unused id for a page that is not its side's last.
func (m *market) filteredID(state *app.View, p storedPage) uint64 {
	id, bound := uint64(hasFilter), p.price(p.count()-1)
	for i := range p.count() {
		if o := p.at(i); o.price == bound {
			id |= filterOf(o.owner, o.id)
		}
	}
	for number := uint16(m.NextPage); ; number++ {
		if state.Peek(m.pageKey(id|uint64(number))).Len() == 0 {
			return id | uint64(number)
		}
	}
}

// lacks reports whether page i is known to have no order of a rank that sets these bits.
func (d directory) lacks(i int, rank int64, bits uint64) bool {
	id := d.id(i)
	return id&hasFilter != 0 && id&bits != bits && d.bound(i) == rank && i < d.count()-1
}
