package wire

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// A listing has DefaultListed outcomes unless another number is asked for, and at most MaxListed. It also ends with the
// outcome that takes its data to ListingBytes.
const (
	DefaultListed = 20
	MaxListed     = 100
	ListingBytes  = 64 << 10
)

// Call is who signed an outcome's leg, and what it called. It is kept beside the outcome and not in it, since whoever
// sent the leg knows both.
type Call struct {
	Signer sig.PublicKey
	Method string
}

// Calls has one for each of some outcomes, or none if their slot has the legacy rules.
type Calls []Call

// At returns the zero Call if there is none at an index.
func (list Calls) At(index int) Call {
	if index >= len(list) {
		return Call{}
	}
	return list[index]
}

// Position is where an outcome stands in its chain's serial history. As a cursor, it is the point just before that.
type Position struct {
	Slot  Slot   // in which it became final
	Index uint32 // how many of that slot's outcomes come before it
}

// Compare orders positions.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Slot, q.Slot), cmp.Compare(p.Index, q.Index))
}

// String writes "SLOT.INDEX".
func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Slot, p.Index) }

// ParsePosition reads "SLOT.INDEX" or "SLOT". The empty text is the zero Position.
func ParsePosition(text string) (Position, error) {
	if text == "" {
		return Position{}, nil
	}
	first, second, dotted := strings.Cut(text, ".")
	slot, err := strconv.ParseUint(first, 10, 53)
	var index uint64
	if err == nil && dotted {
		index, err = strconv.ParseUint(second, 10, 32)
	}
	if err != nil || slot == 0 {
		return Position{}, fmt.Errorf("a cursor is SLOT.INDEX or SLOT, with a slot from 1 on, and not %.32q", text)
	}
	return Position{Slot(slot), uint32(index)}, nil
}

// Selection chooses some of a chain's outcomes.
type Selection struct {
	// Account, unless it is zero, keeps those that it signed, or that have an event in which it stands as a JSON string.
	Account sig.PublicKey
	// OldestFirst goes forwards from the cursor. Otherwise the listing goes backwards from it.
	OldestFirst bool
	// Cursor is zero for the end at which that direction starts.
	Cursor Position
	Limit  uint32
}

// Listing states all the outcomes that a selection finds between its cursor and Next, in the slots up to Newest. So
// listings that join up prove that nothing was left out.
type Listing struct {
	Chain ChainID
	AskListing
	Next     Position
	More     bool     // the search stopped short of the end of history
	Outcomes sig.Hash // ListingDigest of the data
}

// SignedListing vouches for a listing.
type SignedListing = Signed[Listing, *Listing]

// Digest is what an executor signs.
func (l *Listing) Digest(n *Network) sig.Hash { return n.Digest("harborline/listing/1", l) }

// Subject implements Statement.
func (l *Listing) Subject() (ChainID, Slot) { return l.Chain, l.Newest }

// Listed is an outcome as history has it. A listing's data is one of these after another.
type Listed struct {
	Position
	Time Time // as in SlotOutcomes
	Call
	Outcome Outcome
}

// Digest is the outcome's leaf under Span.Tree.
func (l *Listed) Digest() sig.Hash { return sig.Digest("harborline/listed/1", l) }

// ListingDigest commits to a listing's data.
func ListingDigest(data []byte) sig.Hash {
	return sig.DigestBytes("harborline/listing-outcomes/1", data)
}

// SplitListing decodes a listing's data.
func SplitListing(data []byte) ([]Listed, error) { return split[Listed](data) }

// Code implements codec.Value.
func (call *Call) Code(c *codec.Coder) {
	call.Signer.Code(c)
	c.String(&call.Method, MaxNameBytes)
}

// Code implements codec.Value.
func (list *Calls) Code(c *codec.Coder) { codec.List(c, (*[]Call)(list), MaxPageOutcomes) }

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	codec.Uint(c, &p.Slot)
	codec.Uint(c, &p.Index)
}

// Code implements codec.Value.
func (l *Listing) Code(c *codec.Coder) {
	codec.Uint(c, &l.Chain)
	l.AskListing.Code(c)
	l.Next.Code(c)
	c.Bool(&l.More)
	l.Outcomes.Code(c)
}

// Code implements codec.Value.
func (l *Listed) Code(c *codec.Coder) {
	l.Position.Code(c)
	codec.Uint(c, &l.Time)
	l.Call.Code(c)
	l.Outcome.Code(c)
}

// AskListing asks for a listing. The executor answers once it has reached Newest.
type AskListing struct {
	Selection
	Newest Slot
}

// Code implements codec.Value.
func (a *AskListing) Code(c *codec.Coder) {
	a.Account.Code(c)
	c.Bool(&a.OldestFirst)
	a.Cursor.Code(c)
	codec.Uint(c, &a.Limit)
	codec.Uint(c, &a.Newest)
}
