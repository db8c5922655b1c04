package sig

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFrequentKeyVouchesForNoOtherThatHasItsSeat(t *testing.T) {
	busy, digest := NewKey(Seed{1}), Hash{2}
	other := NewKey(Seed{2}).Public()
	var batch Batch
	for range frequentFrom {
		batch.Add(busy.Public(), digest, busy.Sign(digest))
	}
	require.True(t, batch.AllValid())
	unpacked := frequent(new(busy.Public()))
	require.NotNil(t, unpacked)

	batch = Batch{}
	for range frequentFrom {
		batch.Add(other, digest, busy.Sign(digest))
	}
	for range mostPoints {
		for i := range frequentKeys {
			frequentKeys[i].Store(unpacked)
		}
		require.NotContains(t, batch.Verify(), true)
	}
}

// BenchmarkUnevenSigners checks groups of 128 signatures, by two million users with a skew of 0.9.
func BenchmarkUnevenSigners(b *testing.B) {
	const group, users = 128, 2e6
	random, batches := rand.New(rand.NewPCG(1, 2)), make([]Batch, 1024)
	for i := range len(batches) * group {
		user := int(math.Pow(1+random.Float64()*(math.Pow(users, 0.1)-1), 10))
		key := NewKey(Seed{byte(user), byte(user >> 8), byte(user >> 16)})
		batches[i/group].Add(key.Public(), Hash{1}, key.Sign(Hash{1}))
	}
	for i := 0; b.Loop(); i++ {
		batches[i%len(batches)].Verify()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*group), "ns/signature")
}
