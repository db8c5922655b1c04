package resolve

import (
	"hash/crc32"
	"slices"
	"unsafe"

	"harborline.example/harborline/internal/protocol/wire"
)

// A leg that stood aside may stray: at its turn it needs keys that it did not forecast. That is harmless unless a later call of its
// sender has used one of those keys meanwhile. So each call that takes effect adds the keys that it used to a list, which is kept by
// the latest of its sender's earlier legs whose forecast is uncertain. A leg that strays is compared with its own list, and with the
// lists of all later legs. A call that waits in line or holds keys is guarded in the same way, once a later call has passed it.

var strayed = wire.Reason{
	Cause: wire.Conflict, Detail: "by its turn it needed a key that a later call of its sender had used",
}

// maxPassed bounds a leg's list, and what a run is compared with. Past it, any key outside the forecast counts as used.
const maxPassed = 1024

// kind is a sender's transactions, or its legs. Each has its own lists, since not every call counts against a leg.
type kind uint8

const (
	ofTransactions kind = iota
	ofLegs
	kinds
)

func (it *item) kind() kind {
	if it.isLeg() {
		return ofLegs
	}
	return ofTransactions
}

// use stands for a key and a mode. Two keys that share one can only abort a bundle of their own sender.
type use uint32

// lackedRoom is the mode of a use that failed for lack of room in a counter.
const lackedRoom Mode = 0

// useOf lends the checksum the key's own bytes, since a copy would go to the heap.
func useOf(key string, mode Mode) use {
	return use(crc32.ChecksumIEEE(unsafe.Slice(unsafe.StringData(key), len(key)))<<2) | use(mode)
}

func (c *Chain) notePassed(it *item, u use) {
	if len(it.passed) == 0 {
		it.sender.passed[it.kind()].add(it)
	}
	if at, found := slices.BinarySearch(it.passed, u); !found && len(it.passed) <= maxPassed {
		it.passed = slices.Insert(it.passed, at, u)
	}
}

// watchStrays follows a later call's passing of this one. It makes the call's claims or holds its forecast, so that it is noticed
// if it strays from them.
func (c *Chain) watchStrays(it *item) {
	if it.forecasting == noForecast {
		it.forecast, it.forecasting = forecastOf(it.effect.touches), uncertain
		c.indexForecast(it)
		c.markDirty(it)
	}
}

// narrowForecast drops the keys that a call no longer claims or holds, since later calls are now free to use them.
func (c *Chain) narrowForecast(it *item) {
	before := len(it.forecast)
	if before == 0 {
		return
	}
	c.counts.Compared += uint64(before)
	claims := forecastOf(it.effect.touches)
	it.forecast = slices.DeleteFunc(it.forecast, func(t touch) bool {
		claim := useIn(claims, t.key)
		return claim.mode != Exclusive && (claim.mode != t.mode || claim.dip > t.dip || claim.peak < t.peak)
	})
	if len(it.forecast) < before {
		c.markDirty(it)
	}
}

// narrowToHolds follows a leg's yes. A forecast must not change while it is listed.
func (c *Chain) narrowToHolds(it *item) {
	c.unlist(it)
	c.narrowForecast(it)
}

// noteLack records that a call found a counter short, or full. If an earlier leg of its sender later comes to make the room, that
// leg must abort. So holders that were passed before are watched too: they keep to their keys, but not to their amounts.
func (c *Chain) noteLack(it *item, k *cell) {
	if c.heedsLegs(it) {
		holders := k.holders.before(it)
		for _, e := range holders[max(len(holders)-maxCompared, 0):] {
			if e.item.signer == it.signer && e.item.passedAsHolder {
				c.watchStrays(e.item)
			}
		}
	}
	c.passForecasts(it, &effect{touches: []touch{{key: k.key, mode: lackedRoom}}})
}

// uncertainBefore returns the latest uncertain call of a kind before an item, or nil. It marks that call as changed, since the
// caller adds to its list.
func (c *Chain) uncertainBefore(it *item, of kind) *item {
	earlier := it.sender.uncertain[of].before(it)
	if len(earlier) == 0 {
		return nil
	}
	latest := earlier[len(earlier)-1].item
	c.markDirty(latest)
	return latest
}

// passForecasts adds the keys of an effect to the lists of its sender's earlier calls. The effect is stacked or committed, or
// has the reads of a run that failed.
func (c *Chain) passForecasts(it *item, e *effect) {
	pass := func(earlier *item) {
		for i := 0; earlier != nil && i < len(e.touches); i++ {
			c.notePassed(earlier, useOf(e.touches[i].key, e.touches[i].mode))
		}
	}
	pass(c.uncertainBefore(it, ofTransactions))
	if c.heedsLegs(it) {
		pass(c.uncertainBefore(it, ofLegs))
	}
}

// handOnPassed takes a call out of the uncertain ones. The one before it inherits its list.
func (c *Chain) handOnPassed(it *item) {
	if earlier := c.uncertainBefore(it, it.kind()); earlier != nil {
		for _, u := range it.passed {
			c.notePassed(earlier, u)
		}
	}
	it.passed = nil
	it.sender.passed[it.kind()].remove(it)
	it.sender.uncertain[it.kind()].remove(it)
}

// squeeze follows a run that succeeds. A later call that went ahead left only as much room in each counter as the earlier calls had
// forecast. If this run uses more than its forecast, the calls between the two may lack room through no fault of their own. They
// are marked as squeezed, so that they then abort as a conflict, which is worth a retry.
func (c *Chain) squeeze(it *item, touches []touch) {
	var exceeded map[string]bool
	for i := range touches {
		t := &touches[i]
		if forecast := it.expects(t.key); t.mode != Count || (t.dip >= forecast.dip && t.peak <= forecast.peak) {
			continue
		}
		for f := c.forecastsOf(it.sender, t); f != nil && f.squeezable.hasYounger(it); {
			c.markSqueezed(f.squeezable[len(f.squeezable)-1].item)
		}
		if exceeded == nil {
			exceeded = map[string]bool{}
		}
		exceeded[t.key] = true
	}
	if exceeded != nil {
		c.squeezeLine(it, exceeded)
	}
}

// squeezeLine marks the later waiting calls that count on one of some keys. Past maxPassed claims, it marks all the rest.
func (c *Chain) squeezeLine(it *item, keys map[string]bool) {
	var squeezed []*item
	compared := 0
	for _, e := range it.sender.squeezable.after(it) {
		claims := e.item.effect.touches
		compared += max(len(claims), 1)
		if compared > maxPassed || e.item.scope == claimsAll || slices.ContainsFunc(claims, func(t touch) bool {
			c.counts.Compared++
			return t.mode == Count && keys[t.key]
		}) {
			squeezed = append(squeezed, e.item)
		}
	}
	for _, later := range slices.Backward(squeezed) {
		c.markSqueezed(later)
	}
}

// loseRoom marks a call as squeezed when a missed report has it run again. Its sender's later calls left room for it in their
// counters, and any call may now take that room first. Every holder is marked, since the chain does not record whether a holder
// that only counts has been passed.
func (c *Chain) loseRoom(it *item) {
	if held := it.stage == voted && it.effect.reason.Cause == wire.Committed; held || it.isSqueezable() {
		c.markSqueezed(it)
		it.missedLog = it.missedLog || (held && !c.quirks().MisnamedMisses)
	}
}

// whyStrayed is the reason for a run that meetsLaterCall.
func (c *call) whyStrayed() wire.Reason {
	if c.item.missedLog && c.result.Err != nil && (c.short != nil || c.full != nil) {
		return reportMissed
	}
	return strayed
}

// markSqueezed takes a call out of every line that squeeze searches, so that it is marked only once.
func (c *Chain) markSqueezed(it *item) {
	c.counts.Compared++
	it.squeezed = true
	c.markDirty(it)
	it.sender.squeezable.remove(it)
	for i := 0; it.listed && i < len(it.forecast); i++ {
		c.forecastsOf(it.sender, &it.forecast[i]).squeezable.remove(it)
	}
}

// isSqueezable reports whether a call is yet to be marked, and may have been passed: in its line, or while it stood aside.
func (it *item) isSqueezable() bool {
	return !it.squeezed && (it.passedInLine || it.forecasting != noForecast)
}

// meetsLaterCall reports whether a run
//
//   - has left its forecast for a key that a later call has used,
//   - has gone past it in a counter where such a call lacked room, or
//   - has failed for room that it did not forecast, in a counter that such a call changed, or for no more than it has lent; if it is
//     squeezed, for any room.
//
// A certain forecast has no list, and only an upgrade of the application makes a run leave it. Any key counts then.
func (c *call) meetsLaterCall(failed bool) bool {
	it := c.item
	if failed && (c.short != nil || c.full != nil) && (it.squeezed || (it.lent > 0 && c.shortfall <= it.lent)) {
		return true
	}
	upgraded := c.chain.cfg.Upgraded > it.place.Slot
	if it.forecasting == noForecast || (it.forecasting == certain && failed && !upgraded) {
		return false
	}
	legs := it.sender.passed[it.kind()]
	at, _ := legs.find(it)
	if it.forecasting != certain && at == len(legs) { // no later call has used anything
		return false
	}
	conflicts := map[use]bool{}
	if failed && c.unforeseen != nil {
		conflicts[useOf(c.unforeseen.key, Count)] = true
	}
	for _, t := range c.touches {
		expected := it.expects(t.key)
		forecast := expected.mode
		if !failed && it.forecasting == uncertain && (t.delta > expected.peak || t.delta < expected.dip) {
			conflicts[useOf(t.key, lackedRoom)] = true
		}
		for mode := Read; mode <= Exclusive && forecast != t.mode && forecast != Exclusive; mode++ {
			if mode != t.mode || mode == Exclusive {
				conflicts[useOf(t.key, mode)] = true
			}
		}
	}
	if len(conflicts) == 0 || it.forecasting == certain {
		return len(conflicts) > 0
	}
	compared := 0
	for _, e := range legs[at:] {
		c.chain.counts.Compared++
		compared += len(e.item.passed)
		if compared > maxPassed ||
			slices.ContainsFunc(e.item.passed, func(u use) bool { return conflicts[u] }) {
			return true
		}
	}
	return false
}
