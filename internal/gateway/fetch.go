package gateway

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/retrieval"
	"harborline.example/harborline/internal/wire"
)

const (
	// maxFetches bounds memory at so many batches.
	maxFetches = 128
	fetchLife  = 10 * time.Second
)

var errNoData = refusal.New(refusal.Unavailable, "too few sequencers or storage nodes answer").After(time.Second)

// fetch is a batch being read back.
type fetch struct {
	place    wire.Place
	chains   []wire.ChainID
	done     func(*FetchReply, *refusal.Error)
	reply    FetchReply
	wants    []*retrieval.Want
	missing  int
	deadline node.Timer
	unask    Cancel // the slice
}

type fetches struct {
	*Gateway
	fetcher *retrieval.Fetcher
	open    []*fetch
}

func newFetches(g *Gateway) *fetches {
	return &fetches{Gateway: g, fetcher: retrieval.NewFetcher(g.cfg)}
}

// Fetch rebuilds the batch at a place from storage alone: the sections of these chains, or all if there are none.
func (g *Gateway) Fetch(place wire.Place, chains []wire.ChainID, done func(*FetchReply, *refusal.Error)) Cancel {
	return g.fetches.start(place, chains, done, g.fetches.rebuild)
}

// FetchSlot is Fetch for a slot's overview alone.
func (g *Gateway) FetchSlot(slot wire.Slot, done func(*FetchReply, *refusal.Error)) Cancel {
	return g.fetches.start(wire.Place{Slot: slot}, nil, done, func(f *fetch) { g.fetches.finish(f, nil) })
}

func (s *fetches) start(
	place wire.Place, chains []wire.ChainID, done func(*FetchReply, *refusal.Error), withSlice func(*fetch),
) Cancel {
	g := s.Gateway
	if no := s.check(place, chains); no != nil {
		g.metrics.refused(no)
		done(nil, no)
		return nothingToCancel
	}
	f := &fetch{place: place, chains: chains, done: done}
	s.open = append(s.open, f)
	f.deadline = g.cfg.After(fetchLife, func() { s.finish(f, errNoData) })
	f.unask = g.Slice(wire.Overview, place.Slot, func(p *wire.ProvenSlice, _ *refusal.Error) {
		f.reply.Slice = p
		withSlice(f)
	})
	return func() { s.close(f) }
}

func (s *fetches) check(place wire.Place, chains []wire.ChainID) *refusal.Error {
	for _, chain := range chains {
		if no := s.checkChain(chain); no != nil {
			return no
		}
	}
	switch {
	case s.follower == nil:
		return errStarting
	case place.Slot == 0:
		return refusal.New(refusal.NotFound, "slots are numbered from 1")
	case place.Slot > s.newest.Slot+s.net.Params.Deadline: // a nearer one may be known to another gateway
		return s.notReached(place.Slot)
	case len(s.open) >= maxFetches:
		return errOverloaded
	}
	return nil
}

func (s *fetches) rebuild(f *fetch) {
	batches := f.reply.Slice.Slice.Batches
	at := slices.IndexFunc(batches, func(b wire.OrderedBatch) bool { return b.Index == f.place.Batch })
	if at < 0 {
		s.finish(f, refusal.New(refusal.NotFound, "slot %d has no batch %d", f.place.Slot, f.place.Batch))
		return
	}
	f.reply.Batch = &batches[at]
	for _, ref := range f.reply.Batch.Header.Sections {
		if len(f.chains) > 0 && !slices.Contains(f.chains, ref.Chain) {
			continue
		}
		i := len(f.reply.Sections)
		f.reply.Sections, f.missing = append(f.reply.Sections, Section{Chain: ref.Chain}), f.missing+1
		b := f.reply.Batch
		f.wants = append(f.wants,
			s.fetcher.FetchProven(b.Root, b.Header.Coding, ref, func(data []byte, proof []wire.IndexedShard) {
				f.reply.Sections[i].Data, f.reply.Sections[i].Proof = data, proof
				if f.missing--; f.missing == 0 {
					s.finish(f, nil)
				}
			}))
	}
	if f.missing == 0 {
		s.finish(f, refusal.New(refusal.NotFound, "the batch has no section for those chains"))
	}
}

func (s *fetches) finish(f *fetch, no *refusal.Error) {
	s.close(f)
	if no != nil {
		s.metrics.refused(no)
		f.done(nil, no)
		return
	}
	f.done(&f.reply, nil)
}

func (s *fetches) close(f *fetch) {
	s.open = slices.DeleteFunc(s.open, func(other *fetch) bool { return other == f })
	f.deadline.Cancel()
	f.unask()
	for _, want := range f.wants {
		want.Cancel()
	}
}
