package resolve

import (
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

// NextStep is NextTimer, or the slot of one of the chain's upgrades if that comes first. A migration may begin there.
func (c *Chain) NextStep(upgrades []wire.Upgrade) wire.Slot {
	next := c.NextTimer()
	for _, u := range upgrades {
		if u.Slot > c.slot && (next == 0 || u.Slot < next) {
			next = u.Slot
		}
	}
	return next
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
