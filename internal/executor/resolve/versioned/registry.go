package versioned

import (
	"math"
	"slices"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/frozen"
	"harborline.example/harborline/internal/protocol/inherit"
	"harborline.example/harborline/internal/protocol/wire"
)

// ConfigFor reads a chain's configuration for a slot from the registry.
func ConfigFor(n *wire.Network, chain wire.ChainID, slot wire.Slot, application app.Machine) resolve.Config {
	entry := n.ChainAt(chain, slot)
	own, shared := n.ChainRulesAt(chain, slot), n.SharedRulesAt(slot)
	if application != nil { // an executor runs no slot under rules that it lacks, and a simulation runs its made-up ones as the newest
		application = application.MachineUnder(min(own, wire.NewestRules))
	}
	if shared == own {
		shared = 0
	}
	var upgraded wire.Slot
	highest, returned := entry.AppVersion, false
	for _, u := range entry.UpgradesUpTo(slot) {
		upgraded, returned, highest = u.Slot, u.Version <= highest, max(highest, u.Version)
	}
	repaired := repairSlot(n, chain)
	limits := resolve.DefaultLimits()
	if n.RulesAt(slot) <= frozen.LastRules {
		limits = frozen.Limits()
	}
	var owner app.Account
	if n.Registered(chain) != 0 { // a chain of the genesis has missed no change of keys
		owner = entry.Owner
	}
	forfeit, forfeitRules := n.Forfeit(chain, slot), wire.Rules(0)
	if forfeit != 0 {
		forfeitRules = min(n.ChainRulesAt(chain, forfeit), wire.NewestRules)
	}
	return resolve.Config{
		Chain: chain, App: application, Upgraded: upgraded, Returned: returned, Params: n.Params,
		Contended: entry.Contended, HoldsFor: entry.HoldsFor, StateLimit: entry.StateLimit, Limits: limits, KeyCap: keyCap(n, chain, entry, slot),
		Suspended: n.AbortsCallsOf(chain, slot), Repaired: repaired, Repairer: entry.VersionAt(repaired),
		ForgivenUntil: n.NewResultsThrough(chain, slot), Forfeit: forfeit, ForfeitRules: forfeitRules, EVM: entry.Options.EVM,
		DrillEVMID: n.DrillEVMID(chain, slot), Inherits: entry.Options.KeysFrom != 0, Owner: owner, Witness: inherit.Witness(n, chain),
		OtherSources: inherit.OtherSources(n, chain), Shared: shared, Sixth: wire.FirstSlotUnder(n, 6), DrillBegan: n.DrillBegan(),
	}
}

// keyCap spares the versions of a program that the chain has run before the cap existed.
func keyCap(n *wire.Network, chain wire.ChainID, entry *wire.Chain, slot wire.Slot) resolve.KeyCap {
	version := entry.VersionAt(slot)
	ranBefore := func(u wire.Upgrade) bool { return u.Version == version && !n.RulesAt(u.Slot).Since4() }
	if ranBefore(wire.Upgrade{Slot: n.Registered(chain), Version: entry.AppVersion}) || slices.ContainsFunc(entry.UpgradesUpTo(slot), ranBefore) {
		return resolve.CapInHugeState
	}
	return resolve.CapInLargeState
}

// NextStep is NextTimer, or a slot in which the live rules take over or a migration may begin, if that comes first.
func (c *Chain) NextStep(n *wire.Network) wire.Slot { return c.NextStepUpTo(n, math.MaxUint64) }

// NextStepUpTo is NextStep, but leaves out all but timers after a slot.
func (c *Chain) NextStepUpTo(n *wire.Network, last wire.Slot) wire.Slot {
	next := c.NextTimer()
	consider := func(slot wire.Slot) {
		if slot > c.Slot() && slot <= last && (next == 0 || slot < next) {
			next = slot
		}
	}
	if c.Frozen() {
		consider(wire.FirstSlotUnder(n, frozen.LastRules+1))
	}
	consider(repairSlot(n, c.cfg.Chain))
	for _, u := range n.Chain(c.cfg.Chain).Upgrades {
		consider(u.Slot)
	}
	return next
}

// IsAlarm reports whether a slot that NextStep has named is only one for a scheduled call, as for resolve.Chain.OnlyAlarm.
func (c *Chain) IsAlarm(step wire.Slot) bool {
	return !c.Frozen() && c.Live().OnlyAlarm() && step == c.NextTimer()
}

// repairSlot is the first slot under version 3 of the rules for a chain that began under the legacy ones, or else 0.
func repairSlot(n *wire.Network, chain wire.ChainID) wire.Slot {
	if !n.RulesAt(n.Registered(chain)).Legacy() {
		return 0
	}
	return wire.FirstSlotUnder(n, 3)
}
