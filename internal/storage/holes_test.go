package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/testing/sim"
)

// A restore ends before the first batch that the archives lack, so none may stay behind later ones.
func TestFreeingPaddingLeavesNoHoleInTheArchive(t *testing.T) {
	for name, large := range map[string]int{"light load": 0, "and then a burst": 8} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRigOn(t, earlier, 1, func(cfg node.Config) (node.Core, error) {
				cfg.Archiving = behind(sim.NewArchive())
				cfg.Archiving.SegmentBytes, cfg.Archiving.KeepBytes = 64<<10, 64<<10
				return Start(cfg)
			})
			n := r.core(0)
			for n.log.End().Segment() < 2 {
				r.send(r.seal(40))
				r.Run(slotEvery)
			}
			for range large {
				r.send(r.seal(140 << 10))
				r.Run(slotEvery)
			}
			r.Run(3 * flushEvery)
			stayed := 0
			for i, b := range r.sent {
				held, err := n.index.locate(b.root)
				require.NoError(t, err)
				if slices.Contains(n.log.Segments(), held.At.Segment()) {
					stayed++
				} else {
					require.Zero(t, stayed, "batch %d is archived, and earlier ones are not", i)
				}
			}
			require.Equal(t, large > 0, stayed < len(r.sent), "some are archived")
			require.Positive(t, r.metric(0, "freed_segments_total"), "the padding is freed")
			r.readBack(0, 1, 2, 3)
		})
	}
}

func TestFreeingBatchesThatWereNeverOrderedLeavesNoHoleInTheArchive(t *testing.T) {
	t.Parallel()
	const segmentBytes, kept = 64 << 10, 4
	r := newRigOn(t, earlier, 1, func(cfg node.Config) (node.Core, error) {
		cfg.Archiving = behind(sim.NewArchive())
		cfg.Archiving.SegmentBytes, cfg.Archiving.KeepBytes = segmentBytes, kept*segmentBytes
		return Start(cfg)
	})
	n := r.core(0)
	fill := func(segments disklog.Segment) {
		for until := n.log.End().Segment() + segments; n.log.End().Segment() < until; r.Run(slotEvery) {
			r.send(r.seal(140 << 10))
		}
		r.Run(3 * flushEvery)
	}
	archived := func(b *sent) bool {
		held, err := n.index.locate(b.root)
		require.NoError(t, err)
		return n.log.Archived(held.At.Segment())
	}
	r.awaitReady(10*time.Second, span(0, 12)...)
	first := r.send(r.seal(40))
	r.send(r.seal(100<<10), 0) // one receipt does not get it ordered
	r.Run(slotEvery)
	fill(2)
	later := r.sent[len(r.sent)-2] // the last before the open segment
	require.Positive(t, r.metric(0, "freed_segments_total"))
	require.Equal(t, 1, r.metric(0, "dropped_batches_total"))
	for i := 0; !archived(later); i++ {
		require.Less(t, i, 2*kept, "nothing is archived")
		fill(1)
	}
	require.True(t, archived(first), "a batch is on the disk alone, and a later one is archived")
}
