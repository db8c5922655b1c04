package query

import (
	"slices"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxSearches bounds the calls of FindSaved that are open for one chain. Each takes about a slot.
	maxSearches = 8192
	// maxSearched bounds the sections that are read by one call of FindSaved.
	maxSearched = 256
)

// slotBefore is the chain's last slot before a page, or zero if that is before a submission's period of validity.
func slotBefore(page *proof.Page, subject proof.Subject) wire.Slot {
	if last := &page.Found.Slices[len(page.Found.Slices)-1]; last.Header.Time >= subject.From {
		return last.Slice.Prev
	}
	return 0
}

// FindSaved finds a place at which all of a submission's chains were given it, and calls done with that or with zero.
// Zero comes with ErrLater if something that might have shown a place could not be read. It asks some of the chains.
// If none of them can say, it reads the lagging chain's last sections. It returns false, and does not call done, if
// the caller has too many searches open.
func (s *Service) FindSaved(
	caller string, subject proof.Subject, lagging wire.ChainID, askChains []wire.ChainID, done func(wire.Place, error),
) bool {
	return s.findSaved(caller, subject, lagging, askChains, true, done)
}

// AskSaved is FindSaved for chains that all run. It asks each, and reads only at a place that one names. The search counts
// against one of them. A chain that does not answer counts as unread.
func (s *Service) AskSaved(caller string, subject proof.Subject, chain wire.ChainID, done func(wire.Place, error)) bool {
	return s.findSaved(caller, subject, chain, subject.Chains, false, done)
}

func (s *Service) findSaved(
	caller string, subject proof.Subject, first wire.ChainID, askChains []wire.ChainID, searchLog bool, done func(wire.Place, error),
) bool {
	if !s.searches.Take(first, caller) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(subject.Chains), func(chain wire.ChainID) bool { return chain == first })
	f := &search{
		pages: s.pages, sections: s.sections, subject: subject, chains: append([]wire.ChainID{first}, others...),
		searchLog: searchLog, pending: 1 + len(askChains),
		done: func(place wire.Place, err error) {
			s.searches.Free(first, caller)
			done(place, err)
		},
	}
	for _, chain := range askChains {
		wanted := wire.Wanted{ID: subject.ID, Expiry: subject.Expiry}
		s.lookups.start(wanted, chain, &lookupCaller{name: caller, placeOnly: true, done: f.hear})
	}
	f.step()
	return true
}

// search is a call of FindSaved.
type search struct {
	pages      *pages
	sections   *sections
	subject    proof.Subject
	chains     []wire.ChainID // the lagging one first
	searchLog  bool
	denied     bool                    // a chain says that it was not given the submission
	unanswered bool                    // a chain could not say
	pending    int                     // steps that have not ended
	unread     error                   // ErrLater once a page or a section could not be had
	done       func(wire.Place, error) // nil once it has been called
}

func (f *search) hear(reply *LookupReply, no *refusal.Error) {
	switch {
	case no != nil:
		f.denied = f.denied || no.Code == refusal.NotFound
		f.unanswered = f.unanswered || no.Code != refusal.NotFound
		f.step()
	case reply.Outcome != nil:
		f.check(reply.Outcome.Outcome.Place, f.chains)
	default:
		f.check(reply.Place, f.chains)
	}
}

// check reads a place's sections, since a chain's word does not show that the bundle is saved. It needs every leg: if
// a lying gateway left one out, its chain has no word to give until it gets a copy.
func (f *search) check(place wire.Place, chains []wire.ChainID) {
	if f.done == nil {
		return
	}
	f.sections.get(chains[0], place, func(found *section) {
		switch {
		case found == nil || found == givenUp:
			f.unread = ErrLater
			f.step()
		case !found.has(f.pages.net, chains[0], f.subject):
			f.step()
		case len(chains) > 1:
			f.check(place, chains[1:])
		default:
			f.end(place, nil)
		}
	})
}

// step ends one step that found nothing.
func (f *search) step() {
	switch f.pending--; {
	case f.pending > 0 || f.done == nil:
	case f.searchLog && !f.denied:
		f.searchLog, f.unanswered, f.pending = false, false, 1
		f.gather(f.pages.newest(), nil)
	case f.unanswered && !f.denied:
		f.end(wire.Place{}, ErrLater)
	default:
		f.end(wire.Place{}, f.unread)
	}
}

// gather lists the lagging chain's last sections, and then checks them. A chain that has stopped gets no more, so they
// are few, and the same for all bundles.
func (f *search) gather(slot wire.Slot, places []wire.Place) {
	if slot == 0 || len(places) == maxSearched {
		f.pending += len(places)
		for _, place := range slices.Backward(places) {
			f.check(place, f.chains)
		}
		f.step()
		return
	}
	f.pages.get(f.chains[0], slot, func(page *proof.Page) {
		var next wire.Slot
		if page == nil {
			f.unread = ErrLater
		} else {
			for b := range page.Batches(f.subject) {
				places = append(places, b.Place())
			}
			next = slotBefore(page, f.subject)
		}
		f.gather(next, places[:min(len(places), maxSearched)])
	})
}

func (f *search) end(place wire.Place, err error) {
	if done := f.done; done != nil {
		f.done = nil
		done(place, err)
	}
}
