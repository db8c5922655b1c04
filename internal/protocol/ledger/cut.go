package ledger

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/protocol/wire"
)

// Hashing manyReports, or as many slices, takes longer than waking another thread.
const manyReports = 128

// slicing is a block's slices, with the tree over them. Only a topic that this block or its parent touches costs anything,
// since the empty slices of the others stay as they were.
type slicing struct {
	tree    merkle.Shared[wire.EncodedSlice]
	touched []wire.ChainID // ascending: the topics whose slices are not empty
	briefed bool           // the last leaf is the overview's brief
}

// slice cuts the block, and notes the slot in each topic that it touches.
func (d *Draft) slice() slicing {
	s, before := d.next, d.parent.slicing
	touched, cut, brief := d.body.Cut(d.n.ChainCount(), s.LastSlice, d.cast()...)
	changed := slices.Concat(before.touched, touched)
	slices.Sort(changed)
	changed = slices.Compact(changed)
	after, count := slicing{touched: touched, briefed: d.n.Rules().Since6()}, s.topics.count
	if after.briefed {
		count++
	}
	anew := before.tree.Len() != count || before.briefed != after.briefed // the parent was decoded, or has changed the registry
	if anew {
		changed = changed[:0]
		for id := range s.topics.count {
			changed = append(changed, wire.ChainID(id))
		}
	}
	leaves, next, empty := make([]merkle.Leaf[wire.EncodedSlice], len(changed), len(changed)+1), 0, new(wire.Slice)
	for i, id := range changed {
		leaves[i].Index = int(id)
		if next < len(touched) && touched[next] == id {
			leaves[i].Value, s.topics.edit(id).lastSlice = cut[next], s.Slot
			next++
		} else {
			empty.Prev = s.LastSlice(id)
			leaves[i].Value = codec.Encode(empty) // it may last for good, so it must keep nothing else alive
		}
	}
	parallel.Ranges(len(leaves), manyReports, func(from, to int) {
		for i := from; i < to; i++ {
			leaves[i].Hash = leaves[i].Value.Digest()
		}
	})
	if after.briefed {
		leaves = append(leaves, merkle.Leaf[wire.EncodedSlice]{Index: count - 1, Hash: brief.Digest(), Value: wire.EncodedSlice(brief)})
	}
	if anew {
		after.tree = merkle.NewShared(leaves)
	} else {
		after.tree = before.tree.With(leaves)
	}
	return after
}
