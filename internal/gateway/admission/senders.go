package admission

import (
	"encoding/binary"
	"sync/atomic"

	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

const (
	senderBits = 14
	// senderFloor is the weight that any sender may have in flight on a chain.
	senderFloor = 128
	// senderShare is the part of a strained chain's weight, as one in so many, that a sender past the floor may have.
	senderShare = 4
	weightBytes = 4 << 10
)

// Senders weighs what each sender has in flight on each chain, in fixed memory. Senders that share a counter are
// judged together; the secret keeps anyone from choosing whom to share with. It is safe for concurrent use.
type Senders struct {
	secret  uint64
	senders [1 << senderBits]atomic.Int32
	chains  []atomic.Int32
}

// Claim is one leg's weight.
type Claim struct {
	chain   wire.ChainID
	counter uint16
	weight  uint16
}

// NewSenders returns empty scales.
func NewSenders(chains int, secret uint64) *Senders {
	return &Senders{secret: secret | 1, chains: make([]atomic.Int32, chains+1)}
}

// Claim weighs a leg.
func (s *Senders) Claim(signer *sig.PublicKey, chain wire.ChainID, bytes int) Claim {
	mixed := (binary.LittleEndian.Uint64(signer[:]) + uint64(chain)) * s.secret
	return Claim{chain: chain, counter: uint16(mixed >> (64 - senderBits)), weight: uint16(1 + bytes/weightBytes)}
}

// Hold counts a leg whose signature was checked, so that nobody can use up another's share.
func (s *Senders) Hold(c Claim) { s.add(c, int32(c.weight)) }

// Release undoes Hold.
func (s *Senders) Release(c Claim) { s.add(c, -int32(c.weight)) }

func (s *Senders) add(c Claim, weight int32) {
	s.senders[c.counter].Add(weight)
	s.chains[c.chain].Add(weight)
}

// Greedy reports whether the leg's sender already has more than its share.
func (s *Senders) Greedy(c Claim) bool {
	held := s.senders[c.counter].Load()
	return held >= senderFloor && held*senderShare > s.chains[c.chain].Load()
}
