package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// A bundle gives way, and is then saved and commits. A later call of its signer must not bring it back.
func TestABundleThatGaveWayAndCommittedEndsOnlyOnce(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 2 * time.Minute} {
		run(t, fmt.Sprint("the client closes after ", wait), func(t *testing.T) {
			s := newStranded(t)
			s.failed.set(func(_ *frame.Reply, _ uint64, submission *wire.Submission) { s.places(submission) })
			var ends, commits atomic.Int64
			require.NoError(t, s.c.Send(s.bundle, client.Watch{Final: func(o *client.Outcome, _ error) {
				if ends.Add(1); o != nil && o.Committed() {
					commits.Add(1)
				}
			}}))
			time.Sleep(50 * time.Millisecond)
			s.failed.server.kill()
			time.Sleep(time.Second)
			s.other.set(refuses(client.CodeSenderOverload, time.Hour))
			_, err := s.c.Submit(t.Context(), build(t, "chain-1"))
			requireDeclined(t, err, client.CodeSenderOverload)
			s.other.set(s.saves)
			time.Sleep(3 * time.Second)
			mustCommit(t, s.c, build(t, "chain-1"))
			time.Sleep(wait)
			require.NoError(t, s.c.Close())
			require.EqualValues(t, 1, commits.Load())
			require.EqualValues(t, 1, ends.Load())
		})
	}
}

func TestASavedCallGetsItsOutcomeThoughAnEarlierOneIsGivenUpAndItsGatewayDies(t *testing.T) {
	for _, way := range signings {
		run(t, way, func(t *testing.T) {
			q, ended := newQuitter(t), make(chan error, 1)
			l := newFakeLog(t, shownSlot, shownSlot) // which bears the first call's receipt out
			var saved atomic.Int64
			saves := func(m *frame.Reply, tag uint64, s *wire.Submission) {
				saved.Add(1)
				q.places(s)
				callsSaved(client.Place{Slot: shownSlot})(m, tag, s)
			}
			gateways := q.fakes(saves, saves)
			gateways[0].log, gateways[1].log, l.trip = l, l, time.Millisecond
			q.client, q.key = dial(t, gateways, client.Options{AllGateways: true}), alice
			require.NoError(t, q.client.See(present()))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() { _, _ = q.client.Submit(ctx, l.s) }()
			time.Sleep(20 * time.Millisecond)
			second := q.sign(way, client.Draft{})
			require.NoError(t, q.client.Send(second, client.Watch{Final: func(_ *client.Outcome, err error) { ended <- err }}))
			time.Sleep(20 * time.Millisecond)
			require.EqualValues(t, 2, saved.Load())
			cancel()
			time.Sleep(20 * time.Millisecond)
			usual := q.client.UsualGateway(second)
			gateways[1-usual].set(q.saves)
			gateways[usual].server.kill()
			require.NoError(t, <-ended)
		})
	}
}

func TestANumberOutlastsAnEarlierOneThatTheProgramHasTakenAndGivenAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		kept := bodyOf(t, q.sign("numbered", client.Draft{Expiry: time.Now().Add(5 * time.Minute)})).Legs[0]
		later := q.giveUp(q.sign("plain", client.Draft{})).Legs[0]
		require.Equal(t, kept.Lane, later.Lane)
		require.Greater(t, later.Number&^wire.LastingBit, kept.Number&^wire.LastingBit)
		require.NotZero(t, later.Number&wire.LastingBit)
	})
}
