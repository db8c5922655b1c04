package packing_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Until a page has their locations, only the index says that archived shards are needed.
func TestPruningKeepsUnpackedShardsThatNoPageNames(t *testing.T) {
	r := newRig(t, 4, func(n *sim.Node) { n.Archiving.Packing.RangeSlots, n.Tight = 8, true })
	r.Filter = dropping[*wire.PackOffers]
	r.await("packs are behind", func() bool { return r.head > r.packed()+9*8 })
	r.Run(5 * time.Second)
	r.save(4, 100_000)
	n := r.nodes[0]
	archived := func(prefix string) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(archiveOf(n).Files)), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	}
	r.await("shards are archived", func() bool { return len(archived("shards/")) > 0 })
	shards := archived("shards/")
	require.Empty(t, archived("slot-index/"))
	found, err := r.prune(n, r.head, true)
	require.NoError(t, err)
	require.Zero(t, found.Covered)
	require.Equal(t, shards, archived("shards/"))
}
