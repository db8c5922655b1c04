package resolve

import (
	"cmp"

	"harborline.example/harborline/internal/protocol/wire"
)

// A chain that cannot reach its admitted verdicts again follows them instead, up to the slot that admitted the forfeit. It makes no
// report, and its legs hold nothing. Its own reports count as any other chain's do, and a leg runs only once the log has
// committed its bundle. If it then fails, it is forfeited: the bundle stands on its other chains alone.

var forfeited = wire.Reason{Cause: wire.Failed, Name: "forfeited", Detail: "its bundle committed, but the chain has lost what this leg needs"}

func (c *Chain) heedsErrandsInForfeit() bool { return c.forfeits() && !c.blindForfeit() }

// dropVerdicts begins each such slot. Only the first finds anything to drop.
func (c *Chain) dropVerdicts() {
	if len(c.unconfirmed) > 0 {
		c.rollBack()
	}
	for _, it := range c.legs.all() {
		if it.stage != voted || !it.shared || len(it.effect.touches) > 0 {
			c.endForecast(it)
			if it.stage == voted {
				c.releaseHolds(it, false)
			} else {
				c.endWait(it)
			}
			c.awaitLog(it)
		}
	}
}

// awaitLog gives a leg the stage of one that runs at its commit. It keeps the earliest time that the leg's yes can have had.
func (c *Chain) awaitLog(it *item) {
	var first setting
	if c.heedsErrandsInForfeit() {
		first.time = cmp.Or(it.ran.time, c.setting().time)
	}
	it.dropClaims()
	c.setRevoked(it, nil)
	it.effect, it.shared, it.ran, it.output = effect{}, true, first, 0
	c.keep(it, voted)
}

// commitOrForfeit is the run of a leg whose bundle has committed.
func (c *Chain) commitOrForfeit(it *item) {
	if it.refused() || c.migration.active() {
		c.forfeit(it)
		return
	}
	result := c.invoke(it, terms{setting: c.setting(), sees: finalState})
	if result.Err != nil || !it.amounts.keepsValues(c.cfg.Chain, result.Values) {
		c.forfeit(it)
		return
	}
	if result.ReadTime {
		c.noteLag(it)
	}
	it.setEffect(effect{result: result.Value, events: result.Events, touches: c.call.touches})
	c.record(it, wire.Reason{}, 0)
}

func (c *Chain) forfeit(it *item) {
	if c.mayBeHomeLeg(it) {
		c.doubtErrands()
		c.noteUnmatched(it)
	}
	c.record(it, forfeited, c.cfg.Chain)
}
