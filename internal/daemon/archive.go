package daemon

import (
	"context"
	"fmt"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// withArchive gives a core the archive of its settings, if they have one. Each seat of each network has a part of
// its own there.
func withArchive(ctx context.Context, folder *layout.Folder, start node.Start) (node.Start, error) {
	settings, self, path := folder.Settings.Archive, folder.Self, layout.SettingsPath(folder.Dir)
	if settings == nil {
		return start, nil
	}
	if self.Role == wire.RoleGateway {
		return nil, fmt.Errorf("%s: archive: a gateway stores nothing; remove the table", path)
	}
	seat := fmt.Sprintf("%s-%d", self.Role, self.Index)
	if self.Role == wire.RoleExecutor {
		seat = fmt.Sprintf("chain-%d/%s", self.Chain, seat)
	}
	archiving, err := settings.Open(ctx, folder.Dir, fmt.Sprintf("%x/%s", folder.Network.ID[:8], seat))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return func(cfg node.Config) (node.Core, error) {
		cfg.Archiving = archiving
		return start(cfg)
	}, nil
}
