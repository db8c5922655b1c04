package admission

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	senderBits = 14
	// An Allowance is never under leastAllowance, and not over strainedAllowance while its chain is strained.
	leastAllowance, strainedAllowance = 32, 128
	// doublesIn is how fast it grows on a chain with no lag.
	doublesIn = 500 * time.Millisecond
	// senderShare is the part of a chain's weight, as one in so many, that a sender past its allowance may have.
	senderShare = 4
	weightBytes = 4 << 10
)

// Senders weighs what each sender has in flight on each chain, in fixed memory. A sender has two counters and is judged
// by the lower, so it takes another's blame only if it shares both; the secret keeps anyone from choosing whom to share
// with. It is safe for concurrent use.
type Senders struct {
	secret  uint64
	senders [2 << senderBits]atomic.Int32
	chains  []atomic.Int32
}

// Claim is one leg's weight.
type Claim struct {
	chain    wire.ChainID
	counters [2]uint16
	weight   uint16
}

// NewSenders returns empty scales.
func NewSenders(chains int, secret uint64) *Senders {
	return &Senders{secret: secret | 1, chains: make([]atomic.Int32, chains+1)}
}

// Claim weighs a leg.
func (s *Senders) Claim(signer *sig.PublicKey, chain wire.ChainID, bytes int) Claim {
	c := Claim{chain: chain, weight: uint16(1 + bytes/weightBytes)}
	for i := range c.counters {
		mixed := (binary.LittleEndian.Uint64(signer[8*i:]) + uint64(chain)) * s.secret
		c.counters[i] = uint16(i<<senderBits) | uint16(mixed>>(64-senderBits))
	}
	return c
}

// Hold counts a leg whose signature was checked, so that nobody can use up another's share.
func (s *Senders) Hold(c Claim) { s.add(c, int32(c.weight)) }

// Release undoes Hold.
func (s *Senders) Release(c Claim) { s.add(c, -int32(c.weight)) }

func (s *Senders) add(c Claim, weight int32) {
	s.senders[c.counters[0]].Add(weight)
	s.senders[c.counters[1]].Add(weight)
	s.chains[c.chain].Add(weight)
}

// Greedy reports whether the leg's sender already has more than its share, and more than is allowed to any.
func (s *Senders) Greedy(c Claim, allowed int32) bool {
	held := min(s.senders[c.counters[0]].Load(), s.senders[c.counters[1]].Load())
	return held >= allowed && held*senderShare > s.chains[c.chain].Load()
}

// Allowance is the weight that any sender may have in flight on one chain. The zero value has no limit.
//
// No fixed limit would do. One that is lifted when the strain ends brings the flood back, and one that is too much for
// a slow chain keeps it behind, so that all its senders are shed. So the allowance grows while the chain has time to
// spare and shrinks while it has none, and stays at what the chain can carry for as long as a flood lasts.
type Allowance struct {
	weight float64
	time   time.Time
}

// Advance tells the allowance the time, whether the chain is strained, and the chain's Spare.
func (a *Allowance) Advance(now time.Time, strained bool, spare float64) {
	if a.weight > 0 {
		doublings := spare * float64(max(now.Sub(a.time), 0)) / float64(doublesIn)
		a.weight = max(a.weight*math.Exp2(doublings), leastAllowance)
	}
	if a.time = now; strained && (a.weight == 0 || a.weight > strainedAllowance) {
		a.weight = strainedAllowance
	} else if a.weight > MaxUnsaved {
		a.weight = 0
	}
}

// Weight is the allowance, or zero if there is no limit.
func (a *Allowance) Weight() int32 { return int32(a.weight) }
