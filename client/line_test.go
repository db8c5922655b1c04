package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/executor/resolve/idset"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// sender sends alice's submissions from one goroutine, and keeps the order in which they commit. It stands for the chains
// too, and aborts what is overtaken.
type sender struct {
	*testing.T
	open sync.WaitGroup

	mu    sync.Mutex
	sent  []*client.Submission
	saved []client.ID
	errs  map[client.ID]error         // an abort is errOvertaken
	marks map[wire.ChainID]*idset.Set // as chains keep them
	log   []client.ID
	late  map[client.ID]bool
}

var errOvertaken = errors.New("overtaken")

func newSender(t *testing.T) *sender {
	return &sender{T: t, errs: map[client.ID]error{}, marks: map[wire.ChainID]*idset.Set{}, late: map[client.ID]bool{}}
}

func (s *sender) saves(m *frame.Reply, tag uint64, submission *wire.Submission) {
	if s.places(submission) {
		commits(m, tag, submission)
		return
	}
	var proofs []*signedOutcome
	for _, chain := range submission.Header.Chains() {
		proofs = append(proofs, prove(chain, finalSlot, wire.Outcome{
			ID: submission.Header.ID(), Place: place, Reason: wire.Reason{Cause: wire.Overtaken}, Culprit: submission.Header.Legs[0].Chain,
		}))
	}
	addFinal(m, tag, proofs)
}

// fakes returns gateways that look ids up in its log.
func (s *sender) fakes(behaviours ...behaviour) []*fakeGateway {
	gateways := newFakes(s.T, behaviours...)
	for _, g := range gateways {
		g.outcomeOf = s.outcomeOf
	}
	return gateways
}

func (s *sender) outcomeOf(id string, chain wire.ChainID) *signedOutcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at := slices.IndexFunc(s.saved, func(saved client.ID) bool { return saved.String() == id }); at >= 0 {
		return prove(chain, finalSlot, wire.Outcome{ID: s.saved[at], Place: place})
	}
	return nil
}

// requireOnlyPassed requires that all but one have committed in order, and that the log does not have that one.
func (s *sender) requireOnlyPassed(passed *client.Submission, code client.Code) {
	s.Helper()
	require.NoError(s, s.disorder())
	requireError(s, s.errs[passed.ID()], code, false)
	require.Len(s, s.errs, 1)
	require.NotContains(s, s.late, passed.ID())
}

// places puts a submission in the log, unless its id is there, and reports whether it has committed.
func (s *sender) places(submission *wire.Submission) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := submission.Header.ID()
	late, known := s.late[id]
	if known {
		return !late
	}
	for i, leg := range submission.Legs {
		if !submission.Header.SignedBy(id, &leg) {
			s.Errorf("the signature of leg %d does not hold", i)
		}
		chain, now, until := submission.Header.Legs[i].Chain, wire.TimeOf(time.Now()), submission.Header.Expiry
		if s.marks[chain] == nil {
			s.marks[chain] = idset.New()
		}
		if s.marks[chain].Forget(now); leg.Number&wire.LastingBit != 0 {
			until = now.Add(network.Params.Lifetime() + wire.ShortLife)
		}
		if leg.Lane != 0 && !s.marks[chain].Advance(idset.LaneOf(leg.Signer, leg.Lane), leg.Number&^wire.LastingBit, now, until) {
			late = true
		} else if leg.Lane == 0 && s.marks[chain].HasLane(idset.LaneOf(leg.Signer, wire.OwnLane(id))) {
			late = true
		}
	}
	s.log = append(s.log, id)
	if s.late[id] = late; !late {
		s.saved = append(s.saved, id)
	}
	return !late
}

// refusing refuses the submissions for which now reports true, and saves the others.
func (s *sender) refusing(code client.Code, now func() bool) behaviour {
	return func(m *frame.Reply, tag uint64, submission *wire.Submission) {
		if now() {
			refuses(code, 50*time.Millisecond)(m, tag, submission)
		} else {
			s.saves(m, tag, submission)
		}
	}
}

func (s *sender) note(submission *client.Submission) *client.Submission {
	s.sent = append(s.sent, submission)
	return submission
}

func (s *sender) send(c *client.Client, chains ...string) *client.Submission {
	return s.sendBuilt(c, build(s, chains...))
}

func (s *sender) sendBuilt(c *client.Client, submission *client.Submission, via ...client.SendOption) *client.Submission {
	s.note(submission)
	s.open.Add(1)
	require.NoError(s, c.Send(submission, client.Watch{Final: func(outcome *client.Outcome, err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if err != nil {
			s.errs[submission.ID()] = err
		} else if outcome.Reason.Cause == client.Overtaken {
			s.errs[submission.ID()] = errOvertaken
		}
		s.open.Done()
	}}, via...))
	return submission
}

// disorder waits for all ends. It returns an error if two submissions of one chain were saved out of order.
func (s *sender) disorder() error {
	s.open.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	newest := map[wire.ChainID]int{}
	for _, id := range s.saved {
		number := slices.IndexFunc(s.sent, func(sent *client.Submission) bool { return sent.ID() == id })
		for _, chain := range bodyOf(s, s.sent[number]).Header.Chains() {
			if number < newest[chain] {
				return fmt.Errorf("number %d was saved after %d", number, newest[chain])
			}
			newest[chain] = number
		}
	}
	return nil
}

func (s *sender) requireAllInOrder() {
	require.NoError(s, s.disorder())
	require.Empty(s, s.errs)
}

func first(count int64) func() bool {
	var seen atomic.Int64
	return func() bool { return seen.Add(1) <= count }
}

func TestATransactionDoesNotPassItsSignersBundleThroughAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, s.saves, s.saves)
		gateways[1].roundTrip = 10 * time.Millisecond
		c := dial(t, gateways, client.Options{AllGateways: true})
		require.Equal(t, 1, c.UsualGateway(s.send(c, "chain-1", "chain-2")))
		require.Equal(t, 0, c.UsualGateway(s.send(c, "chain-1")))
		s.requireAllInOrder()

		mustCommit(t, c, build(t, "chain-1"))
		require.EqualValues(t, 1, gateways[0].received.Load(), "with none unsaved, the usual gateway has the next")
	})
}

func TestOnlyOneOfASignersBundlesWaitsForItsCallsAtTwoGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 10 * time.Millisecond
		s := newSender(t)
		gateways := newFakes(t, s.saves, s.saves)
		for _, g := range gateways {
			g.lag.Store(int64(trip))
		}
		c := dial(t, gateways, client.Options{AllGateways: true})
		s.send(c, "chain-1") // the streams are open after this
		s.requireAllInOrder()
		round := func() (took time.Duration, used int) {
			began, before := time.Now(), gateways[0].received.Load()
			s.send(c, "chain-1")
			s.send(c, "chain-2")
			s.send(c, "chain-1", "chain-2")
			s.requireAllInOrder()
			return time.Since(began), 1 + min(int(gateways[0].received.Load()-before)%3, 1)
		}
		waited, used := round()
		require.Equal(t, 2, used)
		for range 10 {
			time.Sleep(time.Second)
			took, used := round()
			require.LessOrEqual(t, took, waited-trip)
			require.Equal(t, 1, used)
		}
		time.Sleep(10 * time.Second)
		_, used = round()
		require.Equal(t, 2, used, "after a time without bundles, calls go to their chains' gateways again")
	})
}

func TestRetriesKeepASignersOrder(t *testing.T) {
	for _, code := range []client.Code{client.CodeChainLagging, client.CodeOverloaded, client.CodeUnavailable} {
		t.Run(string(code), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, until := newSender(t), time.Now().Add(time.Second+time.Millisecond)
				paused := s.refusing(code, func() bool { return time.Now().Before(until) })
				c := dial(t, newFakes(t, paused, paused), client.Options{})
				for range 60 {
					s.send(c, "chain-1")
					time.Sleep(30 * time.Millisecond)
				}
				s.requireAllInOrder()
			})
		})
	}
}

func TestAGatewayThatRefusesOneOfABurstCostsOnlyTime(t *testing.T) {
	for _, dies := range []bool{false, true} {
		run(t, fmt.Sprint("after another has swallowed it: ", dies), func(t *testing.T) {
			s := newSender(t)
			gateways := newFakes(t, s.refusing(client.CodeOverloaded, first(1)))
			if dies {
				gateways = newFakes(t, swallows, s.refusing(client.CodeOverloaded, first(1)))
			}
			gateways[len(gateways)-1].refusedTags = map[uint64]bool{}
			c := dial(t, gateways, client.Options{AllGateways: true})
			for range 20 {
				s.send(c, "chain-1")
			}
			time.Sleep(10 * time.Millisecond)
			gateways[0].frozen.Store(dies)
			s.requireAllInOrder()
		})
	}
}

func TestACopyOfARefusedSubmissionPassesNoEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, seen := newSender(t), 0
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if seen++; seen == 1 {
				m.Waiting = append(m.Waiting, tag)
			} else {
				refuses(client.CodeChainLagging, time.Hour)(m, tag, submission)
			}
		}, s.saves)
		c := dial(t, gateways, client.Options{AllGateways: true})
		s.send(c, "chain-1")
		later := s.note(build(t, "chain-1"))
		_, err := c.Submit(t.Context(), later)
		requireDeclined(t, err, client.CodeChainLagging)
		mustCommit(t, c, later, client.Via(1))
		s.requireAllInOrder()
	})
}

func TestASubmissionThatWaitsForItsChainStaysAtItsGatewayForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := func(m *frame.Reply, tag uint64, _ *wire.Submission) { m.Waiting = append(m.Waiting, tag) }
		gateways := newFakes(t, queues, commits)
		began := time.Now()
		mustCommit(t, dial(t, gateways, client.Options{}), build(t, "chain-1"))
		require.InDelta(t, 3.5, time.Since(began).Seconds(), 0.5)
	})
}

func TestOnlyASubmissionThatFollowsAnotherCanBeOutOfTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sendsBack := func(m *frame.Reply, tag uint64, _ *wire.Submission) { m.OutOfTurn = append(m.OutOfTurn, tag) }
		gateways := newFakes(t, sendsBack, commits)
		mustCommit(t, dial(t, gateways, client.Options{}), build(t, "chain-1"))
		require.EqualValues(t, 1, gateways[0].received.Load())
	})
}

func TestThoseBehindALastingRefusalEndWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, refuses(client.CodeUnavailable, 50*time.Millisecond))
		gateways[0].roundTrip = 80 * time.Millisecond
		c := dial(t, gateways, client.Options{})
		for range 500 {
			s.send(c, "chain-1")
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		s.open.Wait()
		require.Less(t, time.Since(began), 6*time.Second, "RetryFor and a backoff, for all together")
		for _, sent := range s.sent {
			requireDeclined(t, s.errs[sent.ID()], client.CodeUnavailable)
		}
	})
}

func TestWaitingBehindARefusalCountsTowardRetryFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, refuses(client.CodeSenderOverload, 2*time.Second))
		c := dial(t, gateways, client.Options{})
		s.send(c, "chain-1")
		time.Sleep(10 * time.Millisecond)
		began := time.Now()
		s.send(c, "chain-1")
		time.Sleep(time.Millisecond)
		gateways[0].set(refuses(client.CodeSenderOverload, 50*time.Millisecond))
		s.open.Wait()
		require.Len(t, s.errs, 2)
		require.Less(t, time.Since(began), 4500*time.Millisecond, "RetryFor and a backoff")
	})
}

func TestAnOverdueSubmissionDoesNotPassEarlierOnesThroughAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, swallows, s.saves)
		c := dial(t, gateways, client.Options{})
		for range 400 {
			s.send(c, "chain-1")
		}
		s.requireAllInOrder()
	})
}

func TestARefusedSubmissionIsNotSentAgainBehindALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, s.refusing(client.CodeSenderOverload, first(1)))
		gateways[0].roundTrip = 10 * time.Millisecond
		c := dial(t, gateways, client.Options{})
		refused := s.send(c, "chain-1")
		s.send(c, "chain-1")
		require.NoError(t, s.disorder())
		require.Len(t, s.errs, 1)
		requireDeclined(t, s.errs[refused.ID()], client.CodeSenderOverload)
		require.ErrorContains(t, s.errs[refused.ID()], "a later submission of its signer has gone ahead")
	})
}

// holdingFew reports true of a submission that finds 1,200 others that came at the same moment. Some room then comes free.
func holdingFew() func() bool {
	var at time.Time
	var held int
	return func() bool {
		if now := time.Now(); now.After(at) {
			at, held = now, 0
		}
		if held++; held <= 1200 {
			return false
		}
		held -= 100
		return true
	}
}

func TestABurstThatNoGatewayWouldHoldIsSavedWholeAndInOrder(t *testing.T) {
	for name, failover := range map[string]bool{"at its gateway": false, "after a failover": true} {
		run(t, name, func(t *testing.T) {
			s := newSender(t)
			gateways := newFakes(t, s.refusing(client.CodeSenderOverload, holdingFew()), s.refusing(client.CodeSenderOverload, holdingFew()))
			for _, g := range gateways {
				g.lag.Store(int64(10 * time.Millisecond))
			}
			if failover {
				gateways[0].set(swallows)
			}
			c := dial(t, gateways, client.Options{})
			for range 1500 {
				s.send(c, "chain-1")
			}
			s.requireAllInOrder()
		})
	}
}

func TestAWaitForRoomTakesNothingFromRetryFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, until := newSender(t), time.Now().Add(2100*time.Millisecond)
		gateways := newFakes(t, s.refusing(client.CodeUnavailable, func() bool { return time.Now().Before(until) }))
		gateways[0].frozen.Store(true)
		c := dial(t, gateways, client.Options{RetryFor: time.Second})
		for range 1100 {
			s.send(c, "chain-1")
		}
		time.Sleep(1900 * time.Millisecond)
		gateways[0].frozen.Store(false)
		s.requireAllInOrder()
	})
}

func TestCallsThatBlockAreRetriedWhateverHasPassedThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		c := dial(t, newFakes(t, s.refusing(client.CodeSenderOverload, first(5))), client.Options{})
		for range 10 {
			s.open.Go(func() { mustCommit(t, c, build(t, "chain-1")) })
		}
		s.open.Wait()
	})
}

// waitsBehind returns how long two calls take, after one was refused as not valid yet and one on another chain for its sender's load.
func waitsBehind(t *testing.T, datedAhead bool) (waited time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(client.ForgetClocks)
		s, gateways := newSender(t), newFakes(t, refuses(client.CodeNotYetValid, 30*time.Second))
		c := dial(t, gateways, client.Options{})
		if datedAhead {
			require.NoError(t, c.Send(buildDraft(t, client.Draft{NotBefore: time.Now().Add(30 * time.Second)}, alice), client.Watch{}))
		} else {
			s.send(c, "chain-1")
		}
		time.Sleep(10 * time.Millisecond)
		gateways[0].set(refuses(client.CodeSenderOverload, 2*time.Second))
		require.NoError(t, c.Send(build(t, "chain-3"), client.Watch{}))
		time.Sleep(10 * time.Millisecond)

		gateways[0].set(commits)
		began := time.Now()
		bobs, err := client.Build(network, client.Draft{Legs: []client.Leg{{Chain: "chain-3", Method: "call"}}}, bob)
		require.NoError(t, err)
		mustCommit(t, c, bobs)
		mustCommit(t, c, build(t, "chain-2"))
		require.Less(t, time.Since(began), 50*time.Millisecond)
		gateways[0].set(s.saves)
		mustCommit(t, c, s.note(build(t, "chain-1")))
		waited = time.Since(began)
		s.requireAllInOrder()
	})
	return waited
}

func TestASubmissionWaitsForNoOtherSignerOrChainNorForOneThatIsNotValidYet(t *testing.T) {
	require.Less(t, waitsBehind(t, true), 50*time.Millisecond)
}

// That one has a position, so it must go first.
func TestASubmissionWaitsForNoneThatOnlyAGatewayCallsNotValidYet(t *testing.T) {
	require.Less(t, waitsBehind(t, false), 50*time.Millisecond)
}

func TestAGatewayWhoseClockIsBehindDelaysNoSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		c, began := dial(t, newFakes(t, refuses(client.CodeNotYetValid, 30*time.Second), s.saves), client.Options{}), time.Now()
		s.send(c, "chain-1")
		s.requireAllInOrder()
		require.Less(t, time.Since(began), 50*time.Millisecond)
	})
}

// A gateway that is frozen saves what it was sent once it thaws.
func TestRandomRefusalsOrPausesKeepASignersOrder(t *testing.T) {
	codes := []client.Code{client.CodeChainLagging, client.CodeOverloaded, client.CodeUnavailable, client.CodeSenderOverload}
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			s, random := newSender(t), rand.New(rand.NewPCG(seed, 0))
			var faulty [2]atomic.Bool
			gateways := newFakes(t, s.saves, s.saves)
			for i, g := range gateways {
				if g.roundTrip = time.Duration(random.IntN(4)) * time.Millisecond; seed%2 == 0 {
					g.set(s.refusing(codes[random.IntN(len(codes))], faulty[i].Load))
				}
			}
			c := dial(t, gateways, client.Options{})
			for i := range 100 {
				if at := random.IntN(2); random.IntN(10) == 0 && i < 90 {
					fault := []*atomic.Bool{&faulty[at], &gateways[at].frozen}[seed%2]
					fault.Store(true)
					time.AfterFunc(time.Duration(random.IntN(600))*time.Millisecond, func() { fault.Store(false) })
				}
				chains := []string{"chain-1", "chain-2", "chain-3"}
				random.Shuffle(len(chains), func(i, j int) { chains[i], chains[j] = chains[j], chains[i] })
				s.send(c, chains[:1+random.IntN(2)]...)
				time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
			}
			require.NoError(t, s.disorder(), "seed %d", seed)
			for id, err := range s.errs {
				require.ErrorContains(t, err, "gone ahead", "seed %d", seed)
				require.NotContains(t, s.saved, id)
			}
			time.Sleep(time.Second)
		})
	}
}

// The first gateway has saved both, and its word of the first is lost. The other refuses the resend for a while.
func TestASubmissionThatMayBeOrderedIsPursuedThoughALaterOneIsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, unheard := newSender(t), first(1)
		gateways := s.fakes(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if unheard() {
				m = new(frame.Reply)
			}
			s.saves(m, tag, submission)
		}, s.refusing(client.CodeUnavailable, first(1)))
		c := dial(t, gateways, client.Options{})
		s.send(c, "chain-1")
		s.send(c, "chain-1")
		s.requireAllInOrder()
	})
}

func TestARefusedSubmissionDoesNotGoStraightBackToFollowAnEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, held := newSender(t), first(1)
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if !held() {
				refuses(client.CodeUnavailable, time.Second)(m, tag, submission)
			}
		}, s.saves)
		gateways[0].roundTrip = time.Millisecond
		c := dial(t, gateways, client.Options{})
		s.send(c, "chain-1")
		s.send(c, "chain-1")
		s.requireAllInOrder()
		require.EqualValues(t, 2, gateways[0].received.Load())
	})
}

func TestBundlesWithALaggingChainHoldUpNoCallOnTheirOtherChain(t *testing.T) {
	for name, before := range map[string]time.Duration{"refused at once": 0, "refused after a resend": 2 * time.Second} {
		run(t, name, func(t *testing.T) {
			s := newSender(t)
			var late frame.Reply // the refusals of what the gateway has held
			gateways := newFakes(t, swallows)
			gateways[0].unasked = make(chan *frame.Reply, 1)
			c := dial(t, gateways, client.Options{})
			lagging := func(m *frame.Reply, tag uint64, submission *wire.Submission) {
				if submission.Header.LegOn(3) < 0 {
					s.saves(m, tag, submission)
					return
				}
				refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
				m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
			}
			if gateways[0].set(lagging); before > 0 {
				gateways[0].set(func(_ *frame.Reply, tag uint64, submission *wire.Submission) { lagging(&late, tag, submission) })
			}
			for range 20 {
				s.send(c, "chain-1", "chain-3")
			}
			time.Sleep(before)
			synctest.Wait()
			gateways[0].set(lagging)
			gateways[0].unasked <- &late
			time.Sleep(before)
			for range 20 {
				s.send(c, "chain-1", "chain-3")
				time.Sleep(20 * time.Millisecond)
				began := time.Now()
				mustCommit(t, c, s.note(build(t, "chain-1")))
				require.Less(t, time.Since(began), 50*time.Millisecond)
			}
			gateways[0].set(s.saves)
			require.NoError(t, s.disorder())
			require.Len(t, s.errs, 40)
			for i, sent := range s.sent {
				if err := s.errs[sent.ID()]; err != nil {
					require.Equal(t, client.CodeChainLagging, client.CodeOf(err))
					require.True(t, client.IsDeclined(err) || client.IsRefused(err) || (before > 0 && i < 20))
					if before > 0 && i == 0 { // which may have been ordered
						require.False(t, client.IsDeclined(err) || client.IsRefused(err))
					}
				}
			}
		})
	}
}

func TestABundleThatGivesWayOnOneChainStaysInLineOnTheOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := newSender(t), newFakes(t, swallows, swallows)
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		c := dial(t, gateways, client.Options{})
		var mended atomic.Bool // it then takes bundles, as if their retries came first
		lagging := func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if submission.Header.LegOn(3) < 0 || (mended.Load() && len(submission.Legs) > 1) {
				s.saves(m, tag, submission)
				return
			}
			refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
			m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
		}
		usual := c.UsualGateway(s.send(c, "chain-3"))
		bundle := s.send(c, "chain-1", "chain-3")
		time.Sleep(50 * time.Millisecond)
		gateways[1-usual].set(lagging)
		gateways[usual].server.kill() // so both may be ordered
		time.Sleep(time.Second)
		mustCommit(t, c, s.note(build(t, "chain-1")))
		mended.Store(true)
		time.Sleep(5 * time.Second)
		gateways[1-usual].set(s.saves)
		s.requireOnlyPassed(bundle, client.CodeChainLagging)
	})
}

func TestABundleThatGivesWayPassesNoEarlierCallOnThatChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, gateways := newSender(t), newFakes(t, swallows, swallows)
		c := dial(t, gateways, client.Options{RetryFor: 10 * time.Second})
		var lags [4]atomic.Bool
		lagging := func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			if chain := submission.Header.Legs[0].Chain; len(submission.Legs) == 1 && lags[chain].Load() {
				refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
				m.Refused[len(m.Refused)-1].Refusal.Chain = fmt.Sprint("chain-", chain)
			} else {
				s.saves(m, tag, submission)
			}
		}
		gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
		lags[1].Store(true)
		lags[3].Store(true)
		usual := c.UsualGateway(s.send(c, "chain-1"))
		s.send(c, "chain-3")
		bundle := s.send(c, "chain-1", "chain-3")
		time.Sleep(50 * time.Millisecond)
		gateways[1-usual].set(lagging)
		gateways[usual].server.kill() // so all may be ordered
		time.Sleep(time.Second)
		s.send(c, "chain-1")
		time.Sleep(time.Second)
		lags[3].Store(false)
		time.Sleep(5 * time.Second)
		lags[1].Store(false)
		s.requireOnlyPassed(bundle, client.CodeChainLagging)
	})
}

func TestARefusedBundleGivesWayThoughItsChainHasSinceSavedAnEarlierCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, late := newSender(t), new(frame.Reply)
		gateways := newFakes(t, func(m *frame.Reply, tag uint64, submission *wire.Submission) {
			switch {
			case len(submission.Legs) > 1:
				refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
				m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
			case submission.Header.LegOn(3) >= 0:
				s.saves(late, tag, submission)
			default:
				s.saves(m, tag, submission)
			}
		})
		gateways[0].unasked = make(chan *frame.Reply, 1)
		c := dial(t, gateways, client.Options{})
		s.send(c, "chain-3")
		s.send(c, "chain-1", "chain-3")
		time.Sleep(50 * time.Millisecond)
		synctest.Wait()
		gateways[0].unasked <- late
		time.Sleep(50 * time.Millisecond)
		began := time.Now()
		mustCommit(t, c, s.note(build(t, "chain-1")))
		require.Less(t, time.Since(began), 50*time.Millisecond)
	})
}

func TestALineWhoseRequestsHaveOtherRoutesLeavesARefusingGatewayTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, s.saves, s.saves, s.saves, s.saves)
		for _, g := range gateways {
			g.roundTrip = 10 * time.Millisecond
		}
		options := client.Options{URLs: map[int]string{}}
		for i, g := range gateways {
			options.URLs[i] = g.server.url
		}
		four := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 4, Chains: 9, Executors: 3})
		c, err := client.New(four, options.Dialling(dialPipe))
		require.NoError(t, err)
		defer c.Close()
		var all []*client.Submission
		for i := range 200 {
			legs := []client.Leg{{Chain: "chain-1", Method: "call"}, {Chain: fmt.Sprint("chain-", 2+i%7), Method: "call"}}
			submission, err := client.Build(four, client.Draft{Legs: legs[:1+i%2]}, alice)
			require.NoError(t, err)
			all = append(all, submission)
		}
		for i, g := range gateways { // the fakes can prove no outcome of this network
			g.set(func(m *frame.Reply, tag uint64, _ *wire.Submission) {
				m.Saved = append(m.Saved, frame.Saved{Place: place, Tags: []uint64{tag}})
			})
			if i == c.UsualGateway(all[0]) {
				g.set(refuses(client.CodeUnavailable, time.Second))
			}
		}
		var saved atomic.Int64
		for _, submission := range all {
			require.NoError(t, c.Send(submission, client.Watch{Unproven: true, Saved: func(client.Place) { saved.Add(1) }}))
		}
		time.Sleep(300 * time.Millisecond)
		require.EqualValues(t, len(all), saved.Load())
	})
}

func TestABundleThatHasWaitedTakesItsSignerAwayFromACrowdedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSender(t)
		gateways := newFakes(t, s.saves, s.saves)
		c := dial(t, gateways, client.Options{AllGateways: true})
		crowded, other := gateways[c.UsualGateway(build(t, "chain-1"))], gateways[c.UsualGateway(build(t, "chain-2"))]
		require.NotSame(t, crowded, other)
		s.send(c, "chain-1") // the streams are open after this
		s.requireAllInOrder()
		crowded.lag.Store(int64(15 * time.Millisecond))
		other.lag.Store(int64(5 * time.Millisecond))
		for range 100 {
			s.send(c, "chain-1")
		}
		s.send(c, "chain-2")
		s.send(c, "chain-1", "chain-2")
		s.requireAllInOrder()
		s.send(c, "chain-1")
		s.requireAllInOrder()
		require.Equal(t, []int64{101, 3}, []int64{crowded.received.Load(), other.received.Load()})
	})
}
