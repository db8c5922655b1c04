package cohost

import (
	"slices"
	"sync"

	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// sources lists the sequencers that keep some seat up to date, oldest first. All seats choose by that one order, so they gather at
// few sequencers and stay there. Workers use it.
type sources struct {
	mu     sync.Mutex
	list   []source
	newest wire.Slot
}

type source struct {
	sequencer uint8
	slot      wire.Slot // the newest that a seat has from it
}

func (s *seat) Source(own uint8, slot wire.Slot, shunned wire.MemberSet) uint8 {
	return s.of.commons.sources.choose(own, slot, shunned)
}

func (s *sources) choose(own uint8, slot wire.Slot, shunned wire.MemberSet) uint8 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := slices.IndexFunc(s.list, func(o source) bool { return o.sequencer == own }); at >= 0 {
		s.list[at].slot = max(s.list[at].slot, slot)
	} else {
		s.list = append(s.list, source{own, slot})
	}
	s.newest = max(s.newest, slot)
	s.list = slices.DeleteFunc(s.list, func(o source) bool { return o.slot+ledger.UsualTrain < s.newest })
	for _, o := range s.list {
		if !shunned.Has(o.sequencer) {
			return o.sequencer
		}
	}
	return own
}
