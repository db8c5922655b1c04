package ask

import "harborline.example/harborline/internal/protocol/wire"

// Budget bounds the open questions of one kind for each chain, so that a chain that does not answer holds up only its
// own. No caller may hold more than stays free: one gets at most half, and many still leave room for a newcomer.
// Questions that are about no chain count for chain zero. C names a caller.
type Budget[C comparable] struct {
	limit  int
	all    int
	chains map[wire.ChainID]*chainBudget[C]
}

type chainBudget[C comparable] struct {
	used int
	held map[C]int // of all callers but the last
	// One caller's questions come in runs, which need no look in the map.
	last     C
	lastHeld int
}

// NewBudget returns one with room for so many questions of each chain.
func NewBudget[C comparable](limit int) *Budget[C] {
	return &Budget[C]{limit: limit, chains: map[wire.ChainID]*chainBudget[C]{}}
}

// of returns a chain's part, with this caller as its last.
func (b *Budget[C]) of(chain wire.ChainID, caller C) *chainBudget[C] {
	c := b.chains[chain]
	if c == nil {
		c = &chainBudget[C]{held: map[C]int{}}
		b.chains[chain] = c
	}
	if c.last != caller {
		if c.lastHeld > 0 {
			c.held[c.last] = c.lastHeld
		}
		c.last, c.lastHeld = caller, c.held[caller]
		delete(c.held, caller)
	}
	return c
}

// Take takes the room for one question, if there is any.
func (b *Budget[C]) Take(chain wire.ChainID, caller C) bool {
	c := b.of(chain, caller)
	if c.lastHeld >= b.limit-c.used {
		return false
	}
	c.lastHeld, c.used, b.all = c.lastHeld+1, c.used+1, b.all+1
	return true
}

// Free gives back what Take took.
func (b *Budget[C]) Free(chain wire.ChainID, caller C) {
	c := b.of(chain, caller)
	c.lastHeld, c.used, b.all = c.lastHeld-1, c.used-1, b.all-1
}

// Held is how many of a chain's questions are a caller's.
func (b *Budget[C]) Held(chain wire.ChainID, caller C) int {
	if b.chains[chain] == nil { // there may be no such chain
		return 0
	}
	return b.of(chain, caller).lastHeld
}

// Total counts the questions of all chains.
func (b *Budget[C]) Total() int { return b.all }
