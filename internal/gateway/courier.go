package gateway

import (
	"time"

	"harborline.example/harborline/internal/dispersal"
	"harborline.example/harborline/internal/wire"
)

// courier sends a slot's pushes and reads in one event, so that each executor gets one write and wakes once.
//
// The beat starts both a batch and a round of the barrier. The courier leaves when the round is over and storage has
// begun to answer: by then executors have run the last slot, and checking the pushes takes no processor from that.
// Without batches it leaves at most once a slot.
type courier struct {
	*Gateway
	sections []dispersal.Section
	early    bool // no receipt has come since the last sections
	left     time.Time
	alarm    alarm
}

func newCourier(g *Gateway) *courier {
	c := &courier{Gateway: g}
	c.alarm = alarm{env: g.cfg.Env, event: c.leave}
	return c
}

// slotPause is what remains of the pause after something that happens once a slot. While beats come, they end it.
func (g *Gateway) slotPause(last time.Time) time.Duration {
	now, pause := g.cfg.Now(), g.batcher.lanes[small].rhythm.interval
	if g.batcher.lanes[small].busy(now) {
		pause += pause / 2
	}
	return max(pause-now.Sub(last), 0)
}

// call makes sure that the courier leaves within about a slot.
func (c *courier) call() {
	if !c.alarm.isSet() {
		c.alarm.set(c.slotPause(c.left))
	}
}

func (c *courier) push(sections []dispersal.Section) {
	c.sections, c.early = append(c.sections, sections...), true
	c.call()
}

// stored is told of each receipt.
func (c *courier) stored() {
	if c.early {
		c.hurry()
	}
}

// hurry sends what is waiting, if anything is.
func (c *courier) hurry() {
	if c.alarm.isSet() {
		c.alarm.ring()
	}
}

func (c *courier) leave() {
	c.left, c.early = c.cfg.Now(), false
	for _, section := range c.sections {
		// A chain that is not moving would only pile the hints up.
		if c.admitter.chains[section.Chain].Shed() < 1 {
			push := wire.NewPush(wire.SectionRef{Root: section.Root}, len(wire.Entries(section.Data)), section.Data)
			if push.Provisional = true; push.Large() {
				c.cfg.Send(push, c.net.Executors(section.Chain).Nodes...)
			} else {
				c.cfg.SendLazy(push, c.net.Executors(section.Chain).Nodes...)
			}
		}
	}
	clear(c.sections)
	c.sections = c.sections[:0]
}
