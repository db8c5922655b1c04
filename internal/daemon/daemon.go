// Package daemon puts a node together from its folder: the role's core, the host that runs it, and its servers.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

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
	metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	log = log.With("node", folder.Network.Name(folder.Self))

	role, err := roleOf(folder, versions)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", folder.Settings.Listen)
	if err != nil {
		return fmt.Errorf("listening for other nodes: %w", err)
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
	servers := map[string]*http.Server{folder.Settings.Admin: adminServer(metrics, h.Ready)}
	if role.api != nil {
		servers[folder.Settings.API] = role.api(h.Do, log, metrics)
	}
	for address, server := range servers {
		defer server.Close()
		server.Addr = address
		go func() {
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				h.Do(func() { h.Stop(err) })
			}
		}()
	}
	return h.Wait(ctx)
}
