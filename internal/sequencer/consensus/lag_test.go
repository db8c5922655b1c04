package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
)

func TestALastingLagIsToldAndOnePauseIsNot(t *testing.T) {
	var l lag
	params, block := wire.DefaultParams(), wire.Block{Body: wire.Body{Batches: make([]wire.CertifiedBatch, 1)}}
	beat := params.SlotInterval()
	trains := func(count int, apart ...time.Duration) (changes int) {
		for i := range count {
			told := l.told
			block.Header.Time = block.Header.Time.Add(apart[i%len(apart)])
			if l.observe(&block, beat, true, params); l.told != told {
				changes++
			}
		}
		return changes
	}
	require.Zero(t, trains(50, beat)+trains(1, time.Second)+trains(50, beat))

	trains(50, beat*9/4)
	require.Equal(t, beat, l.told)
	require.Zero(t, trains(50, beat*3/2, beat*5/2), "jitter around a step costs no messages")

	trains(50, beat)
	require.Zero(t, l.told)

	trains(50, beat*3)
	l.observe(new(wire.Block), beat, false, params)
	require.Zero(t, l.told, "the load has ended")
}

func TestGatewaysSealLessOftenWhileTrainsLagAndThatDoesNotKeepThemLagging(t *testing.T) {
	var l lag
	params, block := wire.DefaultParams(), wire.Block{Body: wire.Body{Batches: make([]wire.CertifiedBatch, 1)}}
	beat := params.SlotInterval()
	// settle returns the gateways' beat when a train takes so long, and waits for their batches.
	settle := func(takes time.Duration) (sealing time.Duration) {
		for range 100 {
			sealing, _ = l.tell(beat, params)
			block.Header.Time = block.Header.Time.Add(max(takes, sealing))
			l.observe(&block, beat, true, params)
		}
		sealing, rest := l.tell(beat, params)
		require.Equal(t, beat+l.told, sealing+rest, "followers allow for all of the lag")
		return sealing
	}
	require.Equal(t, beat, settle(beat*7/4))
	require.Equal(t, beat*3/2, settle(beat*9/4))
	require.Equal(t, beat*2, settle(beat*11/4))
	require.Equal(t, beat, settle(beat/2))
	require.Zero(t, l.told)
}
