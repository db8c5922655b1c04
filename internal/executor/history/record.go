package history

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"weak"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/merkle"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
)

// A page of outcomes ends with the one that reaches either limit, so it always fits in a message. Replicas sign
// pages and roots commit to them, so these are part of the format.
const (
	pageOutcomes = wire.MaxPageOutcomes
	pageBytes    = 1 << 20
)

// Mark is a chain's position after a slot.
type Mark struct {
	wire.SlotRoot
	Time wire.Time // the chain's
}

// Code implements codec.Value.
func (m *Mark) Code(c *codec.Coder) {
	m.SlotRoot.Code(c)
	codec.Uint(c, &m.Time)
}

// Record is what is kept of a slot that changed the root. The root commits to all of it, and so to the root before
// it: one root that a quorum signed vouches for every earlier record.
type Record struct {
	wire.SlotRoot           // the root is computed, and never stored
	Content       sig.Hash  // commits to the chain as it is after the slot
	Before        Mark      // the chain just before the slot
	Time          wire.Time // as in wire.SlotOutcomes. A record without one is in the format of release 0.1.0
	Pages         []Page

	// Tree is that of all the slot's outcomes, or nil. Most questions are about the newest records, which keep it: a
	// busy chain would otherwise hash a whole page for each, and both grow with its load.
	Tree merkle.Tree

	Link sig.Hash // commits to all but Content
	keys []key    // of the outcomes' ids, in order
	// decoded is a large slot's outcomes, until the next garbage collection. Most copies come within a few slots, and
	// each would otherwise have a whole page decoded. Keeping them longer would take memory that no limit counts.
	decoded weak.Pointer[wire.Outcomes]
}

// manyOutcomes take a hundred times longer to decode than a weak pointer takes to make.
const manyOutcomes = 256

// Page is a run of a slot's outcomes.
type Page struct {
	Outcomes []byte // encoded
	Calls    []byte // encoded, unless the record has no time
	Count    uint32

	accounts []key // of those that it names
}

func (p *Page) bytes() int { return len(p.Outcomes) + len(p.Calls) }

// decode returns lists that point into the page.
func (p *Page) decode() (outcomes wire.Outcomes, calls wire.Calls, err error) {
	if err = codec.Borrow(p.Outcomes, &outcomes); err == nil && p.Calls != nil {
		err = codec.Borrow(p.Calls, &calls)
	}
	return outcomes, calls, err
}

// NewRecord describes a slot.
func NewRecord(before Mark, content sig.Hash, slot wire.SlotOutcomes) *Record {
	return Draft(before, slot).With(content)
}

// Draft is the costly half of NewRecord. With must follow.
func Draft(before Mark, slot wire.SlotOutcomes) *Record {
	r, outcomes := &Record{Before: before, Time: slot.Time}, slot.Outcomes
	r.keys = appendKeys(nil, outcomes)
	for first := 0; first < len(outcomes); {
		count, bytes := firstPage(outcomes[first:])
		var calls wire.Calls
		if slot.Time != 0 {
			calls = slot.Calls[first : first+count]
		}
		r.Pages = append(r.Pages, newPage(outcomes[first:first+count], calls, bytes))
		first += count
	}
	if len(outcomes) >= manyOutcomes {
		kept := outcomes
		r.decoded = weak.Make(&kept)
	}
	r.Slot = slot.Slot
	r.link()
	return r
}

// With gives a record its content, and so its root.
func (r *Record) With(content sig.Hash) *Record {
	r.Content, r.Root = content, proof.RootOf(content, r.Link)
	return r
}

// firstPage returns how many of some outcomes make a page, and about its size.
func firstPage(outcomes wire.Outcomes) (count, bytes int) {
	for ; count < len(outcomes) && count < pageOutcomes && bytes < pageBytes; count++ {
		bytes += sizeOf(&outcomes[count])
	}
	return count, bytes
}

// newPage takes about how many bytes the outcomes have.
func newPage(outcomes wire.Outcomes, calls wire.Calls, bytes int) Page {
	for i := range calls {
		bytes += len(calls[i].Signer) + 1 + len(calls[i].Method)
	}
	p := Page{Count: uint32(len(outcomes)), accounts: accountsIn(outcomes, calls)}
	lists := &struct { // one allocation for both
		wire.Outcomes
		wire.Calls
	}{outcomes, calls}
	data := codec.Append(make([]byte, 0, bytes), &lists.Outcomes)
	if p.Outcomes = slices.Clip(data); calls != nil {
		p.Calls = codec.Append(data[len(data):], &lists.Calls)
	}
	return p
}

func appendKeys(keys []key, outcomes wire.Outcomes) []key {
	keys = slices.Grow(keys, len(outcomes))
	for i := range outcomes {
		keys = append(keys, keyOfID(&outcomes[i].ID))
	}
	return keys
}

// sizeOf is about the length of an outcome's encoding.
func sizeOf(o *wire.Outcome) int {
	size := 48 + len(o.Result) + len(o.Reason.Name) + len(o.Reason.Detail)
	for _, event := range o.Events {
		size += 3 + len(event.Name) + len(event.Data)
	}
	return size
}

// seal computes what follows from the stored fields.
func (r *Record) seal() {
	r.link()
	r.With(r.Content)
}

func (r *Record) link() {
	if r.Before.Slot = r.Slot - 1; r.Before.Time == 0 {
		r.Before.Slot = 0 // only at genesis does a chain have no time
	}
	r.Link = sig.Digest("harborline/record/1", (*linked)(r))
}

// Bytes is the size of the record's pages.
func (r *Record) Bytes() (size int) {
	for i := range r.Pages {
		size += r.Pages[i].bytes()
	}
	return size
}

// Found is one page of a record.
type Found struct {
	wire.Attestation // without its chain
	List             wire.Outcomes
	Tree             merkle.Tree
}

// Pages cuts a slot's outcomes as its record does. It takes the tree of them all, or nil.
func Pages(root wire.SlotRoot, time wire.Time, outcomes wire.Outcomes, all merkle.Tree) iter.Seq[Found] {
	return func(yield func(Found) bool) {
		for first := 0; first < len(outcomes); {
			count, _ := firstPage(outcomes[first:])
			if !yield(pageOf(root, time, uint32(first), outcomes[first:][:count], all)) {
				return
			}
			first += count
		}
	}
}

// pageOf takes the tree of all the slot's outcomes, or nil.
func pageOf(root wire.SlotRoot, time wire.Time, first uint32, list wire.Outcomes, all merkle.Tree) Found {
	f := Found{wire.Attestation{Slot: root.Slot, Time: time, Root: root.Root, Count: uint32(len(list)), First: first}, list, all}
	if all == nil {
		f.Tree = list.Tree()
	} else if len(all[0]) > len(list) {
		f.Tree = merkle.New(all[0][first:][:len(list)])
	}
	f.Outcomes = f.Tree.Root()
	return f
}

// DecodeRecord reads a record from the start of data, and returns the rest.
func DecodeRecord(data []byte) (*Record, []byte, error) {
	r := new(Record)
	rest, err := codec.DecodePrefix(data, r)
	if err != nil {
		return nil, nil, err
	}
	r.seal()
	for i := range r.Pages {
		page := &r.Pages[i]
		outcomes, calls, err := page.decode()
		if err != nil {
			return nil, nil, err
		}
		if len(outcomes) != int(page.Count) {
			return nil, nil, fmt.Errorf("a page of slot %d does not have its %d outcomes", r.Slot, page.Count)
		}
		r.keys, page.accounts = appendKeys(r.keys, outcomes), accountsIn(outcomes, calls)
	}
	return r, rest, nil
}

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	r.Content.Code(c)
	(*linked)(r).Code(c)
}

type linked Record

// Code begins a record that has a time with a zero, where one without has its slot.
func (r *linked) Code(c *codec.Coder) {
	first := r.Slot
	if r.Time != 0 {
		first = 0
	}
	if codec.Uint(c, &first); first == 0 {
		codec.Uint(c, &r.Slot)
		if codec.Uint(c, &r.Time); r.Time == 0 {
			c.Fail("a record of the new format has no time")
		}
	} else if c.Decoding() {
		r.Slot = first
	}
	r.Before.Root.Code(c)
	codec.Uint(c, &r.Before.Time)
	codec.Each(c, &r.Pages, wire.MaxList, func(c *codec.Coder, p *Page) { p.code(c, r.Time) })
}

func (p *Page) code(c *codec.Coder, recordTime wire.Time) {
	codec.Uint(c, &p.Count)
	if c.Bytes(&p.Outcomes, math.MaxInt32); recordTime != 0 {
		c.Bytes(&p.Calls, math.MaxInt32)
	}
}
