package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
)

const (
	// copyTimeout is all that a start can lose by looking for a running copy. An unused address refuses at once.
	copyTimeout = time.Second
	// A node looks for itself at its address every addressCheckEvery until it is found, and warns after addressWarnAfter.
	addressCheckEvery, addressWarnAfter = 2 * time.Second, 10 * time.Second
)

// misplacedError says that a node would take another's address, as far as its folder's registry tells.
type misplacedError struct{ error }

// addressOf is where the node's peers look for it.
func addressOf(f *layout.Folder) string {
	n, seat := f.Network.Clone(), f.Self
	if first, seated := n.Seat(f.Key.Public()); seated {
		seat = first
	}
	return n.Member(seat).Address
}

// refuseMisplaced passes over the executors of other chains, since their owners can give them any address.
func refuseMisplaced(f *layout.Folder) error {
	listen, own := f.Settings.Listen, f.Network.Member(f.Self).Address
	if listen == own || layout.CheckAddress(listen) != nil { // one such as 0.0.0.0:7400 names no machine
		return nil
	}
	for _, id := range f.Network.Nodes() {
		if (id.Role != wire.RoleExecutor || id.Chain == f.Self.Chain) && f.Network.Member(id).Address == listen {
			return misplacedError{fmt.Errorf(
				"%s: listen is %s, which is the address of %s, but this is %s, which its peers look for at %s",
				layout.SettingsPath(f.Dir), listen, f.Network.Name(id), f.Network.Name(f.Self), own)}
		}
	}
	return nil
}

// refuseCopy fails if the node runs already from a copy of its folder.
func refuseCopy(ctx context.Context, f *layout.Folder) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	if errors.Is(transport.DialSelf(ctx, f.Network, addressOf(f), f.Key), transport.ErrCopy) {
		return errCopy(f)
	}
	return nil
}

// errCopy ends one of two processes with one key. They would take each other's links, and sign what the other contradicts.
func errCopy(f *layout.Folder) error {
	return fmt.Errorf("%s is running already at %s, from a copy of this folder: run only one of them",
		f.Name(), addressOf(f))
}

// watchAddress returns nil once the node has found itself where its peers look for it, and an error if it finds a copy
// there that has started since. To find nothing is no error, since some routers do not let a host reach its own public
// address. But the node would seem to work, on the links that it dials itself, so it warns.
func watchAddress(ctx context.Context, f *layout.Folder, log *slog.Logger) error {
	began, warned := time.Now(), false
	for tick := time.Tick(addressCheckEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		limited, cancel := context.WithTimeout(ctx, askTimeout)
		err := transport.DialSelf(limited, f.Network, addressOf(f), f.Key)
		cancel()
		switch {
		case err == nil || ctx.Err() != nil:
			return nil
		case errors.Is(err, transport.ErrCopy):
			return errCopy(f)
		case !warned && time.Since(began) >= addressWarnAfter:
			warned = true
			log.Warn("this node cannot reach itself at its address in the registry, so its peers may not either: "+
				"check listen in node.toml, and the firewall",
				"address", addressOf(f), "listen", f.Settings.Listen, "error", err)
		}
	}
}
