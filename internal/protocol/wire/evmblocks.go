package wire

import (
	"time"

	"harborline.example/harborline/internal/base/codec"
)

// EVMBlocks divides an EVM chain's outcomes into blocks, which count from 1. The chain and its followers each give one of these
// the times of the slots with outcomes, and so come to the same blocks.
//
// A block has whole slots of one second. It closes with its first slot that comes an interval after the last such closing.
type EVMBlocks struct {
	Closed   uint64 // how many blocks are
	ClosedAt Time
	OpenAt   Time // of the open block's latest slot, or zero if no block is open
}

// Second is t, rounded down to a whole second.
func (t Time) Second() Time { return t - t%Time(time.Second.Microseconds()) }

// NumberAt is the block that a slot with this time would be in.
func (b *EVMBlocks) NumberAt(now Time) uint64 {
	if b.OpenAt != 0 && b.OpenAt.Second() != now.Second() {
		return b.Closed + 2
	}
	return b.Closed + 1
}

// DueAt is the time from which a slot closes its block.
func (b *EVMBlocks) DueAt(o EVMOptions) Time {
	return b.ClosedAt.Add(time.Duration(o.BlockMillis) * time.Millisecond)
}

// Add takes the next slot that has outcomes, and returns its block.
func (b *EVMBlocks) Add(now Time, o EVMOptions) (number uint64) {
	number = b.NumberAt(now)
	if now >= b.DueAt(o) {
		*b = EVMBlocks{Closed: number, ClosedAt: now}
	} else {
		b.Closed, b.OpenAt = number-1, now
	}
	return number
}

// Code implements codec.Value.
func (b *EVMBlocks) Code(c *codec.Coder) {
	codec.Uint(c, &b.Closed)
	codec.Uint(c, &b.ClosedAt)
	codec.Uint(c, &b.OpenAt)
}
