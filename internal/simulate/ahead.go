package simulate

import (
	"harborline.example/harborline/internal/executor"
	"harborline.example/harborline/internal/node"
	"harborline.example/harborline/internal/speculate"
)

// drawRunAhead chooses from what each start of an executor draws its setting.
func (r *run) drawRunAhead() {
	settings := []struct {
		name string
		list []node.RunAhead
	}{
		{"never", []node.RunAhead{node.NeverAhead}}, {"across regions", []node.RunAhead{node.AutoAhead}},
		{"mixed", []node.RunAhead{node.AutoAhead, node.NeverAhead, node.AlwaysAhead, node.AlwaysAhead}},
		{"always", []node.RunAhead{node.AlwaysAhead}},
	}
	drawn := settings[pick(r, 0, 1, 1, 2, 2, 3, 3, 3)]
	r.runAhead = drawn.list
	r.result.Setup += ", ahead " + drawn.name
}

func (r *run) startExecutor(cfg node.Config) (node.Core, error) {
	cfg.RunAhead = pick(r, r.runAhead...)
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
