package cputime

import (
	"sync"
	"time"
)

const (
	// A machine is crowded from crowdedPercent on. Work comes in a burst for each slot, and two processors often share a core, so
	// work already waits at that load.
	crowdedPercent = 60
	// Running ahead adds up to a quarter to a machine's load. So a machine has time to spare for it until that load reaches
	// lacksSparePercent, and again from hasSparePercent down.
	lacksSparePercent, hasSparePercent = 54, 44
	judgeEvery                         = 500 * time.Millisecond
)

// usage is how the processors that the process may use have been used so far, by anyone. Time that a hypervisor took counts
// as idle, since doing less would not bring it back.
type usage struct {
	busy, idle uint64 // in ticks
	stolen     uint64 // of the idle ones
	throttled  uint64 // times that the control group has used up its quota
}

func (u usage) crowdedSince(before usage) bool {
	busy, idle := u.busy-before.busy, u.idle-min(before.idle, u.idle)
	return u.throttled > before.throttled || 100*busy >= crowdedPercent*(busy+idle)
}

// spareSince counts stolen time as used, since further wakeups would wait for the hypervisor too.
func (u usage) spareSince(before usage, had bool) bool {
	busy, idle, stolen := u.busy-before.busy, u.idle-min(before.idle, u.idle), u.stolen-min(before.stolen, u.stolen)
	limit := uint64(hasSparePercent)
	if had {
		limit = lacksSparePercent
	}
	return u.throttled <= before.throttled && 100*(busy+stolen) < limit*(busy+idle)
}

var machine struct {
	sync.Mutex
	usage
	judgedAt       time.Time
	crowded, spare bool
}

// Crowded reports whether the machine has lately been short of processor time. Where the system does not tell, it always is.
func Crowded() bool {
	crowded, _ := judge()
	return crowded
}

// Spare reports whether the machine has lately had processor time to spend on a shorter wait. Where the system does not
// tell, it never has.
func Spare() bool {
	_, spare := judge()
	return spare
}

func judge() (crowded, spare bool) {
	m := &machine
	m.Lock()
	defer m.Unlock()
	if time.Since(m.judgedAt) >= judgeEvery {
		now := readUsage()
		m.usage, m.judgedAt, m.crowded, m.spare = now, time.Now(), now.crowdedSince(m.usage), now.spareSince(m.usage, m.spare)
	}
	return m.crowded, m.spare
}
