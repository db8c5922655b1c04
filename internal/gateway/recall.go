package gateway

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxRecalls bounds the shed bundles that are being looked for. Each takes about a slot.
	maxRecalls = 8192
	// maxSearched bounds the sections that are read for one of them.
	maxSearched = 256
)

// recalls find out whether a bundle that is being shed was saved before, perhaps by another gateway. If so it needs no
// batch, and its sender is owed the outcome.
type recalls struct {
	*Gateway
	open int
}

// recall is one search. It ends at the first place where all its chains were given the bundle.
type recall struct {
	*flight
	chain   wire.ChainID // the one that lags most
	pending int          // lookups and searches
	unsure  bool         // no chain has said for certain that it lacks the id
	ended   bool
}

func (s *recalls) shedOf(id wire.ChainID) float64 {
	if chain := s.gate.policy.Load().strained(id); chain != nil {
		return chain.shed
	}
	return 0
}

// start asks the bundle's chains that keep up.
func (s *recalls) start(f *flight) {
	if first := s.flights.byID[f.id]; first != nil && !first.merelyAsked() {
		s.flights.join(first, f)
		return
	}
	worst := slices.MaxFunc(f.legs, func(a, b leg) int { return cmp.Compare(s.shedOf(a.chain), s.shedOf(b.chain)) })
	if s.open >= maxRecalls {
		s.flights.refuse(f, errCrowded.On(f.shed.Chain))
		return
	}
	r := &recall{flight: f, chain: worst.chain, pending: 1, unsure: true}
	s.open++
	for _, l := range f.legs {
		if s.shedOf(l.chain) > 0 {
			continue
		}
		r.pending++
		s.lookups.start(wire.Wanted{ID: f.id, Expiry: f.expiry}, l.chain, func(reply *LookupReply, no *refusal.Error) {
			switch {
			case no != nil:
				r.unsure = r.unsure && no.Code != refusal.NotFound
				s.passed(r)
			case reply.Outcome != nil:
				s.check(r, reply.Outcome.Outcome.Place)
			default:
				s.check(r, reply.Place)
			}
		})
	}
	s.passed(r)
}

// check reads a place's sections, since a chain's word does not show that the bundle is saved.
func (s *recalls) check(r *recall, place wire.Place) {
	if r.ended || place.Slot > s.newest.Slot+s.net.Params.Deadline {
		s.passed(r)
		return
	}
	others := slices.DeleteFunc(r.subject().Chains, func(chain wire.ChainID) bool { return chain == r.chain })
	s.checkSections(r, place, append([]wire.ChainID{r.chain}, others...))
}

// checkSections needs every leg. If a lying gateway left one out, its chain has no word to give until it gets a copy.
func (s *recalls) checkSections(r *recall, place wire.Place, chains []wire.ChainID) {
	s.sections.get(chains[0], place, func(section *pastSection) {
		switch {
		case r.ended || section == nil || !section.has(s.net, chains[0], r.subject()):
		case len(chains) > 1:
			s.checkSections(r, place, chains[1:])
			return
		default:
			r.ended = true
			s.flights.adopt(r.flight, place)
		}
		s.passed(r)
	})
}

// passed ends one part of a search. If no chain could say, and one has stopped, the last part is to read its sections.
func (s *recalls) passed(r *recall) {
	if r.pending--; r.pending > 0 {
		return
	}
	if !r.ended && r.unsure && len(r.watchers) > 0 && s.shedOf(r.chain) >= 1 {
		r.unsure, r.pending = false, 1
		s.search(r, s.newest.Slot, nil)
		return
	}
	if s.open--; !r.ended {
		s.flights.refuse(r.flight, r.shed)
	}
}

// search gathers the places of a chain's last sections in the period of validity, and then checks them. A chain that
// has stopped gets no more, so they are few, and the same for all bundles.
func (s *recalls) search(r *recall, slot wire.Slot, places []wire.Place) {
	if slot == 0 || len(places) >= maxSearched {
		for _, place := range slices.Backward(places[:min(len(places), maxSearched)]) {
			r.pending++
			s.check(r, place)
		}
		s.passed(r)
		return
	}
	s.pages.get(r.chain, slot, func(page *proof.Page) {
		var next wire.Slot
		for i := 0; page != nil && i < len(page.Found.Slices); i++ {
			p := &page.Found.Slices[i]
			if next = p.Slice.Prev; p.Header.Time < r.validFrom {
				next = 0
				break
			}
			for _, batch := range p.Slice.Batches {
				places = append(places, wire.Place{Slot: p.Header.Slot, Batch: batch.Index})
			}
		}
		s.search(r, next, places)
	})
}
