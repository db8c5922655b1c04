package frozen

import (
	"hash/crc32"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/wire"
)

// A leg that stood aside may need other keys at its turn than it forecast. That is harmless unless a later call of its sender has
// used one of them meanwhile. So each call that takes effect leaves its uses with the latest of its sender's earlier
// legs whose forecast is uncertain. A leg has been passed by its own list, and by those of all later ones. A call that waits
// in line or holds keys is guarded in the same way, once it is passed.

var strayed = wire.Reason{
	Cause: wire.Conflict, Detail: "by its turn it needed a key that a later call of its sender had used",
}

// maxPassed bounds a leg's list, and what a run is compared with. Past it, any key outside the forecast counts as used.
const maxPassed = 1024

// kind is one sender's legs, or its transactions. Each has its own lists, since not every call counts against a leg.
type kind struct {
	signer app.Account
	legs   bool
}

func (it *item) kind() kind { return kind{it.signer, it.isLeg()} }

// use stands for a key and a mode. Two keys that share one can only abort a bundle of their own sender.
type use uint32

// lackedRoom is the mode of a use that failed for lack of room in a counter.
const lackedRoom Mode = 0

func useOf(key string, mode Mode) use { return use(crc32.ChecksumIEEE([]byte(key))<<2) | use(mode) }

func (c *Chain) notePassed(it *item, u use) {
	if len(it.passed) == 0 {
		c.passed.add(it.kind(), it)
	}
	if at, found := slices.BinarySearch(it.passed, u); !found && len(it.passed) <= maxPassed {
		it.passed = slices.Insert(it.passed, at, u)
	}
}

// watchStrays makes a forecast of the claims or holds of a call that a later one passes, so that it is guarded alike.
func (c *Chain) watchStrays(it *item) {
	if it.forecasting == noForecast {
		it.forecast, it.forecasting = forecastOf(it.effect.touches), uncertain
		c.indexForecast(it)
		c.markDirty(it)
	}
}

// narrowForecast drops what a call no longer claims or holds, since nothing keeps later calls from that.
func (c *Chain) narrowForecast(it *item) {
	before := len(it.forecast)
	if before == 0 {
		return
	}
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

// noteLack follows a run that has failed for lack of room in a counter. Its sender's holders of that must not come to make
// the room after all. That goes for overtaken ones too, which keep to their keys but not to their amounts.
func (c *Chain) noteLack(it *item, k *cell) {
	if c.heedsLegs(it) {
		holders := k.holders.before(it)
		for _, e := range holders[max(len(holders)-maxOvertaken, 0):] {
			if e.item.signer == it.signer && e.item.overtaken {
				c.watchStrays(e.item)
			}
		}
	}
	c.passForecasts(it, &effect{touches: []touch{{key: k.key, mode: lackedRoom}}})
}

// uncertainBefore returns the call of a kind that keeps an item's uses, marked as changed, or nil.
func (c *Chain) uncertainBefore(it *item, of kind) *item {
	earlier := c.uncertain[of].before(it)
	if len(earlier) == 0 {
		return nil
	}
	latest := earlier[len(earlier)-1].item
	c.markDirty(latest)
	return latest
}

// passForecasts follows an effect that is stacked or committed, or the reads of a run that failed.
func (c *Chain) passForecasts(it *item, e *effect) {
	if len(c.uncertain) == 0 {
		return
	}
	pass := func(earlier *item) {
		for i := 0; earlier != nil && i < len(e.touches); i++ {
			c.notePassed(earlier, useOf(e.touches[i].key, e.touches[i].mode))
		}
	}
	if pass(c.uncertainBefore(it, kind{signer: it.signer})); c.heedsLegs(it) {
		pass(c.uncertainBefore(it, kind{signer: it.signer, legs: true}))
	}
}

// handOnPassed takes a leg out of the uncertain ones.
func (c *Chain) handOnPassed(it *item) {
	if earlier := c.uncertainBefore(it, it.kind()); earlier != nil {
		for _, u := range it.passed {
			c.notePassed(earlier, u)
		}
	}
	it.passed = nil
	c.passed.remove(it.kind(), it)
	c.uncertain.remove(it.kind(), it)
}

// squeeze follows a run that succeeds. A later call that went ahead left room for the forecasts alone, so what the run uses
// beyond its own comes out of the room of the calls in between. Lack of room is then not their own failure.
func (c *Chain) squeeze(it *item, touches []touch) {
	var exceeded map[string]bool
	for i := range touches {
		t := &touches[i]
		if forecast := it.expects(t.key); t.mode != Count || (t.dip >= forecast.dip && t.peak <= forecast.peak) {
			continue
		}
		for f := c.forecasts[forecastKey{it.signer, t.key}]; f != nil && f.squeezable.hasYounger(it); {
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
	for _, e := range c.squeezable[it.signer].after(it) {
		claims := e.item.effect.touches
		compared += max(len(claims), 1)
		if compared > maxPassed || e.item.scope == claimsAll || slices.ContainsFunc(claims, func(t touch) bool {
			return t.mode == Count && keys[t.key]
		}) {
			squeezed = append(squeezed, e.item)
		}
	}
	for _, later := range slices.Backward(squeezed) {
		c.markSqueezed(later)
	}
}

// loseRoom follows a missed report. A call that runs again gives up the room that its sender's later calls left for it, and
// any call that runs before it may take that. Nothing tells whether a holder that only counts has been passed.
func (c *Chain) loseRoom(it *item) {
	if held := it.stage == voted && it.effect.reason.Cause == wire.Committed; c.keepsLegsInOrder() && (held || it.isSqueezable()) {
		c.markSqueezed(it)
	}
}

// markSqueezed takes a call out of every line that squeeze searches, so that it is marked only once.
func (c *Chain) markSqueezed(it *item) {
	it.squeezed = true
	c.markDirty(it)
	c.squeezable.remove(it.signer, it)
	for i := 0; it.listed && i < len(it.forecast); i++ {
		c.forecasts[forecastKey{it.signer, it.forecast[i].key}].squeezable.remove(it)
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
//   - has failed for room that it did not forecast, in a counter that such a call changed; if it is squeezed, for any room.
//
// A certain forecast has no list, and only an upgrade of the application makes a run leave it. Any key counts then.
func (c *call) meetsLaterCall(failed bool) bool {
	it := c.item
	if failed && it.squeezed && (c.short != nil || c.full != nil) {
		return true
	}
	upgraded := c.chain.cfg.Upgraded > it.place.Slot
	if it.forecasting == noForecast || (it.forecasting == certain && failed && !upgraded) {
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
	legs, compared := c.chain.passed[it.kind()], 0
	at, _ := legs.find(0, it)
	for _, e := range legs[at:] {
		if compared += len(e.item.passed); compared > maxPassed ||
			slices.ContainsFunc(e.item.passed, func(u use) bool { return conflicts[u] }) {
			return true
		}
	}
	return false
}
