package client_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/api/frame"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
)

func callsSaved(at client.Place) behaviour {
	return func(m *frame.Reply, tag uint64, _ *wire.Submission) {
		m.Saved = append(m.Saved, frame.Saved{Place: at, Tags: []uint64{tag}})
	}
}

func TestACallThatALiarHasKeptDoesNotRunAfterOneInAnotherLane(t *testing.T) {
	for name, lie := range map[string]behaviour{
		"declined": refuses(client.CodeSenderOverload, time.Hour), "denied": refuses(client.CodeBadSignature, 0), "saved": callsSaved(place),
	} {
		for _, resent := range []bool{true, false} {
			run(t, fmt.Sprint(name, ", resent: ", resent), func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(lie)
				earlier, later := q.sign("salted and stored", client.Draft{}).Bytes(), q.sign("plain", client.Draft{Expiry: time.Now().Add(5 * time.Minute)})
				require.Error(t, q.try(parsed(t, earlier)))
				q.gateway.set(q.saves)
				_, err := q.client.Submit(t.Context(), later)
				require.Equal(t, client.CodeOutOfOrder, client.CodeOf(err))
				require.Empty(t, q.saved)
				if resent {
					mustCommit(t, q.client, parsed(t, earlier))
				} else {
					time.Sleep(2*time.Minute + time.Second)
				}
				mustCommit(t, q.client, later)
			})
		}
	}
}

func TestACallThatWasGivenUpOnceSavedHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, gateways := newFakeLog(t, shownSlot, shownSlot), newFakes(t, callsSaved(client.Place{Slot: shownSlot}))
		gateways[0].log, l.trip = l, 10*time.Millisecond
		c := dial(t, gateways, client.Options{})
		require.NoError(t, c.See(present()))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		_, err := c.Submit(ctx, l.s)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Zero(t, l.fetches.Load())

		gateways[0].set(commits)
		unplaced := build(t, "chain-1")
		unplaced.Draft()
		began := time.Now()
		mustCommit(t, c, parsed(t, unplaced.Bytes()))
		require.Less(t, time.Since(began), 50*time.Millisecond)
		require.EqualValues(t, 1, l.fetches.Load())
	})
}

func TestBytesThatAreForgedOrLiveTooLongDoNotStopTheirSigner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.gateway.set(refuses(client.CodeBadSignature, 0))
		forged := bodyOf(t, q.sign("salted and stored", client.Draft{}))
		forged.Legs[0].Signature[0]++
		requireDeclined(t, q.try(parsed(t, codec.Encode(forged))), client.CodeBadSignature)
		far := q.sign("plain", client.Draft{Expiry: time.Now().Add(time.Hour)}).ForOthers()
		requireDeclined(t, q.try(parsed(t, far.Bytes())), client.CodeExpiryTooFar)
		q.gateway.set(q.saves)
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
	})
}

func TestADeclinedCallThatBlocksGetsNoneRefusedThatWasMadeMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		declined, tries := q.sign("prompt", client.Draft{}), first(1)
		q.gateway.set(func(m *frame.Reply, tag uint64, s *wire.Submission) {
			switch {
			case s.Header.ID() != declined.ID():
				q.saves(m, tag, s)
			case tries():
				refuses(client.CodeSenderOverload, 30*time.Millisecond)(m, tag, s)
			default:
				refuses(client.CodeSenderOverload, time.Hour)(m, tag, s)
			}
		})
		q.open.Go(func() { requireDeclined(t, q.try(declined), client.CodeSenderOverload) })
		time.Sleep(10 * time.Millisecond)
		mustCommit(t, q.client, q.sign("prompt", client.Draft{}))
		q.open.Wait()
	})
}

func TestASecondCallThatIsGivenUpDoesNotLockItsSignerOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		q.gateway.set(q.saves)
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
		q.gateway.set(hoarding(q.hoard, swallows))
		earlier := q.giveUp(parsed(t, q.sign("stored", client.Draft{}).Bytes()))
		q.requireOrder(earlier, q.giveUp(q.sign("plain", client.Draft{})))
	})
}

func TestADeclinedCallThatIsSignedAgainIsALaterCall(t *testing.T) {
	for way, want := range map[string]client.Code{"stored": "", "salted and stored": client.CodeOutOfOrder} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			declined := q.sign("plain", client.Draft{})
			q.gateway.set(refuses(client.CodeSenderOverload, time.Hour))
			requireDeclined(t, q.try(declined), client.CodeSenderOverload)
			q.gateway.set(q.saves)
			mustCommit(t, q.client, q.sign("plain", client.Draft{}))
			q.gateway.set(hoarding(q.hoard, swallows))
			earlier := q.giveUp(parsed(t, q.sign(way, client.Draft{}).Bytes()))
			q.gateway.set(q.saves)
			require.Equal(t, want, client.CodeOf(q.try(declined)))
			require.NotEqual(t, slices.Contains(q.saved, declined.ID()), q.places(earlier))
		})
	}
}

func TestACallThatHasCommittedThroughAnotherClientHoldsUpNoOther(t *testing.T) {
	for _, copied := range []bool{true, false} {
		run(t, fmt.Sprint("copied: ", copied), func(t *testing.T) {
			q := newQuitter(t)
			s := q.sign("stored", client.Draft{})
			if q.giveUp(s); copied {
				s = parsed(t, s.Bytes())
			}
			q.gateway.set(q.saves)
			mustCommit(t, dial(t, []*fakeGateway{q.gateway}, client.Options{}), s)
			mustCommit(t, q.client, q.sign("plain", client.Draft{}))
		})
	}
}
