package client_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

func (s *sender) withoutChain3(m *frame.Reply, tag uint64, submission *wire.Submission) {
	if submission.Header.LegOn(3) < 0 {
		s.saves(m, tag, submission)
		return
	}
	refuses(client.CodeChainLagging, 500*time.Millisecond)(m, tag, submission)
	m.Refused[len(m.Refused)-1].Refusal.Chain = "chain-3"
}

// stranded is a bundle whose usual gateway is about to fail with it, while the other refuses one of its chains.
type stranded struct {
	*sender
	c             *client.Client
	bundle        *client.Submission
	failed, other *fakeGateway
}

func newStranded(t *testing.T) *stranded {
	s := newSender(t)
	gateways := s.fakes(swallows, swallows)
	gateways[0].refusedTags, gateways[1].refusedTags = map[uint64]bool{}, map[uint64]bool{}
	c, bundle := dial(t, gateways, client.Options{}), build(t, "chain-1", "chain-3")
	usual := c.UsualGateway(bundle)
	gateways[1-usual].set(s.withoutChain3)
	return &stranded{s, c, bundle, gateways[usual], gateways[1-usual]}
}

// pass has the gateway fail, sends a later call, and mends the chain.
func (s *stranded) pass(fail func()) {
	time.Sleep(50 * time.Millisecond)
	fail()
	time.Sleep(time.Second)
	began := time.Now()
	mustCommit(s, s.c, s.note(build(s, "chain-1")))
	require.Less(s, time.Since(began), 50*time.Millisecond)
	s.other.set(s.saves)
}

func (s *stranded) freeze() { s.failed.frozen.Store(true) }

func TestABundleIsNotOvertakenWhenAGatewayFailsBesideAStoppedChain(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		run(t, fmt.Sprint("frozen: ", frozen), func(t *testing.T) {
			s := newStranded(t)
			if s.sendBuilt(s.c, s.bundle); frozen {
				s.pass(s.freeze)
			} else {
				s.pass(s.failed.server.kill)
			}
			began := time.Now()
			s.requireOnlyPassed(s.bundle, client.CodeChainLagging)
			require.Less(t, time.Since(began), 50*time.Millisecond)
			mustCommit(t, s.c, s.bundle)
		})
	}
}

func TestAPassedBundleIsDeclinedIfItsFirstGatewayHasRefusedItLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStranded(t)
		s.failed.set(s.saves)
		mustCommit(t, s.c, s.note(build(t, "chain-1", "chain-3"))) // its stream is open after this
		s.failed.set(s.withoutChain3)
		s.freeze()
		s.sendBuilt(s.c, s.bundle)
		sentBack := s.send(s.c, "chain-1", "chain-3") // as out of turn
		time.Sleep(600 * time.Millisecond)
		s.failed.frozen.Store(false)
		s.pass(func() {})
		require.NoError(t, s.disorder())
		requireDeclined(t, s.errs[s.bundle.ID()], client.CodeChainLagging)
		requireDeclined(t, s.errs[sentBack.ID()], client.CodeChainLagging)
		s.failed.set(s.saves)
		mustCommit(t, s.c, s.bundle)
	})
}

func TestACallThatBlocksCommitsThoughItWasPassedAfterAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStranded(t)
		s.open.Go(func() { s.pass(s.failed.server.kill) })
		mustCommit(t, s.c, s.bundle)
		s.open.Wait()
	})
}

func TestABundleThatAFailedGatewayHasOrderedIsNotCalledDeclined(t *testing.T) {
	for _, denied := range []bool{false, true} {
		run(t, fmt.Sprint("one gateway denies it: ", denied), func(t *testing.T) {
			s := newStranded(t)
			s.failed.set(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
				if s.places(submission); len(submission.Legs) == 1 {
					s.saves(m, tag, submission)
				}
			})
			fail := s.failed.server.kill
			if denied {
				s.other.outcomeOf, fail = nil, func() {}
			}
			s.sendBuilt(s.c, s.bundle)
			s.pass(fail)
			s.requireAllInOrder()
		})
	}
}

func TestABundleThatGaveWayCommitsIfTheLaterCallIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStranded(t)
		s.sendBuilt(s.c, s.bundle)
		time.Sleep(50 * time.Millisecond)
		s.failed.server.kill()
		time.Sleep(time.Second)
		s.other.set(refuses(client.CodeSenderOverload, time.Hour))
		_, err := s.c.Submit(t.Context(), build(t, "chain-1"))
		requireDeclined(t, err, client.CodeSenderOverload)
		s.other.set(s.saves)
		began := time.Now()
		s.requireAllInOrder()
		require.Less(t, time.Since(began), 2*time.Second)
	})
}

// Only a gateway that breaks the rule of lines takes a call that follows a refused one.
func TestASubmissionThatIsRefusedWhileItMayBeOrderedIsNotOvertaken(t *testing.T) {
	for _, keepsLines := range []bool{true, false} {
		check := func(s *sender, gateways []*fakeGateway) {
			last := gateways[len(gateways)-1]
			if last.roundTrip = 10 * time.Millisecond; keepsLines {
				last.refusedTags = map[uint64]bool{}
			}
			c := dial(s.T, gateways, client.Options{})
			refused := s.send(c, "chain-1")
			if s.send(c, "chain-1"); keepsLines {
				s.requireAllInOrder()
			} else {
				s.requireOnlyPassed(refused, client.CodeUnavailable)
			}
		}
		run(t, fmt.Sprint("after a failover, lines: ", keepsLines), func(t *testing.T) {
			s := newSender(t)
			gateways := s.fakes(swallows, s.refusing(client.CodeSenderOverload, first(1)))
			check(s, gateways)
		})
		run(t, fmt.Sprint("its refusal is lost, lines: ", keepsLines), func(t *testing.T) {
			s, unheard := newSender(t), first(1)
			gateways := s.fakes(swallows)
			gateways[0].set(func(m *frame.Reply, tag uint64, submission *wire.Submission) {
				if !unheard() {
					s.saves(m, tag, submission)
				} else if keepsLines {
					gateways[0].refusedTags[tag] = true
				}
			})
			check(s, gateways)
		})
	}
}

// The later call must not wait for the stopped chain, and nothing takes signed bytes back from a gateway that does not listen. So the
// bundle must abort.
func TestABundleThatAFrozenGatewayOrdersBehindALaterCallAbortsAsOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, hoard := newStranded(t), make(chan *wire.Submission, 1)
		s.failed.set(hoarding(hoard, swallows))
		s.sendBuilt(s.c, s.bundle)
		s.pass(s.failed.server.kill)
		s.requireOnlyPassed(s.bundle, client.CodeChainLagging)
		require.False(t, s.places(<-hoard))
		outcome, err := s.c.Submit(t.Context(), s.bundle)
		require.NoError(t, err)
		require.Equal(t, client.Overtaken, outcome.Reason.Cause)
		require.NotContains(t, s.saved, s.bundle.ID())
	})
}
