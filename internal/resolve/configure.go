package resolve

import (
	"math"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/wire"
)

// Configure sets what is in force from the next Step on. Chain, Params and Limits must stay as they were.
//
// Holds, effects and groups that exist stay. Whatever runs from now on, for the first time or again, runs under cfg.
func (c *Chain) Configure(cfg Config) {
	if cfg.App != c.cfg.App {
		for _, it := range c.items {
			it.call = nil // a restored replica would decode it with the new version
		}
	}
	c.cfg = cfg
}

// NextStep is NextTimer, or a slot in which a migration may begin if that comes first.
func (c *Chain) NextStep(n *wire.Network) wire.Slot { return c.NextStepUpTo(n, math.MaxUint64) }

// NextStepUpTo is NextStep, but leaves out the migrations after a slot.
func (c *Chain) NextStepUpTo(n *wire.Network, last wire.Slot) wire.Slot {
	next := c.NextTimer()
	consider := func(slot wire.Slot) {
		if slot > c.slot && slot <= last && (next == 0 || slot < next) {
			next = slot
		}
	}
	consider(repairSlot(n, c.cfg.Chain))
	for _, u := range n.Chain(c.cfg.Chain).Upgrades {
		consider(u.Slot)
	}
	return next
}

// repairSlot is the first slot under version 3 of the rules for a chain that began under the legacy ones, or else 0.
func repairSlot(n *wire.Network, chain wire.ChainID) wire.Slot {
	if !n.RulesAt(n.Registered(chain)).Legacy() {
		return 0
	}
	return wire.FirstSlotUnder(n, 3)
}

// application returns the chain's application in a setting's version and under its rules, or nil.
func (c *Chain) application(in setting) *app.Application {
	if c.cfg.App.Version() == in.version {
		return c.cfg.App.Under(in.rules)
	}
	for _, a := range c.cfg.Versions {
		if a.Version() == in.version && a.Name() == c.cfg.App.Name() {
			return a.Under(in.rules)
		}
	}
	return nil
}
