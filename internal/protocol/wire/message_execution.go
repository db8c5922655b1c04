package wire

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// Push hands an executor a section before it is ordered, so that it need not be fetched. It is only a hint: the
// executor codes the bytes again, and uses them if a slice names the root that results.
type Push struct {
	Root        sig.Hash
	Entries     uint32 // tells how long checking takes
	Provisional bool   // asks this executor for provisional results
	Section     []byte
	Gateway     uint8 // whose batch it is, if a feeder sends it
}

// NewPush returns the push of a section with so many entries.
func NewPush(ref SectionRef, entries int, section []byte) *Push {
	return &Push{Root: ref.Root, Entries: uint32(entries), Section: section}
}

// Origin is the gateway whose batch a push is of, by its sender's word. Only gateways and feeders push.
func (p *Push) Origin(from NodeID) (gateway uint8, ok bool) {
	if from.Role == RoleGateway {
		return from.Index, true
	}
	return p.Gateway, from.Role == RoleStorage
}

// Large reports whether a section is worth waking an executor for, so that it is checked before its slot comes. Other
// pushes are sent lazily, and checked together with the rest of their slot.
func (p *Push) Large() bool { return p.Entries >= 16 || len(p.Section) >= 64<<10 }

// TakeOver tells a standby that a primary's results or reports are missing. Gateways and executors send it.
type TakeOver struct{}

// IDsFull tells gateways that a chain has room only for further ids that expire within ShortLife. It holds for IDsFullFor.
type IDsFull struct {
	Wholly bool // it has no room for those either
}

// ShortLife covers the clients' default expiry, and a clock that is somewhat ahead. It is a part of the rules.
const ShortLife = 70 * time.Second

// LastingBit in a leg's Number has the chain remember that number for a whole lifetime. It is no part of the order.
const LastingBit = 1 << 31

// KeptUntil is how long a chain is sure to remember the plain number of a call. It goes by signed times, so no clock matters.
func KeptUntil(h *Header) Time { return max(h.Expiry, h.NotBefore.Add(ShortLife)) }

// IDsFullFor outlasts two of those messages that are lost.
const IDsFullFor = 10 * time.Second

// Code implements codec.Value.
func (m *IDsFull) Code(c *codec.Coder) { c.Bool(&m.Wholly) }

// PushLife is how long an executor keeps a push for its slot.
const PushLife = 3 * time.Second

// Results tells a gateway what a slot brought for submissions that came through it, or that it asked about.
type Results struct {
	Attestation Attestation
	Signature   TreeSignature // zero if there are no outcomes
	Excerpt                   // the attested outcomes that concern this gateway, which may be none
	Provisional []Provisional // never beside an excerpt
}

// Provisional says that a call has run, but is not final yet.
type Provisional struct {
	ID     ID
	Reason Reason
	Result []byte
}

// AskOutcomes asks about ids. Those with an outcome are answered by the Results of their slots, the rest by
// Unresolved. For an open id, Results follow when it resolves.
type AskOutcomes struct{ IDs []Wanted }

// Wanted is an id and, if the asker has its header, its expiry.
type Wanted struct {
	ID     ID
	Expiry Time
}

// Unresolved answers AskOutcomes for the ids that have no outcome up to a slot.
type Unresolved struct {
	Slot Slot
	IDs  []Standing
}

// Standing is what an executor knows of an id without an outcome.
type Standing struct {
	ID        ID
	State     IDState
	Place     Place         // if IDOpen
	Signature TreeSignature // if IDExpired: of AbsenceOf
}

// IDState classifies a Standing.
type IDState uint8

// The states of an id without an outcome.
const (
	IDUnseen    IDState = iota // it has taken no place
	IDOpen                     // it has a place
	IDExpired                  // it never took a place, and no longer can
	IDForgotten                // it may have taken one in old slots that the executor has yet to get back
)

// MaxOpenReads is the most reads that a gateway has open on one chain.
const MaxOpenReads = 8192

// AskReads asks for readings.
type AskReads struct{ Reads []Read }

// Read asks for one reading. The executor answers once it has reached Slot: a final read from the state after
// exactly that slot, a provisional one from its newest state.
type Read struct {
	Request     uint64
	Caller      uint64 // the same for all reads of one of the gateway's callers
	Slot        Slot
	Time        Time // of Slot. An executor hears only of the slots that concern its chain
	Provisional bool
	Question    Question
}

// Answers answers AskReads, perhaps in several parts.
type Answers struct{ Answers []Answer }

// Answer answers one Read.
type Answer struct {
	Request   uint64
	Status    ReadStatus
	Reading   Reading       // if ReadServed
	Signature TreeSignature // of a final reading
}

// ReadStatus says whether an executor served a read.
type ReadStatus uint8

// The statuses of a read.
const (
	ReadServed ReadStatus = iota
	ReadTooOld            // the executor no longer keeps that slot's state
	ReadBusy              // it is catching up, or has too many reads waiting
)

// MaxRoots is the most roots in one Roots.
const MaxRoots = 4096

// AskRoots asks for an executor's progress, and for up to Limit of its roots from a slot on.
type AskRoots struct {
	Request uint64
	From    Slot
	Limit   uint32
}

// Roots answers AskRoots. It lists the slots in which the root changed; any other slot has the root of the
// last one before it.
type Roots struct {
	Request      uint64
	Since, Head  Slot // the executor keeps the roots of the slots from Since to Head
	OpenLegs     uint32
	MostOpenLegs uint32 // since the executor started
	Outcomes     uint64 // likewise
	State        StateUsage
	Roots        []SlotRoot
}

// SlotRoot is a chain's state root after a slot.
type SlotRoot struct {
	Slot Slot
	Root sig.Hash
}

// Code implements codec.Value.
func (p *Push) Code(c *codec.Coder) {
	c.Borrow()
	p.Root.Code(c)
	codec.Uint(c, &p.Entries)
	c.Bool(&p.Provisional)
	c.Bytes(&p.Section, MaxBatchBytes)
	codec.Uint(c, &p.Gateway)
}

// Code implements codec.Value.
func (*TakeOver) Code(*codec.Coder) {}

// Code implements codec.Value.
func (r *Results) Code(c *codec.Coder) {
	r.Attestation.Code(c)
	r.Signature.Code(c)
	r.Excerpt.Code(c)
	codec.List(c, &r.Provisional, MaxList)
}

// Code implements codec.Value.
func (p *Provisional) Code(c *codec.Coder) {
	p.ID.Code(c)
	p.Reason.Code(c)
	c.Bytes(&p.Result, MaxLargeResultBytes)
}

// Code implements codec.Value.
func (a *AskOutcomes) Code(c *codec.Coder) { codec.List(c, &a.IDs, MaxList) }

// Code implements codec.Value.
func (w *Wanted) Code(c *codec.Coder) {
	w.ID.Code(c)
	codec.Uint(c, &w.Expiry)
}

// Code implements codec.Value.
func (u *Unresolved) Code(c *codec.Coder) {
	codec.Uint(c, &u.Slot)
	codec.List(c, &u.IDs, MaxList)
}

// Code implements codec.Value.
func (s *Standing) Code(c *codec.Coder) {
	s.ID.Code(c)
	codec.Uint(c, &s.State)
	switch s.State {
	case IDOpen:
		s.Place.Code(c)
	case IDExpired:
		s.Signature.Code(c)
	case IDUnseen, IDForgotten:
	}
}

// Code implements codec.Value.
func (a *AskReads) Code(c *codec.Coder) { codec.List(c, &a.Reads, MaxList) }

// Code implements codec.Value.
func (r *Read) Code(c *codec.Coder) {
	codec.Uint(c, &r.Request)
	codec.Uint(c, &r.Caller)
	codec.Uint(c, &r.Slot)
	codec.Uint(c, &r.Time)
	c.Bool(&r.Provisional)
	r.Question.Code(c)
}

// Code implements codec.Value.
func (a *Answers) Code(c *codec.Coder) { codec.List(c, &a.Answers, MaxList) }

// Code implements codec.Value.
func (a *Answer) Code(c *codec.Coder) {
	codec.Uint(c, &a.Request)
	if codec.Uint(c, &a.Status); a.Status == ReadServed {
		if a.Reading.Code(c); !a.Reading.Provisional {
			a.Signature.Code(c)
		}
	}
}

// Code implements codec.Value.
func (a *AskRoots) Code(c *codec.Coder) {
	codec.Uint(c, &a.Request)
	codec.Uint(c, &a.From)
	codec.Uint(c, &a.Limit)
}

// Code implements codec.Value.
func (r *Roots) Code(c *codec.Coder) {
	codec.Uint(c, &r.Request)
	codec.Uint(c, &r.Since)
	codec.Uint(c, &r.Head)
	codec.Uint(c, &r.OpenLegs)
	codec.Uint(c, &r.MostOpenLegs)
	codec.Uint(c, &r.Outcomes)
	codec.Uint(c, &r.State.Bytes)
	codec.Uint(c, &r.State.Limit)
	codec.List(c, &r.Roots, MaxRoots)
}

// Code implements codec.Value.
func (r *SlotRoot) Code(c *codec.Coder) {
	codec.Uint(c, &r.Slot)
	r.Root.Code(c)
}
