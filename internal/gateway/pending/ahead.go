package pending

import (
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// Executors that run ahead sign a slot's outcomes twice: when its block is proposed, and when it is final. The first
// attestation usually has its quorum before the block is final, and then the second is not worth checking.

// keptBlocks is how far back the final blocks are known. Outcomes that were signed ahead and come later are ignored.
const keptBlocks = 128

// finalBlocks are those of the latest slots that the gateway was sent, which include all that gave any chain a slice.
type finalBlocks [keptBlocks]finalBlock

type finalBlock struct {
	proof *wire.FinalHeader
	hash  sig.Hash
}

func (f *finalBlocks) add(proof *wire.FinalHeader) {
	f[proof.Header.Slot%keptBlocks] = finalBlock{proof, proof.Header.Hash()}
}

// of returns the zero value if the slot's block is not known.
func (f *finalBlocks) of(slot wire.Slot) finalBlock {
	if b := f[slot%keptBlocks]; b.proof != nil && b.proof.Header.Slot == slot {
		return b
	}
	return finalBlock{}
}

// confirm completes the proof of an attestation that a quorum has signed, and reports whether it is complete.
func (o *outcomes) confirm(signed *wire.SignedAttestation) bool {
	a := &signed.Statement
	if !a.Ahead() {
		return a.Slot <= o.view.Header.Slot
	}
	if final := o.blocks.of(a.Slot); signed.Final == nil && final.hash == a.Block {
		signed.Final = final.proof
	}
	return signed.Final != nil && !signed.Retired(o.cfg.Network)
}

// provenAhead returns the attestation that has proven the same outcomes as one of a final slot, or nil.
func (o *outcomes) provenAhead(final wire.Attestation) *attested {
	ahead := final
	ahead.Root, ahead.Block = sig.Hash{}, o.blocks.of(final.Slot).hash
	if a := o.byStatement[ahead]; ahead.Ahead() && !final.Ahead() && a != nil && a.signed != nil &&
		!a.signed.Retired(o.cfg.Network) {
		return a
	}
	return nil
}

// repeatsAhead reports whether an executor's results only follow up on what has been delivered. It does so once for each
// executor, whose further results answer a copy or a question.
func (o *outcomes) repeatsAhead(executor uint8, r *wire.Results) bool {
	a := o.provenAhead(r.Attestation)
	return a != nil && slices.Equal(r.Indexes, a.delivered) && a.followedUp.Add(executor)
}
