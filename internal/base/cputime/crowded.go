package cputime

import (
	"sync"
	"time"
)

const (
	// A machine is crowded from crowdedPercent on. Work comes in a burst for each slot, and two processors often share a core, so
	// work already waits at that load.
	crowdedPercent = 60
	// Running blocks ahead adds up to a quarter to a machine's load, and shortens the slowest waits only while it is about half idle. So a
	// machine has the slack for it until its load reaches lacksSlackPercent, and again from hasSlackPercent down.
	lacksSlackPercent, hasSlackPercent = 56, 44
	// Under these, even a burst of all executors finds processors at once.
	lacksSparePercent, hasSparePercent = 38, 30
	// A machine that runs ahead glances at its load in between, so that a rush to rushPercent ends that soon. The bursts of
	// a checkpoint or a pack stay below it.
	rushPercent             = 72
	judgeEvery, glanceEvery = 500 * time.Millisecond, 100 * time.Millisecond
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

// judge keeps a verdict up to date.
type judge struct {
	verdict
	usage               usage // at judgedAt
	judgedAt, glancedAt time.Time
}

func (j *judge) at(now time.Time, read func() usage) verdict {
	due := now.Sub(j.judgedAt) >= judgeEvery
	if due || (j.slack && now.Sub(j.glancedAt) >= glanceEvery) {
		j.glancedAt = now
		if u := read(); due || !u.underSince(j.usage, true, rushPercent, rushPercent) {
			j.usage, j.judgedAt, j.verdict = u, now, j.after(j.usage, u)
		}
	}
	return j.verdict
}

var machine struct {
	sync.Mutex
	judge
}

func lately() verdict {
	machine.Lock()
	defer machine.Unlock()
	return machine.at(time.Now(), readUsage)
}

// Crowded reports whether the machine has lately been short of processor time. Where the system does not tell, it always is.
func Crowded() bool { return lately().crowded }

// Spare reports whether the machine has lately had much processor time to spend on a shorter wait. Where the system does not
// tell, it never has.
func Spare() bool { return lately().spare }

// Slack is Spare for a little time.
func Slack() bool { return lately().slack }
