package resolve

import (
	"slices"

	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/protocol/wire"
)

// A chain remembers each id until it expires, and only so many of them. Correct gateways stop short of that limit, since executors
// tell them when it is near. Past it, the chain skips an entry as if it had not been ordered: it gets no place and no outcome.
//
// A client takes a copy of a bundle in the log, without all its yeses by the deadline, as proof that the bundle never commits. So no
// later copy of a skipped leg may take a place. The chain has no room for that leg's id, and remembers its cohort instead.

// cohort is the bundles that expire in one second, and that are all valid for longer than wire.ShortLife or all not. So a flood of
// long-lived ones cannot shut out those that clients will sign with their default expiry.
type cohort uint64

func cohortOf(h *wire.Header, p wire.Params) cohort {
	short := firstCohortAt(h.Expiry)
	if h.ValidFrom(p).Add(wire.ShortLife) < h.Expiry {
		return short + 1
	}
	return short
}

func firstCohortAt(t wire.Time) cohort { return cohort(2 * idset.SecondOf(t)) }

// IDChunk is a run of remembered ids, or of lanes' marks.
type IDChunk = idset.Chunk

// Remembers reports whether an id that has not expired is used up.
func (c *Chain) Remembers(id wire.ID, expiry wire.Time) bool { return c.ids.Has(id, expiry) }

// IDs returns all remembered ids and marks without copying them. Later steps do not change the chunks.
func (c *Chain) IDs() []IDChunk { return c.ids.Chunks() }

// IDMemory is the most that a chain's ids and marks take, given its limits of IDBytes and on state.
func IDMemory(idBytes int, stateLimit uint64) uint64 {
	return uint64(idBytes) + min(stateLimit, wire.MaxScaledState)/2
}

// idLimits returns how many entries the chain may remember: in all, and among those that expire over wire.ShortLife ahead.
func (c *Chain) idLimits() (all, far int) {
	all = int(IDMemory(c.cfg.Limits[IDBytes], c.StateUsage().Limit) / idset.MemoryPerEntry)
	return all, all / 3
}

// IDRoom returns how many further entries the chain is sure to take at a time: in all, and with an expiry over wire.ShortLife ahead.
func (c *Chain) IDRoom(now wire.Time) (all, far int) {
	all, far = c.idLimits()
	horizon := now.Add(wire.ShortLife)
	if last := len(c.closed) - 1; last >= 0 && c.closed[last] >= firstCohortAt(horizon) {
		far = 0
	}
	all -= c.ids.LenPast(now)
	return all, min(all, far-c.ids.LenPast(horizon))
}

// skips reports whether the chain has no room for an entry, or must treat it like one that it had no room for.
func (c *Chain) skips(e *Entry) bool {
	h, count := &e.Header, c.ids.Len()
	all, far := c.idLimits()
	if count < far && len(c.closed) == 0 {
		return false
	}
	_, closed := slices.BinarySearch(c.closed, cohortOf(h, c.cfg.Params))
	full := count >= all || (c.isFar(h.Expiry) && c.lacksFarRoom())
	return (full || (closed && len(h.Legs) > 1)) && !c.ids.Has(e.ID, h.Expiry)
}

func (c *Chain) isFar(expiry wire.Time) bool {
	return idset.SecondOf(expiry) > idset.SecondOf(c.time.Add(wire.ShortLife))
}

func (c *Chain) lacksFarRoom() bool {
	_, far := c.idLimits()
	return c.ids.Len() >= far && c.ids.LenPast(c.time.Add(wire.ShortLife)) >= far
}

// skip passes over an entry, and closes its cohort if it is a leg.
func (c *Chain) skip(h *wire.Header) {
	c.counts.Refusals[IDBytes]++
	own := cohortOf(h, c.cfg.Params)
	if at, found := slices.BinarySearch(c.closed, own); !found && len(h.Legs) > 1 {
		c.closed = slices.Insert(c.closed, at, own)
	}
}

// forgetExpired follows a change of the chain's time.
func (c *Chain) forgetExpired() {
	c.ids.Forget(c.time)
	expired, _ := slices.BinarySearch(c.closed, firstCohortAt(c.time))
	c.closed = c.closed[expired:]
}
