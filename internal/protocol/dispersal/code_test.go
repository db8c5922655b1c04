package dispersal

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

var (
	network = sim.NewNetwork(sim.FullShape)
	coding  = network.CodingFor(0)
)

func randomBytes(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// commit does what a gateway does after coding, to any shards.
func commit(length int, shards [][]byte) (wire.SectionRef, []wire.IndexedShard) {
	var leaves []sig.Hash
	for _, shard := range shards {
		leaves = append(leaves, leaf(uint32(length), shard))
	}
	word := codeword{shards, merkle.New(leaves)}
	var all []wire.IndexedShard
	for i := range shards {
		all = append(all, wire.IndexedShard{Index: uint8(i), Shard: word.shard(i)})
	}
	return wire.SectionRef{Chain: 1, Length: uint32(length), Root: word.tree.Root()}, all
}

func TestAnyEnoughShardsRebuildTheSectionAndEveryShard(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.IntRange(1, 20).Draw(t, "nodes")
		coding := wire.Coding{Needed: uint8((n-1)/3 + 1), Shards: uint8(n)}
		data := randomBytes(1, rapid.IntRange(1, 5000).Draw(t, "length"))
		header := wire.BatchHeader{Coding: coding}
		var all []wire.IndexedShard
		for i, store := range Seal(&header, []Section{{Chain: 1, Data: data}}) {
			all = append(all, wire.IndexedShard{Index: uint8(i), Shard: store.Shards[0]})
		}
		ref, own := header.Sections[0], rapid.IntRange(0, n-1).Draw(t, "own")
		require.Equal(t, ref.Root, SectionRoot(coding, data))

		chosen := rapid.Permutation(all).Draw(t, "order")[:coding.Needed]
		rebuilt, hold := RebuildShard(coding, ref, chosen, uint8(own))
		require.Equal(t, Rebuilt{Settled: true, Data: data}, rebuilt)
		require.Equal(t, slices.Concat(all, all)[own:own+Kept(coding)], hold)
		require.False(t, Rebuild(coding, ref, append(chosen[1:], chosen[1:]...)).Settled)
	})
}

func TestEveryChoiceOfShardsCallsAMiscodedSectionInvalid(t *testing.T) {
	data := randomBytes(2, 1000)
	spoiled := func(index int) [][]byte {
		shards := new(coder).encode(coding, bytes.Clone(data), new([]byte)).shards
		shards[index][3] ^= 1
		return shards
	}
	for name, c := range map[string]struct {
		length int
		shards [][]byte
	}{
		"a data shard":         {1000, spoiled(1)},
		"a parity shard":       {1000, spoiled(11)},
		"bytes in the padding": {998, new(coder).encode(coding, data, new([]byte)).shards},
	} {
		ref, all := commit(c.length, c.shards)
		require.NotEqual(t, ref.Root, SectionRoot(coding, data[:c.length]), name)
		require.NotEqual(t, ref.Root, SectionRoot(coding, data), name)
		for mask := range uint(1) << coding.Shards {
			if bits.OnesCount(mask) != int(coding.Needed) {
				continue
			}
			var chosen []wire.IndexedShard
			for rest := mask; rest != 0; rest &= rest - 1 {
				chosen = append(chosen, all[bits.TrailingZeros(rest)])
			}
			rebuilt, hold := RebuildShard(coding, ref, chosen, 5)
			require.Equal(t, Rebuilt{Settled: true, Sound: chosen}, rebuilt, name)
			require.Equal(t, chosen, hold, name)
		}
	}
}

func TestForgedShardsAreNamedAndDecideNothing(t *testing.T) {
	data := randomBytes(3, 777)
	ref, all := commit(len(data), new(coder).encode(coding, data, new([]byte)).shards)
	garbled := wire.IndexedShard{Index: 0, Shard: wire.Shard{Data: randomBytes(4, 195), Proof: all[0].Proof}}
	given := []wire.IndexedShard{garbled, all[4], {Index: 200, Shard: all[5].Shard}, all[7], all[9], {Index: 2}}
	rebuilt := Rebuild(coding, ref, given)
	require.False(t, rebuilt.Settled)
	require.Equal(t, []int{0, 2, 5}, rebuilt.Forged)
	require.Equal(t, data, Rebuild(coding, ref, append(given, all[0])).Data)
}

func TestCheckStore(t *testing.T) {
	seal := func() *wire.Store {
		header := wire.BatchHeader{Coding: coding}
		return &Seal(&header, []Section{{Chain: 1, Data: randomBytes(1, 99)}, {Chain: 3, Data: randomBytes(2, 5)}})[6]
	}
	check := func(index uint8, store *wire.Store) error {
		_, err := CheckStore(network, index, store)
		return err
	}
	require.NoError(t, check(6, seal()))
	require.Error(t, check(7, seal()))
	for name, spoil := range map[string]func(*wire.Store){
		"data":    func(s *wire.Store) { s.Shards[1].Data[0]++ },
		"proof":   func(s *wire.Store) { s.Shards[0].Proof = s.Shards[0].Proof[1:] },
		"missing": func(s *wire.Store) { s.Shards = s.Shards[:1] },
		"length":  func(s *wire.Store) { s.Header.Sections[0].Length++ },
		"coding":  func(s *wire.Store) { s.Header.Coding.Needed = 0 },
	} {
		store := seal()
		spoil(store)
		require.Error(t, check(6, store), name)
	}
}

func TestTheRootIsPinned(t *testing.T) {
	require.Equal(t, "da0c22458dae37292552259432eace8c002390b3547e8c285e3924d743d0e620",
		SectionRoot(coding, []byte("a section of 21 bytes")).String())
}

func BenchmarkRebuild(b *testing.B) {
	data := randomBytes(1, 7000)
	ref, all := commit(len(data), new(coder).encode(coding, data, new([]byte)).shards)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		Rebuild(coding, ref, all[6:10])
	}
}

func BenchmarkSectionRoot(b *testing.B) {
	for _, length := range []int{230, 2150, 14_300, 200_100} {
		b.Run(fmt.Sprint(length), func(b *testing.B) {
			data := randomBytes(1, length)
			b.SetBytes(int64(length))
			for b.Loop() {
				SectionRoot(coding, data)
			}
		})
	}
}

func BenchmarkSeal(b *testing.B) {
	sections := make([]Section, 15)
	for i := range sections {
		sections[i] = Section{Chain: wire.ChainID(i + 1), Data: randomBytes(1, 2150)}
		sections[i].Spare = make([]byte, SpareBytes(coding, 2150))
	}
	for b.Loop() {
		Seal(&wire.BatchHeader{Coding: coding}, sections)
	}
}

// The coder works on longer shards than it commits to, and reuses its memory. Neither may show.
func TestEveryLengthIsCodedAsTheLibraryAloneWould(t *testing.T) {
	for length := 1100; length > 0; length-- {
		data := randomBytes(1, length)
		shards, err := encoder(coding).Split(slices.Clone(data)[:length:length])
		require.NoError(t, err)
		require.NoError(t, encoder(coding).Encode(shards))
		ref, all := commit(length, shards)
		require.Equal(t, ref.Root, SectionRoot(coding, data))

		spare := bytes.Repeat([]byte{0xff}, SpareBytes(coding, length))
		stores := Seal(&wire.BatchHeader{Coding: coding}, []Section{{Chain: 1, Data: data, Spare: spare}})
		for i, store := range stores {
			require.Equal(t, all[i].Shard, store.Shards[0])
		}
		require.True(t, bytes.Contains(spare, shards[len(shards)-1]), "the spare memory is enough")
	}
}
