package speculate

import (
	"math"
	"slices"
)

// A guess is of no use if an earlier call changes what it has read. So it stops at a key whose value it cannot know yet, and is repeated
// once it can. All here needs the slot's mu.

// mustWait reports whether an earlier call is expected to give a key a value that a guess cannot see yet.
func (s *Slot) mustWait(g *Guess, k *key) bool {
	pending := s.turn
	if w := k.lastBefore(g.index); w != nil && w.guessed {
		if !g.metered || w.counted || s.tasks[w.index].fresh.Load() == nil {
			return true
		}
		pending = w.index + 1
	}
	at, _ := slices.BinarySearch(k.readers, g.index)
	return at > 0 && k.readers[at-1] >= pending && s.mayYetWrite(k.readers[at-1], k)
}

func (s *Slot) mayYetWrite(reader int, k *key) bool {
	return k.readersWrite() && s.tasks[reader].fresh.Load() == nil
}

func (s *Slot) addReader(k *key, index int) {
	if at, found := slices.BinarySearch(k.readers, index); !found {
		t := &s.tasks[index]
		k.readers, t.read = slices.Insert(k.readers, at, index), append(t.read, k)
	}
}

// keep takes a guess that has ended or stopped.
func (s *Slot) keep(g *Guess) {
	t := &s.tasks[g.index]
	if t.last = g; g.stopped {
		s.review(g.index)
		return
	}
	outdated := t.wrote
	for _, k := range outdated {
		k.dropGuessed(g.index)
	}
	t.wrote = make([]*key, 0, g.writes)
	for i := range g.cells {
		c, k := &g.cells[i], g.cells[i].key
		if c.set || c.counted {
			k.put(write{index: g.index, value: c.value, guessed: true, counted: !c.set && !c.read})
			t.wrote = append(t.wrote, k)
		}
		if c.read && (c.set || c.counted) {
			k.surplus++
		} else if c.read && k.written.Load() {
			if k.surplus--; k.surplus == -1 {
				outdated = append(outdated, k)
			}
		}
	}
	t.fresh.Store(g)
	s.review(g.index)
	s.reviewReaders(g.index, outdated)
	s.reviewReaders(g.index, t.wrote)
	s.reviewFollowers(g.index)
}

// passed follows a call's turn.
func (s *Slot) passed(index int, changes []Change) {
	t := &s.tasks[index]
	for _, c := range changes {
		k := s.keys.get(c.Key)
		if k.put(write{index: index, value: c.Value}) && t.fresh.Load() != nil {
			s.confirmed = append(s.confirmed, k)
		} else {
			s.changed = append(s.changed, k)
		}
	}
	for _, k := range t.wrote {
		if k.dropGuessed(index) {
			s.changed = append(s.changed, k)
		}
	}
	s.reviewReaders(index, s.changed)
	for _, k := range s.confirmed {
		s.reviewAfter(index, k, false)
	}
	s.reviewFollowers(index)
	t.fresh.Store(nil)
	t.last, t.wrote, s.changed, s.confirmed = nil, nil, s.changed[:0], s.confirmed[:0]
}

// reviewReaders follows a change of what a call leaves in some keys.
func (s *Slot) reviewReaders(index int, keys []*key) {
	for _, k := range keys {
		s.reviewAfter(index, k, true)
	}
}

// reviewFollowers is for the guesses that may have stopped since a call had read their key.
func (s *Slot) reviewFollowers(index int) {
	t := &s.tasks[index]
	for _, k := range t.read {
		if w := k.lastBefore(index + 1); k.readersWrite() && (w == nil || w.index != index) {
			s.reviewAfter(index, k, false)
		}
	}
}

// reviewAfter is for a key's readers up to its next writer, on which the later ones depend.
func (s *Slot) reviewAfter(index int, k *key, freshToo bool) {
	last := math.MaxInt
	if next := k.writesBefore(index + 1); next < len(k.writes) {
		last = k.writes[next].index
	}
	for _, reader := range from(k.readers, max(index+1, s.turn)) {
		if reader > last {
			return
		}
		if freshToo || s.tasks[reader].fresh.Load() == nil {
			s.review(reader)
		}
		if s.mayYetWrite(reader, k) {
			return
		}
	}
}

// review finds out whether a call's guess is still fresh, and otherwise has it repeated if that is due.
func (s *Slot) review(index int) {
	t := &s.tasks[index]
	g := t.last
	if g == nil {
		return
	}
	fresh, waits := t.fresh.Load() != nil, false
	for i := len(g.cells) - 1; i >= 0 && (fresh || !waits); i-- {
		if c := &g.cells[i]; c.read && c.key.written.Load() {
			s.addReader(c.key, index)
			waits, fresh = waits || s.mustWait(g, c.key), fresh && s.holds(g, c)
		}
	}
	if !fresh && t.fresh.Swap(nil) != nil {
		s.reviewReaders(index, t.wrote)
	}
	if !fresh && !waits && t.guesses < mostGuesses {
		s.again = with(s.again, index)
	}
}

// holds reports whether a guess has read what the earlier calls now seem to leave in a key.
func (s *Slot) holds(g *Guess, c *cell) bool {
	w := c.key.lastBefore(g.index)
	if w == nil {
		return !c.foundChanged
	}
	return sameValue(w.value, c.found) && !w.counted && (!w.guessed || s.tasks[w.index].fresh.Load() != nil)
}

// reviewAll finds the guesses that had only read a key before its first write, and so are not among its readers.
func (s *Slot) reviewAll() {
	for index := s.turn; index < min(s.unguessed, len(s.tasks)); index++ {
		s.review(index)
	}
}
