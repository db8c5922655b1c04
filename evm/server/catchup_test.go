package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
)

func TestCatchingUpEndsOnlyNearThePresent(t *testing.T) {
	const history, slotTime = 10_000, 10 * time.Millisecond
	for name, c := range map[string]struct {
		pause    time.Duration
		slots    client.Slot
		outcomes int
	}{"busy": {100 * time.Millisecond, 30, 1}, "quiet": {10 * time.Second, 2 * history, 0}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				newest := func() client.Slot { return history + client.Slot(time.Since(began)/slotTime) }
				race, span := newCatchUp(newest), &client.Span{Outcomes: make([]client.ChainOutcome, c.outcomes)}
				for !race.endsWith(span) {
					time.Sleep(c.pause)
					span.Until = min(span.Until+c.slots, newest()-1)
					require.Less(t, time.Since(began), time.Minute)
				}
				require.LessOrEqual(t, time.Duration(newest()-span.Until)*slotTime, maxFirstLag)
			})
		})
	}
}
