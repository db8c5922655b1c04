package packing

import (
	"errors"
	"slices"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// A zone with enough members has all of each batch. So one of them builds an offered pack again, from its zone's shards and the pack's own
// blocks. It vouches if it gets the same root, and the others take their stripes from that copy. The same program gives the same root.
// Where it does not, as when the builder chose other shards to prove a section invalid, the pack crosses between zones after all.

var errOtherBlocks = errors.New("the pack's blocks are not the log's")

// copier returns the member of this node's zone that is to copy an offer. There is none once the zone has a draft, or has waited long, or
// that member has got its stripe elsewhere.
func (c *Core) copier(o *offer) (member uint8, found bool) {
	member, found = c.copierFor(o, c.position)
	return member, found && (!c.isVouched(o) || o.age <= c.patience/4) && o.receipts[member].Until == 0 &&
		len(c.inZone(slices.Collect(o.drafters.All()), c.position)) == 0 && len(c.sources(o)) > 0
}

// awaitsCopy reports whether this node's zone is about to have a draft.
func (c *Core) awaitsCopy(o *offer) bool {
	member, found := c.copier(o)
	return found && (member != c.position || !o.copied || c.isCopying(o))
}

func (c *Core) isCopying(o *offer) bool {
	return slices.ContainsFunc(c.builds, func(b *build) bool { return b.copies == o })
}

// shouldCopy reports whether this node should begin to. One whose word is not needed waits for the vouchers.
func (c *Core) shouldCopy(o *offer) bool {
	if o.copied || o.shelved {
		return false
	}
	member, found := c.copier(o)
	return found && member == c.position && (c.isVouched(o) || slices.Index(c.checkers(o), member) < c.members().Liars)
}

// copyBlocks reads the next blocks from a draft of the pack, since each sequencer has other votes for them. It holds them to what a
// pack.Verifier does: each is final, and they end with the log's.
func (c *Core) copyBlocks(b *build, done func([]wire.FinalBlock)) {
	o, p := b.copies, &b.copies.pack
	goOn := func(err error) bool {
		if err != nil && !b.ended {
			b.failure, c.turns.due = err, true
		}
		return err == nil && !b.ended
	}
	if b.frames == nil {
		b.ask = c.getBlocks(p.Last, oneBlock, func(last []wire.FinalBlock) {
			var frames []pack.Frame
			hash := last[0].Block.Header.Hash()
			c.readDraft(o, pack.IndexExtent(p), func(stored []byte) (err error) {
				if frames, err = pack.BlockFrames(p, stored); err == nil && (p.LastBlock != hash || len(frames) == 0) {
					return errOtherBlocks
				}
				return err
			}, func(err error) {
				if goOn(err) {
					b.frames = frames
					c.copyBlocks(b, done)
				}
			})
		})
		return
	}
	var blocks []wire.FinalBlock
	next := b.next
	for len(b.frames) > 1 && b.frames[1].First.Slot <= next {
		b.frames = b.frames[1:]
	}
	frame := b.frames[0]
	c.readDraft(o, frame.Extent(), func(stored []byte) error {
		sound := true
		err := frame.Blocks(stored, func(block *wire.FinalBlock) {
			if sound = sound && block.Block.Header.Slot == next+wire.Slot(len(blocks)) && block.Verify(c.cfg.Network) == nil; sound {
				blocks = append(blocks, *block)
			}
		})
		if err == nil && !sound {
			return errOtherBlocks
		}
		return err
	}, func(err error) {
		if goOn(err) {
			done(blocks)
		}
	})
}
