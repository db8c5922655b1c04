package ledger

import (
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/wire"
)

// slicing is a block's slices, with the tree over them. Only a topic that this block or its parent touches costs anything,
// since the empty slices of the others stay as they were.
type slicing struct {
	tree    merkle.Shared[wire.EncodedSlice]
	touched []wire.ChainID // ascending: the topics whose slices are not empty
}

// slice cuts the block, and notes the slot in each topic that it touches.
func (d *Draft) slice() slicing {
	s, before := d.next, d.parent.slicing
	touched, cut := d.body.Cut(d.n.ChainCount(), s.LastSlice, d.cast()...)
	changed := slices.Concat(before.touched, touched)
	slices.Sort(changed)
	changed = slices.Compact(changed)
	anew := before.tree.Len() != s.topics.count // the parent was decoded, or has added a chain
	if anew {
		changed = changed[:0]
		for id := range s.topics.count {
			changed = append(changed, wire.ChainID(id))
		}
	}
	leaves, next, empty := make([]merkle.Leaf[wire.EncodedSlice], len(changed)), 0, new(wire.Slice)
	for i, id := range changed {
		leaves[i].Index = int(id)
		if next < len(touched) && touched[next] == id {
			leaves[i].Value, s.topics.edit(id).lastSlice = cut[next], s.Slot
			next++
		} else {
			empty.Prev = s.LastSlice(id)
			leaves[i].Value = codec.Encode(empty) // it may last for good, so it must keep nothing else alive
		}
		leaves[i].Hash = leaves[i].Value.Digest()
	}
	if anew {
		return slicing{merkle.NewShared(leaves), touched}
	}
	return slicing{before.tree.With(leaves), touched}
}
