package packing

import (
	"slices"

	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// oneBlock is a length of an answer that ends it after its first block.
	oneBlock = 1
	// blockPatience is the ticks after which another sequencer is asked. A late answer still counts.
	blockPatience = ticksPerSecond
)

// blockAsk wants the final blocks from a slot on.
type blockAsk struct {
	wire.AskHistory
	source   uint8
	askedAt  int
	checking wire.MemberSet          // the sequencers whose answers are being verified
	done     func([]wire.FinalBlock) // nil once it has ended
}

// getBlocks asks one sequencer after another until done has some consecutive blocks, each proven final.
func (c *Core) getBlocks(from wire.Slot, bytes uint32, done func([]wire.FinalBlock)) *blockAsk {
	a := &blockAsk{AskHistory: wire.AskHistory{From: from, Bytes: bytes}, source: uint8(c.cfg.Rand().IntN(wire.MaxMembers)), done: done}
	c.blocks = append(slices.DeleteFunc(c.blocks, (*blockAsk).ended), a)
	c.askNext(a)
	return a
}

func (a *blockAsk) ended() bool { return a.done == nil }

func (c *Core) askNext(a *blockAsk) {
	sequencers := c.cfg.Network.Sequencers().Nodes
	a.source, a.askedAt = uint8((int(a.source)+1)%len(sequencers)), c.ticks
	c.cfg.Send(&a.AskHistory, sequencers[a.source])
}

func (c *Core) reviewBlockAsks() {
	for _, a := range c.blocks {
		if !a.ended() && c.ticks-a.askedAt >= blockPatience {
			c.askNext(a)
		}
	}
}

func (c *Core) hearBlocks(sequencer uint8, blocks []wire.FinalBlock) {
	for _, a := range c.blocks {
		if a.ended() || len(blocks) == 0 || blocks[0].Block.Header.Slot != a.From || !a.checking.Add(sequencer) {
			continue
		}
		proven := 0
		c.cfg.LongWork(func() {
			for proven < len(blocks) && blocks[proven].Block.Header.Slot == a.From+wire.Slot(proven) && blocks[proven].Verify(c.cfg.Network) == nil {
				proven++
			}
		}, func() {
			if a.checking.Remove(sequencer); a.ended() || proven == 0 {
				return
			}
			done := a.done
			a.done = nil
			done(blocks[:proven])
		})
	}
}
