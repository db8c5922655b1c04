package ask

import "harborline.example/harborline/internal/wire"

// Budget bounds the open questions of one kind for each chain, so that a chain that does not answer holds up only its
// own. No caller may hold more than stays free: one gets at most half, and many still leave room for a newcomer.
// Questions that are about no chain count for chain zero. C names a caller.
type Budget[C comparable] struct {
	limit int
	all   int
	used  map[wire.ChainID]int
	held  map[holder[C]]int
}

type holder[C comparable] struct {
	chain  wire.ChainID
	caller C
}

// NewBudget returns one with room for so many questions of each chain.
func NewBudget[C comparable](limit int) *Budget[C] {
	return &Budget[C]{limit: limit, used: map[wire.ChainID]int{}, held: map[holder[C]]int{}}
}

// Take takes the room for one question, if there is any.
func (b *Budget[C]) Take(chain wire.ChainID, caller C) bool {
	if b.Held(chain, caller) >= b.limit-b.used[chain] {
		return false
	}
	b.held[holder[C]{chain, caller}]++
	b.used[chain]++
	b.all++
	return true
}

// Free gives back what Take took.
func (b *Budget[C]) Free(chain wire.ChainID, caller C) {
	h := holder[C]{chain, caller}
	b.used[chain]--
	b.all--
	if b.held[h]--; b.held[h] == 0 {
		delete(b.held, h)
	}
}

// Held is how many of a chain's questions are a caller's.
func (b *Budget[C]) Held(chain wire.ChainID, caller C) int { return b.held[holder[C]{chain, caller}] }

// Total counts the questions of all chains.
func (b *Budget[C]) Total() int { return b.all }
