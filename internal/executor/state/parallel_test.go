package state

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeSlotsGiveTheRootOfItsDefinition(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(fanOut))
	const keys = applyLeaves + 6*parallelLeaves
	random, tree, now := rand.New(rand.NewPCG(1, 2)), new(Tree), twin{}
	for _, kept := range []int{keys, keys / 2, 100, keys, bucketLeaves, 0, keys / 3} {
		var changes Changes
		for rank, i := range random.Perm(keys) {
			key, value := numbered(uint64(i)), numbered(random.Uint64())
			if now[string(key)] = value; rank >= kept {
				delete(now, string(key))
			}
			changes = changes.Add(key, now[string(key)])
		}
		check(tree.Apply(changes))
		table := NewTable()
		table.Apply(changes)
		require.Equal(t, now.root(), tree.Root())
		require.Equal(t, tree.Root(), Build(table).Root())
	}
}
