package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/knownbug"
	"harborline.example/harborline/internal/wire"
)

// The later call must not wait for the stopped chain, and nothing takes signed bytes back from a gateway that does not listen.
func TestABundleIsNotOvertakenThoughAFrozenGatewayOrdersItLate(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		s, hoard := newStranded(t), make(chan *wire.Submission, 1)
		s.failed.set(hoarding(hoard, swallows))
		s.sendBuilt(s.c, s.bundle)
		s.pass(s.failed.server.kill)
		s.requireOnlyPassed(s.bundle, client.CodeChainLagging)
		s.places(<-hoard)
		outcome, err := s.c.Submit(t.Context(), s.bundle)
		if require.NoError(t, err); !outcome.Committed() {
			broken = errOvertaken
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

// They must keep out the call that was given up, and so must the next. A position is in only one lane.
func TestBytesThatAreTakenJustAfterACallWasGivenUpCanBeKept(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		kept := bodyOf(t, q.sign("stored", client.Draft{}))
		if q.places(q.giveUp(q.sign("plain", client.Draft{}))); !q.places(kept) {
			broken = errOvertaken
		}
	})
	knownbug.Shows(t, broken)
}
