package relay

import (
	"slices"

	"harborline.example/harborline/internal/gateway/ask"
	"harborline.example/harborline/internal/gateway/query"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// maxSections may be asked for in one call. Its reply takes no further one that would bring it past replyBytes.
	maxSections, replyBytes = 1024, wire.MaxBatchBytes
	// Of each age, so many bytes are being rebuilt at once, and so many are kept. A section counts for at least leastSectionBytes.
	sectionBytesAtOnce, keptSectionBytes, leastSectionBytes = 8 << 20, 32 << 20, 16 << 10
)

type sectionKey struct {
	chain wire.ChainID
	place wire.Place
}

// RelaySections gives a chain's sections at the first of some places, and at as many of the next as fit.
func (s *Service) RelaySections(
	caller string, chain wire.ChainID, places []wire.Place, done func([]*query.Section, *refusal.Error),
) ask.Cancel {
	if len(places) == 0 || len(places) > maxSections {
		done(nil, refusal.New(refusal.Malformed, "a call asks for 1 to %d sections, not %d", maxSections, len(places)))
		return ask.NothingToCancel
	}
	first, last := places[0].Slot, places[0].Slot
	for _, place := range places {
		first, last = min(first, place.Slot), max(last, place.Slot)
	}
	if first <= s.cfg.Network.Registered(chain) {
		done(nil, refusal.New(refusal.NotFound, "the chain has no slice of slot %d", first))
		return ask.NothingToCancel
	}
	end, cancel := admit(s, s.calls[s.ageOf(first)], caller, done)
	if end != nil {
		s.await(last, func(came bool) {
			if came {
				(&gathering{Service: s, chain: chain, places: places, end: end, missing: 1}).next()
			} else {
				end(nil, s.notReached(last))
			}
		})
	}
	return cancel
}

// gathering is a call of RelaySections.
type gathering struct {
	*Service
	chain  wire.ChainID
	places []wire.Place
	end    func([]*query.Section, *refusal.Error)

	found   []*query.Section
	bytes   int
	missing int // and one more while further places are being looked up
	refused *refusal.Error
}

func (g *gathering) next() {
	if len(g.found) == len(g.places) {
		g.arrived(nil)
	} else {
		g.getSlice(g.chain, g.places[len(g.found)].Slot, g.rebuild)
	}
}

func (g *gathering) rebuild(in *slice) {
	if in.refused != nil {
		g.arrived(in.refused)
		return
	}
	index := len(g.found)
	key := sectionKey{g.chain, g.places[index]}
	at := slices.IndexFunc(in.Slice.Batches, func(b wire.OrderedBatch) bool { return b.Index == key.place.Batch })
	if at < 0 {
		g.arrived(refusal.New(refusal.NotFound, "the chain has no section in batch %d of slot %d", key.place.Batch, key.place.Slot))
		return
	}
	bytes := int(in.Slice.Batches[at].Header.Length())
	if g.bytes += bytes; g.bytes > replyBytes && index > 0 {
		g.arrived(nil)
		return
	}
	if g.found = append(g.found, findIn(g.sections, key)); g.found[index] == nil {
		g.missing++
		g.sections[g.ageOf(key.place.Slot)].get(key, max(bytes, leastSectionBytes), func(loaded func(*query.Section, int)) {
			g.count("section")
			g.queries.FetchListed(in.ProvenSlice, key.place.Batch, func(found *query.Section) { loaded(found, bytes) })
		}, func(found *query.Section) {
			if g.found[index] = found; found == nil {
				g.refused = errNoData
			}
			g.arrived(nil)
		})
	}
	g.next()
}

func (g *gathering) arrived(no *refusal.Error) {
	if no != nil {
		g.refused = no
	}
	if g.missing--; g.missing == 0 && g.refused != nil {
		g.end(nil, g.refused)
	} else if g.missing == 0 {
		g.end(g.found, nil)
	}
}
