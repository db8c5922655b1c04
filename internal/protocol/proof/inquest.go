package proof

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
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
// the chain's earlier sections show. Gateways and clients both look for it. If a batch that was given up comes before it, nobody
// can tell any more, and the word has neither.
type Inquest struct {
	n       *wire.Network
	subject Subject
	proof   wire.LogProof

	next     wire.Slot
	floor    wire.Slot         // the slices up to this slot are not needed
	last     *wire.BlockHeader // the newest that was read
	lastWork wire.Slot         // the last slot up to the expiry with a section for the chain
	atCopy   *Batch
	votes    []vote

	searches bool    // for an earlier copy
	earlier  []Batch // in the period of validity, before the proof's copy and not searched yet, newest first
	first    *Batch  // the earlier one that was found to have a copy, or to be given up
}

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
	if !page.Covers(q.proof.Chain, q.next) {
		return
	}
	if q.last == nil {
		q.last = new(page.newest().Header)
	}
	for _, v := range page.votes[q.subject.ID] {
		if v.slot > v.Place.Slot && v.slot-v.Place.Slot <= q.n.Params.Deadline &&
			slices.Equal(v.Chains, q.subject.Chains) && slices.Contains(v.Chains, v.chain) {
			v.Verdict = &wire.Verdict{Place: v.Place, Reason: q.subject.Amounts.Judge(v.chain, v.Verdict)}
			q.votes = append(q.votes, v)
		}
	}
	for b := range page.Batches(q.subject) {
		place := b.Place()
		q.lastWork = max(q.lastWork, place.Slot)
		if place == q.proof.Copy {
			q.atCopy = new(b)
		} else if q.searches && place.Slot <= q.next && q.PassesOver(place) { // pages may overlap
			q.earlier = append(q.earlier, b)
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
	case q.atCopy == nil || q.atCopy.GivenUp(q.n) || !HasCopy(q.n, q.subject, q.proof.Chain, &q.atCopy.Slice.Header, section):
		return word, ErrNoCopy
	default:
		word = q.WordAt(*q.atCopy)
	}
	return word, nil
}

// WordAt is the word of a proof that holds, given the chain's first batch that has a copy or was given up.
func (q *Inquest) WordAt(first Batch) Word {
	if first.GivenUp(q.n) {
		return Word{Chain: q.proof.Chain, FromLog: true, Unplaced: true}
	}
	return Word{Chain: q.proof.Chain, FromLog: true, Abort: q.AbortAt(first)}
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
	return slices.ContainsFunc(wire.EntriesUnder(n.SharedRulesAt(slot.Slot), section), func(e wire.Entry) bool {
		h := &e.Header
		return h.Expiry == s.Expiry && h.ID() == s.ID && h.Live(slot.Time, n.Params) &&
			int(h.LastChain()) <= n.ChainCountAt(slot.Slot) && e.Check(n, chain) == nil &&
			h.SignedBy(s.ID, &e.Leg)
	})
}

// expiry has the bytes that a header gives it.
type expiry struct{ wire.Time }

func (e *expiry) Code(c *codec.Coder) { codec.Uint(c, &e.Time) }

// AbortAt says how a copy ended, as its chains would. The proof must hold, and name the copy or pass over it. It then reaches
// past the copy's deadline, so its verdicts have been read.
func (q *Inquest) AbortAt(at Batch) *Abort {
	place, chains := at.Place(), q.subject.Chains
	for _, chain := range chains {
		if slices.Contains(at.Slice.Header.Lagging, chain) {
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
			return v.chain == chain && v.Place == place && wire.LateYes(q.n.SharedRulesAt(v.slot), q.n.Params, place, v.slot)
		}) {
			return chain
		}
	}
	return q.subject.Decider
}
