package pass

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A gateway sees only its own legs, and forgets them when it restarts. So executors count those of all gateways, and tell them of each
// pass that is used up. What several gateways have taken at once is then a debt, which the pass must wait out.

// maxTallied is how many of the newest signers a Tally remembers at least.
const maxTallied = 1 << 15

// longestBurst keeps a debt within a time.Duration.
const longestBurst = 100 * 24 * time.Hour

// Tally is an executor's count of each pass of its chain, by the log's time. The zero value is ready for use.
type Tally struct{ counts newest[count] }

// Add counts a leg of a network with so many gateways. It reports whether its pass has no room for another like it.
func (t *Tally) Add(c *Charge, now wire.Time, gateways int) (_ wire.SpentPass, usedUp bool) {
	next := t.counts.get(c.count).after(c, now)
	// A debt is at most a burst for each gateway, so that a lying one's flood shuts no pass out for good.
	most := c.period + min(c.period, longestBurst)*time.Duration(gateways)
	next.calls, next.bytes = min(next.calls, most), min(next.bytes, most)
	t.counts.set(c.count, next, maxTallied)
	return wire.SpentPass{Count: c.count, Calls: now.Add(next.calls), Bytes: now.Add(next.bytes)},
		max(next.calls+c.calls, next.bytes+c.bytes) > c.period
}

// Hear takes an executor's word. It raises a count to what more of them have said than may lie.
func (m *Meter) Hear(from wire.NodeID, spent *wire.SpentPasses, faults int, now wire.Time) {
	c := m.of(from.Chain)
	for len(c.heard) <= max(int(from.Index), faults) {
		c.heard = append(c.heard, newest[wire.SpentPass]{})
	}
	calls, bytes := make([]wire.Time, len(c.heard)), make([]wire.Time, len(c.heard))
	agreed := func(times []wire.Time) time.Duration {
		slices.Sort(times)
		return max(times[len(times)-1-faults], now).Std().Sub(now.Std())
	}
	for _, p := range spent.Passes {
		c.heard[from.Index].set(p.Count, p, wire.MaxSpentPasses)
		for i := range c.heard {
			word := c.heard[i].get(p.Count)
			calls[i], bytes[i] = word.Calls, word.Bytes
		}
		if calls, bytes := agreed(calls), agreed(bytes); max(calls, bytes) > 0 {
			own := m.countAt(&Charge{chain: from.Chain, count: p.Count}, now)
			own = own.after(&Charge{pass: own.verified}, now)
			own.calls, own.bytes = max(own.calls, calls), max(own.bytes, bytes)
			own.callsHeard, own.bytesHeard = now.Add(calls), now.Add(bytes)
			c.counts.set(p.Count, own, m.share())
		}
	}
}
