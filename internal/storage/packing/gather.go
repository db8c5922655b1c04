package packing

import (
	"slices"

	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
)

// gathering gets some data chunks of one row from their holders, or else any chunks that rebuild them.
type gathering struct {
	pack    *wire.Pack
	row     int
	wanted  []uint8
	untried []uint8  // in the order in which to ask them
	got     [][]byte // by stripe
	have    int
	enough  int  // chunks for the next try, which is more than the pack needs once claims have failed
	relied  int  // answers that are neither in nor slow
	open    int  // answers that are not in
	widened bool // a wanted chunk may not come
	skips   bool // members that are gone, so a shortfall waits for the others' answers and names only those
	done    func([]pack.Checked)

	rebuilds   []wire.ChunkDigest // nil until a chunk of an added stripe has come
	rebuilding bool

	lost    []uint8    // the stripes whose holders have said so of their chunks
	unheard []uint8    // those of which neither that nor the chunk has come
	short   *shortfall // once too few have come
}

// shortfall says that a row could not be read, and cannot be without the chunks of the unheard stripes.
type shortfall struct{ unheard []uint8 }

// gather runs done as a later event, with the wanted chunks' data in their order, or with nil.
func (c *Core) gather(p *wire.Pack, row int, wanted []uint8, done func([]pack.Checked)) *gathering {
	holders := c.holders(p.Coding)
	g := &gathering{pack: p, row: row, wanted: wanted, got: make([][]byte, max(holders, int(p.Coding.Shards))), enough: int(p.Coding.Needed), done: done}
	isSuspect := func(member uint8) bool { return c.ticks < c.chunks.suspectUntil[member] || c.isSilent(member) }
	rank := func(stripe uint8) int {
		if c.isSilent(stripe) {
			return 4
		} else if isSuspect(stripe) {
			return 3
		} else if pack.IsAdded(p, stripe) {
			return 2
		} else if slices.Contains(wanted, stripe) {
			return 0
		}
		return 1
	}
	for i := range holders { // from its own on, which spreads the load
		g.untried = append(g.untried, uint8((int(c.position)+i)%holders))
	}
	slices.SortStableFunc(g.untried, func(a, b uint8) int { return rank(a) - rank(b) })
	g.widened, g.unheard = slices.ContainsFunc(wanted, isSuspect), slices.Clone(g.untried)
	g.untried = slices.DeleteFunc(g.untried, c.isGone)
	g.skips = len(g.untried) < holders
	c.stepGathering(g)
	return g
}

func (c *Core) stepGathering(g *gathering) {
	needed := g.enough
	if g.done == nil || g.rebuilding {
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
				if g.got[stripe], g.have = chunk.Data, g.have+1; chunk.Rebuilds != nil {
					g.rebuilds = chunk.Rebuilds
				}
			} else if lost {
				g.lost = append(g.lost, stripe)
			}
			if chunk != nil || lost {
				g.unheard = slices.DeleteFunc(g.unheard, func(other uint8) bool { return other == stripe })
			}
			heard(chunk != nil)
		})
	}
	tooFew := g.have+g.open < g.enough && ((g.widened && !g.skips) || g.open == 0) && !g.mayGetWanted()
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
	if g.have+len(g.unheard) < g.enough && slices.ContainsFunc(g.wanted, isLost) {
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

// endGathering goes on with one more chunk if the claims of added stripes do not rebuild the row.
func (c *Core) endGathering(g *gathering) {
	row, tried, rebuilds, coding := slices.Clone(g.got), g.have, g.rebuilds, g.pack.Coding
	var passedOver []uint8
	var err error
	end := func() {
		if g.rebuilding = false; err != nil {
			g.enough, g.widened = tried+1, true
			c.stepGathering(g)
			return
		}
		for _, stripe := range passedOver {
			c.chunks.suspectUntil[stripe] = c.ticks + suspectTicks
		}
		chunks, done := make([]pack.Checked, len(g.wanted)), g.done
		for i, stripe := range g.wanted {
			chunks[i].Data = row[stripe]
		}
		g.done = nil
		done(chunks)
	}
	if g.rebuilding = slices.ContainsFunc(g.wanted, func(stripe uint8) bool { return row[stripe] == nil }); !g.rebuilding {
		end()
		return
	}
	c.cfg.Work(func() {
		if rebuilds == nil {
			err = pack.RebuildData(coding, row[:coding.Shards])
		} else {
			passedOver, err = pack.RebuildClaimed(coding, row, rebuilds)
		}
	}, end)
}
