package wire

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
)

// AskSpan asks for the span of these slots, or for its start if it passes SpanBytes. The executor answers once it
// has reached Until.
type AskSpan struct {
	From, Until Slot
	FromPage    uint32
	Short       bool // ShortSpanBytes stands in for SpanBytes
	Newest      Slot // that the asker has
}

// SpanShare answers AskSpan.
type SpanShare struct {
	Span      Span
	Signature TreeSignature
	Data      []byte
}

// FollowSpans asks an executor for a LiveSpan after each slot that has outcomes, for the next FollowSpansFor.
type FollowSpans struct {
	Newest Slot // that the asker has
}

// FollowSpansFor is how long one FollowSpans lasts.
const FollowSpansFor = 3 * time.Second

// LiveSpan is a span that ends with the only one of its slots that has outcomes.
type LiveSpan struct{ SpanShare }

// Code implements codec.Value.
func (f *FollowSpans) Code(c *codec.Coder) { codec.Uint(c, &f.Newest) }

// SpanMissing answers AskSpan while the executor has yet to get those old outcomes back.
type SpanMissing struct {
	From     Slot
	FromPage uint32
}

// Code implements codec.Value.
func (a *AskSpan) Code(c *codec.Coder) {
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Until)
	codec.Uint(c, &a.FromPage)
	c.Bool(&a.Short)
	codec.Uint(c, &a.Newest)
}

// Code implements codec.Value.
func (s *SpanShare) Code(c *codec.Coder) {
	s.Span.Code(c)
	s.Signature.Code(c)
	c.Bytes(&s.Data, MaxFrameBytes)
}

// Code implements codec.Value.
func (s *SpanMissing) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.FromPage)
}

// ListingShare answers AskListing.
type ListingShare struct {
	Listing   Listing
	Signature TreeSignature
	Data      []byte
}

// ListingMissing answers AskListing while the executor has yet to get some of those slots' outcomes back.
type ListingMissing struct{ AskListing }

// Code implements codec.Value.
func (s *ListingShare) Code(c *codec.Coder) {
	s.Listing.Code(c)
	s.Signature.Code(c)
	c.Bytes(&s.Data, ListingBytes+MaxLargeResultBytes+2*MaxAllEventBytes) // with room for the last outcome
}
