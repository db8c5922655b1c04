package proof

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

// Why a LogProof does not hold.
var (
	ErrAllYes = errors.New("the log has a yes from each of the bundle's chains")
	ErrEarly  = errors.New("the bundle may still commit after the slots of the proof")
	ErrNoCopy = errors.New("the chain was not given the bundle at the place of the proof")
)

// Subject is what judging a submission's end takes of its header.
type Subject struct {
	ID           wire.ID
	Chains       []wire.ChainID
	Decider      wire.ChainID
	Amounts      wire.OpenAmounts
	From, Expiry wire.Time // its period of validity
}

// SubjectOf describes the submission with this id and header.
func SubjectOf(n *wire.Network, id wire.ID, h *wire.Header) Subject {
	return Subject{
		ID: id, Chains: h.Chains(), Decider: h.Decider, Amounts: h.Amounts, From: h.ValidFrom(n.Params), Expiry: h.Expiry,
	}
}

// Inquest judges a LogProof. The caller gives it pages for as long as Next asks, and then concludes.
//
// A chain gives an id one place: that of the first entry that it gets within the period of validity. It commits a
// bundle only if the log has a yes for that place from each of its chains by the place's deadline, and its own slices
// show them all. So it never commits if no place has them all, up to the deadline of the latest place that it can have
// given. That is a place where it got a copy or, after the expiry, the last at which it got anything in time.
//
// The copy must be in that chain's own section. One in another's shows nothing, since that chain may vote again.
//
// That shows that the bundle did not commit. Where and why it aborted is decided at the chain's first copy, which only
// the chain's earlier sections show.
type Inquest struct {
	n       *wire.Network
	subject Subject
	proof   wire.LogProof

	next     wire.Slot
	floor    wire.Slot         // the slices up to this slot are not needed
	last     *wire.BlockHeader // the newest that was read
	lastWork wire.Slot         // the last slot up to the expiry with a section for the chain
	atCopy   *wire.BlockHeader
	earlier  []batch // the chain's, in the period of validity and before the proof's copy, newest first
	votes    []vote
}

// batch is a place at which the chain has a section.
type batch struct {
	place wire.Place
	slot  *wire.BlockHeader
}

// sectionsAtOnce is how many are asked of a Log in one call.
const sectionsAtOnce = 32

// NewInquest fails if the proof cannot hold, whatever the log has.
func NewInquest(n *wire.Network, s Subject, p wire.LogProof) (*Inquest, error) {
	switch {
	case len(s.Chains) < 2 || !slices.Contains(s.Chains, p.Chain):
		return nil, errors.New("the proof is not for one of a bundle's chains")
	case p.Until == 0 || p.Until < p.Copy.Slot || (p.Copy.Slot != 0 && p.Until-p.Copy.Slot != n.Params.Deadline):
		return nil, errors.New("the proof does not end at its copy's deadline")
	}
	return &Inquest{n: n, subject: s, proof: p, next: p.Until}, nil
}

// Next is the slot that the next page must cover, or zero once all is read.
func (q *Inquest) Next() wire.Slot { return q.next }

// Read takes a page of the proof's chain. It ignores one that does not cover Next.
func (q *Inquest) Read(page *Page) {
	if !page.covers(q.proof.Chain, q.next) {
		return
	}
	if q.last == nil {
		q.last = new(page.newest().Header)
	}
	for i := range page.Found.Slices {
		p := &page.Found.Slices[i]
		if len(p.Slice.Batches) > 0 && p.Header.Time <= q.subject.Expiry && p.Header.Time >= q.subject.From {
			q.lastWork = max(q.lastWork, p.Header.Slot)
			for _, b := range slices.Backward(p.Slice.Batches) {
				if place := (wire.Place{Slot: p.Header.Slot, Batch: b.Index}); q.PassesOver(place) {
					q.earlier = append(q.earlier, batch{place, &p.Header})
				}
			}
		}
		if p.Header.Slot == q.proof.Copy.Slot {
			q.atCopy = new(p.Header)
		}
	}
	for _, v := range page.votes[q.subject.ID] {
		if v.slot > v.Place.Slot && v.slot-v.Place.Slot <= q.n.Params.Deadline &&
			slices.Equal(v.Chains, q.subject.Chains) && slices.Contains(v.Chains, v.chain) {
			v.Verdict = &wire.Verdict{Place: v.Place, Reason: q.subject.Amounts.Judge(v.chain, v.Verdict)}
			q.votes = append(q.votes, v)
		}
	}
	if q.next = page.oldest().Slice.Prev; q.next <= q.floor || page.oldest().Header.Time <= q.subject.From {
		q.next = 0
	}
}

// PassesOver reports whether a copy at a place would be earlier than any that the proof names.
func (q *Inquest) PassesOver(place wire.Place) bool {
	return q.proof.Copy.Slot == 0 || ComparePlaces(place, q.proof.Copy) < 0
}

// Conclude returns the word that the log gives for the chain, unless the proof passes over a copy. If the proof has a copy,
// section must be the chain's verified section at that place.
func (q *Inquest) Conclude(section []byte) (Word, error) {
	word := Word{Chain: q.proof.Chain, FromLog: true}
	if q.next != 0 {
		return word, ErrEarly
	}
	q.keepFirstVotes()
	yeses := map[wire.Place][]wire.ChainID{}
	for _, v := range q.votes {
		if v.Reason.Cause == wire.Committed {
			if yeses[v.Place] = append(yeses[v.Place], v.chain); len(yeses[v.Place]) == len(q.subject.Chains) {
				return word, ErrAllYes
			}
		}
	}
	switch {
	case q.proof.Copy.Slot == 0:
		// How far a page reaches past Until differs from reader to reader, and must not help.
		if q.last.Time <= q.subject.Expiry || (q.lastWork != 0 && q.proof.Until < q.lastWork+q.n.Params.Deadline) {
			return word, ErrEarly
		}
	case q.atCopy == nil || !HasCopy(q.n, q.subject, q.proof.Chain, q.atCopy, section):
		return word, ErrNoCopy
	default:
		word.Abort = q.abort(batch{q.proof.Copy, q.atCopy})
	}
	return word, nil
}

// FirstNamed returns the earliest place that a verdict names, or zero. The chains know the bundle by its first copy, so
// a proof of that one gives their reason. Only a proof shows that the place is true.
func (q *Inquest) FirstNamed() (first wire.Place) {
	for _, v := range q.votes {
		if first.Slot == 0 || ComparePlaces(v.Place, first) < 0 {
			first = v.Place
		}
	}
	return first
}

// ComparePlaces gives the log's order.
func ComparePlaces(a, b wire.Place) int {
	return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Batch, b.Batch))
}

// keepFirstVotes puts the votes in the log's order. Like the chains, it ignores all but a chain's first for a place.
func (q *Inquest) keepFirstVotes() {
	type voter struct {
		place wire.Place
		chain wire.ChainID
	}
	voted := map[voter]bool{}
	slices.SortFunc(q.votes, func(a, b vote) int { return cmp.Or(cmp.Compare(a.slot, b.slot), a.order-b.order) })
	q.votes = slices.DeleteFunc(q.votes, func(v vote) bool {
		again := voted[voter{v.Place, v.chain}]
		voted[voter{v.Place, v.chain}] = true
		return again
	})
}

// run reads all that the proof needs, and concludes. It gives the ending of the chain's first copy, whichever the proof
// names. A proof that holds reaches past the deadline of each copy that it passes over, so their verdicts have been read.
func (q *Inquest) run(log Log) (Word, error) {
	var section []byte
	if q.proof.Copy.Slot != 0 {
		sections, err := log.Sections(q.proof.Chain, []wire.Place{q.proof.Copy})
		if err != nil {
			return Word{}, err
		}
		section = sections[0]
	}
	if err := q.readAll(log); err != nil {
		return Word{}, err
	}
	word, err := q.Conclude(section)
	if err != nil {
		return word, err
	}
	first, err := q.earlierCopy(log)
	if first != nil {
		word.Abort = q.abort(*first)
	}
	return word, err
}

// earlierCopy returns the first copy that the proof passes over, or nil.
func (q *Inquest) earlierCopy(log Log) (*batch, error) {
	for len(q.earlier) > 0 {
		rest := max(len(q.earlier)-sectionsAtOnce, 0)
		oldest, places := q.earlier[rest:], []wire.Place(nil)
		for _, b := range oldest {
			places = append(places, b.place)
		}
		sections, err := log.Sections(q.proof.Chain, places)
		if err != nil {
			return nil, err
		}
		for i, b := range slices.Backward(oldest) {
			if HasCopy(q.n, q.subject, q.proof.Chain, b.slot, sections[i]) {
				return &b, nil
			}
		}
		q.earlier = q.earlier[:rest]
	}
	return nil, nil
}

func (q *Inquest) readAll(log Log) error {
	for q.next != 0 {
		page, err := log.Page(q.proof.Chain, q.next)
		if err != nil {
			return err
		}
		q.Read(page)
	}
	return nil
}

// HasCopy reports whether a chain's section in a slot gives it a submission. It makes the checks by which executors let
// an entry use up its id.
func HasCopy(n *wire.Network, s Subject, chain wire.ChainID, slot *wire.BlockHeader, section []byte) bool {
	// All the bundles that an outage catches search the same sections, so most are passed over without being decoded.
	if !bytes.Contains(section, codec.Encode(&expiry{s.Expiry})) {
		return false
	}
	return slices.ContainsFunc(wire.EntriesUnder(n.RulesAt(slot.Slot), section), func(e wire.Entry) bool {
		h := &e.Header
		return h.Expiry == s.Expiry && h.ID() == s.ID && h.Live(slot.Time, n.Params) &&
			int(h.LastChain()) <= n.ChainCountAt(slot.Slot) && e.Check(n, chain) == nil &&
			e.Leg.Signer.Verify(s.ID, e.Leg.Signature)
	})
}

// expiry has the bytes that a header gives it.
type expiry struct{ wire.Time }

func (e *expiry) Code(c *codec.Coder) { codec.Uint(c, &e.Time) }

// abort says how a copy ended, as its chains would.
func (q *Inquest) abort(at batch) *Abort {
	place, chains := at.place, q.subject.Chains
	for _, chain := range chains {
		if slices.Contains(at.slot.Lagging, chain) {
			return &Abort{Place: place, Slot: place.Slot, Reason: wire.Reason{Cause: wire.Lagging}, Culprit: chain}
		}
	}
	for _, v := range q.votes {
		if v.Place == place && v.Reason.Cause != wire.Committed {
			return &Abort{Place: place, Slot: v.slot, Reason: v.Reason.Valid(), Culprit: v.chain}
		}
	}
	deadline := place.Slot + q.n.Params.Deadline
	return &Abort{Place: place, Slot: deadline, Reason: wire.Reason{Cause: wire.TimedOut}, Culprit: q.culprit(place)}
}

// culprit is the chain that a copy's timeout is due to, when no chain said no. The deciding one is that only if all
// others said yes in time.
func (q *Inquest) culprit(place wire.Place) wire.ChainID {
	for _, chain := range q.subject.Chains {
		if chain != q.subject.Decider &&
			!slices.ContainsFunc(q.votes, func(v vote) bool { return v.chain == chain && v.Place == place }) {
			return chain
		}
	}
	for _, chain := range q.subject.Chains {
		if slices.ContainsFunc(q.votes, func(v vote) bool {
			return v.chain == chain && v.Place == place && wire.LateYes(q.n.RulesAt(v.slot), q.n.Params, place, v.slot)
		}) {
			return chain
		}
	}
	return q.subject.Decider
}
