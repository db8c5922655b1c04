package dispersal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestInASmallGroupOneHonestSignerFewerStillRebuildsASection(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faults := rapid.Uint8Range(1, 2).Draw(t, "faults")
		header := &wire.BatchHeader{Coding: wire.Coding{Needed: faults + 1, Shards: 3*faults + 1}}
		sections := []Section{{Chain: 1, Data: randomBytes(1, 5000)}, {Chain: 2, Data: randomBytes(2, 90)}}[rapid.IntRange(0, 1).Draw(t, "first"):]
		stores, last := Seal(header, sections), len(sections)-1
		SendSmallWhole(sections, stores)
		var left []wire.IndexedShard
		for _, node := range rapid.SliceOfNDistinct(rapid.Uint8Range(0, 3*faults), int(faults), int(faults), rapid.ID).Draw(t, "left") {
			var sound bool
			left, sound = AppendOwn(left, &stores[node], last, node)
			require.True(t, sound)
		}
		rebuilt, repaired := RebuildShard(header.Coding, header.Sections[last], left, 3*faults)
		require.Equal(t, sections[last].Data, rebuilt.Data)
		sent, _ := AppendOwn(nil, &stores[3*faults], last, 3*faults)
		require.Equal(t, sent, repaired)
	})
}

func TestANodeOfASmallGroupTakesNoBatchWithoutASoundSecondShard(t *testing.T) {
	store := Seal(&wire.BatchHeader{Coding: wire.Coding{Needed: 2, Shards: 4}}, []Section{{Chain: 1, Data: randomBytes(1, 5000)}})[0]
	own := slices.Clip(store.Shards[:1])
	for _, store.Shards = range [][]wire.Shard{own, append(own, own[0]), append(own, wire.Shard{})} {
		_, sound := AppendOwn(nil, &store, 0, 0)
		require.False(t, sound)
	}
}
