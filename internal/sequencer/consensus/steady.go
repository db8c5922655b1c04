package consensus

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// smallStep is the largest step of the wall clock that is followed at once.
	smallStep = ClockMargin / 2
	// A block that is dated droppedLead past a new slot has most likely been dropped, and no longer holds the floor up.
	droppedLead = time.Second
	// The ceiling goes by the blocks of the last one or two periods, of so many slots each. One block would not do, since the
	// first after an outage may be dated before it, or by a slow clock.
	periodSlots = 64
	// clockFile, in the data folder, keeps a steadyClock for as long as the machine stays up. So it is never synced.
	clockFile = "clock"
)

// steadyClock is the time by which a sequencer dates blocks and judges their dates. A slot's time never goes back, so a
// wall clock that jumps ahead and returns would leave the log in the future. This clock therefore runs with the machine's
// uptime, and follows a step of the wall clock only if
//
//   - the step brings it nearer to the last slot's time, which a quorum has accepted,
//   - the step puts it where storage's clocks were before (bearings.go), or
//   - the step has lasted for wire.StepDoubt.
//
// After the machine has booted there is only the wall clock to go by, so the log can get ahead all the same. The clock then
// reads its floor, which goes on from the log's time more slowly than the machine's clock, until that has caught up. The
// floor is only ever raised by an accepted block, or up to the ceiling, which goes on from such a block's time at full speed.
// So it takes a quorum to get the log further ahead of the true time than it has lately been.
type steadyClock struct {
	cfg     node.Config
	metrics *metrics

	booted time.Time     // when the uptime was zero, by this clock; zero before the first tick
	uptime time.Duration // at the last tick

	saved, savedCeiling time.Time // booted and ceiling, as in the file

	step      time.Duration // of the wall clock, while it is not followed
	steppedAt time.Duration // the uptime then
	bearings  bearings      // since the last jump that was followed

	newest  wire.Time // of the accepted blocks
	floor   time.Time
	floorAt time.Time // when the floor was that, by Env.Now
	told    wire.Time // what peers' clocks have last read
	toldAt  time.Time // by Env.Now

	ceiling       time.Time // at an uptime of zero
	period        wire.Slot // of the last slot
	periodCeiling time.Time // what this period alone gives
	// lostLead says that the log has lost some of a lead since the machine booted. Peers' ceilings may still have it.
	lostLead bool

	at, reading time.Time // the last tick, by Env.Now and by this clock
	own         time.Time // the reading without the floor
	last        wire.Time // of the last slot then
}

// time converts a moment of Env.Now.
func (c *steadyClock) time(moment time.Time) wire.Time {
	return wire.TimeOf(c.reading.Add(moment.Sub(c.at)))
}

// moment converts to a moment of Env.Now.
func (c *steadyClock) moment(t wire.Time) time.Time { return c.at.Add(t.Std().Sub(c.reading)) }

// tick reads the machine's clocks. It takes the last slot and its time, and reports whether it has followed a jump.
func (c *steadyClock) tick(now time.Time, slot wire.Slot, last wire.Time) (jumped bool) {
	m := c.cfg.Clocks()
	if c.booted.IsZero() {
		c.period = slot / periodSlots
		c.restore(m, last)
	}
	steady := c.booted.Add(m.Uptime)
	step := m.Wall.Sub(steady)
	if (step - c.step).Abs() > smallStep {
		c.step, c.steppedAt = step, m.Uptime
		if step.Abs() > smallStep {
			c.cfg.Log.Warn("this machine's clock has jumped; slots keep the earlier time unless the jump lasts", "by", step)
		}
	}
	nearer := m.Wall.Sub(last.Std()).Abs() < steady.Sub(last.Std()).Abs()
	if step.Abs() <= smallStep || nearer || m.Uptime-c.steppedAt >= wire.StepDoubt(step) || c.corrects(step) {
		if jumped = step.Abs() > smallStep; jumped {
			c.cfg.Log.Warn("following the jump of this machine's clock", "by", step)
			c.bearings = bearings{}
		}
		c.booted, c.step = c.booted.Add(step), 0
	}
	c.own = c.booted.Add(m.Uptime)
	c.at, c.reading, c.uptime = now, c.own, m.Uptime
	c.metrics.clockJump.Set(c.step.Seconds())
	if last != c.last {
		c.last = last
		if c.newest > last.Add(droppedLead) { // if that block still stands, its child's view raises the floor again
			c.newest, c.floor = 0, time.Time{}
			c.lowerCeiling(latest(c.own, last.Std()))
		}
		c.metrics.clockLead.Set(c.reading.Sub(last.Std()).Seconds())
	}
	// Peers' clocks go on between their answers. A floor that did not would hold up each vote by a different time.
	if since := now.Sub(c.toldAt); since >= 0 && since < 2*askClocksEvery {
		c.raiseFloor(c.told.Add(since), now)
	}
	c.accepted(last)
	c.enterPeriod(slot / periodSlots)
	if c.booted.Sub(c.saved).Abs() > smallStep || c.ceiling.Sub(c.savedCeiling).Abs() > smallStep {
		c.saved, c.savedCeiling = c.booted, c.ceiling
		if err := c.save(m.Boot); err != nil {
			c.cfg.Log.Warn("cannot keep the clock, so the next start will trust the machine's", "error", err)
		}
	}
	return jumped
}

// accepted takes the time of a block that a correct sequencer has voted for, and so was within ClockMargin of. Each newer
// one also keeps the floor from being ahead of it, so floors that drifted apart in an outage agree again.
func (c *steadyClock) accepted(t wire.Time) {
	var floor time.Time
	if !c.floor.IsZero() {
		floor = c.floor.Add(wire.Slewed(c.at.Sub(c.floorAt)))
	}
	if t > c.newest {
		floor = earliest(latest(floor, t.Std().Add(-ClockMargin)), t.Std())
		c.newest, c.floor, c.floorAt = t, floor, c.at
		// Without the margin, each block could be later than the ceiling, and would raise it for the next.
		c.raiseCeiling(t.Add(-ClockMargin), c.uptime)
	}
	c.reading = latest(c.reading, floor)
}

// onFloor reports whether the log's time is ahead of the machine's.
func (c *steadyClock) onFloor() bool { return c.reading.After(c.own) }

// raiseFloor takes a time that peers' clocks have read, as far as the ceiling allows.
func (c *steadyClock) raiseFloor(t wire.Time, now time.Time) {
	to := min(t, c.ceilingAt(c.uptime+now.Sub(c.at))).Std()
	c.floor, c.floorAt = latest(c.floor.Add(wire.Slewed(now.Sub(c.floorAt))), to), now
}

// ceilingAt returns the ceiling at an uptime, or zero if no block has given one.
func (c *steadyClock) ceilingAt(uptime time.Duration) wire.Time {
	return wire.Time(max(c.ceiling.Add(uptime).UnixMicro(), 0))
}

// raiseCeiling takes a time that the ceiling may have had at an uptime.
func (c *steadyClock) raiseCeiling(t wire.Time, uptime time.Duration) {
	c.periodCeiling = latest(c.periodCeiling, t.Std().Add(-uptime))
	c.ceiling = latest(c.ceiling, c.periodCeiling)
}

// lowerCeiling holds the ceiling to a reading of the last tick.
func (c *steadyClock) lowerCeiling(to time.Time) {
	c.ceiling = earliest(c.ceiling, to.Add(-c.uptime))
	c.periodCeiling = earliest(c.periodCeiling, c.ceiling)
}

// loseLead gives up what the ceiling is ahead of this clock's reading.
func (c *steadyClock) loseLead() {
	before := c.ceiling
	c.lowerCeiling(c.reading)
	c.lostLead = c.lostLead || c.ceiling.Before(before)
}

// enterPeriod forgets a lead that the log has gone on without. On the floor that would feed on itself: leaders date their
// blocks back for a vote that comes late.
func (c *steadyClock) enterPeriod(period wire.Slot) {
	if period == c.period {
		return
	}
	newest := c.newest.Std().Add(-ClockMargin - c.uptime)
	if period > c.period+1 {
		c.periodCeiling = newest
	}
	if !c.onFloor() {
		c.ceiling = earliest(c.ceiling, c.periodCeiling)
	}
	c.period, c.periodCeiling = period, newest
}

// restore goes on with the clock of an earlier run, if the machine has been up since.
func (c *steadyClock) restore(m node.Clocks, last wire.Time) {
	c.booted, c.last = m.Wall.Add(-m.Uptime), last
	file, err := c.cfg.FS.Open(c.cfg.FS.PathJoin(c.cfg.Dir, clockFile))
	if err != nil {
		return
	}
	defer file.Close()
	var boot string
	var lostLead bool
	var booted, ceiling wire.Time
	// A file that is cut short does not match the boot, or has a ceiling that is long past.
	if n, _ := fmt.Fscan(io.LimitReader(file, 256), &booted, &boot, &ceiling, &lostLead); n < 2 || boot != m.Boot {
		return
	}
	c.lostLead = lostLead
	c.raiseCeiling(ceiling, 0)
	c.savedCeiling = c.ceiling
	// A step while the node was down may have come right after the last slot.
	c.step, c.steppedAt = c.booted.Sub(booted.Std()), min(last.Std().Sub(booted.Std()), m.Uptime)
	c.booted, c.saved = booted.Std(), booted.Std()
	if c.step.Abs() > smallStep {
		c.cfg.Log.Warn("this machine's clock has jumped since the last run", "by", c.step)
	}
}

func (c *steadyClock) save(boot string) error {
	file, err := c.cfg.FS.Create(c.cfg.FS.PathJoin(c.cfg.Dir, clockFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, int64(wire.TimeOf(c.booted)), boot, int64(c.ceilingAt(0)), c.lostLead)
	return errors.Join(err, file.Close())
}
