package resolve

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/wire"
)

// Only its home's leg closes an errand. A forfeit may lose that leg, and the errand must then neither lapse nor be carried again.

var errandInDoubt = reasonOf(app.ErrNoErrand.Withf("the errand is forfeited, since a bundle that the chain has lost may have carried it"))

// doubtErrands puts all open errands in doubt.
func (c *Chain) doubtErrands() {
	if c.heedsErrandsInForfeit() {
		c.setCount(app.DoubtKey, uint64(c.time))
	}
}

func (c *Chain) doubted() wire.Time { return wire.Time(c.finalCount(app.DoubtKey)) }

// mayBeHomeLeg holds for a refused leg of any errand too, since that keeps no messages.
func (c *Chain) mayBeHomeLeg(it *item) bool {
	return it.method == errand.Call && (it.refused() || slices.ContainsFunc(it.messages, func(m wire.LegMessage) bool {
		return m.From == c.cfg.Chain && errand.IsWord(m.Data)
	}))
}

// carriesDoubtedErrand is false in a forfeit, where a bundle that the log commits settles the doubt.
func (c *Chain) carriesDoubtedErrand(it *item) bool {
	return it.method == errand.Call && !c.forfeits() && c.inDoubt(errand.IDOf(it.args))
}

func (c *Chain) inDoubt(id sig.Hash) bool {
	doubted := c.doubtedFor(id)
	return doubted != 0 && app.ErrandInDoubt(c.finalValue, id, doubted)
}

func (c *Chain) isLapse(it *item) bool {
	return it.isScheduled() && it.method == errand.Lapse && !c.quirks().NoErrands
}

// putsLapseOff moves an open errand's end towards that of the forfeit. Its bundle may yet come, under this id or another, since the call
// that placed it may have run later at first. Only a chain that has seen all its verdicts can tell that none has carried it.
func (c *Chain) putsLapseOff(k *cell, a app.Appointment) bool {
	if a.Method != errand.Lapse || !c.heedsErrandsInForfeit() {
		return false
	}
	id := app.ErrandEndedBy(a.Args)
	if !app.ErrandIsOpen(c.finalValue, id) || c.inDoubt(id) {
		return false
	}
	left := time.Duration(c.cfg.Forfeit-min(c.slot, c.cfg.Forfeit)) * c.cfg.Params.SlotInterval() // at least
	a.At = c.time.Add(max(left, retryAfter))
	c.keys.write(k, codec.Encode(&a))
	c.guessing.note(touch{key: k.key, written: true})
	return true
}

// lapseMustWait stands in for the hold that an open leg has on its errand, except in a forfeit.
func (c *Chain) lapseMustWait(it *item) bool {
	if !c.heedsErrandsInForfeit() {
		return false
	}
	word := errand.Word(app.ErrandEndedBy(it.args))
	return c.legs.contains(func(leg *item) bool {
		return slices.ContainsFunc(leg.messages, func(m wire.LegMessage) bool { return bytes.Equal(m.Data, word) })
	})
}
