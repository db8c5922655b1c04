package wire

import (
	"errors"
	"fmt"
	"slices"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

// MaxLossBytes bounds a change with a Loss. It has room for all the batches of one slot, and for every chain as Unrun.
const MaxLossBytes = 96 << 10

// Loss is the admins' change that gives up ordered batches which storage cannot rebuild. Storage nodes no longer owe them.
//
// A chain that has run such a batch keeps its effects, since other chains may have committed on its word. So a section
// counts as empty only for the chains in Unrun, and every replica reads that from the log.
type Loss struct {
	Spans   []LostSpan  `json:"spans,omitempty"`
	Batches []LostBatch `json:"batches,omitempty"`
	Unrun   []Unrun     `json:"unrun,omitempty"`
}

// LostSpan is every batch of one storage group in the slots from First through Last.
type LostSpan struct {
	Group uint8 `json:"storage_group"`
	First Slot  `json:"first_slot"`
	Last  Slot  `json:"last_slot"`
}

// LostBatch is one batch, of a slot whose other batches are not lost.
type LostBatch struct {
	Slot Slot     `json:"slot"`
	Root sig.Hash `json:"root"`
}

// Unrun says that from a slot on, a chain takes its sections of all the batches given up so far as empty. The log admits
// that only if it has no report of the chain for that slot or a later one.
type Unrun struct {
	Chain ChainID `json:"chain"`
	From  Slot    `json:"from_slot"`
}

// admittedLoss is a link in the list of all losses, the newest first.
type admittedLoss struct {
	*Loss
	admitted Slot
	before   *admittedLoss
}

// Has reports whether the loss names a batch.
func (l *Loss) Has(slot Slot, group uint8, root sig.Hash) bool {
	return slices.Contains(l.Batches, LostBatch{slot, root}) ||
		slices.ContainsFunc(l.Spans, func(s LostSpan) bool { return s.Group == group && s.First <= slot && slot <= s.Last })
}

// LastSlot is the latest that the loss speaks of.
func (l *Loss) LastSlot() (last Slot) {
	for _, s := range l.Spans {
		last = max(last, s.Last)
	}
	for _, b := range l.Batches {
		last = max(last, b.Slot)
	}
	for _, u := range l.Unrun {
		last = max(last, u.From)
	}
	return last
}

func (l *Loss) unrun(chain ChainID) (from Slot, listed bool) {
	at := slices.IndexFunc(l.Unrun, func(u Unrun) bool { return u.Chain == chain })
	if at < 0 {
		return 0, false
	}
	return l.Unrun[at].From, true
}

func (r *roster) checkLoss(l *Loss, slot Slot) error {
	switch {
	case len(l.Spans)+len(l.Batches)+len(l.Unrun) == 0:
		return errors.New("it gives up nothing")
	case l.LastSlot() >= slot:
		return fmt.Errorf("only the batches of slots before %d can be given up", slot)
	}
	for _, s := range l.Spans {
		if int(s.Group) >= len(r.lineup.groups) || s.First == 0 || s.First > s.Last {
			return fmt.Errorf("there are no slots %d to %d of a storage group %d", s.First, s.Last, s.Group)
		}
	}
	for i, u := range l.Unrun {
		if r.chain(u.Chain) == nil || u.From == 0 || (i > 0 && u.Chain <= l.Unrun[i-1].Chain) {
			return errors.New("the chains that take batches as empty must be known, in ascending order, and each have a slot")
		}
	}
	return nil
}

// CheckReports refuses a loss that would undo what a chain has reported. lastReport gives the slot of a chain's newest
// admitted report, which the registry does not know.
func (l *Loss) CheckReports(n *Network, lastReport func(ChainID) Slot) error {
	for _, u := range l.Unrun {
		if lastReport(u.Chain) >= u.From {
			return fmt.Errorf("%w: %s has run slot %d and reported it, so it cannot take that slot's batches as empty",
				ErrChange, n.Chain(u.Chain).Name, u.From)
		}
	}
	return nil
}

// GivenUp returns the slot in which the admins first gave up a batch, or 0 if they have not.
func (n *Network) GivenUp(slot Slot, group uint8, root sig.Hash) (admitted Slot) {
	for l := n.lineup().losses; l != nil && l.admitted > slot; l = l.before {
		if l.Has(slot, group, root) {
			admitted = l.admitted
		}
	}
	return admitted
}

// LastLoss returns the slot that admitted the newest loss, or 0.
func (n *Network) LastLoss() Slot {
	if l := n.lineup().losses; l != nil {
		return l.admitted
	}
	return 0
}

// Code implements codec.Value.
func (l *Loss) Code(c *codec.Coder) {
	codec.List(c, &l.Spans, MaxLossBytes)
	codec.List(c, &l.Batches, MaxLossBytes)
	codec.List(c, &l.Unrun, MaxChains)
}

// Code implements codec.Value.
func (s *LostSpan) Code(c *codec.Coder) {
	codec.Uint(c, &s.Group)
	codec.Uint(c, &s.First)
	codec.Uint(c, &s.Last)
}

// Code implements codec.Value.
func (b *LostBatch) Code(c *codec.Coder) {
	codec.Uint(c, &b.Slot)
	b.Root.Code(c)
}

// Code implements codec.Value.
func (u *Unrun) Code(c *codec.Coder) {
	codec.Uint(c, &u.Chain)
	codec.Uint(c, &u.From)
}
