package storage

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// A lying gateway can keep a receipt to itself until its batch expires, and an old disk need not show any loss. So after
// a start a node waits out all that it may have signed for.
// The horizon keeps that short: the node signs only for batches that expire within about one
// life of the newest slot that it knows. It stores later ones, and signs once it has learnt of a later slot.

const (
	// leastLead is the lead of a network whose batches live for few slots.
	leastLead = 8
	// askPause lies between two questions for the newest slot, which any gateway can bring about.
	askPause = 50 * time.Millisecond
)

// horizon has the batches that lie beyond it.
type horizon struct {
	beyond  []*batch
	newest  wire.Slot // when they were last looked at
	wanted  bool      // a later slot
	askedAt time.Time
}

func (n *Node) newest() wire.Slot { return max(n.follower.Head(), n.standing.newest) }

// horizonAt is the highest last slot for which a node signs, while this slot is its newest.
func (n *Node) horizonAt(newest wire.Slot) wire.Slot {
	life := wire.GrantedLife(n.cfg.Network.Params)
	return newest + life + max(life/leadShare, min(life, leastLead))
}

// outlived reports whether the node has read every slot that could order a receipt from before its start.
func (n *Node) outlived() bool { return n.standing.placed && n.follower.Head() >= n.oldHorizon() }

// oldNewest is the latest slot that a placed node may have known before its start. That may be later than the sequencers named.
func (n *Node) oldNewest() wire.Slot { return n.standing.target + n.lead() }

func (n *Node) lead() wire.Slot { return wire.GrantedLife(n.cfg.Network.Params) / leadShare }

// oldHorizon is the highest last slot for which it may then have signed.
func (n *Node) oldHorizon() wire.Slot {
	return min(n.standing.oldReceiptsUntil, n.horizonAt(n.oldNewest()))
}

// postpone keeps a batch that lies beyond the horizon.
func (n *Node) postpone(b *batch) {
	h := &n.intake.horizon
	if h.wanted = true; !b.postponed {
		b.postponed, h.beyond = true, append(h.beyond, b)
	}
}

// reviewHorizon ends a turn. The node may only be behind, so it asks all sequencers, of which its source may be dead.
func (n *Node) reviewHorizon() {
	h := &n.intake.horizon
	if newest := n.newest(); len(h.beyond) > 0 && newest != h.newest {
		h.newest = newest
		var due []*batch
		h.beyond = slices.DeleteFunc(h.beyond, func(b *batch) bool {
			if b.postponed = b.LastSlot > n.horizonAt(newest); !b.postponed {
				due = append(due, b)
			}
			return !b.postponed
		})
		for _, b := range due {
			if n.intake.recent[b.Root] == b {
				n.answer(b)
			}
		}
	}
	if now := n.cfg.Now(); h.wanted && now.Sub(h.askedAt).Abs() >= askPause {
		h.wanted, h.askedAt = false, now
		n.follower.Wake(n.follower.Head() + 1)
		n.cfg.Send(&wire.AskSlice{Topic: wire.Overview, Changes: n.cfg.Network.Registry().Changes},
			n.cfg.Network.Sequencers().Nodes...)
	}
}
