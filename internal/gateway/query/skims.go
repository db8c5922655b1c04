package query

import (
	"encoding/binary"
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// keptSkimBytes is enough for a lifetime of one chain's sections from five gateways, with three million bundles.
	keptSkimBytes = 32 << 20
	skimBytes     = 96 // and markBytes for each bundle
	markBytes     = 4
)

// skims remembers which bundles a section may hold, for far longer than the section is kept. So all the bundles that an outage
// catches search a chain's past at the cost of one, and a search that was broken off need not read it again.
type skims struct {
	marks map[sectionKey][]uint32 // ascending
	byAge []sectionKey
	bytes int
}

func markOf(id wire.ID) uint32 { return binary.LittleEndian.Uint32(id[:]) }

// mayHold is false only if the section is known not to hold the bundle.
func (s *skims) mayHold(key sectionKey, id wire.ID) bool {
	marks, skimmed := s.marks[key]
	_, marked := slices.BinarySearch(marks, markOf(id))
	return marked || !skimmed
}

func (s *skims) add(key sectionKey, bundles []wire.ID) {
	if _, skimmed := s.marks[key]; skimmed {
		return
	}
	marks := make([]uint32, len(bundles))
	for i, id := range bundles {
		marks[i] = markOf(id)
	}
	slices.Sort(marks)
	if s.marks == nil {
		s.marks = map[sectionKey][]uint32{}
	}
	s.marks[key], s.byAge, s.bytes = marks, append(s.byAge, key), s.bytes+skimBytes+markBytes*len(marks)
	for s.bytes > keptSkimBytes {
		s.bytes -= skimBytes + markBytes*len(s.marks[s.byAge[0]])
		delete(s.marks, s.byAge[0])
		s.byAge = s.byAge[1:]
	}
}
