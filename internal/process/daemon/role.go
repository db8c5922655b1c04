package daemon

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/base/parallel"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/speculate"
	"harborline.example/harborline/internal/process/host"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
)

// Role is what sets one kind of node apart.
type Role struct {
	Start node.Start
	// Turn, unless zero, is about as long as the node works at a time. On a shared machine it then gets ahead of
	// the executors, which all wake at once.
	Turn time.Duration
	// LeastProcs is how many processors the node keeps under any load.
	LeastProcs int
	// API, if set, makes the server for clients once Start has run.
	API func(*host.Host, *slog.Logger, *prometheus.Registry) (API, error)
}

// Roles gives a folder its role. Each program has its own, so that it links only the roles that it can run.
type Roles func(*layout.Folder, *slog.Logger) (Role, error)

// Executor is the role of an executor that has these versions of an application.
func Executor(folder *layout.Folder, versions ...*app.Application) Role {
	return Role{Start: func(cfg node.Config) (node.Core, error) {
		cfg.Memory, cfg.CheckpointDir = host.UsableMemory(), layout.CheckpointDir(folder.Dir)
		cfg.Speculator, cfg.CallThread = speculate.New(), new(parallel.Thread)
		return executor.Start(cfg, versions[0], folder.ChainGenesis, programOf(versions[1:])...)
	}}
}

// Chain is the Roles of a chain's own program.
func Chain(versions ...*app.Application) Roles {
	return func(folder *layout.Folder, log *slog.Logger) (Role, error) {
		if folder.Self.Role != wire.RoleExecutor {
			return Role{}, fmt.Errorf(`%s is the folder of %s, and this program runs only executors: use "harborline node"`,
				folder.Dir, folder.Network.Name(folder.Self))
		}
		layouts, network, chain := app.Layouts(versions...), folder.Network, folder.Self.Chain
		taken, registered := layouts, network.RulesAt(network.Registered(chain))
		if !registered.Since3() {
			taken = stillTaken(layouts, versions, network, chain)
		}
		if err := guardNames(taken, registered, log); err != nil {
			return Role{}, err
		}
		err := guardTables(folder.Dir, layouts, upgradedUnchecked(network, chain), log)
		return Executor(folder, versions...), err
	}
}

func programOf(versions []*app.Application) (p replica.Program) {
	for _, version := range versions {
		p = append(p, version)
	}
	return p
}
