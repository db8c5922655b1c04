package executor

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/wire"
)

// StartKeyless starts an observer on a seat's links.
func StartKeyless(cfg node.Config, application app.Machine, genesis func() ([]byte, error)) (node.Core, error) {
	cfg.Key = nil
	return StartObserver(cfg, replica.Program{application}, genesis, nil, nobody{})
}

type nobody struct{}

func (nobody) Installed(history.Mark)                   {}
func (nobody) Changed(*run.Slot)                        {}
func (nobody) Reached(*wire.ProvenSlice, wire.SlotRoot) {}
