package query

import (
	"slices"

	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// These bound the fetches that the gateway makes for itself. A section of unknown length counts as a whole batch.
	sectionsAtOnce, sectionBytesAtOnce = 1024, 16 * wire.MaxBatchBytes
	// What is kept of the sections that were read last.
	keptSections, keptSectionBytes = 1024, 32 << 20
)

type sectionKey struct {
	chain wire.ChainID
	place wire.Place
}

// section is a chain's section at a place, read back from storage. It is empty if the place has no valid one.
type section struct {
	slot *wire.BlockHeader
	data []byte
	ids  map[wire.ID]bool // of its entries, whether or not they count
}

// givenUp stands for the section of a batch that the admins have given up.
var givenUp = new(section)

// has reports whether the section gives its chain a bundle.
func (p *section) has(n *wire.Network, chain wire.ChainID, s proof.Subject) bool {
	return p.ids[s.ID] && proof.HasCopy(n, s, chain, p.slot, p.data)
}

// sections reads each section once for all the bundles in it.
type sections struct {
	fetches *fetches
	skims   skims

	kept    map[sectionKey]*section
	byAge   []sectionKey
	bytes   int
	callers map[sectionKey][]func(*section)
	waiting []wanted // not being fetched yet
	coming  int      // bytes that are being fetched
}

type wanted struct {
	sectionKey
	slice *wire.ProvenSlice // that lists it, or nil
	bytes int
}

func newSections(f *fetches) *sections {
	return &sections{fetches: f, kept: map[sectionKey]*section{}, callers: map[sectionKey][]func(*section){}}
}

// get calls done with a section, with givenUp, or with nil if it cannot be had now.
func (s *sections) get(chain wire.ChainID, place wire.Place, done func(*section)) {
	s.want(wanted{sectionKey{chain, place}, nil, wire.MaxBatchBytes}, done)
}

// getListed is get for a section that a page lists, so that no sequencer need be asked.
func (s *sections) getListed(b proof.Batch, done func(*section)) {
	s.want(wanted{sectionKey{b.Slice.Topic, b.Place()}, b.Slice, b.Bytes()}, done)
}

func (s *sections) want(w wanted, done func(*section)) {
	key := w.sectionKey
	if found := s.kept[key]; found != nil {
		done(found)
		return
	}
	if s.callers[key] = append(s.callers[key], done); len(s.callers[key]) == 1 {
		s.waiting = append(s.waiting, w)
		s.advance()
	}
}

func (s *sections) advance() {
	for len(s.waiting) > 0 && len(s.callers)-len(s.waiting) < sectionsAtOnce && s.coming < sectionBytesAtOnce {
		w, key := s.waiting[0], s.waiting[0].sectionKey
		s.waiting, s.coming = slices.Delete(s.waiting, 0, 1), s.coming+w.bytes
		f := &fetch{place: key.place, chains: []wire.ChainID{key.chain}, forProof: true, reply: FetchReply{Slice: w.slice}}
		f.done = func(reply *FetchReply, no *refusal.Error) {
			s.coming -= w.bytes
			var found *section
			if no == nil || no.Code == refusal.NotFound {
				found = s.keep(key, reply)
			} else if s.fetches.isGivenUp(f) {
				found = givenUp
			}
			callers := s.callers[key]
			delete(s.callers, key)
			for _, done := range callers {
				done(found)
			}
			s.advance()
		}
		s.fetches.start(f)
	}
}

func (s *sections) keep(key sectionKey, reply *FetchReply) *section {
	found := &section{ids: map[wire.ID]bool{}}
	if reply != nil {
		found.slot, found.data = new(reply.Slice.Header), reply.Sections[0].Data
	}
	var bundles []wire.ID
	for _, entry := range wire.Entries(found.data) {
		id := entry.Header.ID()
		if found.ids[id] = true; len(entry.Header.Legs) > 1 {
			bundles = append(bundles, id)
		}
	}
	s.skims.add(key, bundles)
	s.kept[key] = found
	s.byAge, s.bytes = append(s.byAge, key), s.bytes+len(found.data)
	for len(s.byAge) > keptSections || s.bytes > keptSectionBytes {
		s.bytes -= len(s.kept[s.byAge[0]].data)
		delete(s.kept, s.byAge[0])
		s.byAge = s.byAge[1:]
	}
	return found
}
