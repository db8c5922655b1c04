package executor

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor/history"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/run"
	"harborline.example/harborline/internal/protocol/wire"
)

// StartKeyless starts an observer on a seat's links.
func StartKeyless(cfg node.Config, application app.Machine, genesis func() ([]byte, error)) (node.Core, error) {
	cfg.Key = nil
	return StartObserver(cfg, replica.Program{application}, genesis, nil, new(bystander))
}

// Reached is the newest slot that an observer may tell of.
func Reached(core node.Core) wire.Slot {
	return core.(Observer).signer.(*seatless).audience.(*bystander).reached
}

type bystander struct{ reached wire.Slot }

func (*bystander) Installed(history.Mark) {}
func (*bystander) Changed(*run.Slot)      {}

func (b *bystander) Reached(p *wire.ProvenSlice, _ wire.SlotRoot) { b.reached = p.Header.Slot }
