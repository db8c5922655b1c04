package resolve

import (
	"bytes"
	"slices"

	"harborline.example/harborline/app"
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
	if it.method != errand.Call || c.forfeits() {
		return false
	}
	id := errand.IDOf(it.args)
	doubted := c.doubtedFor(id)
	return doubted != 0 && app.ErrandInDoubt(c.finalValue, id, doubted)
}

func (c *Chain) isLapse(it *item) bool {
	return it.isScheduled() && it.method == errand.Lapse && !c.quirks().NoErrands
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
