package ingest

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
)

// group is bodies that are checked together. Most slots have one small group, so the last of those serves for the next.
type group struct {
	of   *checker
	app  app.Machine
	jobs []job

	whole [][]resolve.Entry // of the bodies that are not cut into pieces
	left  signed            // to the Commons

	work, done func() // check and checked
}

// job has a copy of its body, since events read that meanwhile.
type job struct {
	body
	into *body
}

func (c *checker) newGroup() *group {
	g := c.spare
	if c.spare = nil; g == nil {
		g = &group{of: c}
		g.work, g.done = g.check, g.checked
	}
	return g
}

// check runs beside the events, and uses only what never changes of the checker.
func (g *group) check() {
	c := g.of
	for i := range g.jobs {
		if b := &g.jobs[i].body; b.open(g.app) && len(b.entries) < c.pieceEntries {
			g.whole = append(g.whole, b.entries)
		}
	}
	if g.left.gather(c.cfg.Network, c.cfg.Self.Chain, g.whole); c.cfg.Commons == nil || len(g.left.entries) >= fewSignatures {
		g.left.settle(g.app, g.left.batch.Batch().Verify())
	}
}

func (g *group) checked() {
	if len(g.left.entries) == 0 {
		g.finish()
		return
	}
	g.of.cfg.Commons.Verify(g.left.batch.Batch(), func(valid []bool) {
		g.left.settle(g.app, valid)
		g.finish()
	})
}

func (g *group) finish() {
	c := g.of
	c.running--
	for i := range g.jobs {
		b := g.jobs[i].into
		*b = g.jobs[i].body
		if !b.vouched && len(b.entries) >= c.pieceEntries {
			c.addPieces(b)
		}
		c.finish(b)
	}
	if len(g.jobs)+cap(g.left.entries) <= 2*cheapGroup { // and it keeps no section alive
		clear(g.jobs)
		clear(g.whole)
		g.left.batch.Reset()
		g.jobs, g.whole, c.spare = g.jobs[:0], g.whole[:0], g
	}
}
