package speculate

import (
	"math"
	"slices"
)

// A guess is of no use if an earlier call changes what it has read. So it stops at a key that such a call is expected to write, and is
// repeated only once all of those have had their turns. All here needs the slot's mu.

// key is what a slot knows of one.
type key struct {
	versions         []version // ascending
	readers, writers []int     // ascending: the calls whose guesses have used it so
	// stopped are the calls whose guesses have stopped here. They are expected to write it too, until one has only read it.
	stopped  []int
	onlyRead bool
}

// version is a value that a key has from a turn on.
type version struct {
	turn  int
	value []byte
}

func (k *key) changedSince(turn int) bool {
	return len(k.versions) > 0 && k.versions[len(k.versions)-1].turn > turn
}

// nextWriter is the first call from a turn on that is expected to write the key.
func (k *key) nextWriter(turn int) int {
	next := math.MaxInt
	if writers := from(k.writers, turn); len(writers) > 0 {
		next = writers[0]
	}
	if stopped := from(k.stopped, turn); len(stopped) > 0 && !k.onlyRead {
		next = min(next, stopped[0])
	}
	return next
}

func (s *Slot) key(name string) *key {
	k := s.keys[name]
	if k == nil {
		k = new(key)
		s.keys[name] = k
	}
	return k
}

// keep takes a guess that has ended or stopped.
func (s *Slot) keep(g *Guess) {
	t := &s.tasks[g.index]
	t.guess = g
	for i := range g.accesses {
		if a := &g.accesses[i]; a.writes() {
			a.known.writers = with(a.known.writers, g.index)
		} else if a.kind == get {
			a.known.readers = with(a.known.readers, g.index)
		}
	}
	if k := g.stoppedAt; k != nil {
		k.stopped, t.awaited = with(k.stopped, g.index), append(t.awaited, k)
	} else {
		s.reviewAwaited(t, func(k *key) bool { return slices.Contains(from(k.writers, g.index), g.index) })
	}
	s.review(g.index)
}

// passed follows a call's turn.
func (s *Slot) passed(t *task, changes []Change) {
	for _, c := range changes {
		k := s.key(c.Key)
		k.versions = append(k.versions, version{s.turn, c.Value})
		s.reviewReaders(k)
	}
	s.reviewAwaited(t, func(k *key) bool { return k.changedSince(s.turn - 1) })
	for i := 0; t.guess != nil && i < len(t.guess.accesses); i++ {
		if a := &t.guess.accesses[i]; a.writes() && !a.known.changedSince(s.turn-1) { // it was expected to
			s.reviewReaders(a.known)
		}
	}
	t.guess = nil
}

func (s *Slot) reviewAwaited(t *task, written func(*key) bool) {
	for _, k := range t.awaited {
		if !written(k) {
			k.onlyRead = true
			s.reviewReaders(k)
		}
	}
}

// reviewReaders is for those up to the key's next writer, since that would outdate the later ones again.
func (s *Slot) reviewReaders(k *key) {
	last := k.nextWriter(s.turn)
	for _, reader := range from(k.readers, s.turn) {
		if reader > last {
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
	for i := range t.guess.accesses {
		if a := &t.guess.accesses[i]; a.kind == get && a.known.nextWriter(s.turn) < index {
			return
		}
	}
	s.again = with(s.again, index)
}

// stale reports whether a guess has stopped, or a call has changed a key since the guess read it.
func (g *Guess) stale() bool {
	for i := range g.accesses {
		if a := &g.accesses[i]; a.kind == get && a.known.changedSince(g.sees) {
			return true
		}
	}
	return g.stoppedAt != nil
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
