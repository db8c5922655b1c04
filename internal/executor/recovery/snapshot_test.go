package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/spans"
	"harborline.example/harborline/internal/protocol/wire"
)

type lagging struct {
	emptyChain
	lag time.Duration
}

func (l lagging) Lag() time.Duration { return l.lag }

// The figures are those of 100 million keys at 25,000 calls a second, whose effort is 1.4 s for each that passes.
func TestASnapshotIsNotFollowedByAnotherForTheSlotsThatPassedMeanwhile(t *testing.T) {
	const bytes, took = 5_000_000_000, 37 * time.Second
	quicker := func(lag time.Duration) bool {
		next := transfer{chain: lagging{lag: lag}, bytesPerMicro: bytes / float64(took.Microseconds())}
		return next.quicker(&wire.Snapshot{Slot: 1, Bytes: bytes, Effort: uint64(lag.Microseconds()) * 14 / 10})
	}
	require.False(t, quicker(took+10*time.Second))
	require.True(t, quicker(3*took))
}

func TestASnapshotPastLostSlotsIsTakenThoughItSavesNoEffort(t *testing.T) {
	next, offer := transfer{chain: lagging{lag: time.Minute}}, &wire.Snapshot{Slot: 200}
	require.False(t, next.quicker(offer))
	next.cfg.LostSlots = spans.Set[wire.Slot]{{After: 64, Until: 128}}
	require.True(t, next.quicker(offer))
	require.False(t, next.quicker(&wire.Snapshot{Slot: 64}))
}
