package sig_test

import (
	"fmt"
	"testing"

	"harborline.example/harborline/internal/sig"
)

func BenchmarkBatch(b *testing.B) {
	for _, size := range []int{1, 2, 5, 16, 64} {
		var users, nodes sig.Batch
		for i := range size {
			key := sig.NewKey(sig.Seed{byte(i)})
			users.Add(key.Public(), sig.Hash{}, key.Sign(sig.Hash{}))
			nodes.AddKnown(sig.Know(key.Public()), sig.Hash{}, key.Sign(sig.Hash{}))
		}
		for name, batch := range map[string]*sig.Batch{"users": &users, "nodes": &nodes} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				b.ReportAllocs()
				b.RunParallel(func(pb *testing.PB) {
					for pb.Next() {
						if !batch.AllValid() {
							b.Error("a signature failed")
						}
					}
				})
			})
		}
	}
}
