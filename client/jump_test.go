package client_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestAnOutcomeVerifiesThoughTheClockJumpsWhileItIsAwaited(t *testing.T) {
	start := func(t *testing.T, then behaviour, asleep bool) (*client.Client, []*fakeGateway) {
		var ahead atomic.Int64
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			ahead.Store(int64(90 * time.Second))
			then(m, tag, s)
		}, commits)
		gateways[0].greeting, gateways[1].greeting = present, present
		return dial(t, gateways, client.Options{}.WithClockAhead(&ahead, asleep)), gateways
	}
	for name, then := range map[string]behaviour{"at its gateway": commits, "after a failover": swallows} {
		run(t, name, func(t *testing.T) {
			c, gateways := start(t, then, false)
			mustCommit(t, c, build(t, "chain-1"))

			sent := gateways[0].received.Load() + gateways[1].received.Load()
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			requireError(t, err, client.CodeUnverified, true)
			require.ErrorContains(t, err, "set the clock")
			require.Equal(t, sent, gateways[0].received.Load()+gateways[1].received.Load())
		})
	}
	run(t, "but an answer from before a sleep does not", func(t *testing.T) {
		c, _ := start(t, commits, true)
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		require.Error(t, err)
		require.False(t, client.IsRefused(err))
	})
}

func TestAnOutcomeVerifiesAfterAJumpWithoutAClockThatCountsSleep(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		var ahead atomic.Int64
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			ahead.Store(int64(90 * time.Second))
			commits(m, tag, s)
		}, commits)
		gateways[0].greeting, gateways[1].greeting = present, present
		c := dial(t, gateways, client.Options{}.WithClockAhead(&ahead, false).WithoutBootClock())
		if _, broken = c.Submit(t.Context(), build(t, "chain-1")); broken != nil {
			require.False(t, client.IsRefused(broken))
		}
	})
	knownbug.Shows(t, broken)
}
