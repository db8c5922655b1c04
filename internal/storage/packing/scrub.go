package packing

import (
	"maps"
	"time"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/core/disklog"
	"harborline.example/harborline/internal/protocol/wire"
)

// Only a read shows rot, so the scrub reads stripes whole: each in its turn of a round, at an audit, and before a broken pack counts again.

const (
	scrubsAtOnce = 4
	// stepRanges make one step of the round.
	stepRanges = 16
	// An audit asks for a range many times. After auditTicks without a question, the next is of another audit.
	auditTicks = 4 * ticksPerSecond
	// maxAuditedSpans bounds the memory of what audits have asked for.
	maxAuditedSpans = 1024
)

type scrub struct {
	round *disklog.Round // nil until there is a stripe
	step  disklog.Segment
	// These have the slots whose stripes are yet to be read, for the round's step and for audits.
	due, audited spans.Set[wire.Slot]
	askedAt      map[wire.Slot]int // by the last slot of a range: the tick of an audit's last question

	taken   spans.Set[wire.Slot] // that are being read
	reading int
	looking bool // for the next pack
}

// Unread is how long the stripe that was read longest ago has gone unread.
func (c *Core) Unread() time.Duration {
	if c.scrub.round == nil {
		return 0
	}
	return c.scrub.round.Unread(c.cfg.Now())
}

// Audit has the node's stripe of a slot read whole, whether or not it still has shards. The auditor does not wait for that.
func (c *Core) Audit(slot wire.Slot) {
	if slot == 0 || slot > c.catalog.packed() {
		return
	}
	s, end := &c.scrub, c.rangeEnd(slot)
	if _, asked := s.askedAt[end]; !asked {
		if s.audited = s.audited.With(spans.Of(end-c.rangeSlots, end)); len(s.audited) > maxAuditedSpans {
			s.audited = s.audited.With(spans.Of(s.audited[maxAuditedSpans-1].After, s.audited[maxAuditedSpans].Until))
		}
		c.turns.due = true
	}
	s.askedAt[end] = c.ticks
}

// reviewScrub runs at each tick.
func (c *Core) reviewScrub() {
	maps.DeleteFunc(c.scrub.askedAt, func(_ wire.Slot, tick int) bool { return c.ticks-tick > auditTicks })
	if c.scrub.round == nil && c.catalog.packed() > 0 && !c.Learning() {
		c.scrub.round = disklog.LoadRound(c.cfg, c.cfg.Dir, c.lastStep())
	}
}

func (c *Core) stepSlots() wire.Slot { return stepRanges * c.rangeSlots }

func (c *Core) lastStep() disklog.Segment {
	return disklog.Segment((c.catalog.packed() + c.stepSlots() - 1) / c.stepSlots())
}

func (c *Core) slotsOfStep(step disklog.Segment) spans.Span[wire.Slot] {
	return spans.Of(wire.Slot(step-1)*c.stepSlots(), wire.Slot(step)*c.stepSlots())
}

// turnRound ends a step whose stripes have all been read, and begins the next if that is due.
func (c *Core) turnRound() {
	s, now := &c.scrub, c.cfg.Now()
	if s.round == nil || len(s.due) > 0 || c.lastStep() == 0 || c.Learning() {
		return
	}
	if s.step != 0 && !s.taken.Overlaps(c.slotsOfStep(s.step)) {
		s.round.Advance(now, s.step, c.lastStep())
		s.step = 0
	}
	if s.step == 0 && s.round.Due(now, c.lastStep()) {
		s.step = s.round.Next(c.lastStep())
		s.due = s.due.With(c.slotsOfStep(s.step))
	}
}

// startScrubbing passes over the lacking stripes, which are read whole when they are mended.
func (c *Core) startScrubbing() {
	s, h := &c.scrub, &c.held
	if c.turnRound(); s.looking || s.reading >= scrubsAtOnce || len(s.due)+len(s.audited)+len(c.unproven()) == 0 {
		return
	}
	kept := c.kept().Without(h.lacking()...)
	s.due, s.audited = spans.InAtLeast(2, s.due, kept), spans.InAtLeast(2, s.audited, kept)
	for _, wanted := range []spans.Set[wire.Slot]{s.due, s.audited, spans.InAtLeast(2, c.unproven(), kept)} {
		if wanted = wanted.Without(s.taken...); len(wanted) == 0 {
			continue
		}
		s.looking = true
		c.find(wanted[0].After+1, func(p *wire.Pack) {
			if s.looking = false; p != nil { // or else the next tick tries again
				c.readWhole(p)
				c.startScrubbing()
			}
		})
		return
	}
}

func (c *Core) readWhole(p *wire.Pack) {
	s, h := &c.scrub, &c.held
	s.due, s.audited = s.due.Without(p.Slots()), s.audited.Without(p.Slots())
	s.taken, s.reading = s.taken.With(p.Slots()), s.reading+1
	c.judge(wholeOf(p, c.brake(c.pace().ofStripe(p.Coding.Needed, readBackShare))), func(sound bool) {
		if s.taken, s.reading = s.taken.Without(p.Slots()), s.reading-1; sound {
			c.metrics.scrubbed.Inc()
			h.readWhole = h.readWhole.With(p.Slots())
		}
	})
}
