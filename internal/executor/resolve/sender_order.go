package resolve

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// A call may pass an earlier one of its sender only if neither depends on the other. How that is kept goes by where
// the earlier call stands:
//
//	it waits                                its claims hold the later call back (sender_line.go)
//	it stands aside                         its forecast does (forecast.go)
//	it holds keys                           the later call may neither pass its holds nor share a contested key with it, unless they commute
//	it is stacked                           the later call is stacked on it
//	it has said no                          it never runs again

// heedsLegs is false only under earlier rules, for a transaction on a contended chain. That neither waits for a leg's forecast nor
// counts against a leg that strays. It gives no way past an earlier transaction, which must find room after those legs too.
func (c *Chain) heedsLegs(it *item) bool {
	return it.isLeg() || !c.cfg.Contended || !c.quirks().PassedLegs
}

var reportMissed = wire.Reason{
	Cause: wire.Conflict, Detail: "its verdict missed the log, and running it again could undo later calls of its sender",
}

var upgradedSincePassed = wire.Reason{
	Cause: wire.Conflict, Detail: "the application changed after a later call of its sender had gone ahead",
}

// sharesSigner reports whether a key has a holder, other than the item, with the item's signer.
func (k *cell) sharesSigner(it *item) bool {
	return slices.ContainsFunc(k.holders, func(e lineEntry) bool { return e.item != it && e.item.signer == it.signer })
}

// mixesOrder reports whether two legs of one signer use a contested key. A group commits in the order of its verdicts,
// so the later of them could go first. On an EVM chain, where no balance is a counter, that is allowed if every order leaves the same
// state, logs and outputs: the legs then depend on each other no more than those that only count.
func (t *groupTrial) mixesOrder() bool {
	if t.cfg.runsEVM() && !t.orderMatters {
		return false
	}
	for i, m := range t.legs {
		for _, other := range t.legs[:i] {
			if m.signer == other.signer && slices.ContainsFunc(t.contested, func(k *cell) bool {
				return m.uses(k) && other.uses(k)
			}) {
				return true
			}
		}
	}
	return false
}

// mayStray reports whether a holder could use other keys if it ran again.
func (it *item) mayStray() bool { return it.ran.readTime || !countsOnly(it.effect.touches) }

func countsOnly(touches []touch) bool {
	return !slices.ContainsFunc(touches, func(t touch) bool { return t.mode != Count })
}

// passEarlierCalls notes that a call takes effect ahead of its sender's earlier legs. Their holds and forecasts
// show that it does not depend on them, but only for as long as they keep to those keys.
func (c *Chain) passEarlierCalls(it *item, e *effect) {
	c.passHolders(it, e)
	c.passForecasts(it, e)
}

// passHolders marks the sender's earlier holders that could stray as passed, after which they may never run on other keys. That
// would abort too many bundles for a call that only counts, so such a call just has the latest of those holders watched.
func (c *Chain) passHolders(it *item, e *effect) {
	if len(it.sender.straying) == 0 {
		return
	}
	watched := 0
	if countsOnly(e.touches) {
		if !c.heedsLegs(it) {
			return
		}
		holders := it.sender.straying.before(it)
		watched = min(len(holders), maxCompared)
		for _, holder := range holders[len(holders)-watched:] {
			c.watchStrays(holder.item)
		}
	}
	for len(it.sender.straying.before(it)) > watched {
		earlier := it.sender.straying[0].item
		it.sender.straying.remove(earlier)
		earlier.passedAsHolder = true
		c.markDirty(earlier)
	}
}

// strays reports whether a use by a passed leg goes beyond its holds.
func (m *member) strays(use *touch) bool {
	if !m.passedAsHolder {
		return false
	}
	at, held := m.index[use.cell]
	return !held || (m.touches[at].mode != use.mode && m.touches[at].mode != Exclusive)
}

// refusalAfterMissedReport is the no that a leg has to give if its verdict missed the log, or zero if it may run again.
func (c *Chain) refusalAfterMissedReport(it *item, stackLost bool) wire.Reason {
	switch said := it.effect.reason; {
	case it.passedAsHolder, said.Cause == wire.Committed && it.ran.version != c.cfg.App.Version(): // it could use other keys
		return reportMissed
	case said.Cause == wire.Committed || said.Cause.Retryable():
		return said
	case stackLost, len(said.Detail) > wire.MaxDetailBytes: // it may rest on what is undone, or no report can carry it
		return reportMissed
	default:
		return said
	}
}
