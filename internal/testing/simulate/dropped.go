package simulate

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// Honest executors sign the outcomes of blocks that are then dropped. The swindler passes those off as final.

// overheard is an attestation that was signed ahead.
type overheard struct {
	signatures []wire.TreeSignature
	header     *wire.BlockHeader // of its block, if a leader proposed that
}

// overhear takes what an honest executor has signed ahead.
func (w *swindler) overhear(m *wire.Results) {
	if w.ahead == nil {
		w.ahead = map[wire.Attestation]*overheard{}
	}
	o := w.ahead[m.Attestation]
	if o == nil {
		o = new(overheard)
		w.ahead[m.Attestation] = o
	}
	if proposal := w.log.proposed[m.Attestation.Block]; proposal != nil {
		o.header = &proposal.Block.Header
	}
	if !slices.ContainsFunc(o.signatures, func(s wire.TreeSignature) bool { return s.Executor == m.Signature.Executor }) {
		o.signatures = append(o.signatures, m.Signature)
	}
}

// passOffDropped shows a client the attestations that a final slot refutes: with that slot's header, and with their own
// under that slot's votes. It draws nothing, so their order does not matter.
func (w *swindler) passOffDropped(p *wire.ProvenSlice) {
	maps.DeleteFunc(w.ahead, func(a wire.Attestation, o *overheard) bool {
		quorum := w.registry.Executors(a.Chain).Quorum
		if a.Slot != p.Header.Slot || a.Block == p.Header.Hash() || len(o.signatures) < quorum {
			return a.Slot <= p.Header.Slot
		}
		slices.SortFunc(o.signatures, func(a, b wire.TreeSignature) int { return cmp.Compare(a.Executor, b.Executor) })
		final := &wire.FinalHeader{Header: p.Header, Finality: p.Finality}
		judge, err := proof.NewVerifier(w.registry).Judge(codec.Encode(final), w.Now())
		if err != nil {
			return true
		}
		for _, header := range []*wire.BlockHeader{&p.Header, cmp.Or(o.header, &p.Header)} {
			final.Header = *header
			signed := &wire.SignedAttestation{Statement: a, Signatures: o.signatures[:quorum], Final: final}
			w.holds(trueAnswers, judge.Check(signed)[0] != nil, "a client believes outcomes of a dropped slot %d", a.Slot)
		}
		w.saw("lie/swindler shows a dropped block's outcomes")
		return true
	})
}
