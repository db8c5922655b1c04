// Package roles has every kind of node, for the harborline program. A chain's own program does without it.
package roles

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/base/kv"
	"harborline.example/harborline/internal/base/kv/pebblekv"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/daemon"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
)

// All is a daemon.Roles. Its executors run the applications that come with Harborline.
func All(folder *layout.Folder, _ *slog.Logger) (daemon.Role, error) {
	switch folder.Self.Role {
	case wire.RoleSequencer:
		return daemon.Role{Start: sequencer.Start, Turn: 100 * time.Microsecond}, nil
	case wire.RoleStorage:
		return daemon.Role{Start: startStorage, Turn: 300 * time.Microsecond}, nil
	case wire.RoleGateway:
		return gatewayRole(folder), nil
	}
	application, err := apps.Named(folder.Network.Chain(folder.Self.Chain).App)
	if err != nil {
		return daemon.Role{}, fmt.Errorf("%w, or start this folder with the chain's own program", err)
	}
	return daemon.Executor(folder, application), nil
}

func startStorage(cfg node.Config) (node.Core, error) {
	cfg.OpenStore = func(name string) (kv.Store, error) {
		return pebblekv.Open(cfg.FS, filepath.Join(cfg.Dir, name), cfg.Log)
	}
	return storage.Start(cfg)
}

func gatewayRole(folder *layout.Folder) daemon.Role {
	var core *gateway.Gateway
	return daemon.Role{
		Turn: 500 * time.Microsecond,
		Start: func(cfg node.Config) (_ node.Core, err error) {
			core, err = gateway.New(cfg)
			return core, err
		},
		API: func(h *host.Host, log *slog.Logger, metrics *prometheus.Registry) (daemon.API, error) {
			cfg := api.Config{
				Network: folder.Network, Seat: folder.Self.Index, Do: h.Do, Post: h.Post, Outdated: h.Outdated, Log: log, Metrics: metrics,
				Memory: host.UsableMemory(),
			}
			if folder.Settings.Clients != nil {
				cfg.Clients = *folder.Settings.Clients
			}
			cfg.ReadKeys = func() ([]access.Key, error) { return readKeys(folder.Dir, cfg.Clients.RequireKey) }
			return api.NewServer(core, cfg)
		},
	}
}

func readKeys(dir string, required bool) ([]access.Key, error) {
	settings, err := layout.ReadSettings(dir)
	return layout.KeysOf(layout.SettingsPath(dir), settings.Clients, err, required)
}

// RunIfChild runs a node and exits, if package localnet started this process. A program without daemon.Command, such
// as a test, calls it first of all.
func RunIfChild() { RunIfChildOf(All) }

// RunIfChildOf is RunIfChild for a program with roles of its own.
func RunIfChildOf(roles daemon.Roles) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		return
	}
	root := &cobra.Command{Use: filepath.Base(os.Args[0])}
	root.AddCommand(daemon.Command(roles))
	root.SetArgs(os.Args[1:])
	os.Exit(daemon.ExitStatus(root.Execute()))
}
