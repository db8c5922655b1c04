package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
)

// sectionsAtOnce fit in one question to a storage node.
const sectionsAtOnce = 64

// stock has, for each batch, the indexes of the shards that its nodes may still have.
type stock map[wire.LostBatch]wire.MemberSet

func (k stock) add(name wire.LostBatch, index uint8) {
	indexes := k[name]
	indexes.Add(index)
	k[name] = indexes
}

func (k stock) isLost(slot wire.Slot, b *wire.OrderedBatch) bool {
	indexes := k[wire.LostBatch{Slot: slot, Root: b.Root}]
	return indexes.Count() < int(b.Header.Coding.Needed)
}

// takeStock counts a shard for each node that does not lack a batch. Where a second one would decide, it asks the node, since an
// earlier release may have stored the batch.
func (s *search) takeStock(ctx context.Context, overviews []*client.Overview, lacking debtors) (stock, error) {
	k, asked := stock{}, map[wire.NodeID][]wire.SectionName{}
	for _, o := range overviews {
		for i := range o.Slice.Batches {
			b := &o.Slice.Batches[i]
			name, coding := wire.LostBatch{Slot: o.Header.Slot, Root: b.Root}, b.Header.Coding
			nodes := s.n.Group(coding.Group).Nodes[:coding.Shards]
			var holders []uint8
			for index, id := range nodes {
				if !slices.Contains(lacking[name], id.Index) && !slices.Contains(s.gone, id) {
					holders = append(holders, uint8(index))
					k.add(name, uint8(index))
				}
			}
			if !k.isLost(name.Slot, b) {
				continue
			}
			readers, awaited := s.weighStripes(name.Slot, coding.Group)
			for index := uint8(0); awaited && index < coding.Shards; index++ {
				k.add(name, index)
			}
			if len(holders)*dispersal.Kept(coding) < int(coding.Needed) {
				holders = nil
			}
			if awaited || len(holders)+len(readers) == 0 {
				continue
			}
			smallest := slices.MinFunc(b.Header.Sections, func(a, b wire.SectionRef) int { return cmp.Compare(a.Length, b.Length) })
			section := wire.SectionName{Slot: name.Slot, Batch: b.Root, Chain: smallest.Chain}
			for _, id := range readers {
				asked[id] = append(asked[id], section)
			}
			for _, index := range holders {
				if id := nodes[index]; s.silent[id] {
					k.add(name, (index+1)%coding.Shards)
				} else {
					asked[id] = append(asked[id], section)
				}
			}
		}
	}
	for _, id := range s.n.Storage().Nodes {
		if err := s.askKept(ctx, id, asked[id], k); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// weighStripes looks at the packs of a slot that nodes have stripes of, though they owe its batches. readers have enough to read one, which
// may be of a lost log. awaited says that one would have enough with the silent nodes.
func (s *search) weighStripes(slot wire.Slot, group uint8) (readers []wire.NodeID, awaited bool) {
	silent := len(slices.DeleteFunc(slices.Clone(s.n.Group(group).Nodes), func(id wire.NodeID) bool {
		return !s.silent[id] || slices.Contains(s.gone, id)
	}))
	for p, holders := range s.striped {
		switch needed := int(p.Coding.Needed); {
		case p.Coding.Group != group || !p.Slots().Has(slot):
		case len(holders) >= needed:
			readers = append(readers, holders...)
		case len(holders)+silent >= needed:
			awaited = true
		}
	}
	return readers, awaited
}

// askKept asks again for what the node was too busy for, as long as each answer has something.
func (s *search) askKept(ctx context.Context, id wire.NodeID, left []wire.SectionName, k stock) error {
	for len(left) > 0 {
		before, sections := len(left), left[:min(len(left), sectionsAtOnce)]
		if answers := s.Kept(ctx, id, sections); len(answers) == len(sections) {
			left = left[len(sections):]
			for i, answer := range answers {
				if answer.Cause == wire.StorageBusy {
					left = append(left, sections[i])
				}
				for _, shard := range answer.Shards {
					k.add(wire.LostBatch{Slot: sections[i].Slot, Root: sections[i].Batch}, shard.Index)
				}
			}
		}
		if len(left) == before {
			return fmt.Errorf("%w: %s may have enough of some batches to rebuild them, but cannot read them now", ErrUnsure, s.n.Name(id))
		}
	}
	return nil
}
