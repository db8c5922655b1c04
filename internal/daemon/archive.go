package daemon

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// withArchive gives a core the archive of its settings, if they have one.
func withArchive(ctx context.Context, folder *layout.Folder, log *slog.Logger, start node.Start) (node.Start, error) {
	archiving, err := folder.Archiving(ctx)
	if err != nil {
		return nil, err
	}
	if network := folder.Network.Clone(); archiving.Archive != nil && network.Era() != network.ID {
		go archiveEra(ctx, archiving.Archive, network, folder.Home, log)
	}
	return func(cfg node.Config) (node.Core, error) {
		cfg.Archiving = archiving
		return start(cfg)
	}, nil
}

// archiveEra keeps trying, since a node starts while its archive is down.
func archiveEra(ctx context.Context, archive node.Archive, network *wire.Network, dir string, log *slog.Logger) {
	for try := 0; ctx.Err() == nil; try++ {
		err := errors.Join(layout.ArchiveEra(archive, network), layout.NoteEntry(archive, network.Era(), layout.PlaceOf(dir)))
		if err == nil {
			return
		}
		log.Debug("cannot put the era's registry in the archive", "error", err)
		time.Sleep(askPause.Pause(try))
	}
}
