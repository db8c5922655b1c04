package consensus

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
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

// Joining reports whether the node is yet to sign.
func (e *Engine) Joining() bool { return !e.join.signing }

// JoinsBy takes verified final slots that lie ahead, and reports whether one has this start's nonce. The node may then leap past
// Skippable, since it signs after that slot however old its disk is.
func (e *Engine) JoinsBy(entries []*ledger.Entry) bool {
	own := wire.Nonce{Sequencer: e.cfg.Self.Index, Value: e.join.nonce}
	at := slices.IndexFunc(entries, func(entry *ledger.Entry) bool { return slices.Contains(entry.Block.Body.Nonces, own) })
	if at < 0 || e.join.signing {
		return false
	}
	e.join.nonceIn = entries[at].Block.Header.Slot
	return true
}

// Leap continues after a final slot that the host has verified and stored, and that Skippable or JoinsBy allows. The host is given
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
	if !e.join.signing && e.join.nonceIn != 0 && e.join.nonceIn <= after.Slot {
		e.joinByNonce()
	}
}
