package check

import (
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/bench/record"
)

// roots compares each stretch of roots with every other one of its chain, also with the same replica's from
// before a restart. It counts a case for each slot that a pair has in common.
func (c *job) roots() {
	earlier := map[wire.ChainID][]*record.Roots{}
	for i := range c.Roots {
		stretch := &c.Roots[i]
		if len(stretch.Roots) == 0 {
			continue
		}
		for _, other := range earlier[stretch.Chain] {
			c.compareRoots(other, stretch)
		}
		earlier[stretch.Chain] = append(earlier[stretch.Chain], stretch)
	}
}

func (c *job) compareRoots(a, b *record.Roots) {
	left, right := a.Roots, b.Roots
	for slot := max(left[0].Slot, right[0].Slot); slot <= min(a.Head, b.Head); slot++ {
		left, right = rootsFrom(left, slot), rootsFrom(right, slot)
		if c.breaks(SameRoots, left[0].Root == right[0].Root) {
			c.fail(SameRoots, "after slot %d of %s, replica %d has the root %s and replica %d has %s",
				slot, c.chain(uint16(a.Chain)), a.Replica, left[0].Root, b.Replica, right[0].Root)
			return
		}
	}
}

// rootsFrom drops the roots that were replaced by the end of a slot.
func rootsFrom(roots []wire.SlotRoot, slot wire.Slot) []wire.SlotRoot {
	for len(roots) > 1 && roots[1].Slot <= slot {
		roots = roots[1:]
	}
	return roots
}
