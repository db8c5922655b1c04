package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

func callsSaved(at client.Place) behaviour {
	return func(m *frame.Reply, tag uint64, _ *wire.Submission) {
		m.Saved = append(m.Saved, frame.Saved{Place: at, Tags: []uint64{tag}})
	}
}

// foreign returns bytes that another process has signed, in a lane of its own.
func (q *quitter) foreign(life time.Duration) *client.Submission {
	d := client.Draft{Expiry: time.Now().Add(life), Legs: []client.Leg{{Chain: "chain-1", Method: "call", Signer: q.key.Public()}}}
	s, err := client.Build(network, d)
	require.NoError(q, err)
	body, at := bodyOf(q, s), client.NewLane().Next()
	leg := &body.Legs[0]
	leg.Lane, leg.Number, leg.Signature = at.Lane, at.Number, q.key.Sign(wire.InLane(s.ID(), at.Lane, at.Number))
	return parsed(q.T, codec.Encode(body))
}

var lies = map[string]behaviour{
	"declined": refuses(client.CodeSenderOverload, time.Hour), "denied": refuses(client.CodeBadSignature, 0), "saved": callsSaved(place),
}

func TestEverySignerFollowsForeignBytesThatALiarHasKept(t *testing.T) {
	for name, lie := range lies {
		for _, way := range signings {
			run(t, name+", then "+way, func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(hoarding(q.hoard, lie))
				require.Error(t, q.try(q.foreign(5*time.Minute)))
				earlier := <-q.hoard
				q.gateway.set(hoarding(q.hoard, swallows))
				later := q.giveUp(q.sign(way, client.Draft{}))
				require.NotZero(t, later.Legs[0].Number&wire.LastingBit)
				q.requireOrder(earlier, later)
			})
		}
	}
}

func TestForOthersFreesBytesThatCannotFollowACallThatWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		q.gateway.set(q.saves)
		later := q.foreign(time.Minute)
		requireDeclined(t, q.try(later), client.CodeOutOfOrder)
		require.Empty(t, q.saved)
		mustCommit(t, q.client, later.ForOthers())
	})
}

// Not every call keeps such bytes out, so the program hears of it before any call passes them.
func TestACallWithoutAPositionSaysSoIfItIsGivenUp(t *testing.T) {
	bare := func(q *quitter) *client.Submission {
		return parsed(q.T, q.sign("salted and stored", client.Draft{}).Bytes())
	}
	for name, lie := range lies {
		run(t, name, func(t *testing.T) {
			q := newQuitter(t)
			q.gateway.set(lie)
			require.True(t, client.IsUnordered(q.try(bare(q))))
			for _, s := range []*client.Submission{bare(q).ForOthers(), q.sign("salted and stored", client.Draft{})} {
				err := q.try(s)
				require.Error(t, err)
				require.False(t, client.IsUnordered(err))
			}
		})
	}
	run(t, "and those that wait behind it are not sent", func(t *testing.T) {
		q, ended := newQuitter(t), make(chan error, 2)
		q.client = dial(t, []*fakeGateway{q.gateway}, client.Options{Timeout: 300 * time.Millisecond})
		require.NotNil(t, q.pursue(bare(q), ended))
		time.Sleep(100 * time.Millisecond)
		later := q.sign("plain", client.Draft{})
		require.Nil(t, q.pursue(later, ended))
		require.True(t, client.IsUnordered(<-ended))
		requireError(t, <-ended, client.CodeOutOfOrder, true)
		require.Empty(t, q.hoard)
		q.gateway.set(q.saves)
		mustCommit(t, q.client, later)
	})
}

func TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterALaterOne(t *testing.T) {
	for name, lie := range lies {
		for _, way := range signings {
			run(t, name+", then "+way, func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(hoarding(q.hoard, lie))
				require.Error(t, q.try(parsed(t, q.sign("plain", client.Draft{Expiry: time.Now().Add(5 * time.Minute)}).ForOthers().Bytes())))
				earlier := <-q.hoard
				require.Zero(t, earlier.Legs[0].Lane)
				q.gateway.set(q.saves)
				mustCommit(t, q.client, q.sign(way, client.Draft{}))
				time.Sleep(2 * time.Minute)
				require.False(t, q.places(earlier))
			})
		}
	}
}

func TestARestartedProgramPaysOnAfterBytesWithoutAPositionAreGivenUpAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		stored := q.sign("salted and stored", client.Draft{}).Bytes()
		for range 2 {
			q.client = dial(t, []*fakeGateway{q.gateway}, client.Options{})
			q.gateway.set(hoarding(q.hoard, swallows))
			q.giveUp(parsed(t, stored))
			q.gateway.set(q.saves)
			for range 20 {
				q.sendBuilt(q.client, q.sign("plain", client.Draft{}))
			}
			q.open.Wait()
			time.Sleep(time.Second)
		}
		require.Len(t, q.saved, 40)
	})
}

// nextOfAnother returns the next call of another process that has given the same bytes up. A second client would not do, since those of
// one process know each other's numbers.
func (q *quitter) nextOfAnother(givenUp *wire.Submission) *wire.Submission {
	body := bodyOf(q, q.foreign(time.Minute))
	leg := &body.Legs[0]
	leg.Lane, leg.Number = wire.OwnLane(givenUp.Header.ID()), 1
	leg.Signature = q.key.Sign(wire.InLane(body.Header.ID(), leg.Lane, leg.Number))
	return body
}

func TestTwoProcessesThatGaveUpTheSameBytesDoNotOvertakeEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		earlier := q.giveUp(parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()))
		q.gateway.set(q.saves)
		for range 20 {
			q.sendBuilt(q.client, q.sign("plain", client.Draft{}))
		}
		q.open.Wait()
		require.Len(t, q.saved, 20)
		require.False(t, q.places(earlier))
		require.True(t, q.places(q.nextOfAnother(earlier)))
	})
}

// It must go to a higher number, in the lane that both need.
func TestAProcessThatAlsoGaveUpItsNextCallOvertakesNoOtherThatGaveUpTheSameBytes(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		earlier := q.giveUp(parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()))
		q.giveUp(q.sign("plain", client.Draft{}))
		q.gateway.set(q.saves)
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
		if !q.places(q.nextOfAnother(earlier)) {
			broken = errors.New("the other process's new call was overtaken")
		}
	})
	knownbug.Shows(t, broken)
}

// A line has one lane, so it forgets the first call when it turns to that of the bytes.
func TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterAKeysCallThatFollowsParsedBytes(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		earlier := q.giveUp(parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()))
		q.gateway.set(q.saves)
		mustCommit(t, q.client, q.foreign(time.Minute))
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
		if q.places(earlier) {
			broken = errors.New("a gateway that had kept it has run it after the key's call")
		}
	})
	knownbug.Shows(t, broken)
}

// No signed byte orders the two, so the second can only be passed or refused.
func TestACallWithoutAPositionThatIsGivenUpDoesNotRunAfterAnotherWithoutOne(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		earlier := q.giveUp(parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()))
		q.gateway.set(q.saves)
		mustCommit(t, q.client, parsed(t, q.sign("salted and stored", client.Draft{}).Bytes()))
		if q.places(earlier) {
			broken = errors.New("a gateway that had kept it has run it after its signer's next call")
		}
	})
	knownbug.Shows(t, broken)
}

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
		"parsed from another process": func(q *quitter) []*client.Submission { return []*client.Submission{q.foreign(time.Minute)} },
	} {
		for _, way := range signings {
			run(t, name+", then "+way, func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(refuses(client.CodeSenderOverload, 30*time.Millisecond))
				for _, s := range calls(q) {
					q.open.Go(func() { requireDeclined(t, q.try(s), client.CodeSenderOverload) })
				}
				time.Sleep(10 * time.Millisecond)
				q.gateway.set(refuses(client.CodeSenderOverload, time.Hour))
				q.open.Wait()
				q.gateway.set(q.saves)
				mustCommit(t, q.client, q.sign(way, client.Draft{}))
			})
		}
	}
}

func TestForeignBytesThatHaveCommittedThroughAnotherClientHoldUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		stored := q.sign("salted and stored", client.Draft{}).Bytes()
		q.giveUp(parsed(t, stored))
		q.gateway.set(q.saves)
		mustCommit(t, dial(t, []*fakeGateway{q.gateway}, client.Options{}), parsed(t, stored))
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
	})
}

func TestBytesThatAreTakenJustAfterACallWasGivenUpCanBeKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		kept := bodyOf(t, q.sign("stored", client.Draft{}))
		for range 3 {
			require.True(t, q.places(q.giveUp(q.sign("plain", client.Draft{}))))
		}
		require.True(t, q.places(kept))
	})
}

// The two have one number, so that they can be sent in either order. A gateway that has both could swap them.
func TestOneNewSignatureCuresAPromptThatWasSignedBeforeACallWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		first, second := q.sign("prompt", client.Draft{}), q.sign("prompt", client.Draft{})
		earlier := q.giveUp(first)
		q.requireOrder(earlier, q.promptedAgain(second, q.try(second)))
	})
}

func TestStoredBytesCanBeSentAgainThoughTheClientSentTheirIDAtAnotherPosition(t *testing.T) {
	for _, way := range []string{"stored", "salted and stored"} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			q.giveUp(q.sign("plain", client.Draft{}))
			s := q.sign(way, client.Draft{})
			stored := s.Bytes()
			sent := q.giveUp(s)
			require.Equal(t, sent, q.giveUp(parsed(t, stored)))
		})
	}
}

func TestABundleFollowsCallsThatWereGivenUpInTwoLanes(t *testing.T) {
	for _, way := range []string{"key", "device", "prompt"} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			draft := func(chains ...string) *client.Submission {
				var d client.Draft
				for _, chain := range chains {
					d.Legs = append(d.Legs, client.Leg{Chain: chain, Method: "call", Signer: q.key.Public()})
				}
				s, err := client.Build(network, d)
				require.NoError(t, err)
				return s
			}
			onSecond, bundle := draft("chain-2"), draft("chain-1", "chain-2")
			require.NoError(t, onSecond.Sign(q.key))
			first, second := q.giveUp(q.foreign(time.Minute)), q.giveUp(onSecond)
			switch way {
			case "key":
				require.NoError(t, bundle.Sign(q.key))
			case "device":
				require.NoError(t, bundle.SignWith(q.key.Public(), func(h client.Hash) (client.Signature, error) { return q.key.Sign(h), nil }))
			default:
				q.prompt(bundle)
				q.prompt(bundle)
			}
			q.requireOrder(first, q.giveUp(bundle))
			require.False(t, q.places(second))
		})
	}
}

func TestADeviceThatSignsAgainHoldsUpOnlyItsOwnSignersCallsOnThatChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, answer, asked := newQuitter(t), make(chan struct{}), 0
		slow := unsignedBy(t, q.key.Public())
		require.NoError(t, slow.SignWith(q.key.Public(), func(digest client.Hash) (client.Signature, error) {
			if asked++; asked > 1 {
				<-answer
			}
			return q.key.Sign(digest), nil
		}))
		q.giveUp(q.sign("plain", client.Draft{}))
		q.gateway.set(q.saves)
		q.open.Go(func() { mustCommit(t, q.client, slow) })
		synctest.Wait()
		behind := q.sendBuilt(q.client, q.sign("plain", client.Draft{}))
		elsewhere, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-2", Method: "call"}}}, q.key)
		require.NoError(t, err)
		mustCommit(t, q.client, elsewhere)
		close(answer)
		q.open.Wait()
		require.Equal(t, []client.ID{elsewhere.ID(), slow.ID(), behind.ID()}, q.saved)
		require.Equal(t, 2, asked)
	})
}

func TestADeviceSignsEachCallOnceHoweverManyRunAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		gateways := newFakes(t, q.saves)
		gateways[0].roundTrip = 50 * time.Millisecond
		c, began := dial(t, gateways, client.Options{}), time.Now()
		var signatures atomic.Int64
		for caller := range 64 {
			q.open.Go(func() {
				for range 5 {
					s := unsignedBy(t, q.key.Public())
					assert.NoError(t, s.SignWith(q.key.Public(), func(digest client.Hash) (client.Signature, error) {
						signatures.Add(1)
						time.Sleep(time.Duration(1+caller%10) * time.Millisecond)
						return q.key.Sign(digest), nil
					}))
					mustCommit(t, c, s)
				}
			})
		}
		q.open.Wait()
		require.EqualValues(t, 64*5, signatures.Load())
		require.Less(t, time.Since(began), 2*time.Second, "they do not take turns")
	})
}

func TestACallThatALiarHasKeptDoesNotRunAfterOneInAnotherLane(t *testing.T) {
	for name, lie := range lies {
		for _, resent := range []bool{true, false} {
			run(t, fmt.Sprint(name, ", resent: ", resent), func(t *testing.T) {
				q := newQuitter(t)
				q.gateway.set(lie)
				earlier, later := q.foreign(time.Minute).Bytes(), q.foreign(5*time.Minute)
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
	for way, bytes := range map[string]func(*quitter) *client.Submission{
		"stored":  func(q *quitter) *client.Submission { return parsed(q.T, q.sign("stored", client.Draft{}).Bytes()) },
		"foreign": func(q *quitter) *client.Submission { return q.foreign(time.Minute) },
	} {
		run(t, way, func(t *testing.T) {
			q := newQuitter(t)
			declined := q.sign("plain", client.Draft{})
			q.gateway.set(refuses(client.CodeSenderOverload, time.Hour))
			requireDeclined(t, q.try(declined), client.CodeSenderOverload)
			q.gateway.set(q.saves)
			mustCommit(t, q.client, q.sign("plain", client.Draft{}))
			q.gateway.set(hoarding(q.hoard, swallows))
			earlier := q.giveUp(bytes(q))
			q.gateway.set(q.saves)
			mustCommit(t, q.client, declined)
			require.False(t, q.places(earlier))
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

func TestAParsedCopyOfABundleThatThisProcessSignedWithTwoKeysKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		bundle, err := client.Build(network, client.Draft{Legs: []client.Leg{
			{Chain: "chain-1", Method: "call", Signer: q.key.Public()}, {Chain: "chain-2", Method: "call", Signer: bob.Public()},
		}}, q.key, bob)
		require.NoError(t, err)
		earlier := q.giveUp(parsed(t, bundle.Bytes()))
		q.requireOrder(earlier, q.giveUp(q.sign("plain", client.Draft{})))
	})
}
