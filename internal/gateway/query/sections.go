package query

import (
	"slices"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// sectionsAtOnce bounds the fetches that the gateway makes for itself.
	sectionsAtOnce = 16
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

// has reports whether the section gives its chain a bundle.
func (p *section) has(n *wire.Network, chain wire.ChainID, s proof.Subject) bool {
	return p.ids[s.ID] && proof.HasCopy(n, s, chain, p.slot, p.data)
}

// sections reads each section once for all the bundles in it.
type sections struct {
	fetches *fetches

	kept    map[sectionKey]*section
	byAge   []sectionKey
	bytes   int
	callers map[sectionKey][]func(*section)
	waiting []sectionKey // not being fetched yet
}

func newSections(f *fetches) *sections {
	return &sections{fetches: f, kept: map[sectionKey]*section{}, callers: map[sectionKey][]func(*section){}}
}

// get calls done with a section, or with nil if it cannot be had now.
func (s *sections) get(chain wire.ChainID, place wire.Place, done func(*section)) {
	key := sectionKey{chain, place}
	if found := s.kept[key]; found != nil {
		done(found)
		return
	}
	if s.callers[key] = append(s.callers[key], done); len(s.callers[key]) == 1 {
		s.waiting = append(s.waiting, key)
		s.advance()
	}
}

func (s *sections) advance() {
	for len(s.waiting) > 0 && len(s.callers)-len(s.waiting) < sectionsAtOnce {
		key := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		f := &fetch{place: key.place, chains: []wire.ChainID{key.chain}}
		f.done = func(reply *FetchReply, no *refusal.Error) {
			var found *section
			if no == nil || no.Code == refusal.NotFound {
				found = s.keep(key, reply)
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
	for _, entry := range wire.Entries(found.data) {
		found.ids[entry.Header.ID()] = true
	}
	s.kept[key] = found
	s.byAge, s.bytes = append(s.byAge, key), s.bytes+len(found.data)
	for len(s.byAge) > keptSections || s.bytes > keptSectionBytes {
		s.bytes -= len(s.kept[s.byAge[0]].data)
		delete(s.kept, s.byAge[0])
		s.byAge = s.byAge[1:]
	}
	return found
}
