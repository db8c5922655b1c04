package admission

import (
	"math"
	"time"
)

// A router does not queue what its line has no room for, but drops it, and votes and reports along with the data. The
// log then stops before any work is seen to be late. So the gateway's window also has a ceiling that follows the loss,
// as TCP's does.
const (
	// While the lines are full the ceiling falls to lineCut of what is held, once in lineCutEvery. The loss takes about
	// that long to show a change.
	lineCut, lineCutEvery = 0.7, 500 * time.Millisecond
	leastCeiling          = 32
	// It doubles in doublesIn while they are not full.
	doublesIn = 500 * time.Millisecond
	// For lineCareFor after that it doubles only in lineDoublesIn, and so regains about one cut.
	lineCareFor, lineDoublesIn = 3 * time.Second, 6 * time.Second
)

// ceiling is the most cost that the lines can carry at once.
type ceiling struct {
	cost float64 // zero for no limit
	cut  time.Time
}

func (c *ceiling) bound(limit int) int {
	if c.cost == 0 {
		return limit
	}
	return min(limit, int(c.cost))
}

// lower is called for each slot in which the lines are full.
func (c *ceiling) lower(held int, now time.Time) {
	if now.Sub(c.cut).Abs() >= lineCutEvery {
		c.cost, c.cut = max(lineCut*float64(c.bound(held)), leastCeiling), now
	}
}

// raise is called for each other slot.
func (c *ceiling) raise(elapsed time.Duration, open int, now time.Time) {
	pace := doublesIn
	if now.Sub(c.cut).Abs() < lineCareFor {
		pace = lineDoublesIn
	}
	if c.cost *= math.Exp2(float64(elapsed) / float64(pace)); c.cost >= float64(open) {
		c.cost = 0
	}
}
