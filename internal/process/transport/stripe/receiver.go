package stripe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// gapPatience is how long urgent messages wait for an earlier one. It allows for a timeout of TCP. A longer gap
	// means that the sender has dropped the message, or lost a connection.
	gapPatience = time.Second
	// piecePatience is how long a message waits for its next piece.
	piecePatience = 10 * time.Second
	// sweepEvery is how often arriving pieces make a Receiver look for both.
	sweepEvery = 100 * time.Millisecond
	// maxHeldPieces bounds a Receiver's memory, at about 50 MB. It is more than the largest message has.
	maxHeldPieces = 32 << 10
)

// Receiver joins one link's pieces into messages, and delivers each at most once. The zero value is ready.
type Receiver struct {
	// AnyOrder lets urgent messages overtake each other too.
	AnyOrder bool
	// MaxBytes bounds a message, if it is less than wire.MaxFrameBytes. The pieces held shrink in proportion.
	MaxBytes int

	stream  uint32
	next    uint64 // the first urgent message that is neither delivered nor given up
	held    map[key]*partial
	pieces  int // in held
	sweepAt time.Time
}

type partial struct {
	header
	parts  map[uint32][]byte
	latest time.Time // when a part last came
	// delivered is set in an urgent message that has overtaken another. It stays, so that its copy is recognized.
	delivered bool
}

func (p *partial) whole() bool { return p != nil && len(p.parts) == p.pieces() }

// Take keeps a piece, and returns the messages that are due.
func (r *Receiver) Take(piece []byte, now time.Time) (ready [][]byte, err error) {
	h, part, err := parse(piece)
	if err != nil {
		return ready, err
	}
	maxBytes := cmp.Or(r.MaxBytes, wire.MaxFrameBytes)
	if int(h.size) > maxBytes {
		return ready, errPiece
	}
	if r.held == nil || h.stream != r.stream {
		*r = Receiver{AnyOrder: r.AnyOrder, MaxBytes: r.MaxBytes, stream: h.stream, held: map[key]*partial{}}
	} else if r.pieces == maxBytes/(wire.MaxFrameBytes/maxHeldPieces) {
		r.held, r.pieces = map[key]*partial{}, 0
	}
	if h.urgent && h.number < r.next {
		return ready, nil
	}
	p := r.held[h.key]
	if p == nil {
		p = &partial{header: h, parts: map[uint32][]byte{}}
		r.held[h.key] = p
	}
	if p.size != h.size {
		return ready, errPiece
	}
	if p.parts[h.index] == nil {
		p.parts[h.index], p.latest = part, now
		r.pieces++
	}
	if p.whole() && !h.urgent {
		ready = r.finish(p, ready)
	} else if p.whole() && r.AnyOrder {
		ready = p.deliver(ready)
	}
	if !now.Before(r.sweepAt) {
		ready = r.sweep(now, ready)
	}
	for ; r.held[key{true, r.next}].whole(); r.next++ {
		ready = r.finish(r.held[key{true, r.next}], ready)
	}
	return ready, nil
}

func (r *Receiver) finish(p *partial, ready [][]byte) [][]byte {
	r.forget(p)
	return p.deliver(ready)
}

func (p *partial) deliver(ready [][]byte) [][]byte {
	if p.delivered {
		return ready
	}
	if p.delivered = true; len(p.parts) == 1 {
		return append(ready, p.parts[0])
	}
	message := make([]byte, 0, p.size)
	for index := range uint32(len(p.parts)) {
		message = append(message, p.parts[index]...)
	}
	return append(ready, message)
}

func (r *Receiver) forget(p *partial) {
	delete(r.held, p.key)
	r.pieces -= len(p.parts)
}

// sweep gives up on pieces that are overdue, and appends the urgent messages that have waited for them.
func (r *Receiver) sweep(now time.Time, ready [][]byte) [][]byte {
	r.sweepAt = now.Add(sweepEvery)
	for _, p := range r.held {
		if waited := now.Sub(p.latest); p.whole() && waited >= gapPatience {
			r.next = max(r.next, p.number+1)
		} else if waited >= piecePatience {
			r.forget(p)
		}
	}
	passed := map[uint64]*partial{}
	for _, p := range r.held {
		if p.urgent && p.number < r.next {
			passed[p.number] = p
		}
	}
	for _, number := range slices.Sorted(maps.Keys(passed)) {
		if p := passed[number]; p.whole() {
			ready = r.finish(p, ready)
		} else {
			r.forget(p)
		}
	}
	return ready
}
