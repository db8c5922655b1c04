package gateway

import (
	"cmp"
	"slices"

	"harborline.example/harborline/internal/wire"
)

// recalls find out whether a bundle that is being shed was saved before, perhaps by another gateway. If so it needs no
// batch, and its sender is owed the outcome.
type recalls struct {
	*Gateway
}

func (s *recalls) shedOf(id wire.ChainID) float64 {
	if chain := s.gate.policy.Load().strained(id); chain != nil {
		return chain.shed
	}
	return 0
}

// start asks the bundle's chains that keep up.
func (s *recalls) start(f *flight) {
	if first := s.flights.byID[f.id]; first != nil && !first.merelyAsked() {
		s.flights.join(first, f)
		return
	}
	worst := slices.MaxFunc(f.legs, func(a, b leg) int { return cmp.Compare(s.shedOf(a.chain), s.shedOf(b.chain)) })
	var keepingUp []wire.ChainID
	for _, l := range f.legs {
		if s.shedOf(l.chain) == 0 {
			keepingUp = append(keepingUp, l.chain)
		}
	}
	if !s.FindSaved(f.subject(), worst.chain, keepingUp, s.shedOf(worst.chain) >= 1, func(place wire.Place) {
		if place.Slot == 0 {
			s.flights.refuse(f, f.shed)
		} else {
			s.flights.adopt(f, place)
		}
	}) {
		s.flights.refuse(f, errCrowded.On(f.shed.Chain))
	}
}
