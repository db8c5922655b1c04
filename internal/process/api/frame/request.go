// Package frame is the stream between a client and a gateway: its two kinds of message, in the canonical encoding,
// and the WebSocket that carries them. docs/reference/api.md describes it for other clients.
package frame

import (
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limits of a Request. One that is past any ends its stream.
const (
	MaxRequestBytes = 2 << 20
	// MaxItems bounds each of its lists.
	MaxItems = 4096
	// MaxQuestions bounds those of all its reads together.
	MaxQuestions = 16_384
)

// Request is what a client sends. A tag names a submission, a read or a watch until its last reply, or until it is cancelled.
type Request struct {
	Ping    uint64 // if not zero, comes back as Reply.Pong
	Submits []Submit
	Reads   []Read
	Cancels []uint64 // tags of no more interest. A submission may be ordered all the same
	Watches []Watch
	Credits []Credit
	// WantsRegistry asks for Reply.Registry from now on.
	WantsRegistry bool
	// Verifies says that the client checks the executors' signatures in the answers to these submits and reads, so the gateway
	// need not. If one does not hold, the client must ask again without this, before it blames the gateway.
	Verifies bool
	// InLines says that the client keeps these submits in its senders' order, and knows Reply.Waiting and Reply.OutOfTurn.
	InLines bool
}

// Submit is an encoded submission.
type Submit struct {
	Tag         uint64
	Provisional bool // its provisional results are wanted
	Resent      bool // it may have been ordered through another gateway
	Submission  []byte
	// Follows, with InLines, has the tags of earlier submits that this one must not pass.
	Follows []uint64
}

// Mode chooses the state that a read sees.
type Mode uint8

// The modes. AtLeast and Exactly go with a slot.
const (
	Final Mode = iota
	AtLeast
	Exactly
	Newest // provisional
)

// Read asks questions of one state.
type Read struct {
	Tag       uint64
	Mode      Mode
	Slot      wire.Slot
	Questions []Question
}

// Question is a query of a chain.
type Question struct {
	Chain wire.ChainID
	wire.Question
}

// Code implements codec.Value. It leaves the limits of one submission or question to the gateway, whose refusal ends
// that tag alone.
func (r *Request) Code(c *codec.Coder) {
	codec.Uint(c, &r.Ping)
	codec.Each(c, &r.Submits, MaxItems, func(c *codec.Coder, s *Submit) {
		codec.Uint(c, &s.Tag)
		c.Bool(&s.Provisional)
		c.Bool(&s.Resent)
		c.Bytes(&s.Submission, MaxRequestBytes)
	})
	questionsLeft := MaxQuestions
	codec.Each(c, &r.Reads, MaxItems, func(c *codec.Coder, read *Read) {
		codec.Uint(c, &read.Tag)
		if codec.Uint(c, &read.Mode); read.Mode > Newest {
			c.Fail("there is no mode %d", read.Mode)
		}
		codec.Uint(c, &read.Slot)
		codec.Each(c, &read.Questions, questionsLeft, func(c *codec.Coder, q *Question) {
			codec.Uint(c, &q.Chain)
			c.String(&q.Query, MaxRequestBytes)
			c.Bytes(&q.Args, MaxRequestBytes)
		})
		questionsLeft -= len(read.Questions)
	})
	codec.Uints(c, &r.Cancels, MaxItems)
	r.codeWatches(c)
	c.Mark(registryMark, &r.WantsRegistry)
	c.Mark(verifiesMark, &r.Verifies)
	if c.Mark(linesMark, &r.InLines); !r.InLines {
		return
	}
	lists := uint64(len(r.Submits))
	if codec.Uint(c, &lists); lists != uint64(len(r.Submits)) {
		c.Fail("%d submits have %d lists of those that they follow", len(r.Submits), lists)
	}
	for i := range r.Submits {
		codec.Uints(c, &r.Submits[i].Follows, wire.MaxLegs)
	}
}
