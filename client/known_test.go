package client_test

import (
	"fmt"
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

// The second had a lane of its own, so that the two could be sent in either order.
func TestAPromptThatWasSignedBeforeACallWasGivenUpIsNotAskedForAgain(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		first, second := q.sign("prompt", client.Draft{}), q.sign("prompt", client.Draft{})
		q.giveUp(first)
		q.gateway.set(q.saves)
		if broken = q.try(second); broken != nil {
			requireDeclined(t, broken, client.CodeOutOfOrder)
		}
	})
	knownbug.Shows(t, broken)
}

// That one has a position, so a call that went ahead would make it abort.
func TestASubmissionWaitsForNoneThatOnlyAGatewayCallsNotValidYet(t *testing.T) {
	var broken error
	if waited := waitsBehind(t, false); waited >= 50*time.Millisecond {
		require.LessOrEqual(t, waited, time.Second)
		broken = fmt.Errorf("it has waited for %v", waited)
	}
	knownbug.Shows(t, broken)
}

// A liar may have kept the declined bytes, and no one position keeps them all out.
func TestDeclinedCallsThatWereSignedEarlyHoldUpNoOther(t *testing.T) {
	for name, calls := range map[string]func(*quitter) []*client.Submission{
		"two at once from a device": func(q *quitter) []*client.Submission {
			return []*client.Submission{q.sign("agent", client.Draft{}), q.sign("agent", client.Draft{})}
		},
		"salted and stored": func(q *quitter) []*client.Submission {
			return []*client.Submission{q.sign("salted and stored", client.Draft{})}
		},
		"parsed without a position": func(q *quitter) []*client.Submission {
			return []*client.Submission{parsed(q.T, q.sign("salted and stored", client.Draft{}).Bytes())}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var broken error
			synctest.Test(t, func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(refuses(client.CodeSenderOverload, 30*time.Millisecond))
				for _, s := range calls(q) {
					q.open.Go(func() { requireDeclined(t, q.try(s), client.CodeSenderOverload) })
				}
				time.Sleep(10 * time.Millisecond)
				q.gateway.set(refuses(client.CodeSenderOverload, time.Hour))
				q.open.Wait()
				broken = q.nextIsLockedOut()
			})
			knownbug.Shows(t, broken)
		})
	}
}

// Copies learn of each other's outcome only if this process gave out their position.
func TestForeignBytesThatHaveCommittedThroughAnotherClientHoldUpNoOther(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		stored := q.sign("salted and stored", client.Draft{}).Bytes()
		q.giveUp(parsed(t, stored))
		q.gateway.set(q.saves)
		mustCommit(t, dial(t, []*fakeGateway{q.gateway}, client.Options{}), parsed(t, stored))
		broken = q.nextIsLockedOut()
	})
	knownbug.Shows(t, broken)
}

func (q *quitter) nextIsLockedOut() error {
	q.gateway.set(q.saves)
	err := q.try(q.sign("plain", client.Draft{}))
	if err != nil {
		require.Equal(q, client.CodeOutOfOrder, client.CodeOf(err))
	}
	return err
}
