package wire

import "harborline.example/harborline/internal/base/codec"

// AskBase asks a sequencer for the base of its newest full page that lies past one slot, and ends by another. It answers
// only if it has one.
type AskBase struct {
	After, Until Slot
	Changes      uint32 // of the registry, that the asker has
}

// Base answers AskBase.
type Base struct {
	Registry *ProvenRegistry // the next page of what the asker lacks, or nil
	State    []byte          // the ledger's, encoded
	First    FinalBlock      // which follows that state, and commits to it
}

// Code implements codec.Value.
func (a *AskBase) Code(c *codec.Coder) {
	codec.Uint(c, &a.After)
	codec.Uint(c, &a.Until)
	codec.Uint(c, &a.Changes)
}

// Code implements codec.Value.
func (b *Base) Code(c *codec.Coder) {
	codec.Optional(c, &b.Registry)
	c.Bytes(&b.State, MaxFrameBytes)
	b.First.Code(c)
}
