package query

import (
	"slices"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// morePages bounds the pages that one call of FetchMore reads.
const morePages = 4

// MoreReply has a section for each of the first places that were asked for.
type MoreReply struct{ Sections []Section }

// FetchMore rebuilds a chain's sections at some places, which are in the log's order. It gives those before the first
// that morePages pages, from the last place back, do not list, or that would pass wire.MoreSectionBytes.
func (s *Service) FetchMore(
	caller string, chain wire.ChainID, places []wire.Place, done func(*MoreReply, *refusal.Error),
) ask.Cancel {
	last := places[len(places)-1].Slot
	switch no := s.check(chain); {
	case no != nil:
		return refuse(s.base, done, no)
	case !slices.IsSortedFunc(places, proof.ComparePlaces):
		return refuse(s.base, done, refusal.New(refusal.Malformed, "the places are not in the log's order"))
	case places[0].Slot <= s.net.Registered(chain):
		return refuse(s.base, done, refusal.New(refusal.NotFound, "the chain has no slice of slot %d", places[0].Slot))
	case last > s.newest():
		return refuse(s.base, done, s.notReached(last))
	case !s.fetches.batches.Take(0, caller):
		return refuse(s.base, done, errOverloaded)
	}
	m := &more{Service: s, caller: caller, chain: chain, places: places, done: done, batches: make([]proof.Batch, len(places))}
	m.list(len(places), morePages)
	return func() { m.done = nil } // the work is small, and keeps its room until it ends
}

// more is a call of FetchMore.
type more struct {
	*Service
	caller  string
	chain   wire.ChainID
	places  []wire.Place
	batches []proof.Batch // for each place that has been found
	done    func(*MoreReply, *refusal.Error)
}

// list finds the batches of so many first places in so many pages, from the newest back.
func (m *more) list(count, pages int) {
	if count == 0 || pages == 0 || m.done == nil {
		m.rebuild()
		return
	}
	m.pages.await(&m.pages.others, m.chain, m.places[count-1].Slot, func(page *proof.Page, no *refusal.Error) {
		if no != nil {
			m.finish(nil, no)
			return
		}
		for ; count > 0 && page.Covers(m.chain, m.places[count-1].Slot); count-- {
			m.batches[count-1], _ = page.BatchAt(m.places[count-1])
		}
		m.list(count, pages-1)
	})
}

func (m *more) rebuild() {
	count := 0
	for bytes := 0; m.done != nil && count < len(m.batches) && m.batches[count].Slice != nil; count++ {
		if bytes += m.batches[count].Bytes(); bytes > wire.MoreSectionBytes {
			break
		}
	}
	if count == 0 {
		m.finish(nil, nil)
		return
	}
	sections, missing := make([]Section, count), count
	var failure *refusal.Error
	for i, b := range m.batches[:count] {
		f := &fetch{place: b.Place(), chains: []wire.ChainID{m.chain}, reply: FetchReply{Slice: b.Slice}}
		f.done = func(reply *FetchReply, no *refusal.Error) {
			if no != nil {
				failure = no
			} else {
				sections[i] = reply.Sections[0]
			}
			if missing--; missing == 0 {
				m.finish(sections, failure)
			}
		}
		m.fetches.start(f)
	}
}

func (m *more) finish(sections []Section, no *refusal.Error) {
	switch m.fetches.batches.Free(0, m.caller); {
	case m.done == nil:
	case no != nil:
		m.done(nil, no)
	default:
		m.done(&MoreReply{sections}, nil)
	}
}
