package resolve_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/executor/resolve/versioned"
	"harborline.example/harborline/internal/protocol/wire"
)

// A random run's slices are run again as a forfeit, which strays amid whatever holds, waits and stacks there are by then.
func TestAForfeitMayStrayAtAnyMoment(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s := newCurrentSchedule(seed)
		first := s.chains[1]
		genesis, inputs := maps.Clone(first.dense.state), []resolve.Input{}
		first.beforeStep = func(in resolve.Input) { inputs = append(inputs, in) }
		require.NoError(t, s.play())

		config, lost := first.config, wire.Slot(0)
		config.Forfeit, config.ForgivenUntil = s.slot, s.slot
		switch seed % 3 {
		case 1:
			lost = wire.Slot(1 + s.rng.IntN(60))
		case 2:
			genesis[keyName(s.rng.IntN(keyCount))] = app.EncodeCounter(firstCount + 1)
		}
		again := &chain{config: config, dense: replica{Chain: versioned.New(config), state: genesis}}
		again.sparse = replica{Chain: versioned.New(config), state: maps.Clone(genesis)}
		strayed := seed%3 == 2
		for _, in := range inputs {
			if in.Slot == lost && len(in.Batches) > 0 {
				in.Batches = []resolve.Batch{{}}
			}
			_, err := again.step(in)
			require.NoError(t, err, "seed %d", seed)
			require.NoError(t, again.stopped, "seed %d", seed)
			if in.Slot%7 == 0 {
				require.NoError(t, again.restore(in.Slot), "seed %d", seed)
			}
			strayed = strayed || slices.ContainsFunc(in.Batches, func(b resolve.Batch) bool { return len(b.Entries) == 0 })
			if !strayed {
				require.Equal(t, first.history[:len(again.history)], append([]final{}, again.history...), "seed %d", seed)
			}
		}

		stands := map[wire.ID]wire.Place{}
		for _, f := range first.history {
			if f.Reason.Cause == wire.Committed {
				stands[f.ID] = f.Place
			}
		}
		for _, f := range again.history {
			if len(s.all[f.ID].header.Legs) > 1 {
				require.Equal(t, stands[f.ID] == f.Place, f.Reason.Cause == wire.Committed || f.Reason.Name == "forfeited", "seed %d", seed)
			}
		}
		require.Zero(t, again.dense.Stats().OpenLegs+again.dense.Stats().HeldKeys+again.dense.Stats().Waiting, "seed %d", seed)
	}
}
