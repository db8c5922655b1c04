package client_test

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// quitter gives up each call of a new signer, while a gateway keeps them.
type quitter struct {
	*sender
	client  *client.Client
	key     *client.Key
	hoard   chan *wire.Submission
	gateway *fakeGateway
}

func newQuitter(t *testing.T) *quitter {
	hoard := make(chan *wire.Submission, 1)
	gateways := newFakes(t, hoarding(hoard, swallows))
	return &quitter{newSender(t), dial(t, gateways, client.Options{}), client.GenerateKey(), hoard, gateways[0]}
}

var (
	positioned = []string{"plain", "stored", "agent", "numbered", "prompt"}
	signings   = append([]string{"salted and stored"}, positioned...)
)

func (q *quitter) sign(way string, d client.Draft) *client.Submission {
	signer := q.key.Public()
	if d.Legs = []client.Leg{{Chain: "chain-1", Method: "call", Signer: signer}}; way == "salted and stored" {
		random := client.GenerateKey().Public()
		d.Salt, d.Expiry = [8]byte(random[:]), time.Now().Add(time.Minute)
	}
	s, err := client.Build(network, d)
	require.NoError(q, err)
	sign := func(digest client.Hash) (client.Signature, error) { return q.key.Sign(digest), nil }
	switch way {
	case "plain":
		require.NoError(q, s.Sign(q.key))
	case "agent":
		require.NoError(q, s.SignWith(signer, sign))
	case "numbered":
		require.NoError(q, s.SignAt(q.client.NextPosition(), signer, sign))
	case "prompt":
		q.prompt(s)
	default:
		require.NoError(q, s.Sign(q.key))
		s.Bytes()
	}
	return s
}

func (q *quitter) prompt(s *client.Submission) {
	challenge, err := s.Challenge(q.key.Public())
	require.NoError(q, errors.Join(err, s.AddSignature(q.key.Public(), q.key.Sign(challenge))))
}

func (q *quitter) try(s *client.Submission) error {
	ctx, cancel := context.WithTimeout(q.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := q.client.Submit(ctx, s)
	return err
}

func (q *quitter) giveUp(s *client.Submission) *wire.Submission {
	require.ErrorIs(q, q.try(s), context.DeadlineExceeded)
	return <-q.hoard
}

// promptedAgain returns what reaches the gateway of a call that was refused unsent, once it is signed again.
func (q *quitter) promptedAgain(s *client.Submission, err error) *wire.Submission {
	requireDeclined(q.T, err, client.CodeOutOfOrder)
	require.Empty(q, q.hoard)
	q.prompt(s)
	return q.giveUp(s)
}

func (q *quitter) requireOrder(earlier, later *wire.Submission) {
	require.True(q, q.places(later))
	require.False(q, q.places(earlier), "it ran after a later call")
}

func TestTheOrderHoldsAcrossWaysToSignAndCallsThatAreNeverSent(t *testing.T) {
	for _, first := range positioned {
		for _, second := range signings {
			run(t, first+" then "+second, func(t *testing.T) {
				q := newQuitter(t)
				earlier := q.giveUp(q.sign(first, client.Draft{}))
				q.sign(second, client.Draft{})
				q.requireOrder(earlier, q.giveUp(q.sign(second, client.Draft{})))
			})
		}
	}
}

func TestCallsThatAreAllSignedFirstHaveTheOrderOfSending(t *testing.T) {
	for _, way := range positioned {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			passed, first, second := q.sign(way, client.Draft{}), q.sign(way, client.Draft{}), q.sign(way, client.Draft{})
			third := q.sign(way, client.Draft{})
			follow := func(s *client.Submission) *wire.Submission {
				if way != "prompt" {
					return q.giveUp(s)
				}
				return q.promptedAgain(s, q.try(s))
			}
			q.requireOrder(q.giveUp(first), follow(second))
			q.requireOrder(follow(third), follow(passed))
		})
	}
}

func TestAKeysCallsDoNotWaitForEachOtherThoughTheirBytesWereAllTakenFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, ended := newQuitter(t), make(chan error, 2)
		kept, first, second := q.sign("stored", client.Draft{}), q.sign("stored", client.Draft{}), q.sign("stored", client.Draft{})
		earlier, later := q.pursue(first, ended), q.pursue(second, ended)
		require.NotNil(t, later)
		q.requireOrder(earlier, later)
		require.True(t, q.places(bodyOf(t, kept)))
	})
}

// The client holds a call back only from its own gateways. What keeps the order against other routes is the signed number.
func TestBytesThatGoToTheLogByAnotherRouteKeepOutOnlyWhatWasSentBeforeTheyWereSigned(t *testing.T) {
	for _, signedFirst := range []bool{true, false} {
		run(t, strconv.FormatBool(signedFirst), func(t *testing.T) {
			q, ended := newQuitter(t), make(chan error, 2)
			first, second := q.sign("prompt", client.Draft{}), (*client.Submission)(nil)
			if signedFirst {
				second = q.sign("prompt", client.Draft{})
			}
			earlier := q.pursue(first, ended)
			if !signedFirst {
				second = q.sign("prompt", client.Draft{})
			}
			require.Equal(t, signedFirst, q.pursue(second, ended) == nil)
			require.True(t, q.places(bodyOf(t, second)))
			require.Equal(t, signedFirst, q.places(earlier))
		})
	}
}

func TestANumberOutlastsAnEarlierCallThoughTheClockIsFast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, logTime := newQuitter(t), time.Now().Add(-30*time.Second)
		q.giveUp(q.sign("plain", client.Draft{NotBefore: logTime}))
		later := q.giveUp(q.sign("plain", client.Draft{NotBefore: logTime, Expiry: time.Now().Add(10 * time.Second)}))
		require.NotZero(t, later.Legs[0].Number&wire.LastingBit)
	})
}

func TestACallThatNoNumberCanOutlastIsNotSent(t *testing.T) {
	for _, way := range []string{"plain", "stored", "agent", "numbered", "prompt"} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			err := q.try(q.sign(way, client.Draft{Expiry: time.Now().Add(time.Hour)}))
			require.Equal(t, client.CodeExpiryTooFar, client.CodeOf(err))
			require.Empty(t, q.hoard)
		})
	}
}

func TestBytesForOthersAreNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		voucher := bodyOf(t, q.sign("plain", client.Draft{}).ForOthers())
		require.True(t, q.places(q.giveUp(q.sign("plain", client.Draft{}))))
		require.True(t, q.places(voucher))
	})
}

// TypeScript's line.test.ts draws the same cases.
func TestEachCallKeepsOutAllEarlierOnesUntilTheyExpire(t *testing.T) {
	for seed := 1; seed <= 20; seed++ {
		run(t, strconv.Itoa(seed), func(t *testing.T) {
			q, state := newQuitter(t), seed
			draw := func(n int) int { state = state * 48271 % (1<<31 - 1); return state % n }
			var signed []*client.Submission
			var sent []*wire.Submission
			for range 30 {
				way, life := []string{"plain", "stored", "prompt"}[draw(3)], []time.Duration{10, 60, 300}[draw(3)]*time.Second
				lead := time.Duration(draw(50)) * time.Second
				signed = append(signed, q.sign(way, client.Draft{NotBefore: time.Now().Add(-lead), Expiry: time.Now().Add(life)}))
				if draw(3) == 0 {
					continue
				}
				at := draw(len(signed))
				if client.CodeOf(q.try(signed[at])) == client.CodeOutOfOrder {
					q.prompt(signed[at])
					require.ErrorIs(t, q.try(signed[at]), context.DeadlineExceeded)
				}
				later := <-q.hoard
				for _, earlier := range sent {
					a, b := earlier.Legs[0], later.Legs[0]
					require.True(t, a.Lane != 0 && a.Lane == b.Lane && a.Number&^wire.LastingBit < b.Number&^wire.LastingBit)
					kept := max(later.Header.Expiry, later.Header.NotBefore.Add(wire.ShortLife))
					require.True(t, b.Number&wire.LastingBit != 0 || kept >= earlier.Header.Expiry)
				}
				signed, sent = slices.Delete(signed, at, at+1), append(sent, later)
			}
		})
	}
}

func TestACopyThatIsParsedFromStoredBytesKeepsTheOrder(t *testing.T) {
	for _, first := range []string{"stored", "prompt"} {
		for _, second := range signings {
			run(t, first+" then "+second, func(t *testing.T) {
				q := newQuitter(t)
				stored := q.sign(first, client.Draft{}).Bytes()
				earlier := q.giveUp(parsed(t, stored))
				later := q.giveUp(q.sign(second, client.Draft{}))
				require.Equal(t, earlier, q.giveUp(parsed(t, stored)), "stored bytes can always be sent again")
				q.requireOrder(earlier, later)
			})
		}
	}
}

func TestABurstFromAFastClockIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(client.ForgetClocks)
		s := newSender(t)
		behind := func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if early := time.Until(submission.Header.NotBefore.Std()) + 10*time.Second; early > 0 {
				refuses(client.CodeNotYetValid, early+time.Millisecond)(m, tag, submission)
			} else {
				s.saves(m, tag, submission)
			}
		}
		gateways := newFakes(t, behind, behind)
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		c := dial(t, gateways, client.Options{})
		for i := range 50 {
			s.send(c, "chain-1")
			time.Sleep(time.Duration(i/25) * 10 * time.Millisecond)
		}
		s.requireAllInOrder()
	})
}

// requireRefusedUntilResent is for a later call whose position cannot keep the first out.
func (q *quitter) requireRefusedUntilResent(first, later *client.Submission) {
	q.giveUp(first)
	require.Equal(q, client.CodeOutOfOrder, client.CodeOf(q.try(later)))
	require.Empty(q, q.hoard)
	q.gateway.set(q.saves)
	require.NoError(q, errors.Join(q.try(first), q.try(later)))
	require.Equal(q, []client.ID{first.ID(), later.ID()}, q.saved)
}

func TestStoredBytesOfASaltedDraftDoNotRunLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		earlier := q.giveUp(q.sign("salted and stored", client.Draft{}))
		q.requireOrder(earlier, q.giveUp(q.sign("plain", client.Draft{})))
	})
}

func TestACallThatIsRelayedOrHasExpiredGetsNoOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()).ForOthers())
		q.giveUp(q.sign("salted and stored", client.Draft{}))
		time.Sleep(2 * time.Minute)
		q.giveUp(q.sign("plain", client.Draft{}))
	})
}

func TestADeviceThatSignsAgainMayUseTheSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, asked := newQuitter(t), 0
		s := unsignedBy(t, q.key.Public())
		require.NoError(t, s.SignWith(q.key.Public(), func(digest client.Hash) (client.Signature, error) {
			asked++
			s.Bytes()
			return q.key.Sign(digest), nil
		}))
		q.requireOrder(q.giveUp(q.sign("plain", client.Draft{})), q.giveUp(s))
		require.Equal(t, 2, asked)
	})
}

// pursue sends a call, and returns what reaches the gateway at once, if anything.
func (q *quitter) pursue(s *client.Submission, ended chan error) *wire.Submission {
	require.NoError(q, q.client.Send(s, client.Watch{Final: func(_ *client.Outcome, err error) { ended <- err }}))
	select {
	case sent := <-q.hoard:
		return sent
	case <-time.After(50 * time.Millisecond):
		return nil
	}
}

func TestAnOfferIsNotOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("prompt", client.Draft{}))
		offer, err := client.Build(network, client.Draft{Legs: []client.Leg{
			{Chain: "chain-1", Method: "call", Signer: q.key.Public()}, {Chain: "chain-2", Method: "call", Signer: bob.Public()},
		}})
		require.NoError(t, err)
		q.prompt(offer)
		taken := parsed(t, offer.Bytes())
		require.NoError(t, taken.Sign(bob))
		require.True(t, q.places(q.giveUp(q.sign("prompt", client.Draft{}))))
		require.True(t, q.places(bodyOf(t, taken)))
	})
}

func TestWhatIsSignedEarlyCanBeSentAtAnyTimeWhileNoCallIsGivenUp(t *testing.T) {
	for _, kept := range []string{"stored", "agent", "prompt"} {
		for _, other := range positioned {
			run(t, kept+" among "+other, func(t *testing.T) {
				q := newQuitter(t)
				gateways := newFakes(t, q.saves)
				gateways[0].roundTrip = 10 * time.Millisecond
				q.client = dial(t, gateways, client.Options{})
				var early []*client.Submission
				for range 3 {
					q.sendBuilt(q.client, q.sign(other, client.Draft{}))
					early = append(early, parsed(t, q.sign(kept, client.Draft{}).Bytes()), q.sign(kept, client.Draft{}))
				}
				q.requireAllInOrder()
				for _, s := range slices.Backward(early) {
					mustCommit(t, q.client, s)
				}
			})
		}
	}
}

func TestACallInAnotherLaneWaitsForThoseOnTheirWay(t *testing.T) {
	for _, first := range positioned {
		run(t, first, func(t *testing.T) {
			q, ended := newQuitter(t), make(chan error, 2)
			q.client = dial(t, newFakes(t, hoarding(q.hoard, swallows)), client.Options{Timeout: 300 * time.Millisecond})
			s := q.sign(first, client.Draft{})
			q.sign("prompt", client.Draft{}) // which is never sent, and must not be overtaken
			earlier := q.pursue(s, ended)
			time.Sleep(100 * time.Millisecond)
			later := q.sign("prompt", client.Draft{})
			require.Nil(t, q.pursue(later, ended))
			require.Equal(t, client.CodeTimeout, client.CodeOf(<-ended))
			q.requireOrder(earlier, q.promptedAgain(later, <-ended))
		})
	}
}

func TestADeviceSignsFallingExpiriesAheadOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		long, short := q.sign("numbered", client.Draft{Expiry: time.Now().Add(5 * time.Minute)}), q.sign("numbered", client.Draft{})
		signed := bodyOf(t, short).Legs[0]
		require.NotZero(t, signed.Number&wire.LastingBit)
		q.giveUp(long)
		require.Equal(t, signed.Signature, q.giveUp(short).Legs[0].Signature)
	})
}

func TestCopiesOfBytesThatWereAllTakenFirstDoNotRunLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		first, second := q.sign("stored", client.Draft{}), q.sign("stored", client.Draft{})
		earlier := q.giveUp(parsed(t, first.Bytes()))
		requireDeclined(t, q.try(parsed(t, second.Bytes())), client.CodeOutOfOrder)
		require.Empty(t, q.hoard)
		q.requireOrder(earlier, q.giveUp(q.sign("plain", client.Draft{})))
	})
}

func TestCallsThatTheClientCannotSignKeepTheOrderOfSending(t *testing.T) {
	salted := func(q *quitter, salt byte) *client.Submission {
		s, err := client.Build(network, client.Draft{
			Salt: [8]byte{salt}, Expiry: time.Now().Add(time.Minute), Legs: []client.Leg{{Chain: "chain-1", Method: "call", Signer: q.key.Public()}},
		})
		require.NoError(q, err)
		return s
	}
	for name, sign := range map[string]func(*testing.T, *quitter, byte) *client.Submission{
		"bytes of other processes": func(t *testing.T, q *quitter, i byte) *client.Submission {
			s := salted(q, i)
			sign := func(digest client.Hash) (client.Signature, error) { return q.key.Sign(digest), nil }
			require.NoError(t, s.SignAt(client.Position{Lane: uint64(i), Number: 1}, q.key.Public(), sign))
			return parsed(t, s.Bytes())
		},
		"bytes that were all taken first": func(t *testing.T, q *quitter, _ byte) *client.Submission {
			return parsed(t, q.sign("stored", client.Draft{}).Bytes())
		},
		"a wallet signs a salted draft": func(_ *testing.T, q *quitter, i byte) *client.Submission {
			s := salted(q, i)
			q.prompt(s)
			return s
		},
		"a wallet signs parsed bytes": func(t *testing.T, q *quitter, i byte) *client.Submission {
			s := parsed(t, salted(q, i).Bytes())
			q.prompt(s)
			return s
		},
	} {
		run(t, name, func(t *testing.T) {
			q := newQuitter(t)
			if first, second := sign(t, q, 1), sign(t, q, 2); bodyOf(t, first).Legs[0].Lane != 0 {
				q.requireRefusedUntilResent(first, second)
			} else {
				require.True(t, client.IsUnordered(q.try(first)))
			}
		})
		run(t, name+", and both are open at once", func(t *testing.T) {
			q, ended := newQuitter(t), make(chan error, 2)
			first, second := sign(t, q, 1), sign(t, q, 2)
			require.NotNil(t, q.pursue(first, ended))
			require.Nil(t, q.pursue(second, ended))
			q.gateway.set(q.saves)
			require.NoError(t, errors.Join(<-ended, <-ended))
			require.Equal(t, []client.ID{first.ID(), second.ID()}, q.saved)
		})
	}
}

func TestPromptsThatAreAllSignedFirstKeepTheOrderOfSendingWithoutAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, ended := newQuitter(t), make(chan error, 3)
		third, first, second := q.sign("prompt", client.Draft{}), q.sign("prompt", client.Draft{}), q.sign("prompt", client.Draft{})
		require.NotNil(t, q.pursue(first, ended))
		require.Nil(t, q.pursue(second, ended))
		require.Nil(t, q.pursue(third, ended))
		q.gateway.set(q.saves)
		require.NoError(t, errors.Join(<-ended, <-ended, <-ended))
		require.Equal(t, []client.ID{first.ID(), second.ID(), third.ID()}, q.saved)
	})
}

func TestACallThatALiarCallsSavedDoesNotRunAfterOneInAnotherLane(t *testing.T) {
	for _, second := range []string{"plain", "salted and stored"} {
		run(t, second, func(t *testing.T) {
			q, lies := newQuitter(t), first(1)
			q.gateway.set(func(m *frame.Reply, tag uint64, s *wire.Submission) {
				if lies() {
					m.Saved = append(m.Saved, frame.Saved{Place: place, Tags: []uint64{tag}})
				} else {
					q.saves(m, tag, s)
				}
			})
			q.sendBuilt(q.client, q.sign("salted and stored", client.Draft{}))
			settle()
			mustCommit(t, q.client, q.note(parsed(t, q.sign(second, client.Draft{}).Bytes())))
			q.requireAllInOrder()
		})
	}
}

func TestACallInAnotherLaneWaitsForNoOutcomeOnceTheLogBearsAReceiptOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, gateways := newFakeLog(t, shownSlot, shownSlot), newFakes(t, func(m *frame.Reply, tag uint64, s *wire.Submission) {
			if len(s.Legs) == 1 {
				commits(m, tag, s)
			} else {
				m.Saved = append(m.Saved, frame.Saved{Place: client.Place{Slot: shownSlot}, Tags: []uint64{tag}})
			}
		})
		gateways[0].log, l.trip = l, 10*time.Millisecond
		c := dial(t, gateways, client.Options{})
		require.NoError(t, c.See(present()))
		unplaced := build(t, "chain-1")
		unplaced.Draft()
		require.NoError(t, c.Send(l.s, client.Watch{}))
		began := time.Now()
		mustCommit(t, c, parsed(t, unplaced.Bytes()))
		require.Less(t, time.Since(began), 50*time.Millisecond)
		require.EqualValues(t, 1, l.fetches.Load())
	})
}

func TestACallThatWasGivenUpBindsNothingOnceALaterOneHasCommitted(t *testing.T) {
	for name, first := range map[string]behaviour{"lost": swallows, "declined": refuses(client.CodeSenderOverload, time.Hour)} {
		for _, way := range []string{"plain", "stored", "agent", "prompt"} {
			run(t, name+", then "+way, func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(hoarding(q.hoard, first))
				require.Error(t, q.try(q.sign(way, client.Draft{})))
				q.gateway.set(q.saves)
				mustCommit(t, q.client, q.sign(way, client.Draft{}))

				kept, prompts := q.sign("stored", client.Draft{}).Bytes(), []*client.Submission{q.sign("prompt", client.Draft{}), q.sign("prompt", client.Draft{})}
				for _, s := range []*client.Submission{prompts[1], prompts[0], q.sign("plain", client.Draft{}), parsed(t, kept)} {
					mustCommit(t, q.client, s)
				}
				require.False(t, q.places(<-q.hoard))
			})
		}
	}
}

// The outcome may be that of the bytes which were taken first, in another lane.
func TestTheCommitOfACallThatWasSignedTwiceUnbindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		twice := q.sign("stored", client.Draft{})
		require.True(t, q.places(bodyOf(t, twice)))
		earlier := q.giveUp(q.sign("plain", client.Draft{}))
		q.gateway.set(q.saves)
		mustCommit(t, q.client, twice)
		mustCommit(t, q.client, q.sign("prompt", client.Draft{}))
		require.False(t, q.places(earlier))
	})
}
