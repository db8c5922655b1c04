package packing

import (
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file decides who tries what, and when. Members may disagree on all of it, which costs only time, or a stripe that no log orders.

const (
	// openRanges are worked on at once, since one builder is too slow for the peak.
	openRanges = 8
	// A member is absent once it has not said for silentTicks that it signs.
	silentTicks = 3 * ticksPerSecond
	// After a member has withheld a receipt, packs do without one for grudge times the patience. A liar can thus have only so few
	// packs stored twice.
	grudge = 30
)

type turns struct {
	ranges []*open // ascending
	epoch  uint32  // of the storage nodes whose signatures they have
	peers  [wire.MaxMembers]peer

	lowerUntil  int // the tick before which no pack needs every member
	certifiedAt int // the tick in which a certificate was last sent
	due, news   bool

	stoodAt wire.Slot // the first of the ranges
	stood   int       // the ticks for which it has been
}

type peer struct {
	heardAt, signedAt int // the ticks of its last message, and of its last word that it signs; zero if there was none
	zone              string
	forgedAt          int
	lacks, holds      spans.Set[wire.Slot]
}

// open is a range of slots that no ordered pack has yet.
type open struct {
	first  wire.Slot
	turn   uint32
	waited int      // ticks of this turn
	built  bool     // this node has begun its build of this turn
	offers []*offer // by ascending turn
}

// rangeEnd is the last slot of the range that has a slot. Only a very large pack ends sooner.
func (c *Core) rangeEnd(slot wire.Slot) wire.Slot {
	return (slot + c.rangeSlots - 1) / c.rangeSlots * c.rangeSlots
}

func (c *Core) builderOf(first wire.Slot, turn uint32) uint8 {
	return uint8((uint64((first-1)/c.rangeSlots) + uint64(turn)) % uint64(c.members().Size()))
}

// reviewEpoch forgets all offers once a member has changed, so that every signature in them is a present member's.
func (c *Core) reviewEpoch() {
	if t, epoch := &c.turns, c.cfg.Network.StorageEpoch(); epoch != t.epoch {
		t.epoch, t.ranges = epoch, nil
	}
}

// reviewRanges opens those after the ordered packs that the node has read to their ends.
func (c *Core) reviewRanges() {
	c.reviewEpoch()
	t, before := &c.turns, c.turns.ranges
	head, _ := c.host.Slots()
	t.ranges, t.due = nil, true
	if c.catalog.through == 0 || c.catalog.walk != nil && len(before) == 0 { // its packs may be far behind the log's
		return
	}
	for first := c.catalog.packed() + 1; len(t.ranges) < openRanges && c.rangeEnd(first) <= head; first = c.rangeEnd(first) + 1 {
		if at := slices.IndexFunc(before, func(r *open) bool { return r.first == first }); at >= 0 {
			t.ranges = append(t.ranges, before[at])
		} else {
			t.ranges = append(t.ranges, &open{first: first})
		}
	}
}

// NextEnd is the last slot of the first range that no known pack has. Nobody signs for a pack of a range before that has ended.
func (c *Core) NextEnd() wire.Slot { return c.rangeEnd(c.catalog.packed() + 1) }

// Behind reports whether more ranges wait than are worked on at once.
func (c *Core) Behind() bool {
	head, _ := c.host.Slots()
	return head > c.catalog.packed()+openRanges*c.rangeSlots && !c.Learning()
}

func (c *Core) isAbsent(member uint8) bool {
	if member == c.position {
		return !c.signs()
	}
	at := c.turns.peers[member].signedAt
	return at == 0 || c.ticks-at > silentTicks
}

// absent counts the members that do not sign, and returns for how many ticks the last of them has not.
func (c *Core) absent() (count, ticks int) {
	for member := range uint8(c.members().Size()) {
		if c.isAbsent(member) {
			count, ticks = count+1, c.ticks-c.turns.peers[member].signedAt
		}
	}
	return count, ticks
}

// coding is that of a pack which can be certified now. Packs wait for a short absence. They do without one member at most, since
// lower rates save little over the shards.
func (c *Core) coding() (_ wire.Coding, possible bool) {
	signers := c.members().Size()
	switch absent, ticks := c.absent(); {
	case absent > 1, absent == 1 && ticks < c.patience:
		return wire.Coding{}, false
	case absent == 1:
		signers--
	case c.ticks < c.turns.lowerUntil:
		signers = c.fewestSigners()
	}
	coding, err := pack.CodingFor(c.cfg.Network, c.group, signers)
	return coding, err == nil
}

func (c *Core) fewestSigners() int { return max(c.members().Size()-1, pack.Signers(c.members(), 1)) }

// passTime ends the turns that have had their time. Each is longer than the last, so that one is long enough for a slow network.
func (c *Core) passTime() {
	if _, possible := c.coding(); !possible {
		return
	}
	for _, r := range c.turns.ranges {
		if slices.ContainsFunc(r.offers, func(o *offer) bool { return c.certificate(o) != nil }) {
			continue
		}
		for _, o := range r.offers {
			if c.isLost(o) { // so nobody has withheld a receipt
				continue
			} else if o.age++; o.age == c.patience && c.isVouched(o) && pack.Signers(c.members(), o.pack.Coding.Needed) == c.members().Size() {
				c.turns.lowerUntil = c.ticks + grudge*c.patience
			}
		}
		r.waited++
		switch o := r.offerOf(r.turn); {
		case r.waited > c.patience*(1+int(r.turn)), o == nil && c.isAbsent(c.builderOf(r.first, r.turn)), o != nil && r.waited > silentTicks && c.isLost(o):
			r.begin(r.turn + 1)
		}
	}
}

// isLost reports whether nobody has a draft of an offer, as after its builder's restart, and too few have stripes to rebuild it.
func (c *Core) isLost(o *offer) bool {
	if _, found := c.source(o); found || o.pack.Empty() {
		return false
	}
	signed := slices.DeleteFunc(slices.Clone(o.receipts), func(r wire.PackReceipt) bool { return r.Until == 0 })
	return len(signed) < int(o.pack.Coding.Needed)
}

func (r *open) begin(turn uint32) { r.turn, r.waited, r.built = turn, 0, false }

func (r *open) offerOf(turn uint32) *offer {
	if at := slices.IndexFunc(r.offers, func(o *offer) bool { return o.turn == turn }); at >= 0 {
		return r.offers[at]
	}
	return nil
}

// shouldVouch picks the builder and the next members who are there, those of its zone first. The others step in if those take long.
func (c *Core) shouldVouch(o *offer) bool {
	size, builder := c.members().Size(), c.builderOf(o.pack.First, o.turn)
	rank := func(member uint8) int {
		after := (int(member) + size - int(builder)) % size
		if !c.shareZone(member, builder) {
			return size + after
		}
		return after
	}
	before := 0
	for member := range uint8(size) {
		if !c.isAbsent(member) && rank(member) < rank(c.position) {
			before++
		}
	}
	return before <= c.members().Liars || o.age > c.patience/4
}

// shareZone goes by the members' word, so a liar can cost traffic between zones, and nothing else.
func (c *Core) shareZone(a, b uint8) bool {
	peers := &c.turns.peers
	return a == b || (peers[a].zone != "" && peers[a].zone == peers[b].zone)
}

// nearby implements retrieval.Nearby.
type nearby struct{ *Core }

func (n nearby) AskOwn(ask *wire.AskShards, answer func(*wire.Shards)) { n.host.AskOwn(ask, answer) }
func (n nearby) IsNear(member uint8) bool                              { return n.shareZone(member, n.position) }
