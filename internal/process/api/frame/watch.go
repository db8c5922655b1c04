package frame

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// ProgressEvery is the longest that a watch with a filter goes without a span, while its chain runs.
	ProgressEvery = 5 * time.Second
	// SpanWeight is what a span counts against a watch's credit, beside its data.
	SpanWeight = 1 << 10
	// maxCursorBytes is more than any cursor has.
	maxCursorBytes = 128
)

// The parts of a frame that follow its lists each begin with a mark, and are left out if they are empty.
const watchMark, registryMark, verifiesMark, linesMark = 1, 2, 3, 4

// Watch asks for a chain's outcomes. It lasts until it is cancelled or refused.
type Watch struct {
	Tag    uint64
	Chain  wire.ChainID
	Cursor string // empty for the next slot
	Page   uint32
	Filter wire.Filter
	// Credit is how many bytes of spans the client has room for. The last span may overdraw it.
	Credit uint32
}

// Credit makes room for so many more bytes of a watch's spans.
type Credit struct {
	Tag   uint64
	Bytes uint32
}

// Span is the next piece of a watch.
type Span struct {
	Tag uint64
	proof.Piece
}

// Weight is what the span takes of its watch's credit.
func (s *Span) Weight() int { return SpanWeight + len(s.Data) }

func (r *Request) codeWatches(c *codec.Coder) {
	codePart(c, watchMark, func() bool { return len(r.Watches)+len(r.Credits) > 0 }, func() {
		codec.Each(c, &r.Watches, MaxItems, func(c *codec.Coder, w *Watch) {
			codec.Uint(c, &w.Tag)
			codec.Uint(c, &w.Chain)
			c.String(&w.Cursor, maxCursorBytes)
			codec.Uint(c, &w.Page)
			w.Filter.Code(c)
			codec.Uint(c, &w.Credit)
		})
		codec.Each(c, &r.Credits, MaxItems, func(c *codec.Coder, credit *Credit) {
			codec.Uint(c, &credit.Tag)
			codec.Uint(c, &credit.Bytes)
		})
	})
}

func (r *Reply) codeSpans(c *codec.Coder) {
	codePart(c, watchMark, func() bool { return len(r.Spans) > 0 }, func() {
		codec.Each(c, &r.Spans, maxReplyItems, func(c *codec.Coder, s *Span) {
			codec.Uint(c, &s.Tag)
			codec.Uint(c, &s.Until)
			codec.Uint(c, &s.NextPage)
			c.Bytes(&s.Signed, maxTextBytes)
			c.Bytes(&s.Data, MaxReplyBytes)
		})
	})
}

func codePart(c *codec.Coder, mark byte, filled func() bool, code func()) {
	present := filled()
	if c.Mark(mark, &present); !present {
		return
	}
	if code(); !filled() {
		c.Fail("part %d is empty", mark)
	}
}
