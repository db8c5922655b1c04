package client

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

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

func (p Position) rank() uint64 { return uint64(p.Number &^ wire.LastingBit) }

// keepsOut reports whether a call at an earlier position aborts once one at p has reached the log.
func (p Position) keepsOut(earlier Position) bool {
	return p.Lane != 0 && p.Lane == earlier.Lane && p.rank() > earlier.rank()
}

func (p Position) plus(steps uint64) Position {
	steps += p.rank()
	return Position{p.Lane + steps/wire.LastingBit, uint32(steps % wire.LastingBit)}
}

// NextPosition returns a position in the client's lane, after all that it has sent. It is for Submission.SignAt, since
// Send takes one by itself. Send a signer's submissions in the order of their positions.
func (c *Client) NextPosition() Position { return c.sender.lane.next() }

// lane gives out rising positions.
type lane struct {
	first Position
	used  atomic.Uint64
}

func (l *lane) next() Position { return l.first.plus(l.used.Add(1)) }

func (l *lane) has(at Position) bool { return l.first.plus(l.used.Load()).Lane == at.Lane }

// skipTo keeps later positions above one that the program has chosen.
func (l *lane) skipTo(at Position) {
	if last := l.first.plus(l.used.Load()); last.Lane == at.Lane && last.rank() < at.rank() {
		l.used.Add(at.rank() - last.rank())
	}
}

// signerGroups is how many locks all signers share.
const signerGroups = 256

func groupOf(signer PublicKey) int { return int(binary.LittleEndian.Uint16(signer[:])) % signerGroups }

// sender is a client's part in its signers' order.
type sender struct {
	// lane serves all signers whose series the client begins, so that a chain has few lanes to remember.
	lane   lane
	closed atomic.Bool
	// A signer's lock is held from settling a number until the request is in its lines, so that lines are in the order of numbers.
	signers [signerGroups]sync.Mutex
}

// lock takes the locks of a submission's signers in ascending order, and appends their indexes to held.
func (c *sender) lock(s *Submission, held []int) []int {
	for _, key := range s.lineKeys {
		held = append(held, groupOf(key.signer))
	}
	slices.Sort(held)
	held = slices.Compact(held)
	for _, i := range held {
		c.signers[i].Lock()
	}
	return held
}

func (c *sender) unlock(held []int) {
	for _, i := range held {
		c.signers[i].Unlock()
	}
}
