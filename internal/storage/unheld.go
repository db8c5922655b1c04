package storage

import (
	"math"
	"slices"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

// listUnheld tells a recovery which batches of a block it could not keep. Like listDebts, it reads one list at a time.
func (n *Node) listUnheld(ask *wire.AskUnheld, answer func(wire.Message)) {
	p := &n.books.checkpoint
	mayOrder := slots{After: max(ask.Slot, 1) - 1, Until: ask.Slot + n.cfg.Network.Params.BatchLife}
	if n.listingDebts || n.books.broken || n.damaged() || p.scanning() || len(p.Unscanned) > 0 || p.Paged.Overlaps(mayOrder) ||
		p.Packed.Overlaps(mayOrder) {
		answer(nil)
		return
	}
	n.listingDebts = true
	settled := slices.DeleteFunc(slices.Clone(ask.Roots), func(root sig.Hash) bool { return n.intake.recent[root] != nil })
	list := new(wire.Unheld)
	n.readIndex(func(x *index) error {
		for _, root := range settled {
			if l, err := x.locate(root); err != nil {
				return err
			} else if l.At == 0 {
				list.Roots = append(list.Roots, root)
			}
		}
		return nil
	}, func(err error) {
		// The lost log may have made a pack of the block. The recovery reads that next, so the node must know of it.
		slot := min(mayOrder.After, math.MaxInt64) + 1
		n.packs.Striped(spans.Set[wire.Slot]{spans.Of(slot-1, slot)}, func(_ []wire.Pack, _ bool, stripesErr error) {
			if n.listingDebts = false; err != nil || stripesErr != nil {
				answer(nil)
			} else {
				answer(list)
			}
		})
	})
}
