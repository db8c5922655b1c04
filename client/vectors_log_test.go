package client_test

import (
	"encoding/hex"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/dispersal"
	judging "harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// slotTime has the submissions expire in slot 360.
func slotTime(slot wire.Slot) time.Time {
	return time.UnixMilli(1_800_000_000_123 + 10*(int64(slot)-360))
}

// vectorLog is what the log has shown chain 2.
type vectorLog struct {
	n       *wire.Network
	pages   []*wire.FoundSlices
	section []byte
}

func (l *vectorLog) Sections(_ wire.ChainID, batches []judging.Batch) ([][]byte, error) {
	return slices.Repeat([][]byte{l.section}, len(batches)), nil
}

func (l *vectorLog) Page(chain wire.ChainID, slot wire.Slot) (page *judging.Page, err error) {
	for _, found := range l.pages {
		if page, err = judging.VerifyPage(l.n, chain, slot, found); err == nil {
			break
		}
	}
	return page, err
}

func (v vectors) slice(topic wire.ChainID, h wire.BlockHeader, s wire.Slice) wire.ProvenSlice {
	leaves := make([]sig.Hash, 4)
	leaves[topic] = s.Digest()
	tree := merkle.New(leaves)
	h.View, h.Time, h.Topics, h.Slices = wire.View(h.Slot), wire.TimeOf(slotTime(h.Slot)), 4, tree.Root()
	return wire.ProvenSlice{Header: h, Finality: v.finality(&h), Topic: topic, Slice: s, Proof: tree.Proof(int(topic))}
}

// logProofs has bundles on chains 3 and 2 that are valid from slot 100, and the cases of a proof for chain 2. Each
// bundle but "unsent" is in its section at slot 150, batch 1, which "overview" proves.
func (v vectors) logProofs() object {
	copied, log := wire.Place{Slot: 150, Batch: 1}, &vectorLog{n: v.n}
	bundles := map[string]*wire.Submission{}
	values := map[string][]uint64{"in_bounds": {300}, "out_of_bounds": {301}} // in chain 3's yes
	for i, name := range []string{"silent", "refused", "committed", "late", "unsent", "in_bounds", "out_of_bounds"} {
		var amounts []client.Amount
		if values[name] != nil {
			amounts = []client.Amount{{Name: "price", Setter: "chain-3", Min: 5, Max: 300}}
		}
		s, err := client.Build(v.n, client.Draft{
			Legs:      []client.Leg{{Chain: "chain-3", Method: "ping"}, {Chain: "chain-2", Method: "ping"}},
			NotBefore: slotTime(100), Expiry: slotTime(360), Salt: [8]byte{byte(i + 1)}, Amounts: amounts,
		}, alice)
		require.NoError(v.t, err)
		if bundles[name] = bodyOf(v.t, s); name != "unsent" {
			log.section = bundles[name].AppendEntry(log.section, 1)
		}
	}
	says := func(chain wire.ChainID, reason wire.Reason, names ...string) wire.Report {
		r := wire.Report{Chain: chain}
		for _, name := range names {
			h := &bundles[name].Header
			r.Verdicts = append(r.Verdicts, wire.Verdict{ID: h.ID(), Place: copied, Chains: h.Chains(), Reason: reason})
			if chain == 3 {
				r.Verdicts[len(r.Verdicts)-1].Values = values[name]
			}
		}
		return r
	}
	coding, yes := v.n.CodingFor(0), wire.Reason{}
	batches := []wire.OrderedBatch{{Index: copied.Batch, Header: wire.BatchHeader{Coding: coding, Sections: []wire.SectionRef{
		{Chain: 2, Length: uint32(len(log.section)), Root: dispersal.SectionRoot(coding, log.section)},
	}}}}
	before := v.slice(2, wire.BlockHeader{Slot: 90}, wire.Slice{Prev: 80, Batches: batches})
	ordered := v.slice(2, wire.BlockHeader{Slot: 150}, wire.Slice{Prev: 90, Batches: batches})
	voted := v.slice(2, wire.BlockHeader{Slot: 151, Parent: ordered.Header.Hash()}, wire.Slice{Prev: 150, Reports: []wire.Report{
		says(3, yes, "committed", "late", "in_bounds", "out_of_bounds"), says(2, yes, "in_bounds", "out_of_bounds"),
		says(3, wire.Reason{Cause: wire.Failed, Name: "sold_out"}, "refused"),
	}})
	ordered.Finality = wire.Finality{} // it is final as the parent of a final block
	decided := v.slice(2, wire.BlockHeader{Slot: 350}, wire.Slice{Prev: 151, Reports: []wire.Report{says(2, yes, "committed")}})
	late := v.slice(2, wire.BlockHeader{Slot: 351}, wire.Slice{Prev: 350, Reports: []wire.Report{says(2, yes, "late")}})
	end := v.slice(2, wire.BlockHeader{Slot: 400}, wire.Slice{Prev: 351})
	log.pages = []*wire.FoundSlices{
		{Slices: []wire.ProvenSlice{end, late, decided}}, {Slices: []wire.ProvenSlice{voted, ordered, before}},
	}

	var cases []object
	for _, c := range []struct {
		bundle, want string
		copy         wire.Place
		until        wire.Slot
	}{
		{"silent", "timeout", copied, 350}, {"refused", "failed", copied, 350}, {"late", "timeout", copied, 350},
		{"unsent", "expired", wire.Place{}, 400}, {"committed", "invalid", copied, 350},
		{"committed", "invalid", wire.Place{}, 400}, {"unsent", "invalid", copied, 350}, {"silent", "invalid", copied, 349},
		{"in_bounds", "invalid", copied, 350}, {"out_of_bounds", "failed", copied, 350},
	} {
		s, p := bundles[c.bundle], wire.LogProof{Chain: 2, Copy: c.copy, Until: c.until}
		absence := v.signed(new(wire.AbsenceOf(v.n, 3, s.Header.ID(), s.Header.Expiry)))
		one := object{
			"submission": hexOf(s), "absence_of_chain_3": absence, "want": c.want,
			"copy_slot": c.copy.Slot, "copy_batch": c.copy.Batch, "until_slot": c.until,
		}
		got := "expired"
		if abort, err := v.settle(s, absence, p, log); err != nil {
			got = "invalid"
		} else if abort != nil {
			got, one["culprit"], one["slot"], one["code"] = abort.Reason.Cause.String(), abort.Culprit, abort.Slot, abort.Reason.Name
		}
		require.Equal(v.t, c.want, got, "%+v", c)
		cases = append(cases, one)
	}
	return object{
		"pages": []string{hexOf(log.pages[0]), hexOf(log.pages[1])}, "section": hex.EncodeToString(log.section),
		"overview":      hexOf(new(v.slice(wire.Overview, wire.BlockHeader{Slot: 150}, wire.Slice{Batches: batches}))),
		"not_before_ms": slotTime(100).UnixMilli(), "cases": cases,
	}
}

func (v vectors) settle(s *wire.Submission, absence string, p wire.LogProof, log judging.Log) (*judging.Abort, error) {
	judge, err := judging.NewVerifier(v.n).Judge(codec.Encode(finalHeader(v.n, 400, vectorTime)), vectorTime)
	require.NoError(v.t, err)
	encoded, err := hex.DecodeString(absence)
	require.NoError(v.t, err)
	ending, err := judge.Ending(judging.SubjectOf(v.n, s.Header.ID(), &s.Header),
		judging.Claim{Absences: [][]byte{encoded}, LogProofs: []wire.LogProof{p}})
	if err != nil {
		return nil, err
	}
	return ending.Settle(log)
}
