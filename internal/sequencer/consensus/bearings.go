package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// bearingSlack allows for the way of a storage node's answer, and for drift since.
const bearingSlack = 2 * time.Second

// bearings tell a slow clock that is put right from a right one that jumps ahead. By storage seat, they have when this machine
// booted according to that node's clock. Only what was heard before a step counts, since storage may share the jump.
type bearings [wire.MaxMembers]time.Time

// hearStorage keeps each node's earliest bearing, so one whose own clock has jumped ahead since the start confirms nothing.
func (c *steadyClock) hearStorage(seat uint8, clock wire.Time) {
	m := c.cfg.Clocks()
	if c.booted.IsZero() || m.Wall.Sub(c.booted.Add(m.Uptime)).Abs() > smallStep {
		return
	}
	if booted := clock.Std().Add(-m.Uptime); c.bearings[seat].IsZero() || booted.Before(c.bearings[seat]) {
		c.bearings[seat] = booted
	}
}

// corrects reports whether a step ahead leads to the time that a quorum of a storage group has had all along.
func (c *steadyClock) corrects(step time.Duration) bool {
	n, booted, slack := c.cfg.Network, c.booted.Add(step), min(bearingSlack, step/4)
	return step > 0 && slices.ContainsFunc(n.GroupsInUse(), func(number uint8) bool {
		group := n.Group(number)
		return countSeats(group, func(seat uint8) bool { return c.bearings[seat].Sub(booted).Abs() <= slack }) >= group.Quorum
	})
}
