package sequencer

import (
	"slices"

	"harborline.example/harborline/internal/ledger"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/wire"
)

// A follower that runs ahead is shown the blocks that this node votes for. It must be able to link each to a final
// header that it has, so it also gets the empty slices in between, but only together with one that it cares for.

// shown is the last proposed block that a follower was sent.
type shown struct {
	slot wire.Slot
	hash sig.Hash
}

// runsAhead reports whether any follower asks for proposed blocks.
func (f *feed) runsAhead() bool {
	return slices.ContainsFunc(f.awake, func(s *subscription) bool { return s.Ahead })
}

// show takes the blocks that follow the last slot, in order.
func (f *feed) show(branch []*ledger.Entry) {
	head := f.store.state
	// Nothing in an amendment may be acted on before it is final.
	if at := slices.IndexFunc(branch, func(e *ledger.Entry) bool { return len(e.Block.Body.Changes) > 0 }); at >= 0 {
		branch = branch[:at]
	}
	for _, s := range f.awake {
		if !s.Ahead || s.reading || s.scanned < head.Slot || !s.hasRoom() || f.store.last == nil {
			continue
		}
		next, linked := s.continues(head, branch)
		// If the follower holds a block that has been replaced, the new ones tell it so.
		replaced := !linked && s.shown.slot > head.Slot
		wanted := slices.ContainsFunc(branch[next:], func(e *ledger.Entry) bool {
			return replaced || e.Touches(s.Topic) || s.EverySlot || (s.Wake > s.told && s.Wake <= e.Slot())
		})
		if wanted && !linked && s.told < head.Slot {
			f.send(s, f.store.last)
			f.flush()
		}
		if wanted {
			f.sendProposed(s, branch[next:])
		}
	}
}

// continues returns the position in a branch of the first block that the follower lacks, and whether it was shown that
// block's parent.
func (s *subscription) continues(head *ledger.State, branch []*ledger.Entry) (next int, linked bool) {
	at := slices.IndexFunc(branch, func(e *ledger.Entry) bool { return e.Hash() == s.shown.hash })
	return at + 1, at >= 0 || s.shown.hash == head.Hash
}

func (f *feed) sendProposed(s *subscription, entries []*ledger.Entry) {
	for _, e := range entries {
		p := &wire.ProposedSlice{ProvenSlice: *e.Prove(s.Topic)}
		f.cfg.Send(p, s.node)
		s.shown = shown{e.Slot(), e.Hash()}
	}
	f.metrics.proposed.Add(float64(len(entries)))
}
