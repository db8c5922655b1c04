package recovery

import (
	"slices"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A pack without a certificate may have a batch of which no shard is left. Only a read can tell, since its stripes may be damaged, or
// of a lost log.

// sectionsAtOnce fit in one question to a storage node.
const sectionsAtOnce = 64

// packRead is what storage nodes find in their packs of one batch.
type packRead struct {
	// possible says that one of them reads it, or has yet to find out.
	possible bool
	// unheard has the places in the group whose stripes a reader has had to do without.
	unheard wire.MemberSet
}

// readPacks asks nodes that lacked one batch for the sections that it has, or may have. One that has shards by now has just read it.
func readPacks(nodes Nodes, readers []Node, sections []wire.SectionName) (r packRead) {
	found, failed := make([]bool, len(readers)), make([]bool, len(readers))
	for asked := range slices.Chunk(sections, sectionsAtOnce) {
		for i, answer := range nodes.Ask(readers, &wire.AskShards{Sections: asked}) {
			shards, ok := answer.(*wire.Shards)
			if !ok || len(shards.Answers) != len(asked) {
				found[i] = true
				continue
			}
			for _, a := range shards.Answers {
				found[i] = found[i] || a.Cause == wire.StoragePacked || a.Cause == wire.StorageBusy || (a.Cause == 0 && len(a.Shards) > 0)
				if a.Cause == wire.StorageUnreadable {
					failed[i] = true
					for _, stripe := range a.Shards {
						r.unheard.Add(stripe.Index)
					}
				}
			}
		}
	}
	for i := range readers {
		r.possible = r.possible || (found[i] && !failed[i])
	}
	return r
}

// readsPacks reports whether storage may yet get the first slot of a gap out of a pack, which takes as long as the archives do.
func (s *Survey) readsPacks(nodes Nodes) bool {
	return slices.ContainsFunc(s.Gaps(), func(g Gap) bool {
		if !g.Lacking {
			return false
		}
		told, group := s.askDebts(nodes, g, g.After+1), s.End.Network.Group(g.Group)
		// A node lists no debts while it cannot list its stripes. So many may have a pack that no other names.
		silent := s.silent(s.End.Network, group.Nodes, new(wire.Era))
		possible := told.unlisted > 0 && told.unlisted+len(silent) >= group.Size()-pack.Margin(group)-1
		for _, b := range told.batchesOf(g.After + 1) {
			if s.readsBatch(nodes, told, b) {
				possible = true
			} else if seats := told.seats[b]; s.isLost(s.codingOf(g), seats.Has) {
				return false // so the gap stays, whatever becomes of the slot's other batches
			}
		}
		return possible
	})
}

// readsBatch reports whether the running nodes may yet read a batch from a pack.
func (s *Survey) readsBatch(nodes Nodes, told debts, b wire.LostBatch) bool {
	n, seats := s.End.Network, told.seats[b]
	holders, _ := s.weighStripes(told, b.Slot, seats.Has)
	readers := slices.DeleteFunc(s.running(wire.RoleStorage), func(v Node) bool {
		return !slices.Contains(holders, v.ID) || !seats.Has(v.ID.Index)
	})
	var sections []wire.SectionName
	for chain := wire.ChainID(1); len(readers) > 0 && n.HasChain(chain); chain++ {
		sections = append(sections, wire.SectionName{Slot: b.Slot, Batch: b.Root, Chain: chain})
	}
	read := readPacks(nodes, readers, sections)
	for place, id := range n.Group(told.group).Nodes {
		read.possible = read.possible || (read.unheard.Has(uint8(place)) && s.Of(n, id) != nil)
	}
	return read.possible
}
