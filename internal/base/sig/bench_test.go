package sig_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"harborline.example/harborline/internal/base/sig"
)

// BenchmarkBatch times one signature, by the size of its batch.
func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{1, 2, 5, 16, 64, 256, 1024} {
		var users, nodes sig.Batch
		for i := range size {
			key := sig.NewKey(sig.Seed{byte(i), byte(i >> 8)})
			users.Add(key.Public(), sig.Hash{}, key.Sign(sig.Hash{}))
			nodes.AddKnown(sig.Know(key.Public()), sig.Hash{}, key.Sign(sig.Hash{}))
		}
		for name, batch := range map[string]*sig.Batch{"users": &users, "nodes": &nodes} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				for b.Loop() {
					if !batch.AllValid() {
						b.Fatal("a signature failed")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*size), "ns/signature")
			})
		}
	}
}

// BenchmarkSkewedSigners times one signature in groups of 128, where the user of rank r signs in proportion to r^-skew.
func BenchmarkSkewedSigners(b *testing.B) {
	const users, group = 400_000, 128
	for _, skew := range []float64{0, 0.9, 1.05} {
		b.Run(fmt.Sprint(skew), func(b *testing.B) {
			random, batches := rand.New(rand.NewPCG(1, 2)), make([]sig.Batch, b.N/group+1)
			for i := range b.N {
				rank := int(math.Pow(1+random.Float64()*(math.Pow(users, 1-skew)-1), 1/(1-skew)))
				key := sig.NewKey(sig.Seed{byte(rank), byte(rank >> 8), byte(rank >> 16)})
				batches[i/group].Add(key.Public(), sig.Hash{}, key.Sign(sig.Hash{}))
			}
			b.ResetTimer()
			for i := range batches {
				if !batches[i].AllValid() {
					b.Fatal("a signature failed")
				}
			}
		})
	}
}
