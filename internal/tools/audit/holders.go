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

func (k stock) addKept(section wire.SectionName, answer wire.ShardAnswer) {
	for i := 0; i < len(answer.Shards) && answer.Cause != wire.StorageUnreadable; i++ {
		k.add(wire.LostBatch{Slot: section.Slot, Root: section.Batch}, answer.Shards[i].Index)
	}
}

func (k stock) addAll(name wire.LostBatch, coding wire.Coding) {
	for index := range coding.Shards {
		k.add(name, index)
	}
}

func (k stock) isLost(slot wire.Slot, b *wire.OrderedBatch) bool {
	indexes := k[wire.LostBatch{Slot: slot, Root: b.Root}]
	return indexes.Count() < int(b.Header.Coding.Needed)
}

// takeStock counts a shard for each node that does not lack a batch. Where a second one would decide, it asks the node, since an
// earlier release may have stored the batch.
func (s *search) takeStock(ctx context.Context, overviews []*client.Overview, lacking debtors) (stock, error) {
	k, asked := stock{}, map[wire.NodeID][]wire.SectionName{}
	var packed []*packedBatch
	for _, o := range overviews {
		for i := range o.Slice.Batches {
			b := &o.Slice.Batches[i]
			name, coding := wire.LostBatch{Slot: o.Header.Slot, Root: b.Root}, b.Header.Coding
			nodes := s.n.Group(coding.Group).Nodes[:coding.Shards]
			var holders []uint8
			untold := slices.DeleteFunc(slices.Clone(s.n.Group(coding.Group).Nodes), func(id wire.NodeID) bool {
				return slices.Contains(lacking[name], id.Index) || slices.Contains(s.gone, id)
			})
			for index, id := range nodes {
				if slices.Contains(untold, id) {
					holders = append(holders, uint8(index))
					k.add(name, uint8(index))
				}
			}
			if !k.isLost(name.Slot, b) {
				continue
			}
			debtors := slices.DeleteFunc(slices.Clone(s.n.Group(coding.Group).Nodes), func(id wire.NodeID) bool {
				return !slices.Contains(lacking[name], id.Index)
			})
			readers, awaited := s.striped.Weigh(name.Slot, coding.Group, untold, slices.ContainsFunc(untold, s.isSilent))
			// Later seats never owe the batch, and so name no pack of it, though they may have stripes.
			later := slices.DeleteFunc(slices.Clone(untold), func(id wire.NodeID) bool { return slices.Contains(nodes, id) })
			if readers = slices.Concat(readers, s.readers[name], later); awaited || slices.ContainsFunc(later, s.isSilent) {
				k.addAll(name, coding)
				continue
			} else if len(readers) > 0 {
				packed = append(packed, &packedBatch{b, name, readers, debtors, map[wire.ChainID]bool{}, map[wire.ChainID]error{}})
			}
			if len(holders)*dispersal.Kept(coding) < int(coding.Needed) {
				continue
			}
			section := smallestSection(name.Slot, b)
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
		if busy := s.askKept(ctx, id, asked[id], k.addKept); len(busy) > 0 {
			return nil, s.cannotRead(id)
		}
	}
	return k, s.readPacks(ctx, packed, k)
}

// packedBatch is a batch with too few shards that a pack may have. Rot takes single rows, so each section must be read.
type packedBatch struct {
	*wire.OrderedBatch
	name    wire.LostBatch
	readers []wire.NodeID
	debtors []wire.NodeID // who have no shard, so any that they give is of a section that could be read
	read    map[wire.ChainID]bool
	unsure  map[wire.ChainID]error // why a reader could not tell
}

// readPacks counts all shards of each batch whose every section some reader gets from a pack. It leaves a batch as lost only if all
// its readers are sure that they cannot read one section.
func (s *search) readPacks(ctx context.Context, batches []*packedBatch, k stock) error {
	for _, id := range s.n.Storage().Nodes {
		var sections []wire.SectionName
		of := map[wire.SectionName]*packedBatch{}
		for _, b := range batches {
			for _, ref := range b.Header.Sections {
				if !b.read[ref.Chain] && slices.Contains(b.readers, id) && k.isLost(b.name.Slot, b.OrderedBatch) {
					section := wire.SectionName{Slot: b.name.Slot, Batch: b.Root, Chain: ref.Chain}
					sections, of[section] = append(sections, section), b
				}
			}
		}
		for _, section := range s.askKept(ctx, id, sections, func(section wire.SectionName, answer wire.ShardAnswer) {
			b := of[section]
			if answer.Cause == wire.StoragePacked || (answer.Cause == 0 && len(answer.Shards) > 0 && slices.Contains(b.debtors, id)) {
				b.read[section.Chain] = true
			} else if answer.Cause != wire.StorageUnreadable {
				k.addKept(section, answer)
			} else if err := s.checkGone(b.Header.Coding.Group, id, answer.Shards); err != nil {
				b.unsure[section.Chain] = err
			}
		}) {
			of[section].unsure[section.Chain] = s.cannotRead(id)
		}
	}
	for _, b := range batches {
		var unsure error
		lost := false
		for _, ref := range b.Header.Sections {
			if !b.read[ref.Chain] {
				unsure, lost = cmp.Or(unsure, b.unsure[ref.Chain]), lost || b.unsure[ref.Chain] == nil
			}
		}
		if !lost && unsure == nil {
			k.addAll(b.name, b.Header.Coding)
		} else if !lost && k.isLost(b.name.Slot, b.OrderedBatch) {
			return unsure
		}
	}
	return nil
}

// checkGone fails unless the holders of the stripes that a reader has not heard of are all gone.
func (s *search) checkGone(group uint8, reader wire.NodeID, unheard []wire.IndexedShard) error {
	for index, id := range s.n.Group(group).Nodes {
		if slices.ContainsFunc(unheard, func(stripe wire.IndexedShard) bool { return int(stripe.Index) == index }) && !slices.Contains(s.gone, id) {
			return fmt.Errorf("%w: %s may have what a pack lacks, but %s cannot get it now", ErrUnsure, s.n.Name(id), s.n.Name(reader))
		}
	}
	return nil
}

func (s *search) cannotRead(id wire.NodeID) error {
	return fmt.Errorf("%w: %s may have enough of some batches to rebuild them, but cannot read them now", ErrUnsure, s.n.Name(id))
}

func (s *search) isSilent(id wire.NodeID) bool { return s.silent[id] }

// askKept asks again for what the node was too busy for, as long as each answer has something. It returns the rest.
func (s *search) askKept(ctx context.Context, id wire.NodeID, left []wire.SectionName, hear func(wire.SectionName, wire.ShardAnswer)) []wire.SectionName {
	for len(left) > 0 {
		before, sections := len(left), left[:min(len(left), sectionsAtOnce)]
		if answers := s.Kept(ctx, id, sections); len(answers) == len(sections) {
			left = left[len(sections):]
			for i, answer := range answers {
				if answer.Cause == wire.StorageBusy {
					left = append(left, sections[i])
				} else {
					hear(sections[i], answer)
				}
			}
		}
		if len(left) == before {
			break
		}
	}
	return left
}
