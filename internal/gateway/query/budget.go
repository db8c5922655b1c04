package query

import "harborline.example/harborline/internal/wire"

// budget bounds the open questions of one kind for each chain, so that a chain that does not answer holds up only its
// own. No caller may hold more than stays free: one gets at most half, and many still leave room for a newcomer.
type budget struct {
	limit int
	all   int
	used  map[wire.ChainID]int
	held  map[holder]int
}

type holder struct {
	chain  wire.ChainID
	caller string
}

func newBudget(limit int) *budget {
	return &budget{limit: limit, used: map[wire.ChainID]int{}, held: map[holder]int{}}
}

// take takes the room for one question, if there is any.
func (b *budget) take(h holder) bool {
	if b.held[h] >= b.limit-b.used[h.chain] {
		return false
	}
	b.held[h]++
	b.used[h.chain]++
	b.all++
	return true
}

func (b *budget) free(h holder) {
	b.used[h.chain]--
	b.all--
	if b.held[h]--; b.held[h] == 0 {
		delete(b.held, h)
	}
}

func (b *budget) total() int { return b.all }
