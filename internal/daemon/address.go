package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/transport"
)

const (
	// copyTimeout is all that a start can lose by looking for a running copy. An unused address refuses at once.
	copyTimeout = time.Second
	// addressCheckAfter keeps the check of a node's own address out of a crowded start.
	addressCheckAfter = 10 * time.Second
)

// refuseCopy fails if the node runs already, from a copy of its folder. Two processes with one key would take each
// other's links, and sign what the other contradicts. It must be called before the node listens.
func refuseCopy(ctx context.Context, f *layout.Folder) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if transport.DialSelf(ctx, f.Network, f.Self, f.Key) == nil {
		return fmt.Errorf("%s is running already at %s, from a copy of this folder: stop that one first",
			f.Network.Name(f.Self), f.Network.Member(f.Self).Address)
	}
	return nil
}

// checkAddress warns if the node is not found where its peers look for it. It would seem to work, on the links that it
// dials itself. This is no error, since some routers do not let a host reach its own public address.
func checkAddress(ctx context.Context, f *layout.Folder, log *slog.Logger) {
	limited, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := transport.DialSelf(limited, f.Network, f.Self, f.Key); err != nil && ctx.Err() == nil {
		log.Warn("this node cannot reach itself at its address in the registry, so its peers may not either: "+
			"check listen in node.toml, and the firewall",
			"address", f.Network.Member(f.Self).Address, "listen", f.Settings.Listen, "error", err)
	}
}
