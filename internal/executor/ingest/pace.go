package ingest

import "time"

// A replica that catches up reads from the storage nodes that all new work waits for. So while its chain does without it, it gathers
// old slots at catchUpBytesPerSecond, or catchUpTimes as fast as they came if that is more.
const catchUpBytesPerSecond, catchUpTimes = 32 << 20, 4

// catchUp keeps that pace.
type catchUp struct {
	last   time.Time // when the last slot that was gathered had happened
	nextAt time.Time
}

// gatherAhead lets slots share their requests.
const gatherAhead = 10 * time.Millisecond

// due returns when a slot may be gathered. Gateways push nothing to a chain that stands still.
func (c *catchUp) due(s *slot, lastPush, now time.Time) time.Time {
	if wait := c.nextAt.Sub(now); wait <= gatherAhead || wait > recent || now.Sub(s.happened) < recent || now.Sub(lastPush) >= orderWithin {
		return now
	}
	return c.nextAt
}

func (c *catchUp) gathered(s *slot, now time.Time) {
	if wait := c.nextAt.Sub(now); wait < 0 || wait > gatherAhead {
		c.nextAt = now
	}
	takes := min(time.Duration(s.bytes)*time.Second/catchUpBytesPerSecond, s.happened.Sub(c.last)/catchUpTimes)
	c.last, c.nextAt = s.happened, c.nextAt.Add(takes)
}
