package daemon

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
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

// archiveEra keeps trying, since a node starts while its archive is down. It never repeats a step that has worked, since a
// bucket with versions keeps every upload.
func archiveEra(ctx context.Context, archive node.Archive, network *wire.Network, dir string, log *slog.Logger) {
	steps := []func() error{
		func() error { return layout.ArchiveEra(archive, network) },
		func() error { return layout.NoteEntry(archive, network.Era(), layout.PlaceOf(dir)) },
	}
	for try := 0; ctx.Err() == nil; try++ {
		steps = slices.DeleteFunc(steps, func(step func() error) bool {
			err := step()
			if err != nil {
				log.Debug("cannot note the era in the archive", "error", err)
			}
			return err == nil
		})
		if len(steps) == 0 {
			return
		}
		time.Sleep(askPause.Pause(try))
	}
}
