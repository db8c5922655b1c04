package simulate

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// tightLimit is about the most that a simulated chain's state comes to.
const tightLimit = 1200

// limitState gives a chain a limit that its calls run into. Its owner lifts that afterwards.
func (r *run) limitState(time.Duration) func() {
	id := pick(r, r.honestChains...)
	set := func(limit uint64, expiry wire.Time) {
		change := wire.Change{Revision: r.registry.Revision(id) + 1, Expiry: expiry, Chain: *r.registry.Chain(id)}
		change.Chain.StateLimit = limit
		r.submit(change)
	}
	set(1+r.Rand.Uint64N(tightLimit), r.stormEnds())
	var lift func() // for good, since the limit may be admitted late
	lift = func() {
		if r.After(100*ms, lift); r.registry.Chain(id).StateLimit != 0 {
			set(0, wire.TimeOf(r.clientTime().Add(time.Minute)))
		}
	}
	return lift
}

// checkStateSize holds the size by which a chain refuses calls to that of its table.
func (t *twin) checkStateSize(slot wire.Slot) {
	held, counted := t.replica.State.Size(), t.replica.Chain.StateUsage().Bytes
	size := uint64(held.Bytes + wire.StateBytesPerKey*held.Keys)
	t.holds(sameAsTwin, counted == size, "after slot %d chain %d counts %d bytes of state, and has %d",
		slot, t.chain, counted, size)
}
