package cohost

import (
	"slices"
	"sync"
	"time"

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
	at        time.Time
}

func (s *seat) Source(own uint8, slot wire.Slot, shunned wire.MemberSet) uint8 {
	return s.of.commons.sources.choose(source{own, slot, s.Now()}, shunned)
}

func (s *seat) Heard(sequencer uint8) time.Time {
	all := &s.of.commons.sources
	all.mu.Lock()
	defer all.mu.Unlock()
	if at := all.find(sequencer); at >= 0 {
		return all.list[at].at
	}
	return time.Time{}
}

func (s *sources) find(sequencer uint8) int {
	return slices.IndexFunc(s.list, func(o source) bool { return o.sequencer == sequencer })
}

func (s *sources) choose(own source, shunned wire.MemberSet) uint8 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := s.find(own.sequencer); at < 0 {
		s.list = append(s.list, own)
	} else if own.slot > s.list[at].slot {
		s.list[at] = own
	}
	s.newest = max(s.newest, own.slot)
	s.list = slices.DeleteFunc(s.list, func(o source) bool { return o.slot+ledger.UsualTrain < s.newest })
	for _, o := range s.list {
		if !shunned.Has(o.sequencer) {
			return o.sequencer
		}
	}
	return own.sequencer
}
