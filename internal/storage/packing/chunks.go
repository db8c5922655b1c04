package packing

import (
	"bytes"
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
	ignoredAt    [wire.MaxMembers]int // the tick of the latest question that each has left unanswered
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

// chunkUser gets a true chunk, the claim of an added stripe, or nil. lost says that the member has looked, and that the chunk is missing or wrong.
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
	id, member, askedAt := k.next, c.members().Nodes[from], c.ticks
	k.asks[id] = a
	a.timer = c.cfg.After(slowChunk+c.cfg.RoundTrip(member), func() {
		a.timer = c.cfg.After(lostChunk, func() {
			delete(k.asks, id)
			k.ignoredAt[from] = max(k.ignoredAt[from], askedAt)
			done(nil, false)
		})
		if slow != nil {
			slow()
		}
	})
	c.cfg.Send(&wire.AskChunk{Request: id, Pack: *p, Stripe: at.Stripe, Row: uint32(at.Row)}, member)
}

// isGone reports whether a member has left a question unanswered, and has said nothing since it was asked. One that runs speaks each second.
func (c *Core) isGone(member uint8) bool {
	return c.turns.peers[member].heardAt < c.chunks.ignoredAt[member]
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
		if pack.IsAdded(a.pack, a.at.Stripe) {
			if claim, err := pack.CheckClaim(a.pack, a.at.Row, m.Data, m.Rebuilds); err == nil {
				chunk = &claim
			}
		} else if checked, err := pack.CheckChunk(a.pack, a.at, m.Chunk); err == nil {
			chunk = &checked
		}
	}, func() { a.done(chunk, m.Lost) })
}

func (c *Core) serveChunk(to uint8, m *wire.AskChunk) {
	k, at := &c.chunks, pack.Address{Stripe: m.Stripe, Row: int(m.Row)}
	answer := func(chunk *pack.Checked, lost bool) {
		found := &wire.FoundChunk{Request: m.Request, Lost: lost}
		if k.serving[to]--; chunk != nil {
			found.Chunk, found.Rebuilds = chunk.Chunk, chunk.Rebuilds
		}
		c.cfg.Send(found, c.members().Nodes[to])
	}
	if k.serving[to]++; k.serving[to] > maxServing || m.Pack.Check() != nil || at.Row >= pack.Rows(&m.Pack) {
		answer(nil, false)
	} else {
		c.readChunk(&m.Pack, at, to, answer)
	}
}

// readChunk is getChunk from this node's draft or shelf, for a member.
func (c *Core) readChunk(p *wire.Pack, at pack.Address, member uint8, done chunkUser) {
	d := c.draftOf(p)
	if pack.IsAdded(p, at.Stripe) {
		d = nil
	}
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
