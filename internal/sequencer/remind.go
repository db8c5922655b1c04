package sequencer

import (
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/ledger"
	"harborline.example/harborline/internal/protocol/wire"
)

// SteppingIn implements consensus.Host. An executor that is hurried sends its waiting shares to that sequencer.
func (s *sequencer) SteppingIn() {
	_, _, tip := s.engine.Coming()
	for chain := range tip.Owing(tip.Slot) {
		if n := s.cfg.Network; n.HasChain(chain) { // links know only what is final
			s.cfg.Send(&wire.Hurry{}, n.Executors(chain).Nodes...)
		}
	}
}

// remind hurries the executors of each chain whose report is late, while it can still be in time. An idle executor
// takes seconds to notice that its source has died or restarted, and the push that would tell it may be lost.
func remind(cfg node.Config, head *ledger.State) {
	n := head.Registry()
	every := max(n.Params.ReportAge/4, 1)
	if head.Slot%every != 0 {
		return
	}
	for chain := range head.Owing(head.Slot - every) {
		// One more sequencer does it than may fail.
		if (int(chain)+int(cfg.Self.Index))%n.Sequencers().Size() <= n.Sequencers().Absent {
			cfg.Send(&wire.Hurry{}, n.Executors(chain).Nodes...)
		}
	}
}
