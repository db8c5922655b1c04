package courier

import "time"

// progress tells a standby a slow courier from a missing one. If it joined a slow one, their copies would double the load that is the cause.
type progress struct {
	// placed is when the standby heard of the oldest errand that another courier has lately carried, and carried is when that was.
	placed, carried time.Time
}

// note takes an errand that another courier has just carried.
func (p *progress) note(placed, now time.Time, wait time.Duration) {
	if placed.Before(p.placed) || now.Sub(p.carried) > wait/2 {
		*p = progress{placed, now}
	}
}

// mayReach reports whether another courier is still carrying errands that are no newer than one.
func (p *progress) mayReach(placed, now time.Time, wait time.Duration) bool {
	return now.Sub(p.carried) < wait && !p.placed.After(placed.Add(wait))
}
