package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"harborline.example/harborline/internal/core/fitness"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/pack"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage"
)

// Pruned is what Prune has found.
type Pruned struct {
	Node string `json:"node"`
	storage.Pruned
	Deleted bool `json:"deleted"`
}

// Prune finds the shards in a stopped storage node's archive that certified packs cover, and deletes them if asked to.
func Prune(ctx context.Context, dir string, remove bool) (found Pruned, _ error) {
	f, err := layout.Read(dir)
	if err == nil {
		_, err = f.Network.ForTool()
	}
	switch {
	case err != nil:
		return found, err
	case f.Self.Role != wire.RoleStorage || f.Settings.Archive == nil:
		return found, fmt.Errorf("%s is not the folder of a storage node with an archive", dir)
	case f.Network.Genesis.Drill:
		return found, errors.New("a drill only reads its archives")
	case !layout.HasData(dir):
		return found, storage.ErrUnsettled
	}
	lock, err := layout.Lock(dir)
	if err != nil {
		return found, err
	}
	defer lock.Close()
	if err := f.ClaimData(); err != nil {
		return found, err
	}
	readable, err := packsHeldByOthers(ctx, f.Network, f.Self)
	if err != nil {
		return found, err
	}
	cfg, err := configOf(ctx, f)
	if err != nil {
		return found, err
	}
	cfg.LostSlots = f.Settings.LostPages()
	found.Pruned, err = storage.Prune(cfg, readable, remove)
	found.Node, found.Deleted = f.Name(), remove
	return found, err
}

// packsHeldByOthers returns the slot up to which as many others of a node's group have their past as its replacement would need.
func packsHeldByOthers(ctx context.Context, n *wire.Network, self wire.NodeID) (wire.Slot, error) {
	index, _ := n.Position(self.Index)
	group := n.Group(index)
	var asking sync.WaitGroup
	held := make([]wire.Slot, group.Size())
	for i, member := range group.Members {
		if group.Nodes[i] == self {
			continue
		}
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, 5*fitness.Patience)
			defer cancel()
			answer, _ := transport.Ask(ctx, n, member, new(wire.AskLogState))
			if state, ok := answer.(*wire.LogState); ok && state.Era == n.Era() && !state.Lacks {
				held[i] = min(state.Striped, state.Complete)
			}
		})
	}
	asking.Wait()
	needed := min(fitness.SureRebuild(group.Thresholds, pack.Holders(group.Size(), group.Thresholds)), group.Size()-1)
	if slices.Sort(held); needed == 0 {
		return math.MaxUint64, nil
	} else if slot := held[len(held)-needed]; slot > 0 {
		return slot, nil
	}
	return 0, fmt.Errorf("%d other storage nodes of its group must be up, ready and hold packs, and %d are", needed,
		len(slices.DeleteFunc(held, func(slot wire.Slot) bool { return slot == 0 })))
}
