package simulate

import (
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/executor/speculate"
)

// drawRunAhead chooses how many executors follow only final blocks, as shared ones do.
func (r *run) drawRunAhead() {
	settings := []struct {
		name string
		list []bool
	}{{"never", []bool{true}}, {"mixed", []bool{true, false, false}}, {"always", []bool{false}}}
	drawn := settings[pick(r, 0, 1, 1, 2, 2, 2, 2, 2)]
	r.finalOnly = drawn.list
	r.result.Setup += ", ahead " + drawn.name
}

func (r *run) startExecutor(cfg node.Config) (node.Core, error) {
	cfg.FinalOnly = pick(r, r.finalOnly...)
	cfg.LargeSlot = pick(r, 0, 1, 3)
	if seed := r.result.Seed + uint64(cfg.Self.Index); seed%2 == 0 { // the twin never guesses
		cfg.Speculator = speculate.Seeded(seed)
	}
	if r.onDisk {
		cfg.StateMemory = pick(r, stateMemories...)
	}
	cfg.Watchdog = func(step func()) {
		if r.invented == 0 { // only a made-up call can be stuck
			step()
		} else if err := contain(step); err != nil {
			r.saw("path/restart for a stuck call")
			cfg.Stop(err)
		}
	}
	return executor.Start(cfg, tokens, noGenesisData, nextTokens)
}
