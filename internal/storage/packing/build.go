package packing

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/retrieval"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// A pack ends before its lot does once it has largeBytes. Its last slot and its open frames cannot take it past mostBytes.
	largeBytes, mostBytes = 2 << 30, 8 << 30
	// A build fetches aheadBytes of sections before it has taken them in, and counts each for itemBytes more. It asks for blocksBytes at once.
	aheadBytes, itemBytes, blocksBytes = 4 << 20, 1 << 10, 512 << 10
	// It takes in stepBytes at a time, and asks for as many more. Larger bursts of reads hold up the members' receipts.
	stepBytes = 512 << 10
)

// build makes the draft of one lot. It leaves out the sections of batches that the admins have given up, so nodes keep their shards of those.
type build struct {
	of       *lot
	turn     uint32
	group    uint8
	lastLoss wire.Slot
	draft    *draft
	builder  *pack.Builder
	began    time.Time

	copies  *offer       // or nil; see copy.go
	frames  []pack.Frame // of that offer's blocks, from the one that was read last; nil until its index is here
	failure error        // to read that pack

	next, end wire.Slot // to ask for, and the last
	asking    bool
	ask       *blockAsk
	queue     []*item // in the pack's order
	launched  int     // of those
	ahead     int     // bytes
	working   bool    // or resting after a step
	ended     bool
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

// startBuilds ends those that have become needless, and begins what is this node's to build or to copy, the earliest lot first.
func (c *Core) startBuilds() {
	for _, b := range slices.Clone(c.builds) {
		if b.working {
			continue
		} else if b.failure != nil {
			c.endBuild(b, b.failure)
		} else if !c.needs(b) {
			c.endBuild(b, errNeedless)
		}
	}
	coding, possible := c.coding()
	begun := len(c.begun())
	for i, r := range c.turns.lots {
		if !c.signs() || (len(c.builds)+len(c.drafts.served) >= jobsAtOnce && !c.isFirst(r.first)) {
			return
		}
		for _, o := range r.offers {
			if c.shouldCopy(o) {
				o.copied = true
				c.startBuild(&build{of: r, copies: o, end: o.pack.Last}, o.pack.Coding)
			}
		}
		if !possible || i >= begun || r.built || r.last == 0 || c.ticks < r.restUntil || c.builderOf(r.first, r.turn) != c.position || r.offerOf(r.turn) != nil ||
			slices.ContainsFunc(c.builds, func(b *build) bool { return b.of == r && b.copies == nil }) {
			continue
		} else if r.built = true; c.cfg.LostSlots.Overlaps(spans.Of(r.first-1, r.last)) {
			r.add(newOffer(wire.Pack{Coding: coding, First: r.first, Last: r.last}, r.turn), c.ticks)
		} else {
			c.startBuild(&build{of: r, turn: r.turn, end: r.last}, coding)
		}
	}
}

func (c *Core) needs(b *build) bool {
	if !slices.Contains(c.turns.lots, b.of) || b.lastLoss != c.cfg.Network.LastLoss() {
		return false
	} else if o := b.copies; o != nil {
		return c.isOpen(o) && !o.shelved
	}
	return !slices.ContainsFunc(b.of.offers, func(o *offer) bool { return o.turn >= b.turn && c.isVouched(o) })
}

func (c *Core) startBuild(b *build, coding wire.Coding) {
	b.group, b.lastLoss, b.next, b.began = c.group, c.cfg.Network.LastLoss(), b.of.first, c.cfg.Now()
	b.draft = c.newDraft(0, int(coding.Needed))
	parity, err := pack.NewParity(coding)
	if b.draft.parity = &parity; err == nil {
		b.builder, err = pack.NewBuilder(coding, b.draft.add)
	}
	if err != nil {
		c.endBuild(b, err)
		return
	}
	c.builds = append(c.builds, b)
	c.stepBuild(b)
}

// endBuild offers a pack that is finished. The node vouches for it without reading it again: it has checked each block and section that went
// in, and the pack.Builder what came out. In a group that bears no liar that word would be the only one, so there it reads the draft first.
func (c *Core) endBuild(b *build, err error) {
	for _, it := range b.queue {
		if it.want != nil {
			it.want.Cancel()
		}
	}
	if b.ask != nil {
		b.ask.done = nil
	}
	b.ended, c.turns.due = true, true
	c.builds = slices.DeleteFunc(c.builds, func(other *build) bool { return other == b })
	o, job, count := b.copies, "copy", c.metrics.copied
	if o == nil {
		job, count = "build", c.metrics.built
		if err != nil {
			b.of.built, b.of.restUntil = false, c.ticks+restTicks
		} else if b.of.offerOf(b.turn) == nil {
			o = newOffer(b.draft.pack, b.turn)
			b.of.add(o, c.ticks)
		}
	}
	if err != nil && !errors.Is(err, errNeedless) && c.needs(b) {
		c.failed(job, b.of.first, err)
	}
	if err != nil || o == nil || o.pack != b.draft.pack || !c.isOpen(o) {
		c.discard(b.draft)
		return
	}
	c.serve(o, b.draft)
	count.Inc()
	if c.took(job, b.began); c.members().Liars > 0 && !c.isVouched(o) && c.signs() {
		c.vouch(o)
	}
}

func (c *Core) stepBuild(b *build) {
	if b.ended {
		return
	}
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

// takeIn adds the items that are ready.
func (c *Core) takeIn(b *build) {
	count, bytes := 0, 0
	for ; count < b.launched && b.queue[count].want == nil && bytes < stepBytes; count++ {
		bytes += int(b.queue[count].ref.Length) + sectionBytes
	}
	ready, spare, began := slices.Clone(b.queue[:count]), c.host.Spare(), c.cfg.Now()
	var err error
	c.cfg.LongWork(func() { err = b.draft.write(spare, func() error { return b.add(ready) }) }, func() {
		for _, it := range ready {
			b.ahead -= it.cost()
		}
		clear(b.queue[:count])
		b.queue, b.launched = b.queue[count:], b.launched-count
		if err != nil || b.draft.provers != nil {
			c.endBuild(b, err)
		} else if b.failure != nil || !c.needs(b) {
			c.endBuild(b, cmp.Or(b.failure, errNeedless))
		} else {
			c.stepBuild(b)
			c.cfg.After(c.rest(c.pace(), bytes, began), func() {
				b.working = false
				c.stepBuild(b)
			})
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
