package batching

import (
	"cmp"

	"harborline.example/harborline/internal/protocol/wire"
)

// tellOpen answers a storage node that has started, and may have lost what it signed for. Every pending batch counts,
// since a receipt may still be on its way.
func (b *Batcher) tellOpen(to wire.NodeID, ask *wire.AskOpen) {
	if to.Role != wire.RoleStorage {
		return
	}
	open := &wire.OpenBatches{Request: ask.Request, Head: b.view.Header.Slot}
	for _, l := range b.lanes {
		if len(l.pending) > 0 { // last slots never fall within a lane
			first, last := l.pending[0].header.LastSlot, l.pending[len(l.pending)-1].header.LastSlot
			open.Earliest, open.Latest = min(cmp.Or(open.Earliest, first), first), max(open.Latest, last)
		}
	}
	b.cfg.Send(open, to)
}
