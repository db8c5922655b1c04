package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
)

// Server is what a node serves on one of its addresses.
type Server interface {
	Serve(net.Listener) error
	Close() error
}

// API is the server of a node's clients.
type API interface {
	Server
	// Drain takes nothing new, and waits a few seconds at most for the answers to what it has taken.
	Drain()
}

// servers are those that a node has started.
type servers struct {
	started  []Server
	api      API // nil unless the node has clients
	draining atomic.Bool
}

func (s *servers) close() {
	for _, server := range s.started {
		server.Close()
	}
}

// afterDrain returns a context that ends once ctx has, and the node's clients have their answers. Until then the node is not ready.
func (s *servers) afterDrain(ctx context.Context) (_ context.Context, forget func() bool) {
	drained, stop := context.WithCancel(context.WithoutCancel(ctx))
	return drained, context.AfterFunc(ctx, func() {
		defer stop()
		if s.draining.Store(true); s.api != nil {
			s.api.Drain()
		}
	})
}

// listen opens the address that a key of the node's settings gives.
func listen(folder *layout.Folder, key, address string) (net.Listener, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %s: %w: give a free port on an address of this host",
			layout.SettingsPath(folder.Dir), key, err)
	}
	return listener, nil
}

// awaitLinks keeps a gateway's clients waiting, and so with the other gateways, until its hundreds of handshakes are over.
// It does not wait long for a peer that is frozen or cut off.
func awaitLinks(h *host.Host) {
	const patience, lookEvery = time.Second, 20 * time.Millisecond
	for began := time.Now(); !h.Connected() && time.Since(began) < patience; {
		time.Sleep(lookEvery)
	}
}

// startServers starts a gateway's API and then the admin server, so that a node that says it is ready takes calls.
// A server that fails stops the node. Whatever the error, close them in the end.
func startServers(
	folder *layout.Folder, r Role, h *host.Host, chains *lodgers, log *slog.Logger, metrics *prometheus.Registry,
) (*servers, error) {
	all := new(servers)
	serve := func(s Server, listener net.Listener) {
		all.started = append(all.started, s)
		go func() {
			if err := s.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
				h.Do(func() { h.Stop(err) })
			}
		}()
	}
	if r.API != nil {
		public, err := r.API(h, log, metrics)
		if err != nil {
			return all, fmt.Errorf("%s: [clients] %w", layout.SettingsPath(folder.Dir), err)
		}
		listener, err := listen(folder, "api", folder.Settings.API)
		if err != nil {
			return all, err
		}
		awaitLinks(h)
		all.api = public
		serve(public, listener)
	}
	listener, err := listen(folder, "admin", folder.Settings.Admin)
	if err == nil && chains != nil {
		serve(adminServer(listener.Addr(), func(chain string) prometheus.Gatherer {
			return prometheus.Gatherers{metrics, chains.metricsOf(chain)}
		}, chains.ready), listener)
	} else if err == nil {
		serve(AdminServer(listener.Addr(), metrics, func() bool { return h.Ready() && !all.draining.Load() }), listener)
	}
	return all, err
}
