package merkle_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
)

func TestAProofHoldsOnlyForItsLeafAndPosition(t *testing.T) {
	var leaves []sig.Hash
	for count := 1; count <= 40; count++ {
		leaves = append(leaves, sig.DigestBytes("leaf", []byte{byte(count)}))
		tree := merkle.New(leaves)
		for i, leaf := range leaves {
			proof := tree.Proof(i)
			for at := -1; at <= count; at++ {
				require.Equal(t, at == i, merkle.Verify(tree.Root(), leaf, at, count, proof))
			}
			require.False(t, merkle.Verify(tree.Root(), sig.Hash{}, i, count, proof))
			require.False(t, merkle.Verify(tree.Root(), leaf, i, count, append(proof, leaf)))
		}
	}
}

func TestSiblingsGiveEachLeafItsOwnProofAndNothingElseHolds(t *testing.T) {
	var all []sig.Hash
	for count := uint32(1); count <= 11; count++ {
		all = append(all, sig.DigestBytes("leaf", []byte{byte(count)}))
		tree := merkle.New(all)
		for set := 1; set < 1<<count; set++ {
			var indexes []uint32
			var leaves []sig.Hash
			var want [][]sig.Hash
			for i := range count {
				if set>>i&1 == 1 {
					indexes, leaves, want = append(indexes, i), append(leaves, all[i]), append(want, tree.Proof(int(i)))
				}
			}
			siblings := tree.Siblings(indexes)
			prove := func(indexes []uint32, leaves, siblings []sig.Hash) [][]sig.Hash {
				return merkle.Proofs(tree.Root(), count, indexes, leaves, siblings)
			}
			require.Equal(t, want, prove(indexes, leaves, siblings))
			require.Nil(t, prove(indexes, leaves, append(siblings, all[0])))
			require.Nil(t, prove(indexes[1:], leaves, siblings))
			require.Nil(t, prove(append(indexes[:1:1], indexes...), append(leaves[:1:1], leaves...), siblings))
			if len(siblings) > 0 {
				require.Nil(t, prove(indexes, leaves, siblings[1:]))
			}
			for i := range leaves {
				moved, forged := slices.Clone(indexes), slices.Clone(leaves)
				moved[i]++
				forged[i][0]++
				require.Nil(t, prove(moved, leaves, siblings))
				require.Nil(t, prove(indexes, forged, siblings))
			}
		}
	}
}
