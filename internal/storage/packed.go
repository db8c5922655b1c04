package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

// The index has each pack that a slot up to its Head has ordered. A packed slot is no gap and has no debts. The exception is the slots
// around a batch that the admins have given up: a pack leaves that batch out, so they go on as if they had no pack. So do those of
// an empty pack.
//
// A new era may keep a packed slot, and lose the pack's certificate. The slot is then a gap again, and the node gets its shards back
// from those who still have their stripes of that pack. The slots of a broken pack become a gap too, until that pack is restored.

// packsAtOnce are entered in one round.
const packsAtOnce = 1 << 14

func packKey(last wire.Slot) []byte {
	return binary.BigEndian.AppendUint64([]byte{packKeys}, uint64(last))
}

var errPacksDiffer = errors.New("its packs are not those of its checkpoint")

// checkPacks visits them all, as far as they adjoin.
func (x *index) checkPacks(visit func(wire.CatalogEntry) bool) error {
	last, adjoin := wire.Slot(0), true
	err := scan(x, []byte{packKeys}, packKeys, func(_ []byte, o wire.CatalogEntry) bool {
		last, adjoin = o.Pack.Last, o.Pack.First == last+1
		return adjoin && visit(o)
	})
	if err == nil && (!adjoin || last != x.checkpoint.PackedTo) {
		return ofIndex(errPacksDiffer)
	}
	return err
}

// packsAfter returns the first that end past a slot.
func (x *index) packsAfter(slot wire.Slot, most int) (found []wire.CatalogEntry, _ error) {
	err := scan(x, packKey(slot+1), packKeys, func(_ []byte, o wire.CatalogEntry) bool {
		found = append(found, o)
		return len(found) < most
	})
	return found, err
}

// planPacks gives a round the packs that the index lacks, and says how far their stripes are held.
func (n *Node) planPacks(r *round) {
	packedTo := n.books.checkpoint.PackedTo
	r.packs = n.packs.After(packedTo)
	r.packs = r.packs[:min(len(r.packs), packsAtOnce)]
	if later := slices.IndexFunc(r.packs, func(o wire.CatalogEntry) bool { return o.At > r.head }); later >= 0 {
		r.packs = r.packs[:later]
	}
	if len(r.packs) > 0 {
		packedTo = r.packs[len(r.packs)-1].Pack.Last
	}
	r.striped, r.readable = min(packedTo, n.packs.HeldThrough()), n.packs.Readable()
	r.added = min(packedTo, n.packs.AddedThrough())
	r.restored = n.books.checkpoint.unpackedOf(n.packs.Restored(), n.cfg.Network)
	if n.mustUnpack() && n.upkeep.idle() { // or else their shards may be on their way out
		for _, s := range n.packs.Broken() {
			r.broken = r.broken.With(slots{After: max(s.After, n.seatAdded()), Until: max(s.Until, n.seatAdded())})
		}
	}
}

// mustUnpack reports whether the index still relies on a broken pack.
func (n *Node) mustUnpack() bool {
	return slices.ContainsFunc(n.packs.Broken(), func(s slots) bool {
		return n.books.checkpoint.Packed.Overlaps(slots{After: max(s.After, n.seatAdded()), Until: s.Until})
	})
}

// unpack makes gaps of the packed ones among some slots.
func (u *update) unpack(broken spans.Set[wire.Slot]) {
	p := &u.checkpoint
	left := p.Packed.Without(broken...)
	gaps := p.Packed.Without(left...)
	p.Packed = left
	for _, gap := range gaps {
		u.addGap(gap)
	}
}

// unpackedOf returns those of some slots that could count as packed, and do not.
func (p *checkpoint) unpackedOf(some spans.Set[wire.Slot], network *wire.Network) spans.Set[wire.Slot] {
	if len(some) == 0 {
		return nil
	}
	for _, g := range giveUpsOf(network) {
		some = some.Without(g.Slots)
	}
	return spans.InAtLeast(2, some, p.unpacked())
}

// repack undoes unpack. Like enterPacks, it leaves the debts to the next writeOff.
func (u *update) repack(restored spans.Set[wire.Slot]) {
	p := &u.checkpoint
	if restored = p.unpackedOf(restored, u.network); len(restored) > 0 {
		p.Packed, p.Gaps = spans.InAtLeast(1, p.Packed, restored), p.Gaps.Without(restored...)
	}
}

// enterPacks leaves the debts of their slots to the next writeOff. The node has read the slots that ordered them, and so knows of each
// give-up that their vouchers knew of.
func (u *update) enterPacks(packs []wire.CatalogEntry) {
	if len(packs) == 0 {
		return
	}
	for i := range packs {
		u.writes.Set(packKey(packs[i].Pack.Last), codec.Encode(&packs[i]))
	}
	p, first, last := &u.checkpoint, packs[0].Pack.First, packs[len(packs)-1].Pack.Last
	p.Packed, p.PackedTo = p.Packed.With(slots{After: first - 1, Until: last}), last
	for i := range packs {
		if packs[i].Pack.Empty() {
			p.Packed = p.Packed.Without(packs[i].Pack.Slots())
		}
	}
	for _, g := range giveUpsOf(u.network) {
		p.Packed = p.Packed.Without(slots{After: max(g.Slots.After, first-1), Until: g.Slots.Until})
	}
	p.Gaps = p.Gaps.Without(p.Packed...)
}

// forgetPacks drops those that were ordered past the last slot that a new era keeps, and makes a gap of their kept slots.
func (u *update) forgetPacks(seatAdded, kept wire.Slot) {
	p := &u.checkpoint
	was := p.PackedTo
	u.err = cmp.Or(u.err, scan(u.index, []byte{packKeys}, packKeys, func(key []byte, o wire.CatalogEntry) bool {
		if o.At > kept {
			u.writes.Delete(slices.Clone(key))
			p.PackedTo = min(p.PackedTo, o.Pack.First-1)
		}
		return true
	}))
	p.Packed, p.Striped = p.Packed.Without(slots{After: p.PackedTo, Until: was}), min(p.Striped, p.PackedTo)
	p.Added = min(p.Added, p.PackedTo)
	if gap := (slots{After: max(p.PackedTo, seatAdded), Until: min(was, kept)}); !gap.Empty() {
		u.addGap(gap)
		u.uncertified = gap
	}
}

// forgive drops what the index knows of a packed batch that the node lacks, or cannot read.
func (u *update) forgive(d debt) {
	u.payAny(d.slot, d.root)
	if u.location(d.root).At != 0 {
		u.unplace(d.root)
	}
}
