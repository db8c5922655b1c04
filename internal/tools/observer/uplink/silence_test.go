package uplink

import (
	"context"
	"log/slog"
	"net/http/httptrace"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/testing/sim"
)

func TestOnlyADownloadThatHasBegunGetsMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewGateways(sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1}), Options{Log: slog.New(slog.DiscardHandler)})
		h := &habit{stretches: true}
		lasts := func(begins bool) time.Duration {
			began := time.Now()
			_, err := once(t.Context(), g, h, func(ctx context.Context, _ *gateway) (bool, error) {
				if trace := httptrace.ContextClientTrace(ctx); begins && trace != nil {
					trace.GotFirstResponseByte()
				}
				<-ctx.Done()
				return false, ctx.Err()
			})
			require.Error(t, err)
			return time.Since(began)
		}
		require.Equal(t, []time.Duration{callLife, callLife, callLife, 2 * callLife}, []time.Duration{lasts(false), lasts(false), lasts(true), lasts(true)})
	})
}

func TestAFailedCallDoesNotLowerTheLeastRateOfSnapshots(t *testing.T) {
	s := snapshots{leastRate: firstLeastRate}
	require.True(t, s.tooSlow(&download{waited: callLife, failed: true}, 1<<20))
	require.EqualValues(t, firstLeastRate, s.leastRate)
	require.True(t, s.tooSlow(&download{waited: callLife}, 1<<20))
	require.EqualValues(t, firstLeastRate/2, s.leastRate)
}
