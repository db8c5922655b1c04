// Package speculate runs a slot's costly calls ahead of their turn, on other cores.
//
// A guess is such a run, with a record of all that it asked of its host and was told. At the call's turn, the record is replayed on
// the real host. If every answer is the same, so is the result, since a machine is deterministic. Otherwise the call runs as it would
// have without a guess. So no result depends on a guess, on the number of workers or on the clock, and a core may use this package.
//
// A guess at an ordinary call sees the state as it was between two calls, and never a mixture. The chain waits for one only about as
// long as a call takes, so a guess that never returns costs a core, and stops nothing. Gas ends a metered call on any state, so its
// guess also sees what earlier guesses have written.
package speculate

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/parallel"
)

const (
	// Guessing costs a few microseconds a call, and waking the workers about 100 a slot. It begins when a call takes leastCallCost and
	// a slot's calls leastSlotCost.
	leastCallCost, leastSlotCost = 15 * time.Microsecond, 500 * time.Microsecond
	// A metered call uses four times as many keys, and each adds to what its guess costs.
	leastMeteredCost = 40 * time.Microsecond
	// One call in timeEvery is timed, and counts for one part in costSamples. A time over mostCallCost counts as that, since it may be
	// that of a pause.
	timeEvery, costSamples, mostCallCost = 8, 32, 200 * time.Microsecond

	// Guessing is judged each time that its slots have taken trialTime. If it has saved less than a quarter of that, it rests. A
	// stall can spoil one trial, so the first failure costs no rest. Each further one in a row doubles it, up to longestRest.
	trialTime, longestRest = 30 * time.Millisecond, 2 * time.Second

	// mostWorkers keep a chain's own core busy with replays of calls of 100 µs. diskWorkers keep a disk busy.
	mostWorkers, diskWorkers = 12, 24
	// A slot gets a worker for each workerShare of its calls' time. The chain's own core and the events need otherProcs besides.
	workerShare, otherProcs = 2 * time.Millisecond, 3
	// While a guess goes on for overdueAfter its slot, no other is made.
	overdueAfter = 100 * time.Millisecond
)

// Call is one of a slot's. The zero value is one that is not to be guessed at.
type Call struct {
	// Metered is a decoded app.GasCall. Any other call has Prepare.
	Metered app.Runnable
	// Prepare is called on any goroutine before the slot ends. It returns a function that decodes the call, or gives nil, and that may be
	// called at any later time. So that must use copies of the slot's bytes.
	Prepare func() (decode func() app.Runnable)
	In      app.Invocation
}

// State is what a slot begins with.
type State struct {
	// Read may be called on any goroutines, also after the slot. Its bytes must never change.
	Read   func(key string) ([]byte, error)
	OnDisk bool
}

// Stats count from a Speculator's start.
type Stats struct {
	Calls    uint64 // of the slots with guesses
	Replayed uint64 // those of them whose guess was right
	Overdue  bool   // a guess has not returned, so no others are made
}

// Speculator decides when one chain's calls are worth guessing at. It is for one goroutine at a time. A nil one never guesses.
type Speculator struct {
	workers  int        // if set, it always guesses, with so many
	schedule *rand.Rand // if set, it always guesses, between the calls

	cost time.Duration // of a call, lately
	// alone is the same in slots without guesses. Beside guesses, which share caches and locks, a call can take thrice as long.
	alone     time.Duration
	metered   bool // the last call that was timed
	guessing  bool
	untimed   int
	accesses  atomic.Int32 // of a recent guess
	trial     struct{ took, saved time.Duration }
	rest      time.Duration // after the next trial, if that fails
	restUntil time.Time
	lingering []*Slot // that have ended while guesses were running
	stats     Stats
}

// New returns one that guesses while that makes its chain faster.
func New() *Speculator { return new(Speculator) }

// Always returns one for tests, which guesses with so many workers whatever that gains.
func Always(workers int) *Speculator { return &Speculator{workers: workers} }

// Seeded returns one for simulations. It has no goroutines, and draws how far the guesses get ahead of the calls.
func Seeded(seed uint64) *Speculator { return &Speculator{schedule: rand.New(rand.NewPCG(seed, 0))} }

// Stats returns the counts.
func (s *Speculator) Stats() Stats {
	if s == nil {
		return Stats{}
	}
	return s.stats
}

// Expects is how long so many calls would take one after another, or zero if that is not known. A seeded one never knows.
func (s *Speculator) Expects(calls int) time.Duration {
	if s == nil || s.schedule != nil {
		return 0
	}
	return time.Duration(calls) * s.cost
}

// Wants reports whether a slot with so many calls should Begin.
func (s *Speculator) Wants(calls int) bool {
	switch {
	case s == nil || calls == 0:
		return false
	case s.schedule != nil:
		return true
	case s.reviewLingering():
		return false
	}
	return s.workers > 0 ||
		(s.cost >= leastCallCost && (!s.metered || s.cost >= leastMeteredCost) && s.Expects(calls-1) >= leastSlotCost && time.Now().After(s.restUntil))
}

func (s *Speculator) reviewLingering() (overdue bool) {
	for len(s.lingering) > 0 && s.lingering[0].idle() {
		s.lingering[0], s.lingering = nil, s.lingering[1:]
	}
	s.stats.Overdue = len(s.lingering) > 0 && time.Since(s.lingering[0].ended) > overdueAfter
	return s.stats.Overdue
}

// Run runs a call at its turn, and learns what calls cost.
func (s *Speculator) Run(call app.Runnable, host app.Host, in app.Invocation) app.Result {
	if s == nil {
		return call.Run(host, in)
	}
	if s.untimed++; s.untimed < timeEvery {
		return call.Run(host, in)
	}
	began := time.Now()
	result := call.Run(host, in)
	s.untimed, s.metered = 0, call.GasLimit() > 0
	cost := time.Since(began)
	if s.learn(cost); !s.guessing {
		s.alone += (min(cost, trialTime/8) - s.alone) / costSamples
	}
	return result
}

func (s *Speculator) learn(cost time.Duration) {
	s.cost += (min(cost, mostCallCost) - s.cost) / costSamples
}

func (s *Speculator) workersFor(state State, calls int) int {
	if s.workers > 0 || s.schedule != nil {
		return s.workers
	}
	wanted := min(1+int(s.Expects(calls)/workerShare), mostWorkers)
	if parallel.Demand(parallel.Guesses, wanted+otherProcs); state.OnDisk {
		return diskWorkers
	}
	procs := runtime.GOMAXPROCS(0)
	return max(min(wanted, procs-1-procs/8), 1)
}

// savedBy is what guesses have gained in a slot: what its replays have spared it, but no more than it would have taken without them.
func (s *Speculator) savedBy(calls int, took, spared time.Duration) time.Duration {
	return min(spared, time.Duration(calls)*s.alone-took)
}

// judge follows a slot with guesses.
func (s *Speculator) judge(now time.Time, took, saved time.Duration) {
	t := &s.trial
	if t.took, t.saved = t.took+took, t.saved+saved; t.took < trialTime {
		return
	}
	if t.saved < t.took/4 {
		s.restUntil, s.rest = now.Add(s.rest), min(max(2*s.rest, trialTime), longestRest)
	} else {
		s.rest = 0
	}
	t.took, t.saved = 0, 0
}
