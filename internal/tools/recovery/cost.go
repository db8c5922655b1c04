package recovery

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Cost is what an end of the log does to the chains, beyond the loss of all that came after the survey's End.
type Cost struct {
	// Undoes lists the chains that have run a batch after it. Silence counts as having run.
	Undoes []wire.ChainID
	// Waits lists the chains that need a lost batch to come to it, or may.
	Waits []wire.ChainID
}

// Free reports whether every chain can come to the end, and none loses a batch that it has run.
func (c Cost) Free() bool { return len(c.Undoes)+len(c.Waits) == 0 }

// costs has what the cost of any end follows from.
type costs struct {
	*Survey
	nodes Nodes
	saved *savedStates
	// stuck has the chains that wait for a lost batch already, the earliest first.
	stuck []Stuck
	// worked has a slot for each chain, after which it has run no batch. It is exact from the earliest end on.
	worked map[wire.ChainID]wire.Slot
}

func (c *costs) of(end *End) (cost Cost) {
	last, stranded := end.Last().Slot, c.stuckOnTheWayTo(c.nodes, c.saved, end)
	dropped := c.saved.dropped(end)
	for chain := wire.ChainID(1); c.End.Network.HasChain(chain); chain++ {
		if c.worked[chain] > last {
			cost.Undoes = append(cost.Undoes, chain)
		}
		waits := func(s Stuck) bool { return s.Chain == chain && s.After < last }
		if slices.ContainsFunc(c.stuck, waits) || slices.ContainsFunc(stranded, waits) || slices.Contains(dropped, chain) {
			cost.Waits = append(cost.Waits, chain)
		}
	}
	return cost
}

// findWork sets worked. It looks no further back than a slot.
func (c *costs) findWork(floor wire.Slot) {
	reached := c.reached(floor)
	c.worked = map[wire.ChainID]wire.Slot{}
	for chain := wire.ChainID(1); c.End.Network.HasChain(chain); chain++ {
		c.worked[chain] = c.lastBatch(c.nodes, chain, floor, min(reached[chain], c.FinalSlot()))
	}
	for i := range c.End.Tail {
		block := &c.End.Tail[i]
		lost := c.lostBatches(c.nodes, block)
		for _, b := range c.batchesOf(c.nodes, block) {
			// The lost log may have had another block in this slot. Storage has then deleted this one's batches, and no state names it.
			isLost := slices.ContainsFunc(lost, func(h *wire.BatchHeader) bool { return h.Root() == b.Header.Root() })
			for _, section := range b.Header.Sections {
				chain := section.Chain
				if reached[chain] >= block.Slot && (!isLost || c.saved.anySilent(chain) || c.saved.nthBest(c.End, chain, 1) >= block.Slot) {
					c.worked[chain] = block.Slot
				}
			}
		}
	}
}

// reached returns, for each chain, a slot after which it has run no batch. A silent executor may have saved what its peers have
// lost, and silent storage nodes may have the batches that let every chain run on.
func (c *costs) reached(floor wire.Slot) map[wire.ChainID]wire.Slot {
	told := map[wire.ChainID]wire.Slot{}
	for _, v := range askLogStates(c.nodes, c.running(wire.RoleExecutor), floor) {
		was := c.Survivors[slices.IndexFunc(c.Survivors, func(was Survivor) bool { return was.Node == v.Node })]
		if v.Era == (sig.Hash{}) { // it has not answered this time, so any slot that it has run may have had work
			v = was
		}
		told[v.ID.Chain] = max(told[v.ID.Chain], min(v.Slot, max(v.Complete, was.Complete)))
	}
	mayClose := slices.ContainsFunc(c.Gaps(), func(g Gap) bool { return g.Lacking && c.silentMayClose(c.nodes, g) })
	for chain := wire.ChainID(1); c.End.Network.HasChain(chain); chain++ {
		if mayClose || c.saved.anySilent(chain) {
			told[chain] = c.End.Last().Slot
		}
	}
	return told
}

// lastBatch returns a slot after which the log has no batch for a chain, up to another. It looks no further back than floor.
// A restarted executor cannot tell that, since its saved state may be that of a timer.
func (s *Survey) lastBatch(nodes Nodes, chain wire.ChainID, floor, upTo wire.Slot) wire.Slot {
	const maxPages = 3000 // about a minute's questions, so that a liar cannot hold up the survey
	asked := s.running(wire.RoleSequencer)
	for page := 0; page < maxPages && upTo > floor; page++ {
		var latest wire.LastBatch
		var answering []Node
		for i, answer := range nodes.Ask(asked, &wire.AskLastBatch{Chain: chain, UpTo: upTo}) {
			if told, ok := answer.(*wire.LastBatch); ok {
				if answering = append(answering, asked[i]); told.Slot > latest.Slot || (told.Slot == latest.Slot && told.Found) {
					latest = *told
				}
			}
		}
		if len(answering) == 0 || latest.Slot >= upTo {
			return upTo
		} else if latest.Found {
			return latest.Slot
		}
		asked, upTo = answering, latest.Slot
	}
	return upTo
}
