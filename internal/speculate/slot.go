package speculate

import (
	"math"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/harborline/app"
)

const (
	// mostGuesses are made at one call.
	mostGuesses = 4
	// Guesses run at most aheadPerWorker calls for each worker ahead of the turn. Earlier ones would more often be outdated.
	aheadPerWorker = 6
	// Up to mostWaiting workers stay awake for as long as a call takes, since waking one takes about as long.
	mostWaiting = 3
	// maxSlotBytes bounds the records of one slot's guesses. Past it, calls run at their turn.
	maxSlotBytes = 64 << 20
)

// Slot is the guessing at one slot's calls, which have their turns in order. Its methods are for the chain's goroutine.
//
// Each call is guessed at a little ahead of its turn. If an earlier call then changes what the guess has read, it is guessed at
// again, but only when no call that has yet to have its turn is expected to do the same.
type Slot struct {
	of           *Speculator
	state        State
	began, ended time.Time
	patience     time.Duration // of any wait: what a call takes
	saved        time.Duration // by replays, less the waits for them
	bytes        atomic.Int64
	over         atomic.Bool  // set under mu
	offers       atomic.Int64 // of work to the workers that wait

	mu             sync.Mutex
	tasks          []task
	keys           map[string]*key
	turn           int   // the calls before this one have had theirs
	unguessed      int   // no guess at this call or a later one has begun
	again          []int // ascending: the calls whose guesses are to be repeated
	workers, limit int
	waiting        int // of the workers
}

type task struct {
	Call
	guess   *Guess // the newest that has ended, or nil
	guesses int
	running atomic.Bool // set under the slot's mu
}

// key is what a slot knows of one.
type key struct {
	versions         []version // ascending
	readers, writers []int     // ascending: the calls whose guesses have used it so
}

// version is a value that a key has from a turn on.
type version struct {
	turn  int
	value []byte
}

// Begin takes a slot's calls, and the values in which the first of them finds the state changed. End must follow.
func (s *Speculator) Begin(state State, changed map[string][]byte, calls []Call) *Slot {
	slot := &Slot{
		of: s, state: state, began: time.Now(), patience: s.cost, limit: s.workersFor(state),
		tasks: make([]task, len(calls)), keys: make(map[string]*key, len(changed)+2*len(calls)),
	}
	for i := range calls {
		slot.tasks[i].Call = calls[i]
	}
	for name, value := range changed {
		slot.key(name).versions = []version{{0, value}}
	}
	s.stats.Calls += uint64(len(calls))
	slot.mu.Lock()
	slot.hire()
	slot.mu.Unlock()
	return slot
}

// Take returns a guess at the call whose turn it is, or nil. Only a guess that was made with the same invocation counts.
func (s *Slot) Take(in app.Invocation) *Guess {
	t := &s.tasks[s.turn]
	if r := s.of.schedule; r != nil {
		s.work(r.IntN(4))
	} else if t.running.Load() {
		began := time.Now()
		for t.running.Load() && time.Since(began) < s.patience {
			runtime.Gosched()
		}
		s.saved -= time.Since(began)
	}
	s.mu.Lock()
	g := t.guess
	fresh := g != nil && !g.stale()
	s.mu.Unlock()
	if in.Scratch = nil; !fresh || !reflect.DeepEqual(&in, &t.In) {
		return nil
	}
	return g
}

// Change is a key's value after a call.
type Change struct {
	Key   string
	Value []byte
}

// Next ends a call's turn.
func (s *Slot) Next(changes []Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := &s.tasks[s.turn]
	s.turn++
	for _, c := range changes {
		k := s.key(c.Key)
		k.versions = append(k.versions, version{s.turn, c.Value})
		s.reviewReaders(k)
	}
	if t.guess != nil { // it may not have written what it was expected to
		for _, a := range t.guess.accesses {
			if a.writes() {
				s.reviewReaders(a.known)
			}
		}
	}
	t.guess = nil
	s.hire()
}

// End does not wait for the guesses that are running.
func (s *Slot) End() {
	s.mu.Lock()
	s.over.Store(true)
	s.mu.Unlock()
	if s.ended = time.Now(); !s.idle() {
		s.of.lingering = append(s.of.lingering, s)
	}
	s.of.judge(s.ended, s.ended.Sub(s.began), s.saved)
}

func (s *Slot) idle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.workers == 0
}

// work makes up to so many guesses. A worker ends when there is none to make.
func (s *Slot) work(guesses int) {
	scratch := scratches.Get().(*app.Context)
	defer scratches.Put(scratch)
	s.mu.Lock()
	for ; guesses > 0 && s.awaitWork(); guesses-- {
		index := s.unguessed
		if len(s.again) > 0 {
			index, s.again = s.again[0], s.again[1:]
		} else {
			s.unguessed++
		}
		t, g := &s.tasks[index], &Guess{slot: s, sees: s.turn}
		decode, in := t.Prepare(), detached(t.In, scratch)
		t.guesses++
		t.running.Store(true)
		s.hire()
		s.mu.Unlock()
		usable := g.run(decode, in)
		s.mu.Lock()
		if t.running.Store(false); usable && index >= s.turn {
			s.keep(index, g)
		}
	}
	if s.limit > 0 {
		s.workers--
	}
	s.mu.Unlock()
}

var scratches = sync.Pool{New: func() any { return new(app.Context) }}

// The methods below need mu.

func (s *Slot) key(name string) *key {
	k := s.keys[name]
	if k == nil {
		k = new(key)
		s.keys[name] = k
	}
	return k
}

// hire adds a worker if there is work for one. Each hires the next, which spares the chain's own core.
func (s *Slot) hire() {
	switch {
	case !s.hasWork():
	case s.waiting > 0:
		s.offers.Add(1)
	case s.workers < s.limit:
		s.workers++
		go s.work(math.MaxInt)
	}
}

func (s *Slot) awaitWork() bool {
	for until := time.Now().Add(s.patience); !s.hasWork(); {
		if s.limit == 0 || s.waiting == mostWaiting || s.over.Load() || time.Now().After(until) {
			return false
		}
		seen := s.offers.Load()
		s.waiting++
		s.mu.Unlock()
		for s.offers.Load() == seen && time.Now().Before(until) {
			runtime.Gosched()
		}
		s.mu.Lock()
		s.waiting--
	}
	return true
}

// hasWork also passes over the calls for which a guess would come too late.
func (s *Slot) hasWork() bool {
	first := s.turn + min(s.limit, 1)
	s.again = from(s.again, first)
	for s.unguessed < len(s.tasks) && (s.unguessed < first || s.tasks[s.unguessed].Prepare == nil) {
		s.unguessed++
	}
	end := min(len(s.tasks), first+aheadPerWorker*(s.limit+1))
	return (len(s.again) > 0 || s.unguessed < end) && !s.over.Load() && s.bytes.Load() < maxSlotBytes
}

func (s *Slot) keep(index int, g *Guess) {
	s.tasks[index].guess = g
	for _, a := range g.accesses {
		if k := a.known; a.writes() {
			k.writers = with(k.writers, index)
		} else if a.kind == get {
			k.readers = with(k.readers, index)
		}
	}
	s.review(index)
}

// reviewReaders is for those up to the key's next writer, since that would outdate the later ones again.
func (s *Slot) reviewReaders(k *key) {
	writers := from(k.writers, s.turn)
	for _, reader := range from(k.readers, s.turn) {
		if len(writers) > 0 && reader > writers[0] {
			return
		}
		s.review(reader)
	}
}

// review has a guess repeated if that is due.
func (s *Slot) review(index int) {
	t := &s.tasks[index]
	if t.running.Load() || t.guesses >= mostGuesses || !t.guess.stale() {
		return
	}
	for _, a := range t.guess.accesses {
		if a.kind != get {
			continue
		}
		if writers := from(a.known.writers, s.turn); len(writers) > 0 && writers[0] < index {
			return
		}
	}
	s.again = with(s.again, index)
}

func from(ascending []int, least int) []int {
	at, _ := slices.BinarySearch(ascending, least)
	return ascending[at:]
}

func with(ascending []int, index int) []int {
	if at, found := slices.BinarySearch(ascending, index); !found {
		return slices.Insert(ascending, at, index)
	}
	return ascending
}
