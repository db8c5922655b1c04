package query

import (
	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/wire"
)

// maxLostWords bounds the questions for which sequencers' words are being counted. They repeat them when asked again.
const maxLostWords = 4096

// slotLost ends the questions about a slot once a quorum of sequencers say that it is given up. Nothing is kept after that,
// since lost slots can turn up again.
func (s *Service) slotLost(sequencer uint8, m wire.SlotLost) {
	single, page := wire.AskSlice{Topic: m.Topic, Slot: m.Slot}, wire.AskSlices(m)
	if s.slices.asked.Get(single) == nil && s.pages.asked.Get(page) == nil {
		return
	}
	if s.lost == nil || len(s.lost) >= maxLostWords {
		s.lost = map[wire.SlotLost]wire.MemberSet{}
	}
	said := s.lost[m]
	if said.Add(sequencer); said.Count() < s.net.Sequencers().Quorum {
		s.lost[m] = said
		return
	}
	delete(s.lost, m)
	no := refusal.New(refusal.SlotTooOld, "slot %d is lost, and the network's operators have given it up", m.Slot)
	if callers := s.slices.asked.Get(single); callers != nil {
		s.slices.asked.Close(single)
		callers.Answer(nil, no)
	}
	if s.pages.asked.Get(page) != nil {
		s.pages.fail(page, no)
	}
}
