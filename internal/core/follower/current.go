package follower

import (
	"time"

	"harborline.example/harborline/internal/protocol/wire"
)

// Lately is how long a running log may leave a well connected node without a new slot. It covers a probe, some dead
// sequencers to pass over, and some slots that failed.
func Lately(p wire.Params) time.Duration {
	return probeEvery + 2*time.Second + 4*max(wire.IdleInterval, p.SlotInterval())
}

// currency tells a follower that keeps up with the log from one that is cut off, catching up or falling behind.
type currency struct {
	arrived time.Time     // of the head, or zero
	age     time.Duration // of the head at that moment, with any difference between the clocks
	// The age has stayed near steadyAge since steadySince.
	steadySince time.Time
	steadyAge   time.Duration
}

func (c *currency) note(now time.Time, age, lately time.Duration) {
	if age < 0 { // a log that is dated in the future runs slow, until the clocks have caught up with it
		c.steadyAge = max(c.steadyAge, age)
	}
	if c.arrived.IsZero() || (age-c.steadyAge).Abs() > lately/4 {
		c.steadySince, c.steadyAge = now, age
	}
	c.arrived, c.age = now, age
}

// Current reports whether Head is about the log's newest slot: it came lately, and was new then. A slot that is old by
// the node's clock counts as new once slots have kept that age for a while, since then the clocks merely differ.
//
// It is false on every node while the log stands. So it may decide what a node says of itself and of the present, but
// never whether it serves, signs or votes.
func (f *Follower) Current() bool {
	c, lately := &f.currency, Lately(f.cfg.Network.Params)
	silence := f.cfg.Now().Sub(c.arrived).Abs()
	if c.arrived.IsZero() || silence >= lately+f.probePause()-probeEvery {
		return false
	}
	return c.age.Abs() < lately || c.arrived.Sub(c.steadySince) >= lately
}
