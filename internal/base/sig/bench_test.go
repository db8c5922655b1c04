package sig_test

import (
	"fmt"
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
