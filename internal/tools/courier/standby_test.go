package courier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStandbyWaitsOnlyWhileAnotherCourierIsStillBehindItsErrand(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(1e12 + int64(ms)) }
	var p progress
	require.False(t, p.mayReach(at(0), at(250), StandbyWait), "nobody has carried any")
	for now := 0; now < 3000; now += 10 { // the other is 900 ms behind, and skips the errand of 1,000 ms
		p.note(at(now-900), at(now), StandbyWait)
		if now <= 1900 || now > 1900+250+130 {
			require.Equal(t, now <= 1900, p.mayReach(at(1000), at(now), StandbyWait), now)
		}
	}
	require.True(t, p.mayReach(at(2900), at(3100), StandbyWait))
	require.False(t, p.mayReach(at(2900), at(3250), StandbyWait), "it has stopped")
}
