package client

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/wire"
)

// Position is a signed place in a sender's order. A chain aborts a leg as Overtaken if a higher Number of the same signer and
// Lane has reached the log before it. Numbers may be skipped. The zero Position states no order.
//
// A signature covers the position, and the id does not. So a submission gets its position when it is sent, whenever it was built.
type Position struct {
	Lane   uint64
	Number uint32
}

// NewLane returns the first position of a lane that nobody else uses.
func NewLane() Position {
	const first, lanes = 1 << 40, 1 << 41 // these all take six bytes, and only one signer's lanes must differ
	return Position{Lane: first + rand.Uint64N(lanes)}
}

// Next returns the position after p. When a lane's numbers are used up, that is in another lane.
func (p Position) Next() Position { return p.plus(1) }

func (p Position) plus(steps uint64) Position {
	steps += uint64(p.Number &^ wire.LastingBit)
	return Position{p.Lane + steps/wire.LastingBit, uint32(steps % wire.LastingBit)}
}

// NextPosition returns a position in the client's lane, after all that it has sent. It is for Submission.SignAt, since
// Send takes one by itself. Send a signer's submissions in the order of their positions.
func (c *Client) NextPosition() Position { return c.lane.first.plus(c.lane.used.Add(1)) }

// clientLane numbers all that a client sends. All signers share it, so it needs no memory for each.
type clientLane struct {
	first Position
	used  atomic.Uint64
	// A signer's lock is held from taking a number until the request is in its lines, so that lines are in the order of numbers.
	signers [256]sync.Mutex
}

// lock takes the locks of some keys in ascending order, and appends their indexes to held.
func (l *clientLane) lock(keys []*Key, held []int) []int {
	for _, key := range keys {
		signer := key.Public()
		held = append(held, int(binary.LittleEndian.Uint16(signer[:]))%len(l.signers))
	}
	slices.Sort(held)
	held = slices.Compact(held)
	for _, i := range held {
		l.signers[i].Lock()
	}
	return held
}

func (l *clientLane) unlock(held []int) {
	for _, i := range held {
		l.signers[i].Unlock()
	}
}

// A program may take a submission's bytes before it sends them: to store them first, or to give them away. They must not change
// afterwards, so they need a position at once, and nobody knows yet when they will be sent. They therefore borrow a lane of
// their signer, which nothing else uses until Send gives it back. A program that stores and sends each submission in turn
// thus keeps to one lane, and bytes that are given away can never be overtaken.

// idleLanes has the last position of each signer's lane that can be borrowed. It belongs to no Client, since Bytes takes none.
var idleLanes laneShelf

// idleLaneLife is how long a lane is kept at least, which is the default limit on a submission's life.
const idleLaneLife = 10 * time.Minute

type laneShelf struct {
	mu            sync.Mutex
	recent, older map[PublicKey]Position
	recentSince   time.Time
}

func (s *laneShelf) borrow(signer PublicKey) Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, lanes := range [...]map[PublicKey]Position{s.recent, s.older} {
		if last, idle := lanes[signer]; idle {
			delete(lanes, signer)
			return last.Next()
		}
	}
	return NewLane()
}

func (s *laneShelf) giveBack(signer PublicKey, last Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.recentSince) > idleLaneLife {
		s.older, s.recent, s.recentSince = s.recent, map[PublicKey]Position{}, time.Now()
	}
	s.recent[signer] = last
}
