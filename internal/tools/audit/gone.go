package audit

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// Nodes owe a pack's batches only once enough of them say that they lack its stripes, and those that are gone say nothing. So the search
// itself finds out who has the batches of each pack that the gone ones may have broken.

// doubtedAtOnce slots of such packs are searched between two questions for debts.
const doubtedAtOnce = 4096

// unstriped has, for each node that has answered, the slots of the packs whose stripes it may lack.
type unstriped map[wire.NodeID]spans.Set[wire.Slot]

// doubted returns the slots of a group's packs that may have lost more than their margin.
func (s *search) doubted(group uint8, told unstriped) spans.Set[wire.Slot] {
	c, gone := s.n.Group(group), 0
	var lacked []spans.Set[wire.Slot]
	for _, id := range c.Nodes {
		if lacked = append(lacked, told[id]); slices.Contains(s.gone, id) {
			gone++
		}
	}
	if gone == 0 {
		return nil
	} else if gone > pack.Margin(c) { // so every pack has
		return spans.Set[wire.Slot]{{Until: math.MaxInt64}}
	}
	return spans.InAtLeast(pack.Margin(c)+1-gone, lacked...)
}

// addDoubted adds to lacking the nodes that have no shard of the doubted packs' batches, in some slots. It returns how far it has come.
func (s *search) addDoubted(ctx context.Context, lacking debtors, told unstriped, among spans.Span[wire.Slot]) (through wire.Slot, _ error) {
	s.readers = map[wire.LostBatch][]wire.NodeID{}
	byGroup := make([]spans.Set[wire.Slot], s.n.GroupCount())
	for group := range s.n.GroupCount() {
		byGroup[group] = spans.InAtLeast(2, s.doubted(group, told), spans.Set[wire.Slot]{among})
		if len(byGroup[group]) > 0 {
			among.Until = min(among.Until, byGroup[group][0].After+doubtedAtOnce)
		}
	}
	for group, doubted := range byGroup {
		sections, err := s.sectionsIn(ctx, uint8(group), spans.InAtLeast(2, doubted, spans.Set[wire.Slot]{among}))
		if err != nil {
			return 0, err
		}
		if err := s.probe(ctx, lacking, told, uint8(group), sections); err != nil {
			return 0, err
		}
	}
	return among.Until, nil
}

// probe asks each of a group's nodes for one section of each batch. A node that has no shard of it reads the pack. Unless it is sure that it
// cannot, it will be asked for all the batch's sections.
func (s *search) probe(ctx context.Context, lacking debtors, told unstriped, group uint8, sections []wire.SectionName) error {
	nodes := s.n.Group(group).Nodes
	answers, busy := make([]map[wire.SectionName]wire.ShardAnswer, len(nodes)), make([]bool, len(nodes))
	var asking sync.WaitGroup
	for i, id := range nodes {
		if _, runs := told[id]; runs && len(sections) > 0 {
			answers[i] = map[wire.SectionName]wire.ShardAnswer{}
			asking.Go(func() {
				busy[i] = len(s.askKept(ctx, id, slices.Clone(sections), func(name wire.SectionName, a wire.ShardAnswer) { answers[i][name] = a })) > 0
			})
		}
	}
	asking.Wait()
	for i, id := range nodes {
		if busy[i] {
			return s.cannotRead(id)
		}
		for section, a := range answers[i] {
			name := wire.LostBatch{Slot: section.Slot, Root: section.Batch}
			if (a.Cause != 0 || len(a.Shards) == 0) && !slices.Contains(lacking[name], id.Index) {
				lacking[name] = append(lacking[name], id.Index)
			}
			if a.Cause == wire.StoragePacked || (a.Cause == wire.StorageUnreadable && s.checkGone(group, id, a.Shards) != nil) {
				s.readers[name] = append(s.readers[name], id)
			}
		}
	}
	return nil
}

// sectionsIn names the smallest section of each batch that a group has in some slots.
func (s *search) sectionsIn(ctx context.Context, group uint8, slots spans.Set[wire.Slot]) (sections []wire.SectionName, _ error) {
	for _, span := range slots {
		for slot := span.Until; slot > span.After; {
			o, err := s.Overview(ctx, slot)
			if err != nil {
				return nil, err
			}
			for i := range o.Slice.Batches {
				if b := &o.Slice.Batches[i]; b.Header.Coding.Group == group && s.n.GivenUp(slot, group, b.Root) == 0 {
					sections = append(sections, smallestSection(slot, b))
				}
			}
			slot = min(o.Slice.Prev, slot-1)
		}
	}
	return sections, nil
}

func smallestSection(slot wire.Slot, b *wire.OrderedBatch) wire.SectionName {
	smallest := slices.MinFunc(b.Header.Sections, func(a, b wire.SectionRef) int { return cmp.Compare(a.Length, b.Length) })
	return wire.SectionName{Slot: slot, Batch: b.Root, Chain: smallest.Chain}
}
