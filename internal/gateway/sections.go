package gateway

import (
	"slices"

	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

const (
	// sectionsAtOnce leaves most of maxFetches to callers.
	sectionsAtOnce = 16
	// What is kept of the sections that were read last.
	keptSections, keptSectionBytes = 1024, 32 << 20
)

type sectionKey struct {
	chain wire.ChainID
	place wire.Place
}

// pastSection is a chain's section at a place, read back from storage. It is empty if the place has no valid one.
type pastSection struct {
	slot *wire.BlockHeader
	data []byte
	ids  map[wire.ID]bool // of its entries, whether or not they count
}

// has reports whether the section gives its chain a bundle.
func (p *pastSection) has(n *wire.Network, chain wire.ChainID, s proof.Subject) bool {
	return p.ids[s.ID] && proof.HasCopy(n, s, chain, p.slot, p.data)
}

// pastSections reads each section once for all the bundles in it.
type pastSections struct {
	fetch func(wire.Place, []wire.ChainID, func(*FetchReply, *refusal.Error)) Cancel

	kept    map[sectionKey]*pastSection
	byAge   []sectionKey
	bytes   int
	callers map[sectionKey][]func(*pastSection)
	waiting []sectionKey // not being fetched yet
}

// get calls done with a section, or with nil if it cannot be had now.
func (s *pastSections) get(chain wire.ChainID, place wire.Place, done func(*pastSection)) {
	key := sectionKey{chain, place}
	if section := s.kept[key]; section != nil {
		done(section)
		return
	}
	if s.callers[key] = append(s.callers[key], done); len(s.callers[key]) == 1 {
		s.waiting = append(s.waiting, key)
		s.advance()
	}
}

func (s *pastSections) advance() {
	for len(s.waiting) > 0 && len(s.callers)-len(s.waiting) < sectionsAtOnce {
		key := s.waiting[0]
		s.waiting = slices.Delete(s.waiting, 0, 1)
		s.fetch(key.place, []wire.ChainID{key.chain}, func(reply *FetchReply, no *refusal.Error) {
			var section *pastSection
			if no == nil || no.Code == refusal.NotFound {
				section = s.keep(key, reply)
			}
			callers := s.callers[key]
			delete(s.callers, key)
			for _, done := range callers {
				done(section)
			}
			s.advance()
		})
	}
}

func (s *pastSections) keep(key sectionKey, reply *FetchReply) *pastSection {
	section := &pastSection{ids: map[wire.ID]bool{}}
	if reply != nil {
		section.slot, section.data = new(reply.Slice.Header), reply.Sections[0].Data
	}
	for _, entry := range wire.Entries(section.data) {
		section.ids[entry.Header.ID()] = true
	}
	s.kept[key], s.byAge, s.bytes = section, append(s.byAge, key), s.bytes+len(section.data)
	for len(s.byAge) > keptSections || s.bytes > keptSectionBytes {
		s.bytes -= len(s.kept[s.byAge[0]].data)
		delete(s.kept, s.byAge[0])
		s.byAge = s.byAge[1:]
	}
	return section
}
