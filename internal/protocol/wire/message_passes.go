package wire

import "harborline.example/harborline/internal/base/codec"

// MaxSpentPasses bounds one message.
const MaxSpentPasses = 1024

// SpentPasses tells gateways of the passes that a slot has used up, by the legs of all gateways. No rule depends on it.
type SpentPasses struct{ Passes []SpentPass }

// SpentPass says when a pass will have all its calls again, and all its bytes.
type SpentPass struct {
	Count        [16]byte // names the pass without its expiry
	Calls, Bytes Time
}

// Code implements codec.Value.
func (m *SpentPasses) Code(c *codec.Coder) { codec.List(c, &m.Passes, MaxSpentPasses) }

// Code implements codec.Value.
func (p *SpentPass) Code(c *codec.Coder) {
	c.Fixed(p.Count[:])
	codec.Uint(c, &p.Calls)
	codec.Uint(c, &p.Bytes)
}
