package wire

import (
	"cmp"
	"slices"
)

// Redo is what a Checkpoint, or a Loss that lists a chain as Unrun, asks of that chain: the slots From through Through are
// run again. Whatever an executor computed for them before it knew of the change is void.
//
// No executor runs slot Through without knowing the change, since that slot admitted it. So any later state stands.
type Redo struct {
	From, Through Slot
	// Checkpoint is the state to go on from, or nil if any state before From serves.
	Checkpoint *Checkpoint
}

// Voids reports whether a state after this slot may be one that the change has done away with.
func (r Redo) Voids(slot Slot) bool {
	return slot <= r.Through && (slot >= r.From || r.Checkpoint != nil)
}

// RedoError stops an executor that has learnt of a further Redo. Its host starts it again with this registry.
type RedoError struct{ Network *Network }

func (*RedoError) Error() string { return "a change of the registry has the chain run slots again" }

// Redos lists a chain's, the oldest first.
type Redos []Redo

// Voids reports whether any of them does.
func (list Redos) Voids(slot Slot) bool {
	return slices.ContainsFunc(list, func(r Redo) bool { return r.Voids(slot) })
}

// Through is that of the newest, or 0.
func (list Redos) Through() Slot {
	if len(list) == 0 {
		return 0
	}
	return list[len(list)-1].Through
}

// Checkpoint returns the newest, or nil.
func (list Redos) Checkpoint() (newest *Checkpoint) {
	for _, r := range list {
		newest = cmp.Or(r.Checkpoint, newest)
	}
	return newest
}

// Redos lists those of a chain that the log has admitted in a slot or later.
func (n *Network) Redos(chain ChainID, since Slot) (list Redos) {
	r := n.roster.Load()
	if chain == 0 || int(chain) > len(r.chains) { // a recovery can lose a chain that a client follows
		return nil
	}
	for c := r.chains[chain-1].checkpoints; c != nil && c.admitted >= since; c = c.before {
		list = append(list, Redo{From: c.Slot + 1, Through: c.admitted, Checkpoint: c.Checkpoint})
	}
	for l := r.lineup.losses; l != nil && l.admitted >= since; l = l.before {
		if from, listed := l.unrun(chain); listed {
			list = append(list, Redo{From: from, Through: l.admitted})
		}
	}
	slices.Reverse(list)
	slices.SortStableFunc(list, func(a, b Redo) int { return cmp.Compare(a.Through, b.Through) })
	return list
}

// Takebacks lists those of a chain's redos after which its slots may have other results than clients were told.
func (n *Network) Takebacks(chain ChainID) Redos {
	return slices.DeleteFunc(n.Redos(chain, 0), func(r Redo) bool {
		return r.Checkpoint != nil && !r.Checkpoint.NewResults && !r.Checkpoint.Forfeit
	})
}

// Cover reports whether any of them has a slot run again.
func (list Redos) Cover(slot Slot) bool {
	return slices.ContainsFunc(list, func(r Redo) bool { return r.From <= slot && slot <= r.Through })
}

// TakesAsEmpty reports whether a chain's section of a batch in a slot counts as empty, whether or not anybody still has it.
func (n *Network) TakesAsEmpty(chain ChainID, slot Slot, b *OrderedBatch) bool {
	givenUp := n.GivenUp(slot, b.Header.Coding.Group, b.Root)
	return givenUp != 0 && slices.ContainsFunc(n.Redos(chain, givenUp), func(r Redo) bool {
		return slot >= r.From && (r.Checkpoint == nil || r.Checkpoint.NewResults)
	})
}
