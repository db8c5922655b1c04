package wire

import (
	"slices"

	"harborline.example/harborline/internal/base/codec"
)

// Legs lists in order the chains that have legs of bundles in some batches. Only speed depends on it, and it may be false.
type Legs struct {
	Voting   []ChainID // give a verdict as soon as they have run the batches
	Deciding []ChainID // give theirs once the other legs have said yes
}

// Add takes in further legs.
func (l *Legs) Add(other *Legs) {
	l.Voting = WithChains(l.Voting, other.Voting...)
	l.Deciding = WithChains(l.Deciding, other.Deciding...)
}

// Code implements codec.Value.
func (l *Legs) Code(c *codec.Coder) {
	codec.Uints(c, &l.Voting, MaxChains)
	codec.Uints(c, &l.Deciding, MaxChains)
}

// WithChains adds to an ascending list the chains that it lacks.
func WithChains(list []ChainID, chains ...ChainID) []ChainID {
	for _, chain := range chains {
		if at, found := slices.BinarySearch(list, chain); !found {
			list = slices.Insert(list, at, chain)
		}
	}
	return list
}
