package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLinksOpenInWavesThatSilentPeersCannotHoldUp(t *testing.T) {
	var o opening
	for range 4 * waveLinks {
		o.waiting = append(o.waiting, &link{newest: new(conn)})
	}
	now := time.Unix(1, 0)
	left := func(after time.Duration) int {
		now = now.Add(after)
		o.advance(now)
		return len(o.waiting)
	}
	require.Equal(t, 3*waveLinks, left(0))
	require.Equal(t, 3*waveLinks, left(waveLasts/2))
	for _, l := range o.wave {
		l.tried = true
	}
	require.Equal(t, 2*waveLinks, left(0))
	o.waiting[0].tried = true // a message has called for it
	require.Equal(t, waveLinks-1, left(waveLasts))
	require.Zero(t, left(waveLasts))
	require.Zero(t, o.nextWave)
}
