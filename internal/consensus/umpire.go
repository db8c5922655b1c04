package consensus

import (
	"slices"
	"time"

	"harborline.example/harborline/internal/wire"
)

// A slow clock beside right ones sees just what a right clock sees beside fast ones. Storage's clocks tell the two apart. They only
// ever choose between times that sequencers read, so while few enough of those are faulty, they cannot make the log's time wrong.

// storageClockLife is how long a storage node's answer counts.
const storageClockLife = 4 * askClocksEvery

// storageClocks has each storage seat's last reading.
type storageClocks [wire.MaxMembers]heardClock

// hearStorageClock takes no reading while this machine's clock has a jump in doubt, since storage may share that.
func (e *Engine) hearStorageClock(seat uint8, clock wire.Time) {
	if e.pace.clock.hearStorage(seat, clock) {
		e.storageClocks[seat] = heardClock{clock, e.cfg.Now()}
	}
}

// storageTime returns a time that a quorum of every group that answers has reached, and one that they have not passed.
func (e *Engine) storageTime(now time.Time) (least, most wire.Time, known bool) {
	var reached, unpassed []wire.Time
	for _, number := range e.cfg.Network.GroupsInUse() {
		var times []wire.Time
		group := e.cfg.Network.Group(number)
		for _, id := range group.Nodes {
			if c := e.storageClocks[id.Index]; now.Sub(c.at).Abs() < storageClockLife {
				times = append(times, c.time.Add(now.Sub(c.at)))
			}
		}
		if slices.Sort(times); len(times) >= group.Quorum {
			reached, unpassed = append(reached, times[len(times)-group.Quorum]), append(unpassed, times[group.Quorum-1])
		}
	}
	if len(reached) == 0 {
		return 0, 0, false
	}
	return slices.Min(reached), slices.Max(unpassed), true
}

// upheld returns the latest time that storage and more peers than may lie have all reached, or zero.
func (e *Engine) upheld(now time.Time) wire.Time {
	var times []wire.Time
	for _, r := range e.witnesses.readings {
		times = append(times, r.Time)
	}
	if slices.Sort(times); len(times) <= e.committee.Faults() {
		return 0
	}
	least, _, _ := e.storageTime(now)
	return min(least, times[len(times)-1-e.committee.Faults()])
}
