package simulate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// When several slots become final at once, the newest can be sent first, and an empty one need not be sent at all.
func TestAPauseOfTheLogCountsInWhateverOrderItsSlotsAreSent(t *testing.T) {
	const pause = 3 * time.Second
	r := smallRun(1)
	late := newRun(r.result.Seed, nil) // it has no nodes, and is sent only the newest slot
	var newest *wire.ProvenSlice
	r.Watch = func(from *sim.Node, m wire.Message) {
		switch m := m.(type) {
		case *wire.Proposal:
			late.log.propose(m)
		case *wire.ProvenSlice:
			newest = copyOf(m)
		}
		r.witness.watch(from, m)
	}
	r.Run(2 * time.Second)
	require.Less(t, r.witness.longestPause, time.Second)
	for _, m := range r.honest(wire.RoleSequencer) {
		m.Pause()
		r.After(pause, m.Resume)
	}
	r.Run(2 * pause)
	require.Greater(t, r.witness.longestPause, pause-time.Second)

	late.Run(r.Elapsed())
	late.witness.slice(newest)
	require.Empty(t, late.result.Violations)
	require.Equal(t, r.witness.longestPause, late.witness.longestPause)
}
