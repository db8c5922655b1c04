package frame_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestEachEndingFindsItsOutcomesInGroupsThatHold(t *testing.T) {
	var b frame.Builder
	rapid.Check(t, func(t *rapid.T) {
		defer b.Reset()
		pages, signed := make([]wire.Outcomes, 3), make([]wire.SignedAttestation, 3)
		for chain := range pages {
			for i := range rapid.IntRange(1, 20).Draw(t, "count") {
				pages[chain] = append(pages[chain], wire.Outcome{ID: wire.ID{byte(chain), byte(i)}})
			}
			signed[chain].Statement = wire.Attestation{Outcomes: pages[chain].Tree().Root(), Count: uint32(len(pages[chain]))}
		}
		want := make([][]wire.ID, rapid.IntRange(1, 30).Draw(t, "endings"))
		for tag := range want {
			b.Conclude(uint64(tag), frame.Timing{})
			for range rapid.IntRange(0, 3).Draw(t, "legs") {
				chain := rapid.IntRange(0, 2).Draw(t, "chain")
				i := rapid.IntRange(0, len(pages[chain])-1).Draw(t, "index")
				b.Prove(&signed[chain],
					&wire.ProvenOutcome{Outcome: pages[chain][i], Index: uint32(i), Proof: pages[chain].Tree().Proof(i)})
				want[tag] = append(want[tag], pages[chain][i].ID)
			}
		}
		var reply frame.Reply
		require.NoError(t, codec.Decode(codec.Encode(b.Finish()), &reply))
		require.Len(t, reply.Timings, 1)
		require.LessOrEqual(t, len(reply.Groups), len(pages))
		for _, g := range reply.Groups {
			var leaves []merkle.Node
			for _, o := range g.Outcomes {
				leaves = append(leaves, merkle.Node{Index: o.Index, Hash: o.Outcome.Digest()})
			}
			require.True(t, merkle.VerifyMany(g.Attestation.Statement.Outcomes, leaves, g.Attestation.Statement.Count, g.Proof))
		}
		got := make([][]wire.ID, len(reply.Endings))
		for _, e := range reply.Endings {
			for _, ref := range e.Outcomes {
				got[e.Tag] = append(got[e.Tag], reply.Groups[ref.Group].Outcomes[ref.Position].Outcome.ID)
			}
		}
		require.Equal(t, want, got)
	})
}

func TestAReplyNamesOnlyWhatItHas(t *testing.T) {
	for _, reply := range []*frame.Reply{
		{Endings: []frame.Ending{{}}},
		{Timings: []frame.Timing{{}}, Endings: []frame.Ending{{Outcomes: []frame.OutcomeRef{{}}}}},
	} {
		require.ErrorContains(t, codec.Decode(codec.Encode(reply), new(frame.Reply)), "not there")
	}
}

func FuzzFramesHaveOneEncoding(f *testing.F) {
	f.Add(codec.Encode(&frame.Request{Submits: make([]frame.Submit, 1), Reads: []frame.Read{{Questions: make([]frame.Question, 1)}}}))
	f.Add(codec.Encode(&frame.Reply{Timings: []frame.Timing{{}}, Endings: []frame.Ending{{}}, End: new(frame.Refusal)}))
	f.Add(codec.Encode(&frame.Request{Watches: []frame.Watch{{Filter: wire.Filter{Events: []string{"paid"}}}}, WantsRegistry: true}))
	f.Add(codec.Encode(&frame.Reply{Spans: make([]frame.Span, 1), Registry: []byte{1}}))
	f.Add(codec.Encode(&wire.Matches{Outcomes: make([]wire.Match, 1)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []codec.Value{new(frame.Request), new(frame.Reply), new(wire.Matches)} {
			if codec.Decode(data, v) == nil {
				require.Equal(t, data, codec.Encode(v))
			}
		}
	})
}
