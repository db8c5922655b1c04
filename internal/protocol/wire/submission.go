package wire

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

const submissionTag = "harborline/submission/1"

// newestHeader is the highest version of a Header.
const newestHeader = 4

// Header is the part of a submission that every one of its chains receives.
type Header struct {
	Network sig.Hash
	Expiry  Time // the last slot time at which it may take a place
	// NotBefore, unless zero, is the first slot time at which it may take a place. A header that has it is of version 2.
	NotBefore Time
	Salt      [8]byte
	Legs      []LegRef
	// Decider is the chain whose leg runs last and holds nothing, or zero. A transaction has none.
	Decider  ChainID
	Messages []LegMessage
	Amounts  OpenAmounts // a header that has any is of version 3
	// Wallets has a bit, from the lowest up, for each leg whose signer is an Ethereum address. A header that has any is of
	// version 4, and the digests of all its legs are those of EIP-712.
	Wallets uint8
}

// LegRef commits a header to one leg.
type LegRef struct {
	Chain  ChainID
	Digest sig.Hash
}

// LegMessage is what one leg must send and another must receive.
type LegMessage struct {
	From, To ChainID
	Data     []byte
}

// Submission is a transaction (one leg) or a bundle (several). Legs are in the header's order.
type Submission struct {
	Header Header
	Legs   []Leg
}

// Entry is what one chain receives of a submission.
type Entry struct {
	Header Header
	Leg    Leg

	unreadable Rules // the newest under which its section ends before it
}

// Why a submission or an entry is not well formed.
var (
	ErrWrongNetwork   = errors.New("the submission was signed for another network")
	ErrUnknownChain   = errors.New("unknown chain")
	ErrDuplicateChain = errors.New("two legs on one chain")
	ErrShape          = errors.New("malformed submission")
)

// ID names the submission. Each leg's signer signs it.
func (h *Header) ID() ID { return sig.Digest(submissionTag, h) }

// Chains lists the legs' chains in the header's order.
func (h *Header) Chains() []ChainID {
	chains := make([]ChainID, len(h.Legs))
	for i, leg := range h.Legs {
		chains[i] = leg.Chain
	}
	return chains
}

// LegOn returns the position of the leg on a chain, or -1.
func (h *Header) LegOn(chain ChainID) int {
	return slices.IndexFunc(h.Legs, func(leg LegRef) bool { return leg.Chain == chain })
}

// MayHold reports whether a chain with this entry in the registry lets the bundle hold keys other than counters.
func (h *Header) MayHold(chain ChainID, entry *Chain) bool {
	return !entry.Contended || !slices.ContainsFunc(h.Legs, func(leg LegRef) bool {
		return leg.Chain != chain && !slices.Contains(entry.HoldsFor, leg.Chain)
	})
}

// Live reports whether a slot with this time may order the submission.
func (h *Header) Live(now Time, p Params) bool {
	return h.ValidFrom(p) <= now && now <= h.Expiry
}

// ValidFrom is the first slot time at which it may take a place.
func (h *Header) ValidFrom(p Params) Time {
	return max(h.NotBefore, h.Expiry-min(h.Expiry, Time(p.Lifetime().Microseconds())))
}

// Check holds the header to the rules that need no leg.
func (h *Header) Check(n *Network) error {
	if last := h.LastChain(); h.isFor(n) && int(last) > n.ChainCount() {
		return fmt.Errorf("%w: %d", ErrUnknownChain, last)
	}
	return h.checkForm(n)
}

// LastChain is the highest of the legs' chains.
func (h *Header) LastChain() (last ChainID) {
	for i := range h.Legs {
		last = max(last, h.Legs[i].Chain)
	}
	return last
}

// checkForm is the part of Check that is the same in every slot.
func (h *Header) checkForm(n *Network) error {
	if !h.isFor(n) {
		return ErrWrongNetwork
	}
	if len(h.Legs) == 0 {
		return fmt.Errorf("%w: it has no leg", ErrShape)
	}
	if h.NotBefore > h.Expiry {
		return fmt.Errorf("%w: it expires before it becomes valid", ErrShape)
	}
	for i, leg := range h.Legs {
		if leg.Chain == Overview {
			return fmt.Errorf("%w: %d", ErrUnknownChain, leg.Chain)
		}
		if h.LegOn(leg.Chain) != i {
			return fmt.Errorf("%w: legs %d and %d; give one leg both calls", ErrDuplicateChain, h.LegOn(leg.Chain), i)
		}
	}
	if h.Decider != 0 && (len(h.Legs) == 1 || h.LegOn(h.Decider) < 0) {
		return fmt.Errorf("%w: the deciding leg must be one of several legs", ErrShape)
	}
	for _, m := range h.Messages {
		if m.From == m.To || h.LegOn(m.From) < 0 || h.LegOn(m.To) < 0 {
			return fmt.Errorf("%w: a message must go from one of its legs to another", ErrShape)
		}
	}
	if h.Wallets>>len(h.Legs) != 0 {
		return fmt.Errorf("%w: it lists a wallet for a leg that it does not have", ErrShape)
	}
	return h.CheckAmounts()
}

// Bind commits the header to the legs, and returns the id. The header must list their chains, and the network have them.
func (s *Submission) Bind(n *Network) ID {
	h := &s.Header
	h.Wallets = 0
	for i := range s.Legs {
		if sig.KindOf(&s.Legs[i].Signer) == sig.Ethereum {
			h.Wallets |= 1 << i
		}
	}
	for i := range s.Legs {
		h.Legs[i].Digest = h.digestOf(n, i, &s.Legs[i])
	}
	return h.ID()
}

func (h *Header) digestOf(n *Network, i int, l *Leg) sig.Hash {
	if h.Wallets != 0 {
		return l.typed(n, h.Legs[i].Chain).Hash()
	}
	return l.Digest()
}

// Check holds a submission to every rule but its signatures and its expiry.
func (s *Submission) Check(n *Network) error {
	if err := s.Header.Check(n); err != nil {
		return err
	}
	if err := s.Header.checkLegCount(len(s.Legs)); err != nil {
		return err
	}
	for i := range s.Legs {
		if err := s.Header.checkLeg(n, i, &s.Legs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (h *Header) checkLegCount(count int) error {
	if count != len(h.Legs) {
		return fmt.Errorf("%w: the header lists %d legs, but %d follow", ErrShape, len(h.Legs), count)
	}
	return nil
}

func (h *Header) checkLeg(n *Network, i int, l *Leg) error {
	if h.digestOf(n, i, l) != h.Legs[i].Digest {
		return fmt.Errorf("%w: leg %d differs from its digest in the header", ErrShape, i)
	}
	if (sig.KindOf(&l.Signer) == sig.Ethereum) != (h.Wallets&(1<<i) != 0) {
		return fmt.Errorf("%w: the header is wrong about whether a wallet signs leg %d", ErrShape, i)
	}
	return l.check()
}

// Check holds an entry in a chain's section to every rule but its signature, and those that depend on the slot
// that orders it: its expiry, and that LastChain is within ChainCountAt.
func (e *Entry) Check(n *Network, chain ChainID) error {
	if err := e.Header.checkForm(n); err != nil {
		return err
	}
	if e.Header.Network != n.ID && e.Header.precedesDrill(n) {
		return ErrWrongNetwork
	}
	i := e.Header.LegOn(chain)
	if i < 0 || !n.HasChain(chain) {
		return fmt.Errorf("%w: the header lists no leg for this chain", ErrShape)
	}
	return e.Header.checkLeg(n, i, &e.Leg)
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Coder) {
	version := h.version()
	c.VersionUpTo(&version, newestHeader)
	h.Network.Code(c)
	codec.Uint(c, &h.Expiry)
	if version >= 2 {
		codec.Uint(c, &h.NotBefore)
	}
	c.Fixed(h.Salt[:])
	codec.List(c, &h.Legs, MaxLegs)
	codec.Uint(c, &h.Decider)
	codec.List(c, &h.Messages, MaxMessages)
	if version >= 3 {
		h.Amounts.Code(c)
	}
	if version >= 4 {
		codec.Uint(c, &h.Wallets)
	}
	if version != h.version() {
		c.Fail("a header of version %d lacks the start time, the open amounts or the wallets that this version adds", version)
	}
}

// version is the lowest that has all the header's fields.
func (h *Header) version() uint8 {
	switch {
	case h.Wallets != 0:
		return 4
	case len(h.Amounts) > 0:
		return 3
	case h.NotBefore != 0:
		return 2
	}
	return 1
}

// Code implements codec.Value.
func (r *LegRef) Code(c *codec.Coder) {
	codec.Uint(c, &r.Chain)
	r.Digest.Code(c)
}

// Code implements codec.Value.
func (m *LegMessage) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	c.Bytes(&m.Data, MaxMessageBytes)
}

// Code implements codec.Value.
func (s *Submission) Code(c *codec.Coder) {
	s.Header.Code(c)
	codec.List(c, &s.Legs, MaxLegs)
}

// Code implements codec.Value.
func (e *Entry) Code(c *codec.Coder) {
	e.Header.Code(c)
	e.Leg.Code(c)
}
