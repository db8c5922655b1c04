package wire

import (
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

// The messages that carry a chain's outcomes to those who watch it. Their kinds are 100 to 109.
var spanMessages = kinds{100: of[AskSpan], 101: of[SpanShare], 102: of[SpanForgotten]}

// SpanBytes is where a span is cut: it ends with the slot in which its data reaches this size. Every executor
// therefore cuts at the same slot.
const SpanBytes = 256 << 10

// Span states all outcomes that became final on a chain in the slots From to Until. Unlike an Attestation it also
// covers the slots that had none, so spans that join up prove that nothing was left out.
type Span struct {
	Chain       ChainID
	From, Until Slot
	Outcomes    sig.Hash // SpanDigest of the data
}

// SignedSpan vouches for a span.
type SignedSpan = Signed[Span, *Span]

// Digest is what an executor signs.
func (s *Span) Digest(n *Network) sig.Hash { return n.Digest("harborline/span/1", s) }

func (s *Span) subject() (ChainID, Slot) { return s.Chain, s.Until }

// SlotOutcomes are the outcomes of one slot. A span's data is one of these for each slot that has any, in order.
type SlotOutcomes struct {
	Slot     Slot
	Outcomes Outcomes
}

// SpanDigest commits to a span's data.
func SpanDigest(data []byte) sig.Hash { return sig.DigestBytes("harborline/span-outcomes/1", data) }

// AppendSpanSlot adds a slot's encoded Outcomes to a span's data.
func AppendSpanSlot(data []byte, slot Slot, outcomes []byte) []byte {
	return append(codec.Append(data, codec.Func(func(c *codec.Coder) { codec.Uint(c, &slot) })), outcomes...)
}

// SplitSpan decodes a span's data.
func SplitSpan(data []byte) (slots []SlotOutcomes, err error) {
	for len(data) > 0 && err == nil {
		slots = append(slots, SlotOutcomes{})
		data, err = codec.DecodePrefix(data, &slots[len(slots)-1])
	}
	return slots, err
}

// AskSpan asks for the span of these slots, or for its start if it passes SpanBytes. The executor answers once it
// has reached Until.
type AskSpan struct{ From, Until Slot }

// SpanShare answers AskSpan.
type SpanShare struct {
	Span      Span
	Signature sig.Signature
	Data      []byte
}

// SpanForgotten answers AskSpan if the executor keeps outcomes only from a later slot on.
type SpanForgotten struct{ From, Oldest Slot }

// Code implements codec.Value.
func (s *Span) Code(c *codec.Coder) {
	codec.Uint(c, &s.Chain)
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.Until)
	s.Outcomes.Code(c)
}

// Code implements codec.Value.
func (s *SlotOutcomes) Code(c *codec.Coder) {
	codec.Uint(c, &s.Slot)
	s.Outcomes.Code(c)
}

// Code implements codec.Value.
func (a *AskSpan) Code(c *codec.Coder) {
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Until)
}

// Code implements codec.Value.
func (s *SpanShare) Code(c *codec.Coder) {
	s.Span.Code(c)
	s.Signature.Code(c)
	c.Bytes(&s.Data, MaxFrameBytes)
}

// Code implements codec.Value.
func (s *SpanForgotten) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.Oldest)
}
