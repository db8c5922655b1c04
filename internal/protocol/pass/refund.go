package pass

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Refund takes back a charge that the Meter has made, for a leg of which nothing was stored. What time has given back
// already is not given again.
func (m *Meter) Refund(c *Charge, now wire.Time) {
	own := m.countAt(c, now)
	own = own.after(&Charge{pass: own.verified}, now)
	left := c.made.after(new(Charge), now)
	lower := func(spent, by time.Duration, heard wire.Time) time.Duration {
		return min(spent, max(spent-by, max(heard, now).Std().Sub(now.Std())))
	}
	own.calls = lower(own.calls, min(c.calls, left.calls), own.callsHeard)
	own.bytes = lower(own.bytes, min(c.bytes, left.bytes), own.bytesHeard)
	m.of(c.chain).counts.set(c.count, own, m.share())
}

// copies has the ids whose copies were stored for nothing. It forgets none before its expiry, or that could be done again and again.
type copies struct {
	newest[bool]
	recentExpiry, olderExpiry wire.Time // the latest in each half
}

// RefundCopy is Refund for a leg that may have been stored, and that its chain had been given before. It does so once for an id,
// and only if it has room to remember that.
func (m *Meter) RefundCopy(c *Charge, of wire.Wanted, now, logTime wire.Time) {
	known := &m.of(c.chain).copies
	if known.get(short(of.ID[:])) {
		return
	}
	if len(known.recent) >= m.share() {
		if known.olderExpiry >= logTime {
			return
		}
		known.recentExpiry, known.olderExpiry = 0, known.recentExpiry
	}
	known.set(short(of.ID[:]), true, m.share())
	known.recentExpiry = max(known.recentExpiry, of.Expiry)
	m.Refund(c, now)
}

// Copied returns the name of a chain on which RefundCopy has served an id, if there is one.
func (m *Meter) Copied(charges []Charge, id wire.ID) (chain string, found bool) {
	for i := range charges {
		if c := &charges[i]; m.of(c.chain).copies.get(short(id[:])) {
			return c.name, true
		}
	}
	return "", false
}
