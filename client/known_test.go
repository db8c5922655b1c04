package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// The failed gateway may have ordered the bundle, so only an outcome can end it. Meanwhile it gives way to the later call.
func TestABundleIsNotOvertakenWhenAGatewayFailsBesideAStoppedChain(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		s, gateways := newSender(t), newFakes(t, swallows, swallows)
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		c := dial(t, gateways, client.Options{})
		bundle := s.send(c, "chain-1", "chain-3")
		usual := c.UsualGateway(bundle)
		time.Sleep(50 * time.Millisecond)
		gateways[1-usual].set(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if submission.Header.LegOn(3) < 0 {
				s.saves(m, tag, submission)
				return
			}
			refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
			m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
		})
		gateways[usual].server.kill()
		time.Sleep(time.Second)
		later := s.send(c, "chain-1")
		time.Sleep(time.Second)
		gateways[1-usual].set(s.saves)
		require.NoError(t, s.disorder())
		require.NoError(t, s.errs[later.ID()])
		if broken = s.errs[bundle.ID()]; broken != nil {
			require.ErrorIs(t, broken, errOvertaken)
		}
	})
	knownbug.Shows(t, broken)
}

// To the client, the jump is a log that falls behind between the greeting and the outcome.
func TestAnOutcomeVerifiesThoughTheClockJumpsWhileItIsAwaited(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		gateways := newFakes(t, commitsAt(func() time.Duration { return -2 * time.Minute }, func(*wire.FinalHeader) {}))
		if _, broken = dial(t, gateways, client.Options{}).Submit(t.Context(), build(t, "chain-1")); broken != nil {
			requireError(t, broken, client.CodeUnverified, false)
		}
	})
	knownbug.Shows(t, broken)
}

func TestACallWithoutAPositionThatALiarHasDeclinedDoesNotRunLate(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.gateway.set(hoarding(q.hoard, refuses(client.CodeSenderOverload, time.Hour)))
		requireDeclined(t, q.try(q.sign("salted and stored", client.Draft{})), client.CodeSenderOverload)
		earlier := <-q.hoard
		if q.gateway.set(q.saves); q.try(q.sign("plain", client.Draft{})) == nil && q.places(earlier) {
			broken = errors.New("it ran after a later call")
		}
	})
	knownbug.Shows(t, broken)
}
