package merkle

import (
	"math/bits"

	"harborline.example/harborline/internal/base/sig"
)

// Siblings proves several leaves at once, whose indexes must ascend. It lists, level by level, the nodes that
// their ways up meet and that do not follow from the leaves themselves. So a run of leaves costs at most two proofs.
func (t Tree) Siblings(indexes []uint32) []sig.Hash { return t.AppendSiblings(nil, indexes) }

// AppendSiblings adds Siblings to a list.
func (t Tree) AppendSiblings(siblings []sig.Hash, indexes []uint32) []sig.Hash {
	known := append(make([]uint32, 0, 64), indexes...)
	for _, level := range t {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			at := known[i]
			if i+1 < len(known) && known[i+1] == at^1 {
				i++
			} else if int(at^1) < len(level) {
				siblings = append(siblings, level[at^1])
			}
			parents = append(parents, at/2)
		}
		known = parents
	}
	return siblings
}

// branch is a node above some of the leaves that are being proven.
type branch struct {
	hash   sig.Hash
	at     uint32 // in its level
	proofs [][]sig.Hash
}

func (b *branch) meet(sibling *sig.Hash) {
	for i := range b.proofs {
		b.proofs[i] = append(b.proofs[i], *sibling)
	}
}

// Proofs undoes Siblings. It returns each leaf's own proof, or nil unless there are leaves and all stand at their
// indexes among the count under root.
func Proofs(root sig.Hash, count uint32, indexes []uint32, leaves, siblings []sig.Hash) [][]sig.Hash {
	if len(leaves) == 0 || len(leaves) != len(indexes) {
		return nil
	}
	depth := bits.Len32(count - 1)
	known, proofs := make([]branch, len(leaves)), make([][]sig.Hash, len(leaves))
	room := make([]sig.Hash, len(leaves)*depth)
	for i, at := range indexes {
		if at >= count || (i > 0 && at <= indexes[i-1]) {
			return nil
		}
		known[i], proofs[i] = branch{leaves[i], at, proofs[i : i+1]}, room[i*depth:][:0:depth]
	}
	for ; count > 1; count -= count / 2 {
		parents := known[:0]
		for i := 0; i < len(known); i++ {
			b := known[i]
			switch {
			case b.at^1 >= count:
			case i+1 < len(known) && known[i+1].at == b.at^1:
				i++
				right := &known[i]
				b.meet(&right.hash)
				right.meet(&b.hash)
				b.hash, b.proofs = Join(&b.hash, &right.hash), b.proofs[:len(b.proofs)+len(right.proofs)]
			case len(siblings) == 0:
				return nil
			default:
				b.meet(&siblings[0])
				b.hash, siblings = parent(int(b.at), &b.hash, &siblings[0]), siblings[1:]
			}
			b.at /= 2
			parents = append(parents, b)
		}
		known = parents
	}
	if len(siblings) > 0 || known[0].hash != root {
		return nil
	}
	return proofs
}
