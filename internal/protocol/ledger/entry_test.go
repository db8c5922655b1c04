package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func networkOf(chains int) *wire.Network {
	return sim.NewNetwork(sim.Shape{Sequencers: 1, Storage: 1, Gateways: 1, Chains: chains, Executors: 1})
}

// sealSections makes a block whose one batch has a section for up to so many chains.
func sealSections(t require.TestingT, parent *ledger.State, random *rand.Rand, sections int) (*ledger.Entry, *ledger.State) {
	n := parent.Registry()
	var chains []wire.ChainID
	for range sections {
		chains = append(chains, wire.ChainID(1+random.IntN(n.ChainCount())))
	}
	slices.Sort(chains)
	d := ledger.NewDraft(parent, parent.View+1, parent.Time.Add(n.Params.SlotInterval()))
	h := wire.BatchHeader{Sequence: d.NextSequence(wire.Lane{}), LastSlot: d.Slot(), Coding: n.CodingFor(0)}
	for _, chain := range slices.Compact(chains) {
		h.Sections = append(h.Sections, wire.SectionRef{Chain: chain, Length: 300})
	}
	require.NoError(t, d.AddBatch(wire.CertifiedBatch{Header: h}))
	return d.Seal(nil, wire.InTurn)
}

// A block shares what it leaves unchanged with its parent, and with its rivals.
func TestBlocksThatShareMemoryAreAsIfEachWasMadeAlone(t *testing.T) {
	for _, chains := range []int{1, 2, 15, 16, 37} {
		n, random := networkOf(chains), rand.New(rand.NewPCG(1, uint64(chains)))
		state := ledger.Genesis(n)
		for range 2 * (n.Params.Deadline + n.Params.ReportAge + 1) {
			before := codec.Encode(state)
			entry, next := sealSections(t, state, random, 1+random.IntN(4))
			sealSections(t, state, random, 3)
			require.Equal(t, before, codec.Encode(state))

			decoded := new(ledger.State)
			require.NoError(t, codec.Decode(before, decoded))
			_, alone, err := ledger.Apply(n, decoded, &entry.Block)
			require.NoError(t, err)
			require.Equal(t, codec.Encode(alone), codec.Encode(next))

			leaves := make([]sig.Hash, chains+1)
			for id := range leaves {
				slice := entry.Prove(wire.ChainID(id)).Slice
				require.Equal(t, state.LastSlice(wire.ChainID(id)), slice.Prev)
				require.Equal(t, !slice.Empty(), entry.Touches(wire.ChainID(id)))
				leaves[id] = slice.Digest()
			}
			brief, _ := entry.Brief()
			tree, id := merkle.New(append(leaves, brief.Digest())), random.IntN(len(leaves))
			require.Equal(t, tree.Root(), entry.Block.Header.Slices)
			require.Equal(t, tree.Proof(id), entry.Prove(wire.ChainID(id)).Proof)
			state = next
		}
	}
}

func BenchmarkSeal(b *testing.B) {
	for _, size := range [][2]int{{40, 60}, {40, 2}, {1000, 2}, {1000, 60}, {1000, 1500}} {
		b.Run(fmt.Sprintf("chains=%d/sections=%d", size[0], size[1]), func(b *testing.B) {
			state, random := ledger.Genesis(networkOf(size[0])), rand.New(rand.NewPCG(1, 1))
			b.ReportAllocs()
			for b.Loop() {
				_, state = sealSections(b, state, random, size[1])
				if state.Slot%64 == 0 { // before the chains, which never report, count as lagging
					b.StopTimer()
					_, state = sealSections(b, ledger.Genesis(state.Registry()), random, 1)
					b.StartTimer()
				}
			}
		})
	}
}
