package query

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxFetches bounds the memory that callers take, at so many batches.
	maxFetches = 112
	// maxSlotFetches bounds those that want only a slot's overview, and may wait for that slot.
	maxSlotFetches = 256
	fetchLife      = 10 * time.Second
)

var errGivenUp = refusal.New(refusal.Unavailable, "the batch is lost, and the admins have given it up")

// FetchReply is a saved batch as storage gives it back.
type FetchReply struct {
	Slice    *wire.ProvenSlice  // the overview of the place's slot
	Batch    *wire.OrderedBatch // within Slice
	Sections []Section          // by ascending chain
}

// Section is one chain's part of a batch, which wire.Entries splits. Data is nil if the section is invalid.
type Section struct {
	Chain wire.ChainID
	Data  []byte
	Proof []wire.IndexedShard // that it is invalid
}

// fetch is a batch being read back.
type fetch struct {
	place      wire.Place
	chains     []wire.ChainID
	slotOnly   bool
	everyShard bool
	forProof   bool // so a batch that was given up is not tried
	done       func(*FetchReply, *refusal.Error)

	reply   FetchReply // its Slice may be set from the start, to one of the only chain's
	unask   ask.Cancel // the slice
	free    func()     // gives back a caller's room; nil if it has none
	wants   []*retrieval.Want
	missing int
}

type fetches struct {
	*base
	slices  *pastSlices
	fetcher *retrieval.Fetcher
	open    *ask.Table[*fetch, struct{}]

	batches, slots *ask.Budget[string]
}

func newFetches(b *base, past *pastSlices) *fetches {
	s := &fetches{base: b, slices: past, fetcher: retrieval.NewFetcher(b.cfg)}
	s.batches, s.slots = ask.NewBudget[string](maxFetches), ask.NewBudget[string](maxSlotFetches)
	s.open = ask.NewTable(ask.Policy[*fetch, struct{}]{GiveUp: s.giveUp, Life: fetchLife})
	return s
}

func (s *fetches) giveUp(f *fetch, _ struct{}) {
	if f.reply.Slice == nil && f.place.Slot > s.newest() && bool(s.view.Currency.At(s.cfg.Now())) {
		s.finish(f, s.notReached(f.place.Slot))
	} else if s.isGivenUp(f) {
		s.finish(f, errGivenUp)
	} else {
		s.finish(f, errNoData)
	}
}

func (s *fetches) isGivenUp(f *fetch) bool {
	b := f.reply.Batch
	return b != nil && s.net.GivenUp(f.place.Slot, b.Header.Coding.Group, b.Root) != 0
}

// Fetch rebuilds the batch at a place from storage alone: the sections of these chains, or all if there are none.
func (s *Service) Fetch(
	caller string, place wire.Place, chains []wire.ChainID, done func(*FetchReply, *refusal.Error),
) ask.Cancel {
	return s.fetches.admit(s.fetches.batches, caller, &fetch{place: place, chains: chains, done: done})
}

// FetchEveryShard is Fetch for an audit. It has all storage nodes read their shards.
func (s *Service) FetchEveryShard(
	caller string, place wire.Place, chains []wire.ChainID, done func(*FetchReply, *refusal.Error),
) ask.Cancel {
	return s.fetches.admit(s.fetches.batches, caller, &fetch{place: place, chains: chains, everyShard: true, done: done})
}

// FetchSlot is Fetch for a slot's overview alone.
func (s *Service) FetchSlot(caller string, slot wire.Slot, done func(*FetchReply, *refusal.Error)) ask.Cancel {
	return s.fetches.admit(s.fetches.slots, caller, &fetch{place: wire.Place{Slot: slot}, slotOnly: true, done: done})
}

// admit bounds callers' fetches. The gateway's own have a bound of their own, so callers cannot keep them out.
func (s *fetches) admit(budget *ask.Budget[string], caller string, f *fetch) ask.Cancel {
	if !budget.Take(0, caller) {
		return refuse(s.base, f.done, errOverloaded)
	}
	f.free = func() { budget.Free(0, caller) }
	return s.start(f)
}

func (s *fetches) judge(f *fetch) *refusal.Error {
	switch no := s.check(f.chains...); {
	case no != nil:
		return no
	case f.place.Slot == 0:
		return refusal.New(refusal.NotFound, "slots are numbered from 1")
	case f.place.Slot > s.newest()+s.net.Params.Deadline: // a nearer one may be known to another gateway
		return s.notReached(f.place.Slot)
	}
	return nil
}

func (s *fetches) start(f *fetch) ask.Cancel {
	if no := s.judge(f); no != nil {
		f.unask = ask.NothingToCancel
		s.close(f)
		return refuse(s.base, f.done, no)
	}
	s.open.Open(f, struct{}{}, s.cfg.Now())
	if f.reply.Slice != nil {
		f.unask = ask.NothingToCancel
		s.rebuild(f)
		return func() { s.close(f) }
	}
	f.unask = s.slices.get(wire.Overview, f.place.Slot, func(p *wire.ProvenSlice, no *refusal.Error) {
		if f.reply.Slice = p; f.slotOnly || no != nil {
			s.finish(f, no)
		} else {
			s.rebuild(f)
		}
	})
	return func() { s.close(f) }
}

func (s *fetches) rebuild(f *fetch) {
	batches := f.reply.Slice.Slice.Batches
	at := slices.IndexFunc(batches, func(b wire.OrderedBatch) bool { return b.Index == f.place.Batch })
	if at < 0 {
		s.finish(f, refusal.New(refusal.NotFound, "slot %d has no batch %d", f.place.Slot, f.place.Batch))
		return
	}
	if f.reply.Batch = &batches[at]; f.forProof && s.isGivenUp(f) {
		s.finish(f, errGivenUp)
		return
	}
	for _, ref := range f.reply.Batch.Header.Sections {
		if len(f.chains) > 0 && !slices.Contains(f.chains, ref.Chain) {
			continue
		}
		i := len(f.reply.Sections)
		f.reply.Sections, f.missing = append(f.reply.Sections, Section{Chain: ref.Chain}), f.missing+1
		b := retrieval.Batch{Slot: f.place.Slot, Root: f.reply.Batch.Root, Coding: f.reply.Batch.Header.Coding}
		f.wants = append(f.wants,
			s.fetcher.FetchProven(b, ref, func(data []byte, proof []wire.IndexedShard) {
				f.reply.Sections[i].Data, f.reply.Sections[i].Proof = data, proof
				if f.missing--; f.missing == 0 {
					s.finish(f, nil)
				}
			}))
		if f.everyShard {
			f.wants[i].AskAll()
		}
	}
	if f.missing == 0 {
		s.finish(f, refusal.New(refusal.NotFound, "the batch has no section for those chains"))
	}
}

func (s *fetches) finish(f *fetch, no *refusal.Error) {
	if s.close(f); no != nil {
		refuse(s.base, f.done, no)
	} else {
		f.done(&f.reply, nil)
	}
}

func (s *fetches) close(f *fetch) {
	s.open.Close(f)
	f.unask()
	if f.free != nil {
		f.free()
		f.free = nil
	}
	for _, want := range f.wants {
		want.Cancel()
	}
}
