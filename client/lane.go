package client

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/harborline/internal/protocol/order"
	"harborline.example/harborline/internal/protocol/wire"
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

// Lasting returns the same place in the order, which a chain is to remember for the longest life of a submission. Clients do
// that by themselves. Call it if you keep a lane across processes, and an earlier one left a submission that expires after
// this one.
func (p Position) Lasting() Position { return Position(order.Position(p).Lasting()) }

func (p Position) plus(steps uint64) Position {
	steps += uint64(order.Position(p).Rank())
	return Position{p.Lane + steps/wire.LastingBit, uint32(steps % wire.LastingBit)}
}

// NextPosition returns a position in the client's lane, after all that it has sent. It is for Submission.SignAt, since
// Send takes one by itself. Send a signer's submissions in the order of their positions.
func (c *Client) NextPosition() Position { return Position(c.dispatcher.lane.next()) }

// lane gives out rising positions. A client has one for all its keys, so that a chain has few lanes to remember.
type lane struct {
	first Position
	used  atomic.Uint64
}

func (l *lane) next() order.Position { return order.Position(l.first.plus(l.used.Add(1))) }

func (l *lane) last() order.Position { return order.Position(l.first.plus(l.used.Load())) }

func (l *lane) has(at order.Position) bool { return l.last().Lane == at.Lane }

// skipTo keeps later positions above one that the lane has not given out.
func (l *lane) skipTo(at order.Position) {
	if last := l.last(); last.Lane == at.Lane && last.Rank() < at.Rank() {
		l.used.Add(uint64(at.Rank() - last.Rank()))
	}
}

// signerGroups is how many locks all signers share.
const signerGroups = 256

func groupOf(signer PublicKey) int { return int(binary.LittleEndian.Uint16(signer[:])) % signerGroups }

// signerLocks are held from taking a key's number until its call is in its lines, so that lines are in the order of numbers.
type signerLocks [signerGroups]sync.Mutex

// lock takes the locks of a submission's signers in ascending order, and appends their indexes to held.
func (l *signerLocks) lock(s *Submission, held []int) []int {
	for i := range s.body.Legs {
		held = append(held, groupOf(s.body.Legs[i].Signer))
	}
	slices.Sort(held)
	held = slices.Compact(held)
	for _, i := range held {
		l[i].Lock()
	}
	return held
}

func (l *signerLocks) unlock(held []int) {
	for _, i := range held {
		l[i].Unlock()
	}
}

// checkLife refuses a submission that even a lasting number might not outlast. A gateway could keep it until it is valid.
func (s *Submission) checkLife() *Error {
	lifetime := s.network.Params.Lifetime()
	if s.body.Header.Expiry > wire.TimeOf(Now(s.network)).Add(lifetime+wire.ShortLife-maxLead) {
		return newError(CodeExpiryTooFar, "the expiry may be at most %v ahead", lifetime)
	}
	return nil
}

// surelyPast returns a time that the log has passed, however far this machine's clock is ahead.
func surelyPast(n *Network) wire.Time { return wire.TimeOf(Now(n)).Add(-maxLead) }
