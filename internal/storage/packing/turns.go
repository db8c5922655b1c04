package packing

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// This file decides when a member is done without, and when a turn ends. Members may disagree on all of it, which costs only time, or a
// stripe that no log orders.

const (
	// A member is absent once it has not said for silentTicks that it signs.
	silentTicks = 3 * ticksPerSecond
	// Once late receipts of one member have cost the patience, packs do without one for grudge times as long. A liar can thus have only
	// so few packs stored twice.
	grudge = 30
	// The patience must suit the slowest network. Where there is reason to expect a quick step, it is hurry times shorter.
	hurry = 8
)

type turns struct {
	lots    []*lot // ascending
	filling *lot   // that follows them, or nil
	epoch   uint32 // of the storage nodes whose signatures they have
	peers   [wire.MaxMembers]peer

	lowerUntil int      // the tick before which no pack needs every member
	trailer    uint8    // the member who has brought that about
	countedAt  struct { // the first lot, when delays were last counted
		first   wire.Slot
		endedAt int
	}
	certifiedAt int       // the tick in which a certificate was last sent
	certified   wire.Slot // the first of its pack
	due, news   bool

	stoodAt wire.Slot // the first of the lots
	stood   int       // the ticks for which it has been
}

func (t *turns) all() []*lot {
	if t.filling == nil {
		return t.lots
	}
	return append(slices.Clip(t.lots), t.filling)
}

type peer struct {
	heardAt, signedAt int // the ticks of its last message, and of its last word that it signs; zero if there was none
	missed            int // the ticks of its absences, less those of its presence since
	delayed           int // the ticks by which packs have fallen behind while they waited for its receipts alone
	zone              string
	forgedAt          int
	lacks, holds      spans.Set[wire.Slot]
}

// reviewEpoch forgets all offers once a member has changed, so that every signature in them is a present member's.
func (c *Core) reviewEpoch() {
	if t, epoch := &c.turns, c.cfg.Network.StorageEpoch(); epoch != t.epoch {
		for _, r := range t.lots {
			r.stopReading()
		}
		t.epoch, t.lots = epoch, nil
	}
}

func (c *Core) isAbsent(member uint8) bool {
	if member == c.position {
		return !c.signs()
	}
	at := c.turns.peers[member].signedAt
	return at == 0 || c.ticks-at > silentTicks
}

func (c *Core) absent() (members []uint8) {
	for member := range uint8(c.members().Size()) {
		if c.isAbsent(member) {
			members = append(members, member)
		}
	}
	return members
}

// countAbsences runs at each tick. A member that shows itself for a moment does not begin the wait for it anew.
func (c *Core) countAbsences() {
	for member := range uint8(c.members().Size()) {
		if p := &c.turns.peers[member]; c.isAbsent(member) {
			p.missed = min(p.missed+1, c.patience+c.patience/4)
		} else {
			p.missed = max(p.missed-1, 0)
		}
	}
}

// countDelays runs at each tick in which packs can be made. Each ordered pack wins back the time that its lot took to fill, so only a
// member that is slower than the log runs up a count, and not one that is merely the slowest in a backlog.
func (c *Core) countDelays() {
	t := &c.turns
	won := math.MaxInt
	if len(t.lots) > 0 {
		if first := t.lots[0]; first.endedAt != 0 || first.first == t.countedAt.first { // or it was complete before the start
			won = max(first.endedAt-t.countedAt.endedAt, 0)
		}
		t.countedAt.first, t.countedAt.endedAt = t.lots[0].first, t.lots[0].endedAt
	}
	var awaited wire.MemberSet
	for _, r := range t.lots {
		for _, o := range r.offers {
			if members := c.unsigned(o); len(members) == 1 && !slices.ContainsFunc(r.offers, c.isSigned) {
				awaited.Add(members[0])
			}
		}
	}
	for member := range uint8(c.members().Size()) {
		p := &t.peers[member]
		if p.delayed = max(p.delayed-won, 0); !awaited.Has(member) {
			continue
		} else if p.delayed++; p.delayed >= c.patience {
			t.lowerUntil, t.trailer = c.ticks+grudge*c.patience, member
		}
	}
}

// isSpared reports whether a member is so slow that others build and verify in its place.
func (c *Core) isSpared(member uint8) bool {
	t := &c.turns
	return t.peers[member].delayed > max(c.patience/hurry, silentTicks) || (c.ticks < t.lowerUntil && member == t.trailer)
}

// coding is that of a pack which can be certified now. Packs wait for a short absence. They do without one member at most, since
// lower rates save little over the shards.
func (c *Core) coding() (_ wire.Coding, possible bool) {
	signers := c.members().Size()
	switch absent := c.absent(); {
	case len(absent) > 1, len(absent) == 1 && c.turns.peers[absent[0]].missed < c.patience:
		return wire.Coding{}, false
	case len(absent) == 1:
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
	c.countDelays()
	coding, _ := c.coding()
	anyAbsent, begun, queued := len(c.absent()) > 0, len(c.begun()), false
	for i, r := range c.turns.lots {
		ticks := c.ticksFor(i, queued || i >= begun)
		moves := r.movedAt != 0 && c.ticks-r.movedAt < c.patience/hurry
		queued = queued || moves
		if r.last == 0 || slices.ContainsFunc(r.offers, c.isSigned) {
			continue
		}
		for _, o := range r.offers {
			o.age += ticks
		}
		r.waited += ticks
		switch o, builder := r.offerOf(r.turn), c.builderOf(r.first, r.turn); {
		case r.waited > c.patience*(1+int(r.turn)),
			o == nil && (c.isAbsent(builder) || c.isSpared(builder)),
			o != nil && r.waited > silentTicks && c.isLost(o),
			// Packs have waited long enough for one member, and so each lot need not.
			o != nil && o.pack.Coding.Needed > coding.Needed && (anyAbsent || (c.isVouched(o) && !moves && len(c.unsigned(o)) == 1)):
			r.begin(r.turn + 1)
		}
	}
}

// ticksFor is what a tick counts for in a lot's turn. It counts for none while the lot is not begun, or may be queued behind
// an earlier one that is moving, so a backlog makes nobody step in. It counts for more once many later lots have their vouchers, since the
// network is then not slow.
func (c *Core) ticksFor(at int, queued bool) int {
	passedBy := 0
	for _, later := range c.turns.lots[at+1:] {
		if c.hasVouchers(later) {
			passedBy++
		}
	}
	if passedBy >= openLots/2 && !c.hasVouchers(c.turns.lots[at]) {
		return hurry
	} else if queued {
		return 0
	}
	return 1
}

func (c *Core) hasVouchers(r *lot) bool { return slices.ContainsFunc(r.offers, c.isVouched) }

// unsigned lists the members whose receipts an offer lacks. One that has expired counts only in a lot that is too late for renewals.
func (c *Core) unsigned(o *offer) (members []uint8) {
	renewed := slices.IndexFunc(c.turns.lots, func(r *lot) bool { return r.first == o.pack.First }) < renewedLots
	for member, r := range o.receipts {
		if r.Until == 0 || (renewed && !c.isFresh(r)) {
			members = append(members, uint8(member))
		}
	}
	return members
}

func (c *Core) isSigned(o *offer) bool {
	return len(o.receipts)-len(c.unsigned(o)) >= pack.Signers(c.members(), o.pack.Coding.Needed)
}

// isLost reports whether nobody has a draft of an offer, as after its builder's restart, and too few have stripes to rebuild it.
func (c *Core) isLost(o *offer) bool {
	return len(c.sources(o)) == 0 && !o.pack.Empty() && o.signers() < int(o.pack.Coding.Needed)
}

func (r *lot) begin(turn uint32) { r.turn, r.waited, r.built = turn, 0, false }

func (r *lot) offerOf(turn uint32) *offer {
	if at := slices.IndexFunc(r.offers, func(o *offer) bool { return o.turn == turn }); at >= 0 {
		return r.offers[at]
	}
	return nil
}
