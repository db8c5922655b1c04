package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/knownbug"
)

// newOutbox returns a quitter whose gateway works, and looks ids up.
func newOutbox(t *testing.T) *quitter {
	q := newQuitter(t)
	q.gateway.outcomeOf = q.outcomeOf
	q.gateway.set(q.saves)
	return q
}

// restart begins as a new process would.
func (q *quitter) restart() {
	require.NoError(q, q.client.Close())
	client.ForgetOpenCalls()
	q.client = dial(q.T, []*fakeGateway{q.gateway}, client.Options{})
}

// timeOut has a call get no answer. It reaches the log only if it arrives.
func (q *quitter) timeOut(s *client.Submission, arrives bool) error {
	defer q.gateway.set(q.saves)
	q.gateway.set(func(_ *frame.Reply, _ uint64, sent *wire.Submission) {
		if arrives {
			q.places(sent)
		}
	})
	return q.try(s)
}

// pay stores the bytes of some calls, and sends each without waiting, so that their numbers rise.
func (q *quitter) pay(count int) (stored [][]byte) {
	for range count {
		s := q.sign("stored", client.Draft{})
		stored = append(stored, s.Bytes())
		q.sendBuilt(q.client, s)
	}
	q.open.Wait()
	return stored
}

func TestStoredBytesStayKnownHoweverOftenTheyAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		q.giveUp(q.sign("plain", client.Draft{}))
		s := q.sign("salted and stored", client.Draft{})
		stored := s.Bytes()
		sent := q.giveUp(s)
		for _, data := range [][]byte{stored, stored, s.Bytes(), stored} {
			require.Equal(t, sent, q.giveUp(parsed(t, data)))
		}
	})
}

func TestStoredBytesKeepTheirNewPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQuitter(t)
		s := q.sign("salted and stored", client.Draft{})
		again := parsed(t, s.Bytes())
		first := q.giveUp(s)
		pass, err := client.IssuePass(network, bob, client.PassTerms{
			Chain: "chain-1", Signer: q.key.Public(), Expiry: time.Now().Add(time.Hour), Calls: 1, Bytes: 1000, Period: time.Hour,
		})
		require.NoError(t, err)
		require.NoError(t, again.AddPasses(pass))
		second := q.giveUp(again)
		require.NotNil(t, second.Legs[0].Pass)
		second.Legs[0].Pass = nil
		require.Equal(t, first, second)
	})
}

func TestStoredBytesThatHaveCommittedGetTheirOutcomeBehindACallThatWasGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		stored := q.pay(1)
		q.restart()
		require.Error(t, q.timeOut(q.sign("plain", client.Draft{}), false))
		mustCommit(t, q.client, parsed(t, stored[0]))
	})
}

func TestARestartedProgramPaysOnAfterAResendThatTimesOut(t *testing.T) {
	for _, way := range []string{"plain", "stored"} {
		run(t, way, func(t *testing.T) {
			q := newOutbox(t)
			stored := q.pay(20)
			q.restart()
			require.Error(t, q.timeOut(parsed(t, stored[0]), false))
			first, second := q.sign(way, client.Draft{}), q.sign(way, client.Draft{})
			mustCommit(t, q.client, first)
			mustCommit(t, q.client, second)
		})
	}
}

func TestAStoredBundleHoldsUpNoLineWhileItsOtherChainIsDown(t *testing.T) {
	for _, down := range []wire.ChainID{1, 2} {
		for _, arrived := range []bool{true, false} {
			run(t, fmt.Sprint(down, arrived), func(t *testing.T) {
				q := newOutbox(t)
				build := func(chains ...wire.ChainID) *client.Submission {
					var d client.Draft
					for _, chain := range chains {
						d.Legs = append(d.Legs, client.Leg{Chain: fmt.Sprint("chain-", chain), Method: "call", Signer: q.key.Public()})
					}
					s, err := client.Build(network, d)
					require.NoError(t, err)
					require.NoError(t, s.Sign(q.key))
					return s
				}
				bundle, up := build(1, 2), 3-down
				stored := bundle.Bytes()
				if arrived {
					mustCommit(t, q.client, bundle)
					for range 20 {
						q.sendBuilt(q.client, build(up))
					}
					q.open.Wait()
				}
				q.gateway.downChain = fmt.Sprint("chain-", down)
				q.restart()
				require.Error(t, q.timeOut(parsed(t, stored), false))
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				outcome, err := q.client.Submit(ctx, build(up))
				require.NoError(t, err)
				require.True(t, outcome.Committed())
				if !arrived {
					require.False(t, q.places(bodyOf(t, bundle)), "it ran after a later call")
				}
			})
		}
	}
}

func TestStoredBytesThatWereLostCostOneAbortAtMostAndStayOut(t *testing.T) {
	for _, way := range []string{"plain", "stored", "agent", "prompt"} {
		run(t, way, func(t *testing.T) {
			q := newOutbox(t)
			lost := q.sign("stored", client.Draft{})
			require.Error(t, q.timeOut(lost, false))
			q.pay(20)
			q.restart()
			require.Error(t, q.timeOut(parsed(t, lost.Bytes()), false))
			require.NoError(t, q.try(q.sign(way, client.Draft{})))
			mustCommit(t, q.client, q.sign(way, client.Draft{}))
			require.False(t, q.places(bodyOf(t, lost)))
		})
	}
}

// Only a number in the old lane keeps the lost bytes out, and nothing tells a client how far that lane has gone.
func TestStoredBytesThatWereLostCostNoAbort(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		lost := q.sign("stored", client.Draft{})
		require.Error(t, q.timeOut(lost, false))
		q.pay(20)
		q.restart()
		require.Error(t, q.timeOut(parsed(t, lost.Bytes()), false))
		outcome, err := q.client.Submit(t.Context(), q.sign("plain", client.Draft{}))
		if require.NoError(t, err); !outcome.Committed() {
			broken = fmt.Errorf("the new run's first call has aborted as %v", outcome.Reason.Cause)
		}
	})
	knownbug.Shows(t, broken)
}

// Its position is signed before anything shows which client will send it.
func TestACallThatIsBuiltForOneClientAndSentByAnotherOvertakesNothing(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		far := q.fakes(q.saves)
		far[0].roundTrip = 50 * time.Millisecond
		other := dial(t, []*fakeGateway{q.gateway}, client.Options{})
		first, err := client.New(network.Clone(), client.Options{Gateways: []int{0}, URLs: map[int]string{0: far[0].server.url}}.Dialling(dialPipe))
		require.NoError(t, err)
		defer first.Close()
		for _, sender := range []*client.Client{first, other} {
			s, err := client.Build(first.Network(), client.Draft{Legs: []client.Leg{{Chain: "chain-1", Method: "call", Signer: q.key.Public()}}})
			require.NoError(t, err)
			require.NoError(t, s.SignWith(q.key.Public(), func(h client.Hash) (client.Signature, error) { return q.key.Sign(h), nil }))
			q.sendBuilt(sender, s)
		}
		if q.open.Wait(); len(q.saved) != 2 {
			broken = fmt.Errorf("%d of the two have run", len(q.saved))
		}
	})
	knownbug.Shows(t, broken)
}

func TestACallThatWasCancelledUnsentIsNotOvertakenWhenItIsSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		q.gateway.roundTrip = 20 * time.Millisecond
		q.restart()
		cancelled := q.sign("plain", client.Draft{})
		q.sendBuilt(q.client, q.sign("agent", client.Draft{}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := q.client.Submit(ctx, cancelled)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		q.open.Wait()
		mustCommit(t, q.client, q.sign("plain", client.Draft{}))
		mustCommit(t, q.client, cancelled)
	})
}

func TestTwoClientsDoNotOvertakeTheCallsThatADeviceHasSignedForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		far := q.fakes(q.saves)
		far[0].roundTrip = 50 * time.Millisecond
		clients := []*client.Client{dial(t, far, client.Options{}), q.client}
		for i := range 20 {
			q.sendBuilt(clients[i%2], q.sign("agent", client.Draft{}))
			time.Sleep(time.Millisecond)
		}
		q.open.Wait()
		require.Empty(t, q.errs)
	})
}

func TestACallForAChosenGatewayOvertakesNoneAndIsNotOvertaken(t *testing.T) {
	for _, way := range signings {
		for slow := range 2 {
			run(t, fmt.Sprint(way, slow), func(t *testing.T) {
				q := newOutbox(t)
				gateways := q.fakes(q.saves, q.saves)
				gateways[slow].roundTrip = 50 * time.Millisecond
				require.NoError(t, q.client.Close()) // numbers rise only if it is clear which client will send
				c := dial(t, gateways, client.Options{AllGateways: true})
				q.client = c
				eventually(t, c.KnowsDistances)
				for i := range 12 {
					if s := q.sign(way, client.Draft{}); i%4 == 3 {
						q.sendBuilt(c, s, client.Via(1-c.UsualGateway(s)))
					} else {
						q.sendBuilt(c, s)
					}
				}
				q.open.Wait()
				require.Len(t, q.saved, 12)
			})
		}
	}
}

// The race detector judges this. The longer life has each later call signed again as it joins.
func TestSendDoesNotRaceWithTheEndOfItsCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newOutbox(t)
		for i := range 100 {
			q.sendBuilt(q.client, q.sign("plain", client.Draft{Expiry: time.Now().Add(time.Duration(400-3*i) * time.Second)}))
		}
		q.open.Wait()
		require.Empty(t, q.errs)
	})
}

// Nobody lies here, and a call that times out has reached the log. So nothing has a reason to abort.
func TestRestartsSecondClientsAndResendsCostNoCallItsCommit(t *testing.T) {
	for seed := range uint64(30) {
		run(t, fmt.Sprint(seed), func(t *testing.T) {
			q, draw := newOutbox(t), rand.New(rand.NewPCG(seed, 0)).IntN
			stored, other := q.pay(5), dial(t, []*fakeGateway{q.gateway}, client.Options{})
			resend := func() *client.Submission { return parsed(t, stored[draw(len(stored))]) }
			fresh := func() *client.Submission {
				s := q.sign([]string{"stored", "salted and stored"}[draw(2)], client.Draft{})
				stored = append(stored, s.Bytes())
				return s
			}
			for range 30 {
				switch draw(8) {
				case 0:
					require.NoError(t, other.Close())
					q.restart()
					other = dial(t, []*fakeGateway{q.gateway}, client.Options{})
				case 1:
					q.client, other = other, q.client
				case 2:
					require.ErrorIs(t, q.timeOut(fresh(), true), context.DeadlineExceeded)
				case 3:
					require.ErrorIs(t, q.timeOut(resend(), true), context.DeadlineExceeded)
				case 4:
					mustCommit(t, q.client, resend())
				case 5:
					stored = append(stored, q.pay(3)...)
				case 6:
					mustCommit(t, q.client, fresh())
				default:
					mustCommit(t, q.client, q.sign("plain", client.Draft{}))
				}
			}
			require.Empty(t, q.errs)
			require.Len(t, q.saved, len(q.log))
		})
	}
}
