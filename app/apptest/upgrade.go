package apptest

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
)

// Upgrade changes the chain to another version of its application, and runs that version's migration to its end. It
// returns how many slots the migration took, and fails the test if a step fails. Going back runs no migration, and nor
// does going on again to a version that the chain has had.
func (c *Chain) Upgrade(next *app.Application) (slots int) {
	n := c.net
	n.t.Helper()
	if old := c.config.App; next.Name() != old.Name() || next.Version() == old.Version() {
		n.t.Fatalf("%s runs %s version %d, so it cannot change to %s version %d",
			c.Name, old.Name(), old.Version(), next.Name(), next.Version())
	}
	c.config.Earlier = append(c.config.Earlier, c.config.App)
	c.highest = max(c.highest, c.config.App.Version())
	c.config.App, c.config.Upgraded, c.config.Returned = next, n.slot+1, next.Version() <= c.highest
	for _, r := range c.replicas {
		r.core.Configure(c.config)
	}
	for migrating := true; migrating; migrating = c.replicas[0].core.Migrating() {
		n.slot++
		in := resolve.Input{Slot: n.slot, Time: n.now, Reports: n.reports}
		n.reports = nil
		for _, each := range n.chains {
			each.step(in)
		}
		slots++
	}
	return slots
}
