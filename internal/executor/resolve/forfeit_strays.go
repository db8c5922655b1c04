package resolve

import (
	"encoding/json"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/protocol/errand"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// To follow verdicts changes when calls run, and so the ids and ends of errands. So a chain that may forfeit first runs as any other.
// While the log's reports have its fingerprints, it is doing just what it did at first. It strays at the first that differs, or at the
// first lost batch, and follows its verdicts only from there.

// These have, as counters, the slot in which the chain last strayed, and the Config.Forfeit that allowed it.
var strayedKey, strayedByKey = app.DoubtKey + "s", app.DoubtKey + "f"

// mayForfeit holds for a little longer if an admitted yes may still be open, since that leg may have no holds.
func (c *Chain) mayForfeit() bool {
	until := c.cfg.Forfeit
	return until != 0 && (c.slot <= until || (c.confirmed <= until && c.slot <= c.confirmed+c.cfg.Params.Deadline))
}

// blindForfeit goes by the rules that admitted the forfeit, since only that has given the earlier slots their results.
func (c *Chain) blindForfeit() bool {
	return quirk.Of(quirk.Under(max(c.cfg.ForfeitRules, c.cfg.App.Rules()))).BlindForfeits
}

// forfeits reports whether the chain follows its verdicts. A report that it made before it strayed may still reach the log.
func (c *Chain) forfeits() bool {
	if c.strayed != 0 {
		return c.mayForfeit() || c.slot <= c.strayed+c.cfg.Params.Deadline
	}
	return c.mayForfeit() && c.blindForfeit()
}

func (c *Chain) mayStray() bool { return c.mayForfeit() && !c.forfeits() }

// recallStraying begins a slot. It passes over a forfeit that has ended.
func (c *Chain) recallStraying() {
	if c.strayed = 0; c.cfg.Forfeit == 0 {
		return
	}
	if by := wire.Slot(c.finalCount(strayedByKey)); by != 0 && c.slot <= by+c.cfg.Params.Deadline {
		c.strayed = wire.Slot(c.finalCount(strayedKey))
		if by != c.cfg.Forfeit && c.toldTime { // a later forfeit goes on from a state of this one
			c.setCount(strayedByKey, uint64(c.cfg.Forfeit))
		}
	}
}

func (c *Chain) stray() {
	c.strayed = c.slot
	c.setCount(strayedKey, uint64(c.slot))
	c.setCount(strayedByKey, uint64(c.cfg.Forfeit))
	c.dropVerdicts()
}

// strayAtReport takes an admitted report of this chain.
func (c *Chain) strayAtReport(r *wire.Report) {
	if !c.mayStray() {
		return
	} else if len(c.unconfirmed) == 0 || c.unconfirmed[0].Fingerprint != r.Fingerprint || !c.sameReport(c.unconfirmed[0].Report, r) {
		c.stray()
	}
}

// strayAtLoss comes before a slot's calls.
func (c *Chain) strayAtLoss(batches []Batch) {
	if c.mayStray() && c.slot <= c.cfg.Forfeit && slices.ContainsFunc(batches, Batch.mayBeLost) {
		c.stray()
	}
}

// strayAtLapse comes before a slot's calls too. A lapse cannot be undone, so it must not rest on a verdict that the log has yet to confirm.
// Nor can it wait for that, since it did not at first.
func (c *Chain) strayAtLapse() {
	if c.mayStray() && c.legs.contains(c.mayHaveHeldEndedErrand) {
		c.stray()
	}
}

// mayHaveHeldEndedErrand reports whether a leg does not hold its errand, which is open and past its end, but may have done so at first.
func (c *Chain) mayHaveHeldEndedErrand(it *item) bool {
	holds := (it.stage == voted || it.stage == stacked) && it.effect.reason.Cause == wire.Committed
	if holds || c.awaitsTurn(it) || it.place.Slot > c.cfg.Forfeit || it.refused() || !c.mayBeHomeLeg(it) {
		return false
	}
	var terms errand.Terms
	return json.Unmarshal(it.args, &terms) == nil && terms.Until <= c.time && app.ErrandIsOpen(c.finalValue, errand.IDOf(it.args))
}

func (b Batch) mayBeLost() bool { return len(b.Entries) == 0 }
