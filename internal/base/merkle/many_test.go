package merkle_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

func TestEverySubsetHasExactlyOneMergedProof(t *testing.T) {
	var leaves []sig.Hash
	for count := uint32(1); count <= 9; count++ {
		leaves = append(leaves, sig.Hash{byte(count)})
		tree := merkle.New(leaves)
		for subset := 1; subset < 1<<count; subset++ {
			var paths []merkle.Path
			var nodes []merkle.Node
			for i := range count {
				if subset>>i&1 == 1 {
					paths = append(paths, merkle.Path{Index: i, Proof: tree.Proof(int(i))})
					nodes = append(nodes, merkle.Node{Index: i, Hash: leaves[i]})
				}
			}
			proof := merkle.Merge(paths, count)
			holds := func(nodes []merkle.Node, proof []sig.Hash) bool {
				return merkle.VerifyMany(tree.Root(), slices.Clone(nodes), count, proof)
			}
			require.True(t, holds(nodes, proof))
			require.False(t, holds(nil, proof))
			require.False(t, holds(nodes, append(slices.Clone(proof), sig.Hash{})))
			require.False(t, len(proof) > 0 && holds(nodes, proof[1:]))
			require.False(t, holds(append(slices.Clone(nodes), nodes[len(nodes)-1]), proof))
			for i := range nodes {
				forged, moved := slices.Clone(nodes), slices.Clone(nodes)
				forged[i].Hash[1]++
				moved[i].Index++
				require.False(t, holds(forged, proof) || holds(moved, proof))
			}
		}
	}
}
