package host

import (
	"time"

	"harborline.example/harborline/internal/core/node"
)

// clocks saves the system call for the uptime. While the wall clock keeps pace with Go's monotonic clock, it has not
// been set and the machine has not slept, so the uptime keeps pace too.
type clocks struct {
	boot   string
	readAt time.Time
	uptime time.Duration // then
}

// Clocks implements node.Env.
func (h *Host) Clocks() node.Clocks {
	c, now := &h.clocks, time.Now()
	if c.boot == "" {
		c.boot = bootID()
	}
	for c.readAt.IsZero() || (now.Round(0).Sub(c.readAt.Round(0))-now.Sub(c.readAt)).Abs() > time.Millisecond {
		before := now
		c.uptime, now = uptime(), time.Now()
		if now.Sub(before) < time.Millisecond { // or else the thread was held up between the readings
			c.readAt = now
		} else {
			c.readAt = time.Time{}
		}
	}
	return node.Clocks{Wall: now.Round(0), Uptime: c.uptime + now.Sub(c.readAt), Boot: c.boot}
}
