package storage

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/kv/pebblekv"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestReleasesScanFewKeptSegmentsForEachThatGoes(t *testing.T) {
	const rolls = 100_000
	for _, sealed := range []int64{0, 1, 15, 16, 256, 10_000} {
		var scanned int64
		for next := disklog.Segment(2); next < rolls; next++ {
			first := firstKept(next, sealed)
			kept := int64(next - 1 - first)
			if kept < min(sealed, int64(next-1)) || kept > sealed+sealed/16 {
				t.Fatalf("%d sealed segments stay in place of %d", kept, sealed)
			} else if first != firstKept(next-1, sealed) {
				scanned += kept
			}
		}
		require.LessOrEqual(t, scanned, int64(16*rolls), sealed)
	}
}

// BenchmarkScanForARelease has the index of 16 GiB of the peak's shards.
func BenchmarkScanForARelease(b *testing.B) {
	const segments, each, chains = 256, 1300, 35
	store, err := pebblekv.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer store.Close()
	l := location{contents: contents{Slot: 1 << 20}}
	for chain := range wire.ChainID(chains) {
		l.Extents = append(l.Extents, extent{chain + 1, 1500})
	}
	for segment := range disklog.Segment(segments) {
		writes := store.NewBatch()
		for i := range each {
			l.At = (segment + 1).Start() + disklog.Position(i*50_000)
			value := codec.Encode(&l)
			writes.Set(batchKey(sig.DigestBytes("test", value)), value)
		}
		require.NoError(b, writes.Commit())
	}
	require.NoError(b, store.Flush())
	x := &index{store: store}
	for b.Loop() {
		found := 0
		require.NoError(b, x.scanLocated([]disklog.Segment{1}, func(int, sig.Hash, location) { found++ }))
		require.Equal(b, each, found)
	}
}
