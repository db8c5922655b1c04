package speculate

import (
	"math"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/app"
)

const (
	// mostGuesses are begun at one call.
	mostGuesses = 6
	// Up to mostWaiting workers stay awake without work, since waking one takes about as long as a call.
	mostWaiting = 3
	// A run of briefGas takes about a millisecond.
	briefGas = 1_000_000
	// These bound the records of guesses. Past them, calls run at their turn.
	maxSlotBytes, maxGuessBytes = 64 << 20, 4 << 20
)

// Slot is the guessing at one slot's calls, which have their turns in order. Its methods are for the chain's goroutine.
//
// Workers guess at the calls in order. A guess that is out of date is repeated, as conflicts.go decides.
type Slot struct {
	// Every access of a guess reads these, so they share no cache line with what changes often.
	of       *Speculator
	state    State
	keys     keyTable
	patience time.Duration // of any wait
	over     atomic.Bool   // set under mu
	_        [64]byte

	began, ended     time.Time
	replayed, waited time.Duration // what the right guesses took, and the chain's waits for them
	misses           int
	offers           atomic.Int64 // of work to the workers that wait

	mu             spinLock
	tasks          []task
	turn           int   // the calls before this one have had theirs
	unguessed      int   // no guess at this call or a later one has begun
	again          []int // ascending: the calls whose guesses are to be repeated
	workers, limit int
	bytes          int
	waiting        int // of the workers

	changed, confirmed []*key // by the call whose turn is ending
}

type task struct {
	Call
	last        *Guess // that has ended or stopped, or nil while one is running
	guesses     int
	read, wrote []*key // that list it among their readers, and their writes

	// These are set under the slot's mu.
	fresh   atomic.Pointer[Guess] // last, if that has ended and is not known to be out of date
	running atomic.Bool
}

// Begin takes a slot's calls, and the values in which the first of them finds the state changed. End must follow.
func (s *Speculator) Begin(state State, changed []Change, calls []Call) *Slot {
	slot := &Slot{
		of: s, state: state, began: time.Now(), patience: 2 * s.cost, limit: s.workersFor(state, len(calls)),
		tasks: make([]task, len(calls)), keys: newKeyTable(len(changed) + 4*len(calls)),
	}
	for i := range calls {
		slot.tasks[i].Call = calls[i]
	}
	for _, c := range changed {
		slot.keys.get(c.Key).put(write{index: -1, value: c.Value})
	}
	s.stats.Calls, s.guessing = s.stats.Calls+uint64(len(calls)), true
	slot.mu.Lock()
	slot.hireAndUnlock()
	return slot
}

// Take returns a guess at the call whose turn it is, or nil. Only a guess that was made with the same invocation counts.
func (s *Slot) Take(in app.Invocation) *Guess {
	t, waited := &s.tasks[s.turn], false
	if r := s.of.schedule; r != nil {
		s.work(r.IntN(4))
	} else if waited = t.running.Load(); waited {
		began := time.Now()
		for t.Metered != nil && t.running.Load() && s.help() { //nolint:revive // the condition is the work
		}
		spin(time.Now().Add(t.patience(s.patience)), t.running.Load)
		s.waited += time.Since(began)
	}
	g := t.fresh.Load()
	if waited && g != nil && !g.metered {
		s.mu.Lock()
		if t.guesses == 1 { // the workers are too few, so a later call is left to this core
			s.unguessed++
		}
		s.mu.Unlock()
	}
	if in.Scratch = nil; g == nil || !reflect.DeepEqual(&in, &t.In) {
		return nil
	}
	return g
}

// Change is a key's value after a call.
type Change struct {
	Key   string
	Value []byte
}

// missed follows a replay that got another answer.
func (s *Slot) missed() {
	if s.misses++; s.misses > 1 && s.misses&(s.misses-1) == 0 {
		s.mu.Lock()
		s.reviewAll()
		s.hireAndUnlock()
	}
}

// Next ends a call's turn. It takes all that has changed since the last one's.
func (s *Slot) Next(changes []Change) {
	s.mu.Lock()
	s.turn++
	s.passed(s.turn-1, changes)
	s.hireAndUnlock()
}

// End does not wait for the guesses that are running.
func (s *Slot) End() {
	s.mu.Lock()
	s.over.Store(true)
	s.mu.Unlock()
	if s.ended = time.Now(); !s.idle() {
		s.of.lingering = append(s.of.lingering, s)
	}
	took := s.ended.Sub(s.began)
	s.of.guessing = false
	s.of.judge(s.ended, took, s.of.savedBy(len(s.tasks), took, s.replayed-s.waited))
}

func (s *Slot) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.workers == 0
}

// work makes up to so many guesses. A worker ends when there is none to make.
func (s *Slot) work(guesses int) {
	s.mu.Lock()
	for ; guesses > 0 && s.awaitWork(); guesses-- {
		s.guessAtNext()
	}
	if s.limit > 0 {
		s.workers--
	}
	s.mu.Unlock()
}

// help has the chain's own core make a guess, if the next is sure to end soon.
func (s *Slot) help() (helped bool) {
	s.mu.Lock()
	if helped = s.hasWork() && s.tasks[s.next()].isBrief(); helped {
		s.guessAtNext()
	}
	s.hireAndUnlock()
	return helped
}

// patience is longer for a metered call, which is sure to end, and on which later guesses may be waiting.
func (c *Call) patience(usual time.Duration) time.Duration {
	if c.Metered != nil {
		return 3 * mostCallCost
	}
	return usual
}

func (c *Call) isNone() bool  { return c.Metered == nil && c.Prepare == nil }
func (c *Call) isBrief() bool { return c.Metered != nil && c.Metered.GasLimit() <= briefGas }

var scratches = sync.Pool{New: func() any { return new(app.Context) }}

// The methods below need mu.

// next is the call that most needs a guess, if the slot has work.
func (s *Slot) next() int {
	if len(s.again) > 0 {
		return s.again[0]
	}
	return s.unguessed
}

// guessAtNext gives up mu meanwhile.
func (s *Slot) guessAtNext() {
	index := s.next()
	s.again, s.unguessed = from(s.again, index+1), max(s.unguessed, index+1)
	t, g := &s.tasks[index], &Guess{slot: s, index: index, sees: s.turn}
	decode, in := func() app.Runnable { return t.Metered }, Detached(t.In)
	if t.Metered == nil {
		decode = t.Prepare()
	}
	t.guesses, t.last = t.guesses+1, nil
	t.running.Store(true)
	s.hireAndUnlock()
	in.Scratch = scratches.Get().(*app.Context)
	usable := g.run(decode, in)
	scratches.Put(in.Scratch)
	s.mu.Lock()
	if s.bytes += g.bytes; usable && index >= s.turn {
		s.keep(g)
	}
	t.running.Store(false)
}

// hireAndUnlock adds a worker if there is work for one. Each hires the next, which spares the chain's own core.
func (s *Slot) hireAndUnlock() {
	hired := false
	switch {
	case !s.hasWork():
	case s.waiting > 0:
		s.offers.Add(1)
	case s.workers < s.limit:
		s.workers, hired = s.workers+1, true
	}
	if s.mu.Unlock(); hired { // waking a thread takes too long to hold the lock
		go s.work(math.MaxInt)
	}
}

func (s *Slot) awaitWork() bool {
	for until := time.Now().Add(s.patience); !s.hasWork(); {
		if s.waiting >= min(mostWaiting, s.limit/4) || s.state.OnDisk || s.over.Load() || time.Now().After(until) {
			return false
		}
		seen := s.offers.Load()
		s.waiting++
		s.mu.Unlock()
		spin(until, func() bool { return s.offers.Load() == seen && !s.over.Load() })
		s.mu.Lock()
		s.waiting--
	}
	return true
}

// hasWork also passes over the calls for which a guess would come too late.
func (s *Slot) hasWork() bool {
	first := s.turn + min(s.limit, 1)
	s.again = from(s.again, first)
	for s.unguessed < len(s.tasks) && (s.unguessed < first || s.tasks[s.unguessed].isNone()) {
		s.unguessed++
	}
	return (len(s.again) > 0 || s.unguessed < len(s.tasks)) && !s.over.Load() && s.bytes < maxSlotBytes
}
