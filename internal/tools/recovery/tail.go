package recovery

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

// stuckInTail lists the chains that need a lost batch in the blocks past the last final one. No storage node or executor is
// given those, so none misses it. The lost log may have dropped such a block, and storage has then deleted its batches.
func (s *Survey) stuckInTail(nodes Nodes, saved *savedStates) (stuck []Stuck) {
	if s.End == nil || s.Runs || s.begunAfter(s.End) != nil { // an era has made them final
		return nil
	}
	for i := range s.End.Tail {
		for _, b := range s.lostBatches(nodes, &s.End.Tail[i]) {
			for _, section := range b.Sections {
				if s.End.Network.HasChain(section.Chain) && saved.ofQuorum(s.End, section.Chain) < s.End.Tail[i].Slot {
					stuck = append(stuck, Stuck{section.Chain, s.FinalSlot()})
				}
			}
		}
	}
	return stuck
}

// lostBatches counts a storage node that does not answer as having its shards, and its stripe of any pack.
func (s *Survey) lostBatches(nodes Nodes, block *wire.BlockHeader) (lost []*wire.BatchHeader) {
	batches, ask := s.batchesOf(nodes, block), &wire.AskUnheld{Slot: block.Slot}
	if len(batches) == 0 {
		return nil
	}
	for i := range batches {
		ask.Roots = append(ask.Roots, batches[i].Header.Root())
	}
	asked := s.running(wire.RoleStorage)
	answers := nodes.Ask(asked, ask)
	readUnheld(nodes, asked, answers, block.Slot, batches)
	for i, root := range ask.Roots {
		var lacking, others wire.MemberSet // a seat's earlier holder may answer too
		for j, answer := range answers {
			if unheld, ok := answer.(*wire.Unheld); ok && slices.Contains(unheld.Roots, root) {
				lacking.Add(asked[j].ID.Index)
			} else {
				others.Add(asked[j].ID.Index)
			}
		}
		if !s.isLost(batches[i].Header.Coding, func(seat uint8) bool { return lacking.Has(seat) && !others.Has(seat) }) {
			continue
		}
		var sections []wire.SectionName
		for _, section := range batches[i].Header.Sections {
			sections = append(sections, wire.SectionName{Slot: block.Slot, Batch: root, Chain: section.Chain})
		}
		group := s.End.Network.Group(batches[i].Header.Coding.Group).Nodes
		readers := slices.DeleteFunc(slices.Clone(asked), func(v Node) bool { return !lacking.Has(v.ID.Index) || !slices.Contains(group, v.ID) })
		if read := readPacks(nodes, readers, sections); !read.possible && read.unheard.Count() == 0 {
			lost = append(lost, &batches[i].Header)
		}
	}
	return lost
}

// readUnheld fills in the answers of nodes that list nothing as unheld, as they do once packs have those slots. It has them look
// for a section of each batch where a repair would. Only a node that is sure of all that it holds says that one is not found.
func readUnheld(nodes Nodes, asked []Node, answers []wire.Message, slot wire.Slot, batches []wire.CertifiedBatch) {
	var readers []Node
	var lists []*wire.Unheld
	for i, answer := range answers {
		if _, listed := answer.(*wire.Unheld); !listed {
			list := new(wire.Unheld)
			answers[i], readers, lists = list, append(readers, asked[i]), append(lists, list)
		}
	}
	var sections []wire.SectionName
	for i := 0; i < len(batches) && len(readers) > 0; i++ {
		if h := &batches[i].Header; len(h.Sections) > 0 {
			sections = append(sections, wire.SectionName{Slot: slot, Batch: h.Root(), Chain: h.Sections[0].Chain})
		}
	}
	for some := range slices.Chunk(sections, sectionsAtOnce) {
		for i, answer := range nodes.Ask(readers, &wire.AskShards{Sections: some}) {
			shards, ok := answer.(*wire.Shards)
			for j := 0; ok && len(shards.Answers) == len(some) && j < len(some); j++ {
				if shards.Answers[j].Cause == wire.StorageNotFound {
					lists[i].Roots = append(lists[i].Roots, some[j].Batch)
				}
			}
		}
	}
}

func (s *Survey) batchesOf(nodes Nodes, block *wire.BlockHeader) []wire.CertifiedBatch {
	for _, answer := range nodes.Ask(s.running(wire.RoleSequencer), &wire.AskBody{Block: block.Hash()}) {
		if body, ok := answer.(*wire.Body); ok && body.Digest() == block.Body {
			return body.Batches
		}
	}
	return nil
}
