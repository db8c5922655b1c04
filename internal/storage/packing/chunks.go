package packing

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// After slowChunk others are asked too, and after lostChunk the answer no longer counts.
	slowChunk, lostChunk = 500 * time.Millisecond, 10 * time.Second
	// A member that has failed or been slow is asked last for suspectTicks.
	suspectTicks = 10 * ticksPerSecond
	// maxServing chunks may be open for one member. It is refused further ones.
	maxServing = 512
	// checkTime is about what it takes to hash a chunk, which is less than to hand it to a thread.
	checkTime = 50 * time.Microsecond
	// keptProvers spare most reads the tree.
	keptProvers = 64
)

type chunks struct {
	next         uint64
	asks         map[uint64]*chunkAsk
	suspectUntil [wire.MaxMembers]int
	serving      [wire.MaxMembers]int
	provers      map[wire.Pack]*pack.Prover
}

type chunkAsk struct {
	pack  *wire.Pack
	at    pack.Address
	from  uint8
	timer node.Timer
	done  chunkUser
}

// chunkUser gets a true chunk or nil. lost says that the member has looked, and that the chunk is missing or wrong.
type chunkUser func(chunk *pack.Checked, lost bool)

func newChunks(cfg node.Config) chunks {
	return chunks{next: cfg.Rand().Uint64() >> 32, asks: map[uint64]*chunkAsk{}, provers: map[wire.Pack]*pack.Prover{}}
}

func (k *chunks) forget(p *wire.Pack) { delete(k.provers, *p) }

// getChunk asks one member, which may be this node. done runs as a later event. slow, unless it is nil, may run once before that.
func (c *Core) getChunk(p *wire.Pack, at pack.Address, from uint8, slow func(), done chunkUser) {
	if from == c.position {
		c.readChunk(p, at, from, done)
		return
	}
	k, a := &c.chunks, &chunkAsk{pack: p, at: at, from: from, done: done}
	k.next++
	id, member := k.next, c.members().Nodes[from]
	k.asks[id] = a
	a.timer = c.cfg.After(slowChunk+c.cfg.RoundTrip(member), func() {
		a.timer = c.cfg.After(lostChunk, func() {
			delete(k.asks, id)
			done(nil, false)
		})
		if slow != nil {
			slow()
		}
	})
	c.cfg.Send(&wire.AskChunk{Request: id, Pack: *p, Stripe: at.Stripe, Row: uint32(at.Row)}, member)
}

func (c *Core) hearChunk(from uint8, m *wire.FoundChunk) {
	a := c.chunks.asks[m.Request]
	if a == nil || a.from != from {
		return
	}
	delete(c.chunks.asks, m.Request)
	a.timer.Cancel()
	var chunk *pack.Checked
	c.cfg.Compute(checkTime, func() {
		if checked, err := pack.CheckChunk(a.pack, a.at, m.Chunk); err == nil {
			chunk = &checked
		}
	}, func() { a.done(chunk, m.Lost) })
}

func (c *Core) serveChunk(to uint8, m *wire.AskChunk) {
	k, at := &c.chunks, pack.Address{Stripe: m.Stripe, Row: int(m.Row)}
	answer := func(chunk *pack.Checked, lost bool) {
		found := &wire.FoundChunk{Request: m.Request, Lost: lost}
		if k.serving[to]--; chunk != nil {
			found.Chunk = chunk.Chunk
		}
		c.cfg.Send(found, c.members().Nodes[to])
	}
	if k.serving[to]++; k.serving[to] > maxServing || m.Pack.Check() != nil || at.Stripe >= m.Pack.Coding.Shards || at.Row >= pack.Rows(&m.Pack) {
		answer(nil, false)
	} else {
		c.readChunk(&m.Pack, at, to, answer)
	}
}

// readChunk is getChunk from this node's draft or shelf, for a member.
func (c *Core) readChunk(p *wire.Pack, at pack.Address, member uint8, done chunkUser) {
	d := c.draftOf(p)
	if d == nil && at.Stripe == c.position {
		c.queueRead(rowOf{*p, at.Row}, member, done)
		return
	} else if d == nil {
		c.cfg.After(0, func() { done(nil, false) })
		return
	}
	var chunk pack.Checked
	var err error
	end := func() {
		if err != nil {
			c.discard(d)
			done(nil, false)
		} else {
			done(&chunk, false)
		}
	}
	if row := d.inMemory(at.Row); row == nil {
		c.cfg.Work(func() { chunk, err = d.inFile(at) }, end)
	} else if chunk, err = d.chunk(at, row, c.drafts.scratch); member != c.position { // whose answer is encoded at once
		end()
	} else {
		chunk.Data = bytes.Clone(chunk.Data)
		c.cfg.After(0, end)
	}
}

// gathering gets some data chunks of one row from their holders, or else any chunks that rebuild them.
type gathering struct {
	pack    *wire.Pack
	row     int
	wanted  []uint8
	untried []uint8  // in the order in which to ask them
	got     [][]byte // by stripe
	have    int
	relied  int  // answers that are neither in nor slow
	open    int  // answers that are not in
	widened bool // a wanted chunk may not come
	done    func([]pack.Checked)

	lost    []uint8    // the stripes whose holders have said so of their chunks
	unheard []uint8    // those of which neither that nor the chunk has come
	short   *shortfall // once too few have come
}

// shortfall says that a row could not be read, and cannot be without the chunks of the unheard stripes.
type shortfall struct{ unheard []uint8 }

// gather runs done as a later event, with the wanted chunks' data in their order, or with nil.
func (c *Core) gather(p *wire.Pack, row int, wanted []uint8, done func([]pack.Checked)) *gathering {
	g := &gathering{pack: p, row: row, wanted: wanted, got: make([][]byte, p.Coding.Shards), done: done}
	isSuspect := func(member uint8) bool { return c.ticks < c.chunks.suspectUntil[member] || c.isSilent(member) }
	rank := func(stripe uint8) int {
		if isSuspect(stripe) {
			return 2
		} else if slices.Contains(wanted, stripe) {
			return 0
		}
		return 1
	}
	for i := range min(int(p.Coding.Shards), c.members().Size()) { // from its own on, which spreads the load
		g.untried = append(g.untried, uint8((int(c.position)+i)%min(int(p.Coding.Shards), c.members().Size())))
	}
	slices.SortStableFunc(g.untried, func(a, b uint8) int { return rank(a) - rank(b) })
	g.widened, g.unheard = slices.ContainsFunc(wanted, isSuspect), slices.Clone(g.untried)
	c.stepGathering(g)
	return g
}

func (c *Core) stepGathering(g *gathering) {
	needed := int(g.pack.Coding.Needed)
	if g.done == nil {
		return
	} else if g.have >= needed || !slices.ContainsFunc(g.wanted, func(stripe uint8) bool { return g.got[stripe] == nil }) {
		c.endGathering(g)
		return
	} else if !g.widened {
		needed = len(g.wanted)
	}
	for len(g.untried) > 0 && g.have+g.relied < needed {
		stripe, relied := g.untried[0], 1
		g.untried, g.relied, g.open = g.untried[1:], g.relied+1, g.open+1
		heard := func(served bool) {
			if g.relied, relied = g.relied-relied, 0; !served {
				g.widened, c.chunks.suspectUntil[stripe] = true, c.ticks+suspectTicks
			}
			c.stepGathering(g)
		}
		c.getChunk(g.pack, pack.Address{Stripe: stripe, Row: g.row}, stripe, func() { heard(false) }, func(chunk *pack.Checked, lost bool) {
			if g.open--; chunk != nil && g.done != nil {
				g.got[stripe], g.have = chunk.Data, g.have+1
			} else if lost {
				g.lost = append(g.lost, stripe)
			}
			if chunk != nil || lost {
				g.unheard = slices.DeleteFunc(g.unheard, func(other uint8) bool { return other == stripe })
			}
			heard(chunk != nil)
		})
	}
	tooFew := g.have+g.open < int(g.pack.Coding.Needed) && (g.widened || g.open == 0) && !g.mayGetWanted()
	if done := g.done; len(g.untried) == 0 && (tooFew || c.awaitsOnlySilent(g)) {
		g.done, g.short = nil, g.shortfall()
		c.cfg.After(0, func() { done(nil) })
	}
}

// awaitsOnlySilent reports whether a damaged row hangs on members that are both slow and silent. They may be gone, and a search for lost
// batches cannot wait for them at each row.
func (c *Core) awaitsOnlySilent(g *gathering) bool {
	return len(g.lost) > 0 && g.relied == 0 && !slices.ContainsFunc(g.unheard, func(member uint8) bool { return !c.isSilent(member) })
}

func (g *gathering) shortfall() *shortfall {
	isLost := func(stripe uint8) bool { return slices.Contains(g.lost, stripe) }
	if g.have+len(g.unheard) < int(g.pack.Coding.Needed) && slices.ContainsFunc(g.wanted, isLost) {
		return new(shortfall) // no further answer would help
	}
	return &shortfall{slices.Clone(g.unheard)}
}

// mayGetWanted reports whether the open answers could be just those that are still wanted.
func (g *gathering) mayGetWanted() bool {
	missing := 0
	for _, stripe := range g.wanted {
		if g.got[stripe] == nil {
			missing++
		}
	}
	return missing <= g.open
}

func (c *Core) endGathering(g *gathering) {
	done := g.done
	g.done = nil
	var err error
	end := func() {
		var chunks []pack.Checked
		for i := 0; i < len(g.wanted) && err == nil; i++ {
			chunks = append(chunks, pack.Checked{Chunk: pack.Chunk{Data: g.got[g.wanted[i]]}})
		}
		done(chunks)
	}
	if slices.ContainsFunc(g.wanted, func(stripe uint8) bool { return g.got[stripe] == nil }) {
		c.cfg.Work(func() { err = pack.RebuildData(g.pack.Coding, g.got) }, end)
	} else {
		end()
	}
}
