package backup

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// awaited reports whether the folder is that of a sequencer whose key has its seat from an era that has yet to make a slot. It has
// then missed no vote, and is as good as a new disk. That the folder has never run is not enough, since a copy of it may have.
func (r *restore) awaited() bool {
	f, err := layout.Read(r.dir)
	if err != nil || f.Self.Role != wire.RoleSequencer || f.Network.Era() == f.Network.ID {
		return false
	}
	if _, err := os.Stat(filepath.Join(f.Data, node.NewDiskMark)); err != nil {
		return false
	}
	earlier := []*wire.Network{f.Network.After(f.Network.EraBegan() - 1)}
	if r.from != "" {
		n, err := layout.LoadNetwork(r.from)
		if err != nil {
			return false
		}
		earlier = append(earlier, n)
	}
	for _, n := range earlier {
		if _, seated := n.Seat(f.Key.Public()); seated {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.Patience)
	defer cancel()
	return awaitsFirstSlot(ctx, f.Network)
}

// awaitsFirstSlot needs the word of a sequencer whose disk is whole in n's era, and that none contradicts it.
func awaitsFirstSlot(ctx context.Context, n *wire.Network) bool {
	states := make([]wire.LogState, n.Sequencers().Size())
	var asking sync.WaitGroup
	for i, member := range n.Sequencers().Members {
		asking.Go(func() {
			answer, _ := transport.Ask(ctx, n, member, new(wire.AskLogState))
			if state, ok := answer.(*wire.LogState); ok && state.Era == n.Era() {
				states[i] = *state
			}
		})
	}
	asking.Wait()
	return slices.ContainsFunc(states, func(s wire.LogState) bool { return s.Whole }) &&
		!slices.ContainsFunc(states, func(s wire.LogState) bool { return s.Slot > n.EraBegan() || s.Notarized > n.Epoch().Start() })
}
