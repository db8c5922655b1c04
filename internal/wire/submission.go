package wire

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/sig"
)

const submissionTag, legTag = "harborline/submission/1", "harborline/leg/1"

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

// Leg is one signed call on one chain.
type Leg struct {
	Signer    sig.PublicKey
	Method    string
	Args      []byte        // JSON
	Memo      []byte        // signed and stored, but not shown to the application
	Signature sig.Signature // of the submission's id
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
	if last := h.LastChain(); h.Network == n.ID && int(last) > n.ChainCount() {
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
	if h.Network != n.ID {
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
			return fmt.Errorf("%w: legs %d and %d", ErrDuplicateChain, h.LegOn(leg.Chain), i)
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
	return h.CheckAmounts()
}

// Digest commits to all of a leg but its signature.
func (l *Leg) Digest() sig.Hash { return sig.Digest(legTag, (*unsignedLeg)(l)) }

// Check holds a submission to every rule but its signatures and its expiry.
func (s *Submission) Check(n *Network) error {
	if err := s.Header.Check(n); err != nil {
		return err
	}
	if err := s.Header.checkLegCount(len(s.Legs)); err != nil {
		return err
	}
	for i := range s.Legs {
		if err := s.Header.checkLeg(i, &s.Legs[i], s.Legs[i].Digest()); err != nil {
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

func (h *Header) checkLeg(i int, l *Leg, digest sig.Hash) error {
	if digest != h.Legs[i].Digest {
		return fmt.Errorf("%w: leg %d differs from its digest in the header", ErrShape, i)
	}
	return l.checkSigner()
}

// Check holds an entry in a chain's section to every rule but its signature, and those that depend on the slot
// that orders it: its expiry, and that LastChain is within ChainCountAt.
func (e *Entry) Check(n *Network, chain ChainID) error {
	if err := e.Header.checkForm(n); err != nil {
		return err
	}
	if i := e.Header.LegOn(chain); i < 0 || e.Leg.Digest() != e.Header.Legs[i].Digest {
		return fmt.Errorf("%w: the header does not list this leg for this chain", ErrShape)
	}
	return e.Leg.checkSigner()
}

// checkSigner refuses the key of zeros. It has small order, so under ZIP-215 anyone can sign for it, and it is what an
// application finds in an account that was never set.
func (l *Leg) checkSigner() error {
	if l.Signer == (sig.PublicKey{}) {
		return fmt.Errorf("%w: a leg's signer is all zeros", ErrShape)
	}
	return nil
}

// AppendEntry adds the entry for one of s's legs to a section, which is its entries one after another.
func (s *Submission) AppendEntry(section []byte, leg int) []byte {
	return codec.Append(codec.Append(section, &s.Header), &s.Legs[leg])
}

// Entries splits a section. Nothing counts from the first entry on that does not decode.
func Entries(section []byte) []Entry {
	s := splitters.Get().(*splitter)
	defer splitters.Put(s)
	for len(section) > 0 {
		section = s.add(section)
	}
	return s.take()
}

// splitter gathers entries in memory that it reuses, so that a section takes three allocations, of exact sizes.
type splitter struct {
	entries  []Entry // of whose lists only the lengths count
	legs     []LegRef
	messages []LegMessage

	next        Entry
	legRoom     [MaxLegs]LegRef
	messageRoom [MaxMessages]LegMessage
}

var splitters = sync.Pool{New: func() any { return new(splitter) }}

// add returns the bytes after the first entry, or none if that does not decode.
func (s *splitter) add(section []byte) []byte {
	s.next = Entry{Header: Header{Legs: s.legRoom[:0], Messages: s.messageRoom[:0]}}
	rest, err := codec.DecodePrefix(section, &s.next)
	if err == nil {
		s.entries = append(s.entries, s.next)
		s.legs = append(s.legs, s.next.Header.Legs...)
		s.messages = append(s.messages, s.next.Header.Messages...)
	}
	clear(s.next.Header.Messages)
	return rest
}

// take returns the entries, and lets go of their section.
func (s *splitter) take() []Entry {
	entries, legs, messages := drain(&s.entries), drain(&s.legs), drain(&s.messages)
	for i := range entries {
		h := &entries[i].Header
		h.Legs = cut(&legs, len(h.Legs))
		h.Messages = cut(&messages, len(h.Messages))
	}
	s.next = Entry{}
	return entries
}

// drain empties a list, and returns a copy of what it had.
func drain[T any](list *[]T) []T {
	copied := append([]T{}, *list...)
	clear(*list)
	*list = (*list)[:0]
	return copied
}

// cut takes n items off the front of a list. None are nil, as in a decoded value.
func cut[T any](list *[]T, n int) []T {
	if n == 0 {
		return nil
	}
	front := (*list)[:n:n]
	*list = (*list)[n:]
	return front
}

// Code implements codec.Value.
func (h *Header) Code(c *codec.Coder) {
	version := h.version()
	c.VersionUpTo(&version, 3)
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
	if version != h.version() {
		c.Fail("a header of version %d lacks the start time or the open amounts that this version adds", version)
	}
}

// version is the lowest that has all the header's fields.
func (h *Header) version() uint8 {
	switch {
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

type unsignedLeg Leg

func (l *unsignedLeg) Code(c *codec.Coder) {
	l.Signer.Code(c)
	c.String(&l.Method, MaxNameBytes)
	c.Bytes(&l.Args, MaxSubmissionBytes)
	c.Bytes(&l.Memo, MaxSubmissionBytes)
}

// Code implements codec.Value.
func (l *Leg) Code(c *codec.Coder) {
	(*unsignedLeg)(l).Code(c)
	l.Signature.Code(c)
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
