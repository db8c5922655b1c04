package daemon

import (
	"fmt"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/internal/api"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/host"
	"harborline.example/harborline/internal/layout"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/sequencer"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/wire"
)

// role is what sets one kind of node apart.
type role struct {
	start node.Start
	// turn, unless zero, is about as long as the node works at a time. On a shared machine it then gets ahead of
	// the executors, which all wake at once.
	turn time.Duration
	// api, if set, makes the server for clients once start has run.
	api func(api.Config) (*api.Server, error)
}

func roleOf(folder *layout.Folder, versions []*app.Application) (role, error) {
	switch folder.Self.Role {
	case wire.RoleSequencer:
		return role{start: sequencer.Start, turn: 100 * time.Microsecond}, nil
	case wire.RoleStorage:
		return role{start: storage.Start, turn: 300 * time.Microsecond}, nil
	case wire.RoleGateway:
		return gatewayRole(), nil
	default:
		if len(versions) == 0 {
			application, err := apps.Named(folder.Network.Chain(folder.Self.Chain).App)
			if err != nil {
				return role{}, fmt.Errorf("%w, or start this folder with the chain's own program", err)
			}
			versions = append(versions, application)
		}
		return role{start: func(cfg node.Config) (node.Core, error) {
			cfg.Memory = host.UsableMemory()
			return executor.Start(cfg, versions[0], folder.ChainGenesis, versions[1:]...)
		}}, nil
	}
}

func gatewayRole() role {
	var core *gateway.Gateway
	return role{
		turn: 500 * time.Microsecond,
		start: func(cfg node.Config) (_ node.Core, err error) {
			core, err = gateway.New(cfg)
			return core, err
		},
		api: func(cfg api.Config) (*api.Server, error) { return api.NewServer(core, cfg) },
	}
}
