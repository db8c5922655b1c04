package query

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxSearches bounds the calls of FindSaved that are open for one chain. Each takes about a slot.
	maxSearches = 8192
	// maxSearched bounds the sections that are read to find a copy of one bundle.
	maxSearched = 256
)

// ErrLater says that the log or storage could not be read now.
var ErrLater = errors.New("too few sequencers or storage nodes answer")

var errTooFarBack = errors.New("the chain has had too many slices since the bundle was valid")

// Proven is what the log says in place of a chain.
type Proven struct {
	Word proof.Word
	// Copy is set if the log shows a copy that the proof passes over. The bundle has aborted there, and is better not
	// called expired, or timed out at a later place.
	Copy wire.Place
}

// Prove reads the log to find out whether a proof of a bundle's abort holds. proof.Inquest has the rule.
func (s *Service) Prove(subject proof.Subject, p wire.LogProof, done func(Proven, error)) {
	inquest, err := proof.NewInquest(s.net, subject, p)
	if err != nil {
		done(Proven{}, err)
		return
	}
	t := &trial{Inquest: inquest, pages: s.pages, sections: s.sections, subject: subject, proof: p, done: done}
	if p.Copy.Slot == 0 {
		t.read(nil)
		return
	}
	s.sections.get(p.Chain, p.Copy, func(found *section) {
		switch {
		case found == nil:
			done(Proven{}, ErrLater)
		case !found.ids[subject.ID]:
			done(Proven{}, proof.ErrNoCopy)
		default:
			t.read(found.data)
		}
	})
}

// trial is a call of Prove.
type trial struct {
	*proof.Inquest
	pages    *pages
	sections *sections
	subject  proof.Subject
	proof    wire.LogProof
	done     func(Proven, error)
	passed   []wire.Place // the sections that a proof without a copy covers, newest first
	slices   int          // read so far
}

// mostSlices is enough for a bundle that expired up to a lifetime ago, however busy its chain is.
func mostSlices(p wire.Params) int {
	return int(2*p.Lifetime()/p.SlotInterval()) + int(p.Deadline) + 2*wire.MaxFoundSlices
}

func (t *trial) read(data []byte) {
	if t.Next() == 0 {
		if word, err := t.Conclude(data); err != nil {
			t.done(Proven{}, err)
		} else {
			t.seekCopy(word)
		}
		return
	}
	if t.proof.Copy.Slot == 0 && t.slices > mostSlices(t.pages.net.Params) {
		t.done(Proven{}, errTooFarBack)
		return
	}
	t.pages.get(t.proof.Chain, t.Next(), func(page *proof.Page) {
		if page == nil {
			t.done(Proven{}, ErrLater)
			return
		}
		t.slices += len(page.Found.Slices)
		if t.Read(page); t.proof.Copy.Slot == 0 {
			t.passed = appendPlaces(t.passed, page, t.subject)
		}
		t.read(data)
	})
}

// seekCopy reads the sections that were passed, oldest first.
func (t *trial) seekCopy(word proof.Word) {
	if len(t.passed) == 0 {
		t.done(Proven{Word: word, Copy: t.EarlierCopy()}, nil)
		return
	}
	place := t.passed[len(t.passed)-1]
	t.passed = t.passed[:len(t.passed)-1]
	t.sections.get(t.proof.Chain, place, func(found *section) {
		switch {
		case found == nil:
			t.done(Proven{}, ErrLater)
		case found.has(t.pages.net, t.proof.Chain, t.subject):
			t.done(Proven{Word: word, Copy: place}, nil)
		default:
			t.seekCopy(word)
		}
	})
}

// appendPlaces adds a page's batches from a bundle's period of validity, newest first and up to maxSearched.
func appendPlaces(places []wire.Place, page *proof.Page, subject proof.Subject) []wire.Place {
	for i := range page.Found.Slices {
		p := &page.Found.Slices[i]
		for _, batch := range slices.Backward(p.Slice.Batches) {
			if p.Header.Time >= subject.From && p.Header.Time <= subject.Expiry && len(places) < maxSearched {
				places = append(places, wire.Place{Slot: p.Header.Slot, Batch: batch.Index})
			}
		}
	}
	return places
}

// FindSaved finds a place at which all of a submission's chains were given it, and calls done with that or with zero.
// Zero comes with ErrLater if something that might have shown a place could not be read. It asks some of the chains.
// If none of them can say, it reads the lagging chain's last sections. It returns false, and does not call done, if
// the caller has too many searches open.
func (s *Service) FindSaved(
	caller string, subject proof.Subject, lagging wire.ChainID, askChains []wire.ChainID, done func(wire.Place, error),
) bool {
	if !s.searches.Take(lagging, caller) {
		return false
	}
	others := slices.DeleteFunc(slices.Clone(subject.Chains), func(chain wire.ChainID) bool { return chain == lagging })
	f := &search{
		pages: s.pages, sections: s.sections, subject: subject, chains: append([]wire.ChainID{lagging}, others...),
		searchLog: true, pending: 1 + len(askChains),
		done: func(place wire.Place, err error) {
			s.searches.Free(lagging, caller)
			done(place, err)
		},
	}
	for _, chain := range askChains {
		s.lookups.start(caller, wire.Wanted{ID: subject.ID, Expiry: subject.Expiry}, chain, f.hear)
	}
	f.step()
	return true
}

// search is a call of FindSaved.
type search struct {
	pages     *pages
	sections  *sections
	subject   proof.Subject
	chains    []wire.ChainID // the lagging one first
	searchLog bool
	pending   int                     // steps that have not ended
	unread    error                   // ErrLater once a page or a section could not be had
	done      func(wire.Place, error) // nil once it has been called
}

func (f *search) hear(reply *LookupReply, no *refusal.Error) {
	switch {
	case no != nil:
		f.searchLog = f.searchLog && no.Code != refusal.NotFound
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
		case found == nil:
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
	case f.searchLog:
		f.searchLog, f.pending = false, 1
		f.gather(f.pages.newest(), nil)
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
			places = appendPlaces(places, page, f.subject)
			if last := &page.Found.Slices[len(page.Found.Slices)-1]; last.Header.Time >= f.subject.From {
				next = last.Slice.Prev
			}
		}
		f.gather(next, places)
	})
}

func (f *search) end(place wire.Place, err error) {
	if done := f.done; done != nil {
		f.done = nil
		done(place, err)
	}
}
