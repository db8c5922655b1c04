package storage

import (
	"math"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
)

// An era may keep a batch's slot and lose its give-up, of which the new registry then has no trace. Pages list only what is held, and
// earlier releases deleted given-up debts. So the index notes the give-ups that it may have acted on, and reads their slots again.

// giveUp is the slot that admitted a loss, and the slots that its batches lie in.
type giveUp struct {
	Admitted wire.Slot
	Slots    slots
}

type giveUps []giveUp

func (g *giveUp) Code(c *codec.Coder) {
	codec.Uint(c, &g.Admitted)
	g.Slots.Code(c)
}

func (list *giveUps) Code(c *codec.Coder) { codec.List(c, (*[]giveUp)(list), math.MaxInt32) }

func giveUpsOf(n *wire.Network) (list giveUps) {
	for _, a := range n.Amendments() {
		if loss := a.Change.Loss; loss != nil {
			first := loss.LastSlot() + 1
			for _, s := range loss.Spans {
				first = min(first, s.First)
			}
			for _, b := range loss.Batches {
				first = min(first, b.Slot)
			}
			list = append(list, giveUp{a.Slot, slots{After: max(first, 1) - 1, Until: loss.LastSlot()}})
		}
	}
	return list
}

// noteGiveUps ends an update, and returns the newest give-up that the index then has. An earlier era's note stays until that era is left.
func (u *update) noteGiveUps() *wire.Slot {
	newest := u.network.LastLoss()
	if u.checkpoint.Era != u.network.EraRank() || (u.noted != nil && *u.noted == newest) {
		return u.noted
	}
	u.writes.Set([]byte{giveUpsKey}, codec.Encode(new(giveUpsOf(u.network))))
	return &newest
}

// doubtGiveUps makes gaps of the kept slots whose give-ups a new era has lost. In an index without a note, those may be any.
func (u *update) doubtGiveUps(seatAdded, kept wire.Slot) {
	var list giveUps
	if !u.read([]byte{giveUpsKey}, &list) && u.index.checkpoint.Head > kept {
		list = giveUps{{kept + 1, slots{Until: kept}}}
	}
	for _, g := range list {
		if gap := (slots{After: max(g.Slots.After, seatAdded), Until: min(g.Slots.Until, u.checkpoint.Head)}); g.Admitted > kept && !gap.Empty() {
			u.doubtPages(gap)
			u.addGap(gap)
		}
	}
}
