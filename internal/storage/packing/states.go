package packing

import (
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

// state is what a node knows of its stripe of an ordered pack. A refused read changes none.
type state uint8

const (
	// unchecked has not been read since its pack was ordered, or since another stripe was found lost or unreadable.
	unchecked state = iota
	// lost was found missing or wrong. The node tells its group so, and rebuilds it.
	lost
	// unreadable is refused again and again, while other files are not, or is an added stripe of another key. The node rebuilds it, but it may well be whole, so nobody is told.
	unreadable
	// held has been read, and is relied on.
	held
)

// states has the slots of the packs in each state but the last.
type states [held]spans.Set[wire.Slot]

func (s *states) of(p *wire.Pack) state {
	for i, slots := range s {
		if slots.Has(p.First) {
			return state(i)
		}
	}
	return held
}

// set is the only way to change a state.
func (s *states) set(to state, packs ...spans.Span[wire.Slot]) {
	for i := range s {
		s[i] = s[i].Without(packs...)
	}
	if to != held {
		s[to] = spans.InAtLeast(1, s[to], packs)
	}
}

func (s *states) unheld() spans.Set[wire.Slot] { return spans.InAtLeast(1, s[:]...) }

// lacking are the stripes to rebuild.
func (s *states) lacking() spans.Set[wire.Slot] { return spans.InAtLeast(1, s[lost], s[unreadable]) }
