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
	// Running only deciding legs ahead adds a tenth. It has the slack for that up to lacksSlackPercent, and again from hasSlackPercent down.
	lacksSlackPercent, hasSlackPercent = 72, 62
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

// underSince reports whether the load has come under one share, or, if it was, has stayed under another. It counts stolen
// time as used, since further wakeups would wait for the hypervisor too.
func (u usage) underSince(before usage, was bool, comes, stays uint64) bool {
	busy, idle, stolen := u.busy-before.busy, u.idle-min(before.idle, u.idle), u.stolen-min(before.stolen, u.stolen)
	limit := comes
	if was {
		limit = stays
	}
	return u.throttled <= before.throttled && 100*(busy+stolen) < limit*(busy+idle)
}

// verdict is what the last stretch of time has shown.
type verdict struct{ crowded, spare, slack bool }

func (v verdict) after(before, now usage) verdict {
	return verdict{
		crowded: now.crowdedSince(before),
		spare:   now.underSince(before, v.spare, hasSparePercent, lacksSparePercent),
		slack:   now.underSince(before, v.slack, hasSlackPercent, lacksSlackPercent),
	}
}

var machine struct {
	sync.Mutex
	usage
	verdict
	judgedAt time.Time
}

// Crowded reports whether the machine has lately been short of processor time. Where the system does not tell, it always is.
func Crowded() bool { return judge().crowded }

// Spare reports whether the machine has lately had processor time to spend on a shorter wait. Where the system does not
// tell, it never has.
func Spare() bool { return judge().spare }

// Slack is Spare for a little time.
func Slack() bool { return judge().slack }

func judge() verdict {
	m := &machine
	m.Lock()
	defer m.Unlock()
	if time.Since(m.judgedAt) >= judgeEvery {
		now := readUsage()
		m.usage, m.judgedAt, m.verdict = now, time.Now(), m.after(m.usage, now)
	}
	return m.verdict
}
