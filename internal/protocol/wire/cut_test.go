package wire_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// plainSlice follows the words of wire.Slice.
func plainSlice(b *wire.Body, topic wire.ChainID) (s wire.Slice) {
	for i, batch := range b.Batches {
		ordered := wire.OrderedBatch{Index: uint16(i), Root: batch.Header.Root(), Header: batch.Header, Signers: batch.Signers}
		if topic != wire.Overview {
			ordered.Signers = nil
			ordered.Header.Sections = slices.DeleteFunc(slices.Clone(batch.Header.Sections), func(s wire.SectionRef) bool { return s.Chain != topic })
		}
		if len(ordered.Header.Sections) > 0 {
			s.Batches = append(s.Batches, ordered)
		}
	}
	for _, r := range b.Reports {
		r.Verdicts = slices.DeleteFunc(slices.Clone(r.Verdicts), func(v wire.Verdict) bool {
			return topic == wire.Overview || !slices.Contains(v.Chains, topic)
		})
		if topic == wire.Overview || topic == r.Chain || len(r.Verdicts) > 0 {
			s.Reports = append(s.Reports, r)
		}
	}
	return s
}

func TestACutGivesEachTopicItsSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		chains, body := 1+random.IntN(12), new(wire.Body)
		for i := range random.IntN(4) {
			batch := wire.CertifiedBatch{Header: wire.BatchHeader{Sequence: uint64(i)}, Signers: []uint8{1, 2}}
			for chain := 1 + random.IntN(chains); chain <= chains; chain += 1 + random.IntN(5) {
				batch.Header.Sections = append(batch.Header.Sections, wire.SectionRef{Chain: wire.ChainID(chain), Length: random.Uint32()})
			}
			body.Batches = append(body.Batches, batch)
		}
		for i := range random.IntN(5) {
			r := wire.Report{Chain: wire.ChainID(1 + random.IntN(chains)), Slot: wire.Slot(i), Prev: 300, Fingerprint: [8]byte{7}}
			for j := range []int{0, 1, 3, 400}[random.IntN(4)] {
				v := wire.Verdict{ID: wire.ID{byte(j)}, Reason: wire.Reason{Cause: wire.Cause(j % 2)}, Values: make([]uint64, j%3)}
				for range random.IntN(4) { // with repeats, the overview, and chains that do not exist
					v.Chains = append(v.Chains, wire.ChainID(random.IntN(chains+3)))
				}
				r.Verdicts = append(r.Verdicts, v)
			}
			body.Reports = append(body.Reports, r)
		}
		touched, cut, _ := body.Cut(chains, func(id wire.ChainID) wire.Slot { return wire.Slot(id) << 20 })
		for topic := range wire.ChainID(chains + 1) {
			if want := plainSlice(body, topic); !want.Empty() {
				want.Prev = wire.Slot(topic) << 20
				require.Equal(t, topic, touched[0])
				require.Equal(t, codec.Encode(&want), []byte(cut[0]))
				require.Equal(t, want.Digest(), cut[0].Digest())
				touched, cut = touched[1:], cut[1:]
			}
		}
		require.Empty(t, touched)
	}
}
