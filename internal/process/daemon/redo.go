package daemon

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// lastAskTimeout is how long an executor that has diverged waits for the gateways before it exits.
const lastAskTimeout = 2 * time.Second

// redoneThrough is wire.Redos.Through for an executor, and zero for other nodes.
func redoneThrough(n *wire.Network, seat wire.NodeID) wire.Slot {
	if seat.Role != wire.RoleExecutor {
		return 0
	}
	return n.Redos(seat.Chain, 0).Through()
}

// redo returns a *wire.RedoError if the chain has a wire.Redo that the core did not start with. An executor that is stuck
// before that slot cannot learn of it from the log.
func (w *seatWatch) redo() error {
	if redoneThrough(w.known, w.folder.Self) == w.redone {
		return nil
	}
	return &wire.RedoError{Network: w.known}
}

// excuse returns the reason for which a core has stopped, unless it has diverged in slots that its chain has to redo. It must
// not be called before run has returned.
func (w *seatWatch) excuse(ctx context.Context, reason error) error {
	if !slices.ContainsFunc([]error{resolve.ErrDiverged, resolve.ErrUnrepeatable, executor.ErrUnfaithful, executor.ErrOutvoted},
		func(divergence error) bool { return errors.Is(reason, divergence) }) {
		return reason
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastAskTimeout)
	defer cancel()
	var asking sync.WaitGroup
	told := w.known.Clone()
	for _, gateway := range told.Gateways().Held() {
		asking.Go(func() { _, _ = refresh(ctx, told, gateway) })
	}
	asking.Wait()
	w.take(told, 0)
	return cmp.Or(w.redo(), reason)
}
