package frame

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// Limits of a Reply.
const (
	MaxReplyBytes = 32 << 20
	maxReplyItems = 1 << 16
	maxTextBytes  = 1 << 16
)

// Reply is all that has happened since the last one, in the order of its fields. A tag ends with one entry in Endings,
// Answers, Refused or OutOfTurn. A reply with no news is a heartbeat.
type Reply struct {
	// Changes is how many amendments the gateway's registry has. A client with fewer fetches them before it goes on.
	Changes uint32
	Pong    uint64
	// FinalHeader is the encoded wire.FinalHeader by which to judge endings, answers and spans. If it is empty, the last one
	// on this stream stands.
	FinalHeader []byte
	Saved       []Saved
	Provisional []Provisional
	Groups      []proof.Group
	Timings     []Timing
	Endings     []Ending
	Answers     []Answer
	Refused     []Refused
	// End, if set, says why the gateway closes the stream. It refuses none of the open tags: their fate is unknown.
	End   *Refusal
	Spans []Span
	// Registry, unless it is empty, is a wire.ProvenRegistry with the amendments since the last reply. It spares a gateway a
	// call from each of its clients after every change.
	Registry []byte
	// Waiting has submissions that have a place in the gateway's queues, and keep it if they are sent elsewhere too. It also has
	// those that the gateway is looking for in the log.
	Waiting []uint64
	// OutOfTurn ends those that were not taken, since one that they follow was refused.
	OutOfTurn []uint64
}

// Saved lists submissions that were ordered at one place.
type Saved struct {
	Place wire.Place
	Tags  []uint64
}

// Provisional is what one leg gave when it ran.
type Provisional struct {
	Tag    uint64
	Chain  wire.ChainID
	Reason wire.Reason
	Result []byte
}

// Timing is how long after its arrival a submission reached each stage. It is sent in microseconds.
type Timing struct {
	Accepted, Sealed, Certified, Saved, Provisional, Final time.Duration
}

// Ending is a commit, an abort or an expiry. It has one word for each of the submission's chains.
type Ending struct {
	Tag       uint64
	Timing    uint32 // a position in Reply.Timings
	Outcomes  []OutcomeRef
	Absences  [][]byte // each a wire.SignedAbsence
	LogProofs []wire.LogProof
}

// OutcomeRef is a position in Reply.Groups, and one in that group's Outcomes.
type OutcomeRef struct{ Group, Position uint32 }

// Answer has an encoded wire.SignedReading for each question of a read.
type Answer struct {
	Tag      uint64
	Readings [][]byte
}

// Refused lists requests that got the same refusal.
type Refused struct {
	Refusal Refusal
	Tags    []uint64
}

// Refusal is a refusal.Error. Its RetryAfter is sent in milliseconds.
type Refusal refusal.Error

// Code implements codec.Value. A reply that decodes has no position that is out of range.
func (r *Reply) Code(c *codec.Coder) {
	codec.Uint(c, &r.Changes)
	codec.Uint(c, &r.Pong)
	c.Bytes(&r.FinalHeader, MaxReplyBytes)
	codec.Each(c, &r.Saved, maxReplyItems, func(c *codec.Coder, s *Saved) {
		s.Place.Code(c)
		codec.Uints(c, &s.Tags, maxReplyItems)
	})
	codec.Each(c, &r.Provisional, maxReplyItems, func(c *codec.Coder, p *Provisional) {
		codec.Uint(c, &p.Tag)
		codec.Uint(c, &p.Chain)
		p.Reason.Code(c)
		c.Bytes(&p.Result, wire.MaxLargeResultBytes)
	})
	codec.List(c, &r.Groups, maxReplyItems)
	codec.Each(c, &r.Timings, maxReplyItems, func(c *codec.Coder, t *Timing) {
		for _, d := range [...]*time.Duration{&t.Accepted, &t.Sealed, &t.Certified, &t.Saved, &t.Provisional, &t.Final} {
			codeDuration(c, d, time.Microsecond)
		}
	})
	codec.Each(c, &r.Endings, maxReplyItems, r.codeEnding)
	codec.Each(c, &r.Answers, maxReplyItems, func(c *codec.Coder, a *Answer) {
		codec.Uint(c, &a.Tag)
		codec.Each(c, &a.Readings, MaxQuestions, codeEncoded)
	})
	codec.Each(c, &r.Refused, maxReplyItems, func(c *codec.Coder, refused *Refused) {
		codeRefusal(c, &refused.Refusal)
		codec.Uints(c, &refused.Tags, maxReplyItems)
	})
	ends := r.End != nil
	if c.Bool(&ends); ends {
		if c.Decoding() {
			r.End = new(Refusal)
		}
		codeRefusal(c, r.End)
	}
	r.codeSpans(c)
	codePart(c, registryMark, func() bool { return len(r.Registry) > 0 }, func() { c.Bytes(&r.Registry, MaxReplyBytes) })
	codePart(c, linesMark, func() bool { return len(r.Waiting)+len(r.OutOfTurn) > 0 }, func() {
		codec.Uints(c, &r.Waiting, maxReplyItems)
		codec.Uints(c, &r.OutOfTurn, maxReplyItems)
	})
}

func (r *Reply) codeEnding(c *codec.Coder, e *Ending) {
	codec.Uint(c, &e.Tag)
	if codec.Uint(c, &e.Timing); uint64(e.Timing) >= uint64(len(r.Timings)) {
		c.Fail("an ending names a timing that is not there")
	}
	codec.Each(c, &e.Outcomes, wire.MaxLegs, func(c *codec.Coder, ref *OutcomeRef) {
		codec.Uint(c, &ref.Group)
		codec.Uint(c, &ref.Position)
	})
	for _, ref := range e.Outcomes {
		if uint64(ref.Group) >= uint64(len(r.Groups)) || uint64(ref.Position) >= uint64(len(r.Groups[ref.Group].Outcomes)) {
			c.Fail("an ending names an outcome that is not there")
		}
	}
	codec.Each(c, &e.Absences, wire.MaxLegs, codeEncoded)
	codec.Each(c, &e.LogProofs, wire.MaxLegs, func(c *codec.Coder, p *wire.LogProof) {
		codec.Uint(c, &p.Chain)
		p.Copy.Code(c)
		codec.Uint(c, &p.Until)
	})
}

// codeEncoded codes a signed statement that is left encoded. None is shorter than a digest, which bounds the memory
// that a list of them takes.
func codeEncoded(c *codec.Coder, data *[]byte) {
	if c.Bytes(data, MaxReplyBytes); len(*data) < len(wire.ID{}) {
		c.Fail("a statement is cut short")
	}
}

func codeRefusal(c *codec.Coder, r *Refusal) {
	c.String((*string)(&r.Code), wire.MaxNameBytes)
	c.String(&r.Message, maxTextBytes)
	c.String(&r.Chain, wire.MaxNameBytes)
	codeDuration(c, &r.RetryAfter, time.Millisecond)
}

// codeDuration codes a duration as a 32-bit count of units, rounded up.
func codeDuration(c *codec.Coder, d *time.Duration, unit time.Duration) {
	units := uint32(min(max((*d+unit-1)/unit, 0), 1<<32-1))
	if codec.Uint(c, &units); c.Decoding() {
		*d = time.Duration(units) * unit
	}
}
