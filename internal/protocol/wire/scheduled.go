package wire

import (
	"math"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
)

const (
	// ScheduledBatch is the batch in the place of a call that a chain has scheduled for itself. No block has so many.
	ScheduledBatch = math.MaxUint16
	// MaxScheduledPerSlot bounds how many of those a chain starts in a slot.
	MaxScheduledPerSlot = 256
)

// ScheduledID is the id of a scheduled call. Its number is below MaxScheduledPerSlot.
func ScheduledID(chain ChainID, slot Slot, number uint32) ID {
	return sig.Digest("harborline/scheduled/1", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &chain)
		codec.Uint(c, &slot)
		codec.Uint(c, &number)
	}))
}

// IsScheduled reports whether an id is that of a chain's scheduled call at a place. No submission has such an id, so the chain's
// word is all that there is to know of it.
func IsScheduled(id ID, chain ChainID, at Place) bool {
	for number := uint32(0); at.Batch == ScheduledBatch && number < MaxScheduledPerSlot; number++ {
		if ScheduledID(chain, at.Slot, number) == id {
			return true
		}
	}
	return false
}
