package storage

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var earlier = newNetwork(func(g *wire.Genesis) { g.Version = 5 })

// turnRig's first node keeps four segments on its disk. Its log began before packs, so it archives the others.
type turnRig struct {
	*rig
	archive *sim.Archive
}

func newTurnRig(t *testing.T) turnRig {
	t.Parallel()
	archive := sim.NewArchive()
	r := newRigOn(t, earlier, 1, func(cfg node.Config) (node.Core, error) {
		cfg.Archiving = behind(archive)
		cfg.Archiving.SegmentBytes, cfg.Archiving.KeepBytes = 64<<10, 4*64<<10
		return Start(cfg)
	})
	r.awaitReady(10*time.Second, span(0, 12)...)
	return turnRig{r, archive}
}

// fill sends batches until so many more segments are sealed.
func (r turnRig) fill(segments disklog.Segment) {
	for until := r.core(0).log.End().Segment() + segments; r.core(0).log.End().Segment() < until; r.Run(slotEvery) {
		r.send(r.seal(140 << 10))
	}
}

func (r turnRig) segmentOf(b *sent) disklog.Segment {
	held, err := r.core(0).index.locate(b.root)
	require.NoError(r.t, err)
	return held.At.Segment()
}

func (r turnRig) archived(b *sent) bool { return r.core(0).log.Archived(r.segmentOf(b)) }

func TestAnOldBatchAtTheLogsEndIsArchivedBeforeLaterOnes(t *testing.T) {
	// Each puts the first batch behind two segments of later ones.
	delays := map[string]func(turnRig) *sent{
		"copied": func(r turnRig) *sent {
			first := r.send(r.seal(40))
			r.send(r.seal(100<<10), 0) // one receipt does not get it ordered
			r.Run(slotEvery)
			r.fill(2)
			return first
		},
		"repaired": func(r turnRig) *sent {
			first := r.send(r.seal(40), span(1, 12)...)
			r.Run(slotEvery)
			r.fill(2)
			return first
		},
	}
	for name, delay := range delays {
		for suffix, restarts := range map[string]bool{"": false, ", across a restart": true} {
			t.Run(name+suffix, func(t *testing.T) {
				r := newTurnRig(t)
				first := delay(r)
				later := r.sent[len(r.sent)-2]
				r.Run(3 * flushEvery)
				require.Greater(t, r.segmentOf(first), r.segmentOf(later))
				require.False(t, r.archived(first), "its turn has not come")
				if restarts {
					r.nodes[0].Crash()
					require.NoError(t, r.nodes[0].Start())
					r.awaitReady(10*time.Second, 0)
				}
				for i := 0; !r.archived(later); i++ {
					require.Less(t, i, 8, "nothing is archived")
					r.fill(1)
					r.RunUntil(2*flushEvery, func() bool { return r.archived(later) })
				}
				require.True(t, r.archived(first))
				require.GreaterOrEqual(t, len(r.core(0).log.Segments()), 5, "the newest segments stay")
				r.readBack(0, 1, 2, 3)
			})
		}
	}
}

func TestWhatTheArchiveHasLostGoesBackThereThoughTheNetworkIsIdle(t *testing.T) {
	r := newTurnRig(t)
	r.fill(8)
	r.Run(3 * flushEvery)
	first, lost := r.sent[0], r.segmentOf(r.sent[0])
	require.True(t, r.archived(first))
	delete(r.archive.Files, slices.DeleteFunc(slices.Sorted(maps.Keys(r.archive.Files)), func(name string) bool { return name < "shards/" })[0])
	require.True(t, r.RunUntil(time.Minute, func() bool { return r.segmentOf(first) != lost }), "it is repaired")
	require.True(t, r.RunUntil(3*flushEvery, func() bool { return r.archived(first) }))
	r.readBack(0, 1, 2, 3)
}
