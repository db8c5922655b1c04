package wire

import "harborline.example/harborline/internal/base/codec"

// AskHead asks a storage node how far it has followed the log. It answers whether or not it is ready.
type AskHead struct{}

// Head answers AskHead.
type Head struct {
	Slot  Slot // zero if the sender knows of none
	Clock Time // what the clock of its machine reads
	Signs bool // it would sign for a batch, given the room
}

// AskFinalization asks a gateway or an executor for proof of how far the log has gone. It answers whether or not it is ready.
type AskFinalization struct{}

// Finalization answers AskFinalization.
type Finalization struct {
	Decision *Decision // the newest that the sender has, or nil
}

// Decision returns the finalization in a header's proof.
func (f *Finality) Decision(h *BlockHeader) *Decision {
	if later := f.Descendants; len(later) > 0 {
		h = &later[len(later)-1]
	}
	return &Decision{Ballot: Ballot{Kind: Finalize, View: h.View, Block: h.Hash()}, Votes: f.Votes}
}

// LaterDecision returns the one with the higher view. Either may be nil.
func LaterDecision(a, b *Decision) *Decision {
	if a == nil || (b != nil && b.Ballot.View > a.Ballot.View) {
		return b
	}
	return a
}

// Code implements codec.Value.
func (*AskFinalization) Code(*codec.Coder) {}

// Code implements codec.Value.
func (f *Finalization) Code(c *codec.Coder) { codec.Optional(c, &f.Decision) }

// Code implements codec.Value.
func (*AskHead) Code(*codec.Coder) {}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Coder) {
	codec.Uint(c, &h.Slot)
	codec.Uint(c, &h.Clock)
	c.Bool(&h.Signs)
}
