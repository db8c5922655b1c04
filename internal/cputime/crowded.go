package cputime

import (
	"sync"
	"time"
)

const (
	// A machine is crowded from crowdedPercent on. Work comes in a burst for each slot, and two processors often share a core, so
	// work already waits at that load.
	crowdedPercent = 60
	judgeEvery     = 500 * time.Millisecond
)

// usage is how the processors that the process may use have been used so far, by anyone. Time that a hypervisor took counts
// as idle, since doing less would not bring it back.
type usage struct {
	busy, idle uint64 // in ticks
	throttled  uint64 // times that the control group has used up its quota
}

func (u usage) crowdedSince(before usage) bool {
	busy, idle := u.busy-before.busy, u.idle-min(before.idle, u.idle)
	return u.throttled > before.throttled || 100*busy >= crowdedPercent*(busy+idle)
}

var machine struct {
	sync.Mutex
	usage
	judgedAt time.Time
	crowded  bool
}

// Crowded reports whether the machine has lately been short of processor time. Where the system does not tell, it always is.
func Crowded() bool {
	machine.Lock()
	defer machine.Unlock()
	if time.Since(machine.judgedAt) >= judgeEvery {
		now := readUsage()
		machine.usage, machine.judgedAt, machine.crowded = now, time.Now(), now.crowdedSince(machine.usage)
	}
	return machine.crowded
}
