package consensus

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/wire"
)

// Skippable is the last slot that a joining node may pass over unread. A trusted disk must meet every slot in which its key
// may have voted, since that is how an old disk shows (audit).
func (e *Engine) Skippable() wire.Slot {
	switch {
	case e.join.signing:
		return 0
	case !e.join.trusted:
		return math.MaxInt64
	}
	n, key := e.cfg.Network, e.cfg.Key.Public()
	unread := n.Amendments()[min(e.Final().Registry().Registry().Changes, n.Registry().Changes):]
	for _, a := range slices.Backward(unread) {
		seated := a.Change.Seat != nil && a.Change.Seat.Key == key && n.After(a.Slot-1).Member(e.cfg.Self).Key != key
		if seated || a.Change.Era != nil {
			return a.Slot
		}
	}
	return 0
}

// Leap continues after a final slot that the host has verified and stored, and that is not past Skippable. The host is given
// none of the slots up to there. The rule for joining is not touched, so the node signs no sooner than it would after reading them.
func (e *Engine) Leap(last *ledger.Entry, after *ledger.State) {
	old, epoch := e.committee, e.epoch()
	e.final = &candidate{block: &last.Block, hash: after.Hash, seen: e.cfg.Now(), entry: last, state: after}
	e.finalized, e.adopted = finalizationOf(last), nil
	e.raiseFloor(max(e.finalized.Ballot.View, after.View))
	if e.seat(); e.epoch() != epoch {
		e.replaceCommittee(old)
	}
	e.Adopt(nil)
}
