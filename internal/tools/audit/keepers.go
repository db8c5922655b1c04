package audit

import (
	"context"
	"slices"
	"sync"

	"harborline.example/harborline/internal/protocol/wire"
)

// Keepers says which executors have the effects of the lost batches that their chain has run.
type Keepers struct {
	// KeptBy names those with a state that has them all, and that a give-up leaves standing.
	KeptBy []string `json:"kept_by,omitempty"`
	// TooFew says that those are no quorum, without which the others get no snapshot after a give-up, and that the log names
	// no checkpoint with those effects.
	TooFew bool `json:"too_few,omitempty"`
	// Awaited names those that would make up that quorum. They can get such a state only before the give-up, since that
	// voids the state of a peer that has to vouch for it.
	Awaited []string `json:"awaited,omitempty"`
	// Ahead names those that have them all in a state that a give-up voids, if no other has them.
	Ahead []string `json:"ahead,omitempty"`
	// Unheard names those that gave no answer, and are not gone.
	Unheard []string `json:"unheard,omitempty"`
}

// Nominee names the executor whose state the chain's owner has to make a checkpoint before the give-up, or is empty. No other
// executor takes that state on one peer's word, since it may be a lie.
func (k Keepers) Nominee() string {
	if holders := slices.Concat(k.KeptBy, k.Ahead); k.TooFew && len(k.Awaited) == 0 && len(holders) > 0 {
		return holders[0]
	}
	return ""
}

func (s *search) askHeads(ctx context.Context, id wire.ChainID) []*Head {
	seats := s.n.Executors(id).Nodes
	heads := make([]*Head, len(seats))
	var asking sync.WaitGroup
	for i, seat := range seats {
		asking.Go(func() { heads[i] = s.Ran(ctx, seat) })
	}
	asking.Wait()
	return heads
}

func (s *search) keepersOf(id wire.ChainID) (k Keepers) {
	c, executors := s.chains[id], s.n.Executors(id)
	if c.Run == 0 {
		return k
	}
	var behind, ahead []string
	offered := false
	for i, seat := range executors.Nodes {
		switch head, name := c.heads[i], s.n.Name(seat); {
		case head == nil && slices.Contains(s.gone, seat):
		case head == nil:
			k.Unheard = append(k.Unheard, name)
		case head.Holds < c.kept:
			behind = append(behind, name)
		case c.from != 0 && head.Holds >= c.from:
			ahead = append(ahead, name)
		default:
			k.KeptBy = append(k.KeptBy, name)
			offered = offered || !s.n.Redos(id, 0).Voids(c.kept) // or else no peer believes its snapshot
		}
	}
	if len(k.KeptBy) == 0 {
		k.Ahead = ahead
	} else if named := s.n.Redos(id, 0).Checkpoint(); named != nil && named.Slot >= c.kept && (c.from == 0 || named.Slot < c.from) {
		return k // the others fetch it from a keeper
	}
	missing := executors.Quorum - len(k.KeptBy)
	if k.TooFew = missing > 0; k.TooFew && offered && min(len(ahead), len(behind)) >= missing {
		k.Awaited = behind
	}
	return k
}
