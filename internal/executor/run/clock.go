package run

import (
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// staleAfter is the age past which a slot is history: nobody is still waiting to hear of it unasked.
	staleAfter = 5 * time.Second
	// lateAfter is an age by which even an idle network has made a newer slot.
	lateAfter = 2 * wire.IdleInterval
	// A slot that seems older than doubtAfter when it comes leads to a probe, at most every probeEvery.
	doubtAfter, probeEvery = time.Second, time.Second
)

// Clock gives a slot's age by the log's time, whatever the local clock is set to.
//
// The offset between the two is the least that any proven slot has seemed to be old when it came. A slot that seems
// old may be history, or the local clock may have jumped ahead. A probe tells which: it asks the sequencers for
// their newest slots, and starts the offset afresh once a correct one must be among those that answered.
type Clock struct {
	cfg    node.Config
	offset time.Duration
	known  bool      // a probe has been answered
	newest wire.Time // of the delivered slots
	// started is when the executor did, until it has run a slot that came about later.
	started time.Time

	probedAt time.Time
	answered wire.MemberSet
	least    time.Duration // among the probe's answers
}

// NewClock returns the clock of an executor that starts now.
func NewClock(cfg node.Config) *Clock { return &Clock{cfg: cfg, started: cfg.Now()} }

// Known reports whether a probe has been answered.
func (c *Clock) Known() bool { return c.known }

// Local is when a slot came about, by the local clock.
func (c *Clock) Local(t wire.Time) time.Time { return t.Std().Add(c.offset) }

// Stale reports whether a slot with this time is history.
func (c *Clock) Stale(t wire.Time) bool { return c.cfg.Now().Sub(c.Local(t)) > staleAfter }

// Late reports whether a slot with this time is too old to be the newest, unless the log has paused.
func (c *Clock) Late(t wire.Time) bool { return c.cfg.Now().Sub(c.Local(t)) > lateAfter }

// beforeStart is asked about ascending times. Once one is not, no later correction of the offset changes that.
func (c *Clock) beforeStart(t wire.Time) bool {
	if c.started.IsZero() {
		return false
	}
	// The local clock may have been set since the start. Counting back from the present gives the start as that clock
	// would show it now, if times have a monotonic reading. If they have none, the start is at least not in the future.
	now := c.cfg.Now()
	if now.Before(c.started) {
		c.started = now
	}
	if !c.Local(t).Before(now.Add(-now.Sub(c.started))) {
		c.started = time.Time{}
	}
	return !c.started.IsZero()
}

// Delivered takes the time of a slot that has just come.
func (c *Clock) Delivered(t wire.Time) {
	if c.newest = t; c.cfg.Observes() { // nobody answers its probes, so an offset from a slow clock would outlast that
		c.offset = 0
	}
	if c.note(t) > doubtAfter {
		c.Probe()
	}
}

// note takes the time of a proven slot, and returns its age.
func (c *Clock) note(t wire.Time) time.Duration {
	seeming := c.cfg.Now().Sub(t.Std())
	c.offset, c.least = min(c.offset, seeming), min(c.least, seeming)
	return seeming - c.offset
}

// Probe asks the sequencers for their newest slots.
func (c *Clock) Probe() {
	now := c.cfg.Now()
	if now.Sub(c.probedAt).Abs() < probeEvery {
		return
	}
	c.probedAt, c.least = now, now.Sub(c.newest.Std())
	c.answered = wire.MemberSet{}
	c.cfg.Send(&wire.AskSlice{Topic: c.cfg.Self.Chain, Changes: wire.NoAmendments}, c.cfg.Network.Sequencers().Nodes...)
}

// Receive takes an answer to a probe. It reports whether that is proven, and the newest slot so far.
func (c *Clock) Receive(from wire.NodeID, p *wire.ProvenSlice) (newest bool) {
	if from.Role != wire.RoleSequencer || c.answered.Has(from.Index) {
		return false
	}
	// A slot that is hardly newer than the newest so far is not worth checking, since it is not used.
	if newest = c.cfg.Now().Sub(p.Header.Time.Std()) < c.least-doubtAfter/16; newest {
		if p.Verify(c.cfg.Network) != nil {
			return false
		}
		c.note(p.Header.Time)
	}
	c.answered.Add(from.Index)
	if c.answered.Count() > c.cfg.Network.Sequencers().Absent {
		c.offset, c.known = c.least, true
	}
	return newest
}
