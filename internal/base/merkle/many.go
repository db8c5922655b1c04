package merkle

import "harborline.example/harborline/internal/base/sig"

// Path is a leaf's position with its proof.
type Path struct {
	Index uint32
	Proof []sig.Hash
}

// Merge makes one proof of those of several leaves, which must be sound and in strictly ascending order. It lists the
// siblings that the leaves do not give, from the lowest level up and from left to right. It overwrites paths.
func Merge(paths []Path, count uint32) (proof []sig.Hash) {
	for ; count > 1; count -= count / 2 {
		above := paths[:0]
		for i := 0; i < len(paths); i++ {
			p := paths[i]
			if sibling := p.Index ^ 1; sibling < count {
				if i+1 < len(paths) && paths[i+1].Index == sibling {
					i++
				} else {
					proof = append(proof, p.Proof[0])
				}
				p.Proof = p.Proof[1:]
			}
			above = append(above, Path{p.Index / 2, p.Proof})
		}
		paths = above
	}
	return proof
}

// Node is a digest at a position of its level.
type Node struct {
	Index uint32
	Hash  sig.Hash
}

// VerifyMany reports whether some leaves, in strictly ascending order, stand among the count leaves under root. The
// proof is one that Merge made. It overwrites nodes.
func VerifyMany(root sig.Hash, nodes []Node, count uint32, proof []sig.Hash) bool {
	for i, n := range nodes {
		if n.Index >= count || (i > 0 && n.Index <= nodes[i-1].Index) {
			return false
		}
	}
	for ; count > 1; count -= count / 2 {
		above := nodes[:0]
		for i := 0; i < len(nodes); i++ {
			n := nodes[i]
			switch sibling := n.Index ^ 1; {
			case sibling >= count:
			case i+1 < len(nodes) && nodes[i+1].Index == sibling:
				i++
				n.Hash = Join(&n.Hash, &nodes[i].Hash)
			case len(proof) == 0:
				return false
			default:
				n.Hash, proof = parent(int(n.Index%2), &n.Hash, &proof[0]), proof[1:]
			}
			above = append(above, Node{n.Index / 2, n.Hash})
		}
		nodes = above
	}
	return len(nodes) == 1 && nodes[0].Hash == root && len(proof) == 0
}
