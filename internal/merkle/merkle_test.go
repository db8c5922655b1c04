package merkle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/merkle"
	"harborline.example/harborline/internal/sig"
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
