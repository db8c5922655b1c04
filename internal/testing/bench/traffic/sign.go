package traffic

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/wire"
)

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.3263478740408408

func (g *Generator) drawSize(r *random) int {
	return int(min(float64(g.config.SizeMedian)*math.Exp(g.sizeSigma*r.normal())+0.5, wire.MaxSubmissionBytes))
}

// scratches hold a submission's padding until it is encoded.
var scratches = sync.Pool{New: func() any { return new([]byte) }}

// Sign pads, signs and encodes a plan. The same arguments always give the same bytes.
func (g *Generator) Sign(plan *Plan, network sig.Hash, notBefore, expiry wire.Time) []byte {
	scratch := scratches.Get().(*[]byte)
	defer scratches.Put(scratch)
	s := &wire.Submission{
		Header: wire.Header{
			Network: network, NotBefore: notBefore, Expiry: expiry, Legs: make([]wire.LegRef, len(plan.Legs)),
			Decider: plan.Decider, Messages: plan.Messages,
		},
		Legs: make([]wire.Leg, len(plan.Legs)),
	}
	binary.BigEndian.PutUint64(s.Header.Salt[:], plan.Number)
	lane, number := uint64(plan.Lane), uint32(0)
	if lane != 0 {
		lane, number = lane+plan.Number>>32<<32, uint32(plan.Number)
	}
	for i, leg := range plan.Legs {
		s.Header.Legs[i].Chain = leg.Chain
		s.Legs[i] = wire.Leg{Signer: leg.Signer, Method: leg.Method, Args: leg.Args, Lane: lane, Number: number}
	}
	size := g.pad(s, plan, scratch)
	for i := range s.Legs {
		s.Header.Legs[i].Digest = s.Legs[i].Digest()
	}
	id := s.Header.ID()
	for i, leg := range plan.Legs {
		if i > 0 && leg.User == plan.Legs[i-1].User {
			s.Legs[i].Signature = s.Legs[i-1].Signature
			continue
		}
		key := g.keys.key(leg.User)
		s.Legs[i].Signature = key.Sign(wire.InLane(id, lane, number))
	}
	return codec.Append(make([]byte, 0, size), s)
}

// pad shares what the submission lacks of its size among the legs' memos. It may fall a byte short for each leg
// of the size that it returns.
func (g *Generator) pad(s *wire.Submission, plan *Plan, scratch *[]byte) (size int) {
	*scratch = codec.Append(slices.Grow((*scratch)[:0], plan.Size), s)
	missing := plan.Size - len(*scratch)
	if missing <= 0 {
		return len(*scratch)
	}
	padding := (*scratch)[:missing]
	r := newRandom(g.config.Seed, streamPadding, plan.Number)
	r.fill(padding)
	for i := range s.Legs {
		share := len(padding) / (len(s.Legs) - i)
		var prefix [binary.MaxVarintLen64]byte
		length := share - (binary.PutUvarint(prefix[:], uint64(share)) - 1) // a longer memo has a longer prefix
		s.Legs[i].Memo, padding = padding[:length:length], padding[share:]
	}
	return plan.Size
}
