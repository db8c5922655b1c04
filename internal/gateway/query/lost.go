package query

import (
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

// maxLostWords bounds the questions for which sequencers' words are being counted. They repeat them when asked again.
const maxLostWords = 4096

// LostWords has the sequencers that have said that a slot is given up.
type LostWords map[wire.SlotLost]wire.MemberSet

// Add returns a refusal once a quorum has said so. Nothing is kept after that, since lost slots can turn up again.
func (w *LostWords) Add(n *wire.Network, sequencer uint8, m wire.SlotLost) *refusal.Error {
	if *w == nil || len(*w) >= maxLostWords {
		*w = LostWords{}
	}
	said := (*w)[m]
	if said.Add(sequencer); said.Count() < n.Sequencers().Quorum {
		(*w)[m] = said
		return nil
	}
	delete(*w, m)
	return refusal.New(refusal.SlotTooOld, "slot %d is lost, and the network's operators have given it up", m.Slot)
}

// slotLost ends the questions about a slot that is given up.
func (s *Service) slotLost(sequencer uint8, m wire.SlotLost) {
	single, page := wire.AskSlice{Topic: m.Topic, Slot: m.Slot}, wire.AskSlices(m)
	if s.slices.asked.Get(single) == nil && s.pages.asked.Get(page) == nil {
		return
	}
	no := s.lost.Add(s.net, sequencer, m)
	if no == nil {
		return
	}
	if callers := s.slices.asked.Get(single); callers != nil {
		s.slices.asked.Close(single)
		callers.Answer(nil, no)
	}
	if s.pages.asked.Get(page) != nil {
		s.pages.fail(page, no)
	}
}
