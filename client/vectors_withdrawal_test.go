package client_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/dispersal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// TestVectorsOfWithdrawals pins the race between chain 2's withdrawal and chain 3's yes, which lands in slot 300. Chain 3 lies: it
// signs both a commit and an absence. The slices are cut as the ledger cuts them.
func TestVectorsOfWithdrawals(t *testing.T) {
	v := vectors{t, sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 7, Gateways: 1, Chains: 3, Executors: 3},
		func(g *wire.Genesis) { g.Version = 5 })} // which the clients of release 0.5.0 can read
	built, err := client.Build(v.n, client.Draft{
		Legs:      []client.Leg{{Chain: "chain-3", Method: "ping"}, {Chain: "chain-2", Method: "ping"}},
		NotBefore: slotTime(100), Expiry: slotTime(360), Salt: [8]byte{1}, Decider: client.NoDecider,
	}, alice)
	require.NoError(t, err)
	s, place, coding := bodyOf(t, built), wire.Place{Slot: 150, Batch: 1}, v.n.CodingFor(0)
	h, section := &s.Header, s.AppendEntry(nil, 1)
	batches := []wire.OrderedBatch{{Index: place.Batch, Header: wire.BatchHeader{Coding: coding, Sections: []wire.SectionRef{
		{Chain: 2, Length: uint32(len(section)), Root: dispersal.SectionRoot(coding, section)},
	}}}}
	says := func(chain wire.ChainID, reason wire.Reason) wire.Report {
		return wire.Report{Chain: chain, Slot: 150, Verdicts: []wire.Verdict{{ID: h.ID(), Place: place, Chains: h.Chains(), Reason: reason}}}
	}
	withdraws := wire.Report{Chain: 2, Slot: 298, Prev: 150, Withdrawals: []wire.Withdrawal{{Place: place, Header: codec.Encode(h)}}}

	race := func(name string, commits bool, withdrawal wire.Report, at wire.Slot) object {
		blocks := map[wire.Slot][]wire.Report{151: {says(2, wire.Reason{})}, 300: {says(3, wire.Reason{})}}
		blocks[at] = append([]wire.Report{withdrawal}, blocks[at]...)
		shown := []wire.ProvenSlice{v.slice(2, wire.BlockHeader{Slot: 150}, wire.Slice{Batches: batches})}
		for slot := wire.Slot(151); slot <= 400; slot++ {
			body, slice := wire.Body{Reports: blocks[slot]}, wire.Slice{Prev: shown[0].Header.Slot}
			if len(body.Reports) > 0 {
				casting := wire.Casting{Params: v.n.Params, Slot: slot, Chains: 3, LastReport: neverReported}
				_, cut, _ := body.Cut(3, func(wire.ChainID) wire.Slot { return slice.Prev }, casting.For(body.Reports)...)
				require.NoError(t, codec.Decode(cut[1], &slice)) // after the overview's
			} else if slot < 400 {
				continue
			}
			shown = append([]wire.ProvenSlice{v.slice(2, wire.BlockHeader{Slot: slot}, slice)}, shown...)
		}
		return object{"name": name, "commits": commits, "withdrawn_in": at, "page": hexOf(&wire.FoundSlices{Slices: shown})}
	}
	requirePinned(t, withdrawalsPath, object{
		"genesis": v.n.Genesis, "submission": hexOf(s), "section": hex.EncodeToString(section),
		"overview":     hexOf(new(v.slice(wire.Overview, wire.BlockHeader{Slot: 150}, wire.Slice{Batches: batches}))),
		"final_header": hexOf(finalHeader(v.n, 400, vectorTime)), "final_time_ms": vectorTime.UnixMilli(),
		"commit":  v.proof(3, wire.Outcome{ID: h.ID(), Place: place}),
		"absence": v.signed(new(wire.AbsenceOf(v.n, 3, h.ID(), h.Expiry))),
		"races": []object{
			race("yes, withdrawal, last yes", false, withdraws, 299),
			race("the withdrawal and the last yes in one block", true, withdraws, 300),
			race("yes, last yes, withdrawal", true, withdraws, 301),
			race("a second verdict withdraws nothing", true, says(2, wire.Withdrawn), 299),
		},
	})
}

func neverReported(wire.ChainID) (of, in wire.Slot) { return 0, 0 }
