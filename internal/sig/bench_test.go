package sig_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"harborline.example/harborline/internal/sig"
)

// BenchmarkBatch times one signature, by the size of its batch and by whether its key comes again and again.
func BenchmarkBatch(b *testing.B) {
	keys, signatures := make([]sig.PublicKey, 1<<16), make([]sig.Signature, 1<<16)
	for i := range keys {
		var seed sig.Seed
		binary.BigEndian.PutUint32(seed[:], uint32(i))
		key := sig.NewKey(seed)
		keys[i], signatures[i] = key.Public(), key.Sign(sig.Hash{})
	}
	for _, signers := range []int{len(keys), 256} {
		for _, size := range []int{1, 2, 5, 16, 64, 128, 256, 1024} {
			b.Run(fmt.Sprintf("signers=%d/batch=%d", signers, size), func(b *testing.B) {
				b.ReportAllocs()
				var batch sig.Batch
				for i := range b.N {
					if batch.Add(keys[i%signers], sig.Hash{}, signatures[i%signers]); batch.Len() == size || i == b.N-1 {
						if !batch.AllValid() {
							b.Fatal("a signature failed")
						}
						batch = sig.Batch{}
					}
				}
			})
		}
	}
}
