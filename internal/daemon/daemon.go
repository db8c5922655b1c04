// Package daemon puts a node together from its folder: the role's core, the host that runs it, and its servers.
package daemon

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/host"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/transport"
	"harborline.example/harborline/internal/wire"
)

// Run runs the node in a folder until ctx ends, or the node has to stop. An executor runs these versions of an
// application or, if there are none, one that comes with Harborline.
func Run(ctx context.Context, dir string, log *slog.Logger, versions ...*app.Application) error {
	folder, err := open(ctx, dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	metrics := prometheus.NewRegistry()
	log = log.With("node", folder.Network.Name(folder.Self))

	role, err := roleOf(folder, versions)
	if err != nil {
		return err
	}
	if role.start, err = withArchive(ctx, folder, role.start); err != nil {
		return err
	}
	listener, err := listen(folder, "listen", folder.Settings.Listen)
	if err != nil {
		return err
	}
	h, err := host.Start(transport.Config{
		Network: folder.Network, Self: folder.Self, Key: folder.Key, Listener: listener, Log: log, Metrics: metrics,
	}, layout.DataDir(dir), role.start)
	if err != nil {
		return err
	}
	go h.Govern(role.minProcs)
	if folder.Self.Role == wire.RoleExecutor {
		watching, stop := context.WithCancel(ctx)
		defer stop()
		go watchSeat(watching, folder, h)
	}
	observeNode(metrics, folder, h.Ready)
	stopServers, err := startServers(folder, role, h, log, metrics)
	defer stopServers()
	if err != nil {
		h.Do(func() { h.Stop(err) })
	}
	announcing, stopAnnouncing := context.WithCancel(ctx)
	defer stopAnnouncing()
	go announce(announcing, h, log)
	return h.Wait(ctx)
}

// announce logs the one line of a node's life in which nothing goes wrong.
func announce(ctx context.Context, h *host.Host, log *slog.Logger) {
	for tick := time.Tick(200 * time.Millisecond); !h.Ready(); {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
	}
	log.Info("the node is ready")
}
