package query

import (
	"time"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxListings bounds the callers that wait for one chain. It is what an executor queues for one gateway.
	maxListings = 64
	// listingLife allows for a page whose outcomes all come from the archive.
	listingLife = 10 * time.Second
)

// ListingReply is a listing with its data, which wire.SplitListing decodes. It is shared, and never changes.
type ListingReply struct {
	Listing wire.SignedListing
	Data    []byte
	// FinalHeader is that of the listing's newest slot. It shows how recent the listing is.
	FinalHeader *wire.FinalHeader
}

type listingKey struct {
	chain wire.ChainID
	wire.AskListing
}

// listing is one question, shared by all who ask it in the same slot.
type listing struct {
	listingKey
	finalHeader *wire.FinalHeader
	callers     ask.Callers[*ListingReply]
	shares      shares[wire.Listing]
	lacking     wire.MemberSet
	asking
}

type listings struct {
	*base
	barrier   *barrier
	executors *preference
	budget    *ask.Budget[string]
	asked     *ask.Table[listingKey, *listing]
}

func newListings(b *base, barrier *barrier, executors *preference) *listings {
	s := &listings{base: b, barrier: barrier, executors: executors, budget: ask.NewBudget[string](maxListings)}
	s.asked = ask.NewTable(ask.Policy[listingKey, *listing]{
		Send: s.send, Pause: b.pause(bulkPause), Life: listingLife,
		GiveUp: func(_ listingKey, q *listing) { s.fail(q, errNoExecutors) },
	})
	return s
}

// Listing gets a page of a chain's outcomes. It is as fresh as a final read: it leaves out none that any client was told
// before the call.
func (s *Service) Listing(
	caller string, chain wire.ChainID, wanted wire.Selection, done func(*ListingReply, *refusal.Error),
) ask.Cancel {
	if no := s.check(chain); no != nil {
		return refuse(s.base, done, no)
	}
	l := s.listings
	if !l.budget.Take(chain, caller) {
		return refuse(s.base, done, s.on(chain, errOverloaded))
	}
	// A caller that has gone keeps its room until the answer, since the executors do the work all the same.
	answer := func(reply *ListingReply, no *refusal.Error) {
		if l.budget.Free(chain, caller); no != nil {
			s.refused(no)
		}
		if done != nil {
			done(reply, no)
		}
	}
	l.barrier.hold(func(_ wire.View, ok bool) {
		if ok {
			l.open(listingKey{chain, wire.AskListing{Selection: wanted, Newest: s.newest()}}).callers.Add(answer, nil)
		} else {
			answer(nil, errNoSequencers)
		}
	})
	return func() { done = nil }
}

func (s *listings) open(key listingKey) *listing {
	q := s.asked.Get(key)
	if q == nil {
		q = &listing{
			listingKey: key, finalHeader: s.view.Final,
			shares: make(shares[wire.Listing], s.net.Executors(key.chain).Size()),
		}
		s.asked.Open(key, q, s.cfg.Now())
	}
	return q
}

func (s *listings) send(key listingKey, q *listing, _ int) {
	s.asked.Restart(key, q.ask(s.executors, key.chain, &key.AskListing))
}

func (s *listings) receive(from wire.NodeID, m *wire.ListingShare) {
	q := s.asked.Get(listingKey{from.Chain, m.Listing.AskListing})
	if q == nil || m.Listing.Chain != q.chain {
		return
	}
	m.Signature.Executor = from.Index
	q.shares.check(s.base, from, len(m.Data), func(key sig.KnownKey) bool {
		return wire.ListingDigest(m.Data) == m.Listing.Outcomes && m.Signature.Holds(s.net, key, &m.Listing)
	}, func() {
		if s.asked.Get(q.listingKey) == q {
			s.count(q, from.Index, m)
		}
	})
}

func (s *listings) count(q *listing, executor uint8, m *wire.ListingShare) {
	q.heard.Add(executor)
	signatures, signers := q.shares.add(executor, m.Listing, m.Signature)
	if len(signatures) < s.net.Executors(q.chain).Quorum {
		return
	}
	q.answered(s.executors, q.chain, signers)
	s.asked.Close(q.listingKey)
	q.callers.Answer(&ListingReply{wire.SignedListing{Statement: m.Listing, Signatures: signatures}, m.Data, q.finalHeader}, nil)
}

// missing refuses a listing once too few executors are left to sign it.
func (s *listings) missing(from wire.NodeID, m *wire.ListingMissing) {
	q := s.asked.Get(listingKey{from.Chain, m.AskListing})
	if q != nil && q.lacking.Add(from.Index) && q.lacking.Count() > s.net.Executors(q.chain).Absent {
		s.fail(q, errHistoryMissing)
	}
}

func (s *listings) fail(q *listing, no *refusal.Error) {
	s.asked.Close(q.listingKey)
	q.callers.Answer(nil, s.on(q.chain, no))
}
