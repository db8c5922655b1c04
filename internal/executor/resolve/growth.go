package resolve

import (
	"cmp"
	"fmt"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// A write costs little to run, and much to hash and to save, and no gateway can tell from a submission how many it will
// make. So the chain itself paces the calls that write much. Their weight is microseconds of the chain's time: about
// twice what a root takes for a key, and 128 MiB a second.
const (
	weightPerWrite, bytesPerWeight = 12, 134
	// lightWeight is free to every call: some 40 small writes, or 64 KiB.
	lightWeight = 512
	// maxHeavyBurst is how far ahead of the chain's time heavy calls may be paid for.
	maxHeavyBurst = 250_000
	// MaxHeavyFuel is the same in fuel.
	MaxHeavyFuel = maxHeavyBurst * fuelPerWeight
)

var tooHeavy = wire.Reason{Cause: wire.Busy, Detail: "the chain is at its limit of calls that write much"}

// growth bounds the size of the state, and the pace of writes. It is zero until the first batch, and bounds nothing till then.
type growth struct {
	defaultLimit uint64
	heavyUntil   wire.Time // heavy calls have used the chain's time up to here
}

func (g *growth) Code(c *codec.Coder) {
	codec.Uint(c, &g.defaultLimit)
	codec.Uint(c, &g.heavyUntil)
}

func (g *growth) inForce() bool { return g.defaultLimit != 0 }

// SetStateSize tells a new or restored chain the number of keys in its final state, and their bytes with the values.
func (c *Chain) SetStateSize(keys, bytes int) {
	c.keys.stateBytes = StateSize(keys, bytes)
}

// StateSize is what the limit counts for so many keys, and their bytes with the values.
func StateSize(keys, bytes int) int64 { return int64(bytes) + wire.StateBytesPerKey*int64(keys) }

// DefaultStateLimit is the limit while the registry states none. It is zero until there is any, and then never changes.
func (c *Chain) DefaultStateLimit() uint64 { return c.growth.defaultLimit }

// StateUsage is the size of final state, and its limit.
func (c *Chain) StateUsage() wire.StateUsage {
	return wire.StateUsage{Bytes: uint64(max(c.keys.stateBytes, 0)), Limit: cmp.Or(c.cfg.StateLimit, c.growth.defaultLimit)}
}

func (c *Chain) boundGrowth() {
	if !c.growth.inForce() {
		c.growth.defaultLimit = wire.DefaultStateLimitFor(c.StateUsage().Bytes)
	}
}

func stateBytes(key string, value []byte) int64 { return storedBytes(key, len(value)) }

func storedBytes(key string, valueBytes int) int64 {
	if valueBytes == 0 {
		return 0
	}
	return int64(len(key) + valueBytes + wire.StateBytesPerKey)
}

// overfills reports whether a run would grow the state past its limit. Effects that are not final yet are not counted,
// and commit all the same, so the state can pass its limit by what the limits on unresolved work let wait.
func (c *Chain) overfills(run *call) bool {
	usage := c.StateUsage()
	if !c.growth.inForce() || usage.Bytes+app.MaxFuel <= usage.Limit { // a byte of growth takes more than one of fuel
		return false
	}
	var grows int64
	for i := range run.touches {
		t := run.touches[i]
		if run.result.Partial && !t.written {
			t.delta = t.peak
		}
		if t.changes() {
			before := run.value(t.cell)
			grows += stateBytes(t.key, t.apply(before, &c.slabs.counters)) - stateBytes(t.key, before)
			clear(run.loads) // no fuel has paid for keeping it
			run.loads = run.loads[:0]
		}
	}
	return run.overgrows(usage, grows)
}

// allowance is by how much a run may grow a state that is full.
type allowance struct{ bytes, repeatable int64 }

// AllowGrowth implements app.GrowthHost.
func (a *allowance) AllowGrowth(bytes uint16, repeatable bool) {
	if repeatable {
		a.repeatable += int64(bytes)
	} else {
		a.bytes += int64(bytes)
	}
}

// AllowedGrowth is the sum of what the run has allowed.
func (a *allowance) AllowedGrowth() int64 { return a.bytes + a.repeatable }

func (a *allowance) overgrows(usage wire.StateUsage, by int64) bool {
	if by <= a.bytes {
		usage.Limit += app.StateReserveBytes
	} else if by <= a.AllowedGrowth() {
		usage.Limit += app.StateReserveBytes / 2
	}
	return by > 0 && usage.Bytes+uint64(by) > usage.Limit
}

func (c *Chain) stateFull() wire.Reason {
	c.counts.StateFull++
	return pastLimit(c.StateUsage().Limit)
}

func pastLimit(limit uint64) wire.Reason {
	return wire.Reason{Cause: wire.StateFull, Detail: fmt.Sprintf(
		"the call would take the chain's state past its limit of %d bytes, which its owner can raise", limit)}
}

// Bounded is a Store that knows its size and limit. A zero limit bounds nothing.
type Bounded interface{ Usage() wire.StateUsage }

// boundDryRun fails an encoded app.Tried that has succeeded, if its writes would overfill the state.
func boundDryRun(result []byte, run *Overlay, usage wire.StateUsage) []byte {
	if usage.Limit == 0 || usage.Bytes+app.MaxFuel <= usage.Limit {
		return result
	}
	var grows int64
	for _, w := range run.writes {
		grows += stateBytes(w.Key, w.Value) - stateBytes(w.Key, run.base.Get(w.Key))
	}
	if !run.overgrows(usage, grows) {
		return result
	}
	return failDryRun(result, wire.StateFull.String(), pastLimit(usage.Limit).Detail)
}

// onlyLight reports whether heavy calls have had their share for now.
func (c *Chain) onlyLight() bool { return c.growth.heavyUntil > c.time+maxHeavyBurst }

// Rest lets a chain whose time stands still, as in the test kit, take heavy calls again. No executor may call it.
func (c *Chain) Rest() { c.growth.heavyUntil = 0 }

// weigh counts a write, and ends a call that may not be heavy as soon as it is.
func (c *call) weigh(bytes int) {
	c.weight += weightPerWrite + bytes/bytesPerWeight
	if c.tooHeavy() {
		c.halt()
	}
}

func (c *call) tooHeavy() bool { return c.onlyLight && c.weight > lightWeight }

// occupy has heavy calls use so much more of the chain's time, if that is positive.
func (c *Chain) occupy(weight int) {
	if g := &c.growth; g.inForce() && weight > 0 {
		g.heavyUntil = max(g.heavyUntil, c.time) + wire.Time(weight)
	}
}
