package resolve

import (
	"harborline.example/harborline/app"
)

// Configure sets what is in force from the next Step on. Chain, Params and Limits must stay as they were.
//
// Holds, effects and groups that exist stay. Whatever runs from now on, for the first time or again, runs under cfg.
func (c *Chain) Configure(cfg Config) {
	if cfg.App != c.cfg.App {
		for it := range c.items.all() {
			it.call = nil // a restored replica would decode it with the new version
		}
	}
	c.cfg = cfg
}

// application returns the chain's application in a setting's version and under its rules, or nil.
func (c *Config) application(in setting) app.Machine {
	if c.App.Version() == in.version {
		return c.App.MachineUnder(in.rules)
	}
	for _, a := range c.Versions {
		if a.Version() == in.version && a.Name() == c.App.Name() {
			return a.MachineUnder(in.rules)
		}
	}
	return nil
}
