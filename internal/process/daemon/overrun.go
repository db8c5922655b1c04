package daemon

import (
	"context"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// lookForErasEvery is a number of watchEvery. Each look is one list of the archive.
const lookForErasEvery = 60

// overrunWatch looks for an era that another site has begun in the node's archive, and notes there once the node's own log has gone
// on past it. A restore could otherwise not tell that this era may have been abandoned.
type overrunWatch struct {
	archive node.Archive
	network *wire.Network
	eras    int           // in the archive, at the last look
	rival   *wire.Network // the latest of those, while it is later than the node's and needs a note
}

// watchOverruns runs until ctx ends, for the roles that are restored from their archives. The folder's network is not the core's.
func watchOverruns(ctx context.Context, folder *layout.Folder, h *host.Host, log *slog.Logger) {
	if role := folder.Self.Role; role != wire.RoleSequencer && role != wire.RoleStorage {
		return
	}
	archiving, err := folder.Archiving(ctx)
	if err != nil || archiving.Archive == nil { // the core has started with the same settings
		return
	}
	w, tick := &overrunWatch{archive: archiving.Archive, network: folder.Network}, time.Tick(watchEvery)
	for ctx.Err() == nil {
		err := w.look()
		for i := 0; i < lookForErasEvery && ctx.Err() == nil; i++ {
			if err == nil && w.rival != nil {
				err = w.note(logStateOf(h), log)
			}
			<-tick
		}
		if err != nil {
			log.Debug("cannot compare the log with the archive's eras", "error", err)
		}
	}
}

func (w *overrunWatch) look() error {
	count, err := layout.CountArchivedEras(w.archive)
	if err != nil || count == w.eras {
		return err
	}
	eras, err := layout.ArchivedEras(w.archive, w.network)
	if err != nil {
		return err
	}
	noted, err := layout.NotedReach(w.archive, w.network.Era())
	if err != nil {
		return err
	}
	if w.eras, w.rival = count, nil; len(eras) == 0 {
		return nil
	}
	if latest := eras[len(eras)-1]; latest.EraRank().Compare(w.network.EraRank()) > 0 && !latest.Overran(w.network.Era(), noted) {
		w.rival = latest
	}
	return nil
}

func (w *overrunWatch) note(own *wire.LogState, log *slog.Logger) error {
	if own == nil || !w.rival.Overran(own.Era, own.Time) {
		return nil
	}
	if err := layout.NoteReach(w.archive, own.Era, own.Time); err != nil {
		return err
	}
	log.Error("there are two logs: a copy of this node has entered a new era, while this one has gone on", "new_era", w.rival.Era())
	w.rival = nil
	return nil
}
