package packing

import (
	"slices"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A pack ends before its range does once it has largeBytes. Its last slot and its open frames cannot take it past mostBytes.
	largeBytes, mostBytes = 2 << 30, 8 << 30
	// A build fetches aheadBytes of sections before it has taken them in, and counts each for itemBytes more. It asks for blocksBytes at once.
	aheadBytes, itemBytes, blocksBytes = 4 << 20, 1 << 10, 512 << 10
	// It takes in stepBytes at a time, and asks for as many more. Larger bursts of reads hold up the members' receipts.
	stepBytes = 512 << 10
)

// build makes the draft of one range. It leaves out the sections of batches that the admins have given up, so nodes keep their shards of those.
type build struct {
	of       *open
	turn     uint32
	group    uint8
	lastLoss wire.Slot
	draft    *draft
	builder  *pack.Builder

	copies *offer      // or nil; see copy.go
	index  *pack.Index // of that offer's pack, once it is here
	failed bool        // to read that pack

	next, end wire.Slot // to ask for, and the last
	asking    bool
	ask       *blockAsk
	queue     []*item // in the pack's order
	launched  int     // of those
	ahead     int     // bytes
	working   bool
}

// item is a block, or else one of its sections.
type item struct {
	block   *wire.FinalBlock
	batch   retrieval.Batch
	ref     wire.SectionRef
	want    *retrieval.Want // nil unless it is being fetched
	content pack.Content
}

func (it *item) cost() int { return int(it.ref.Length) + itemBytes }

// startBuild works on the earliest range that is this node's to build or to copy. It gives up a later one for that, which may be stuck.
func (c *Core) startBuild() {
	coding, possible := c.coding()
	isOwn := func(r *open) bool {
		return possible && !r.built && c.builderOf(r.first, r.turn) == c.position && r.offerOf(r.turn) == nil
	}
	due := slices.IndexFunc(c.turns.ranges, func(r *open) bool { return c.signs() && (isOwn(r) || c.toCopy(r) != nil) })
	if b := c.building; b != nil {
		at := slices.Index(c.turns.ranges, b.of)
		needed := at >= 0 && !b.failed && b.lastLoss == c.cfg.Network.LastLoss() && (b.copies == nil || !b.copies.shelved)
		if b.working || (needed && (due < 0 || at < due || (at == due && (b.copies != nil || !isOwn(b.of))))) {
			return
		} else if b.copies == nil {
			b.of.built = false
		} else {
			b.copies.copied = b.failed
		}
		c.endBuild(b)
		c.discard(b.draft)
	}
	if due < 0 {
		return
	}
	r := c.turns.ranges[due]
	b := &build{of: r, turn: r.turn, group: c.group, lastLoss: c.cfg.Network.LastLoss(), next: r.first, end: c.rangeEnd(r.first)}
	if !isOwn(r) {
		b.copies = c.toCopy(r)
		b.copies.copied, coding, b.end = true, b.copies.pack.Coding, b.copies.pack.Last
	} else if r.built = true; c.cfg.LostSlots.Overlaps(spans.Of(b.next-1, b.end)) {
		r.add(newOffer(wire.Pack{Coding: coding, First: b.next, Last: b.end}, b.turn))
		return
	}
	b.draft = c.newDraft(0, int(coding.Shards))
	var err error
	if b.builder, err = pack.NewBuilder(coding, b.draft.add); err != nil {
		c.failed("build", r.first, err)
		return
	}
	c.building = b
	c.stepBuild(b)
}

func (c *Core) endBuild(b *build) {
	for _, it := range b.queue {
		if it.want != nil {
			it.want.Cancel()
		}
	}
	if b.ask != nil {
		b.ask.done = nil
	}
	c.building, c.turns.due = nil, true
}

func (c *Core) stepBuild(b *build) {
	for ; b.launched < len(b.queue) && b.ahead < aheadBytes; b.launched++ {
		it := b.queue[b.launched]
		if b.ahead += it.cost(); it.block == nil && c.cfg.Network.GivenUp(it.batch.Slot, b.group, it.batch.Root) == 0 {
			it.want = c.fetcher.FetchProven(it.batch, it.ref, func(data []byte, proof []wire.IndexedShard) {
				if it.want, it.content.Data = nil, data; data == nil {
					it.content.Invalid = proof
				}
				c.stepBuild(b)
			})
		}
	}
	if !b.asking && b.launched == len(b.queue) && b.next <= b.end {
		b.asking = true
		take := func(blocks []wire.FinalBlock) {
			for i := 0; i < len(blocks) && b.next <= b.end; i++ {
				b.enqueue(&blocks[i])
			}
			b.asking = false
			c.stepBuild(b)
		}
		if b.copies != nil {
			c.copyBlocks(b, take)
		} else {
			b.ask = c.getBlocks(b.next, blocksBytes, take)
		}
	}
	if !b.working && b.launched > 0 && b.queue[0].want == nil {
		b.working = true
		c.cfg.After(0, func() { c.takeIn(b) }) // with all the sections that arrive in this event
	}
}

func (b *build) enqueue(block *wire.FinalBlock) {
	b.queue, b.next = append(b.queue, &item{block: block}), b.next+1
	for i := range block.Block.Body.Batches {
		if h := &block.Block.Body.Batches[i].Header; h.Coding.Group == b.group {
			batch := retrieval.Batch{Slot: block.Block.Header.Slot, Root: h.Root(), Coding: h.Coding}
			for _, ref := range h.Sections {
				b.queue = append(b.queue, &item{batch: batch, ref: ref})
			}
		}
	}
}

// takeIn adds the items that are ready, and offers the pack if that ends it.
func (c *Core) takeIn(b *build) {
	count := 0
	for bytes := 0; count < b.launched && b.queue[count].want == nil && bytes < stepBytes; count++ {
		bytes += b.queue[count].cost()
	}
	ready, spare := slices.Clone(b.queue[:count]), c.host.Spare()
	var err error
	c.cfg.LongWork(func() {
		if err = errNoRoom; spare > 2*wire.MaxBatchBytes+2*aheadBytes {
			err = b.draft.write(func() error { return b.add(ready) })
		}
	}, func() {
		for _, it := range ready {
			b.ahead -= it.cost()
		}
		clear(b.queue[:count])
		b.queue, b.launched, b.working, c.turns.due = b.queue[count:], b.launched-count, false, true
		if err == nil && b.draft.trees == nil {
			c.stepBuild(b)
			return
		}
		if c.endBuild(b); err != nil {
			c.failed("build", b.of.first, err)
		}
		switch o := b.copies; {
		case err == nil && o != nil && o.pack == b.draft.pack:
			c.serve(o, b.draft)
			c.turns.news = true
			c.metrics.copied.Inc()
		case err == nil && o == nil && b.of.offerOf(b.turn) == nil:
			o = newOffer(b.draft.pack, b.turn)
			b.of.add(o)
			c.serve(o, b.draft)
			c.metrics.built.Inc()
		default:
			c.discard(b.draft)
		}
	})
}

// add belongs in a Work.
func (b *build) add(items []*item) (err error) {
	for _, it := range items {
		if it.block != nil {
			err = b.builder.AddBlock(it.block)
		} else {
			err = b.builder.AddSection(it.content)
		}
		if err != nil {
			return err
		}
		if last, bytes := b.builder.Progress(); len(b.builder.Wanted()) == 0 && (last == b.end || bytes >= largeBytes) {
			built, err := b.builder.Finish()
			if err == nil {
				b.draft.finish(built)
			}
			return err
		}
	}
	return nil
}
