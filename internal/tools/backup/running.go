package backup

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

// ErrRunning keeps a restore from making a real copy of a node that runs. A recovery of such copies would begin a second log.
var ErrRunning = errors.New("the real network still has that node")

// refuseRunning asks at the addresses of all the nodes that would be put back.
func refuseRunning(ctx context.Context, restores []*restore) error {
	asking, ctx := errgroup.WithContext(ctx)
	for _, r := range restores {
		n, original := r.original()
		if n == nil {
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, r.Patience)
			defer cancel()
			if _, err := transport.Ask(ctx, n, original, new(wire.AskLogState)); err == nil || errors.Is(err, transport.ErrNoAnswer) {
				return fmt.Errorf("%w: %s is running at %s, with the same key", ErrRunning, r.Node, original.Address)
			}
			return nil
		})
	}
	return asking.Wait()
}

// original returns the member whose key the restored node would have. The network is nil if there is none, or for a drill.
func (r *restore) original() (*wire.Network, wire.Member) {
	if r.Node == "" || r.Drill || r.ofDrill() || layout.HasData(r.dir) || layout.InUse(r.dir) {
		return nil, wire.Member{}
	}
	key, err := layout.NodeKey(r.dir) // a file that has survived stays
	if err != nil {
		key, err = layout.NodeKey(r.from)
	}
	if err != nil { // the restore reports that
		return nil, wire.Member{}
	}
	for _, dir := range []string{r.dir, r.from} {
		if n, err := layout.LoadNetwork(dir); err == nil {
			if seat, seated := n.Seat(key.Public()); seated {
				return n, n.Member(seat)
			}
		}
	}
	return nil, wire.Member{}
}
