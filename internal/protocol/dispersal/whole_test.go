package dispersal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/protocol/wire"
)

func sealSizes(sizes ...int) []wire.Store {
	var sections []Section
	for i, size := range sizes {
		sections = append(sections, Section{Chain: wire.ChainID(i + 1), Data: randomBytes(byte(i), size)})
	}
	stores := Seal(&wire.BatchHeader{Coding: coding}, sections)
	SendSmallWhole(sections, stores)
	return stores
}

func TestOnlyAsManySectionsGoWholeAsTheOverheadCallsFor(t *testing.T) {
	for _, c := range []struct{ sizes, whole []int }{
		{[]int{300, 1, 900}, []int{300, 1, 900}},
		{[]int{2000, 300, 6000}, []int{300}},
		{[]int{300, 900, 30_000}, nil},
	} {
		var whole []int
		for _, shard := range sealSizes(c.sizes...)[5].Shards {
			if len(shard.Proof) == 0 {
				whole = append(whole, len(shard.Data))
			}
		}
		require.Equal(t, c.whole, whole)
	}
}

func TestBareShardsRebuildTheirSectionAndNameTheLiars(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(1, 3000).Draw(t, "length")
		stores := sealSizes(length)
		var all []wire.IndexedShard
		for i := range stores {
			own, err := CheckStore(network, uint8(i), &stores[i])
			require.NoError(t, err)
			require.Empty(t, own[0].Proof)
			all = append(all, own[0])
		}
		given, ref := rapid.Permutation(all).Draw(t, "order")[:7], stores[0].Header.Sections[0]
		for i := range 3 {
			given[i].Data[0] ^= byte(1 + i)
		}
		rebuilt := Rebuild(coding, ref, given)
		require.Equal(t, randomBytes(0, length), rebuilt.Data)
		// Where the last data shard is all padding, the lies may change nothing else.
		if length > int(coding.Needed-1)*ShardBytes(coding, ref.Length) {
			require.Equal(t, []int{0, 1, 2}, rebuilt.Forged)
			require.Equal(t, Rebuilt{Bare: []int{0, 1, 2, 3, 4, 5}}, Rebuild(coding, ref, given[:6]))
		}
	})
}

func TestAnInvalidSectionIsNeitherTakenWholeNorSettledByBareShards(t *testing.T) {
	data := randomBytes(2, 1000)
	shards := new(coder).encode(coding, slices.Clone(data), new([]byte)).shards
	shards[11][3] ^= 1
	ref, all := commit(len(data), shards)
	storeOf := func(shard wire.Shard) *wire.Store {
		return &wire.Store{Header: wire.BatchHeader{Coding: coding, Sections: []wire.SectionRef{ref}}, Shards: []wire.Shard{shard}}
	}
	_, sound := AppendOwn(nil, storeOf(wire.Shard{Data: data}), 0, 0)
	require.False(t, sound)
	for i := range 8 {
		all[i].Proof = nil
		_, sound = AppendOwn(nil, storeOf(all[i].Shard), 0, uint8(i))
		require.False(t, sound)
	}
	require.False(t, Rebuild(coding, ref, all[:11]).Settled)
	require.Equal(t, Rebuilt{Settled: true, Sound: all[8:]}, Rebuild(coding, ref, all))
}
