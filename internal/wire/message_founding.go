package wire

import "harborline.example/harborline/internal/codec"

// AskHead asks a storage node how far it has followed the log. It answers whether or not it is ready.
type AskHead struct{}

// Head answers AskHead.
type Head struct {
	Slot  Slot // zero if the sender knows of none
	Clock Time // what the clock of its machine reads
}

// Code implements codec.Value.
func (*AskHead) Code(*codec.Coder) {}

// Code implements codec.Value.
func (h *Head) Code(c *codec.Coder) {
	codec.Uint(c, &h.Slot)
	codec.Uint(c, &h.Clock)
}
