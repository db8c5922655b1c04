package wire

import (
	"sort"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Basis names all that the log has shown a chain up to a slot. A report is signed together with its basis, and a block
// admits it only if its own ancestors give the same. So an executor may report on blocks that are not final yet.
//
// The zero Basis stands for the final log, which every block that can still become final extends. It may be signed
// only for a slot that the signer knows to be final.
type Basis struct {
	// Block is the last one with a slice for the chain. Its hash covers every earlier slice, time and flag, so the
	// signer must have run that block's own ancestors.
	Block sig.Hash
	// Changes counts the amendments, which also come in slots that are empty for the chain.
	Changes uint32
}

// Final reports whether this is the zero Basis.
func (b Basis) Final() bool { return b == Basis{} }

// BasisAt returns a chain's basis in a slot, given its last block with a slice up to that slot. n must have learnt the
// amendments up to the slot.
func (n *Network) BasisAt(slot Slot, block sig.Hash) Basis {
	all := n.Amendments()
	return Basis{Block: block, Changes: uint32(sort.Search(len(all), func(i int) bool { return all[i].Slot > slot }))}
}

// DigestOn is what the chain's executors sign for a report on a basis.
func (r *Report) DigestOn(n *Network, basis Basis) sig.Hash {
	if basis.Final() {
		return r.Digest(n)
	}
	return sig.Digest("harborline/report-on-basis/1", n.presentEra(), r, &basis)
}

// Digest is what the share's executor signed.
func (s *ReportShare) Digest(n *Network) sig.Hash { return s.Report.DigestOn(n, s.Basis) }

// Code implements codec.Value.
func (b *Basis) Code(c *codec.Coder) {
	b.Block.Code(c)
	codec.Uint(c, &b.Changes)
}
