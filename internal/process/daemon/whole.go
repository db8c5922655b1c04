package daemon

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// wholeness is what backups are told of a node. Being ready proves that it has its past. But a node also stops being ready when its
// peers stop, so the proof lasts until the node itself has less.
type wholeness struct {
	proven *wire.LogState // when the node was last ready, or nil
}

// note takes a nil state from a core that has none to tell.
func (w *wholeness) note(ready bool, now *wire.LogState) (whole bool) {
	switch {
	case now == nil:
	case ready:
		w.proven = now
	case w.proven != nil && hasLess(now, w.proven):
		w.proven = nil
	}
	return w.proven != nil
}

func hasLess(now, before *wire.LogState) bool {
	had := map[wire.ChainID]wire.Slot{}
	for _, seat := range before.Seats {
		had[seat.Chain] = seat.Slot
	}
	return now.Lacks || now.Slot < before.Slot || slices.ContainsFunc(now.Seats, func(seat wire.SeatLogState) bool {
		slot, known := had[seat.Chain]
		return !known || seat.Slot < slot
	})
}

// keepWholeMark keeps layout.IsWhole up to date until ctx ends.
func keepWholeMark(ctx context.Context, dir string, h *host.Host, ready func() bool, log *slog.Logger) {
	var w wholeness
	marked, warned := false, false
	for tick := time.Tick(watchEvery); ctx.Err() == nil; <-tick {
		isReady := ready()
		if whole := w.note(isReady, logStateOf(h)); whole != marked && ctx.Err() == nil {
			if err := layout.MarkWhole(dir, whole); err == nil {
				marked = whole
			} else if !warned {
				warned = true
				log.Warn("cannot tell backups whether the node's data is whole, and will keep trying", "error", err)
			}
		}
	}
}

// logStateOf returns nil if the core has none to tell.
func logStateOf(h *host.Host) (state *wire.LogState) {
	h.Respond(new(wire.AskLogState), func(answer wire.Message) { state, _ = answer.(*wire.LogState) })
	return state
}
