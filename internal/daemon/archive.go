package daemon

import (
	"context"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/node"
)

// withArchive gives a core the archive of its settings, if they have one.
func withArchive(ctx context.Context, folder *layout.Folder, start node.Start) (node.Start, error) {
	archiving, err := folder.Archiving(ctx)
	if err != nil {
		return nil, err
	}
	return func(cfg node.Config) (node.Core, error) {
		cfg.Archiving = archiving
		return start(cfg)
	}, nil
}
