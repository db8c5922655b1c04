package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/proof"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

const shortLifetime = 90 * time.Second

func newRecoverable(t *testing.T) *world {
	return newWorld(t, sim.WithAdmin, func(g *wire.Genesis) { g.Params.LifetimeSeconds = uint32(shortLifetime / time.Second) })
}

// backUpForRecovery copies every disk. The function starts the sequencers and storage nodes from their copies in a new era, and
// tells it to the nodes of some further roles.
func (w *world) backUpForRecovery() (recoverFrom func(told ...wire.Role) *wire.Network) {
	var end wire.LogEnd
	w.on(0, func(g *gateway.Gateway) { require.NoError(w.t, codec.Decode(g.FinalHeader(), &end.Final)) })
	w.Run(time.Second) // until every disk has that slot
	restore := w.backUp()
	return func(told ...wire.Role) *wire.Network {
		now := wire.TimeOf(w.Now())
		era := sim.Recovered(w.Network, wire.Era{Kept: end, Time: now, LostUntil: now})
		for _, n := range w.Nodes() {
			if n.ID.Role == wire.RoleSequencer || n.ID.Role == wire.RoleStorage {
				n.Network = era
			} else if slices.Contains(told, n.ID.Role) {
				n.Teach(era)
			}
		}
		restore(wire.RoleSequencer, wire.RoleStorage)
		return era
	}
}

func (w *world) awaitGateway(index int) {
	n := w.gatewayNode(index)
	w.Run(0)
	require.True(w.t, w.RunUntil(proof.MaxAge+10*time.Second, func() bool { return n.Up() && n.Core.Ready() }), "%v", n.Err)
}

func TestSubmissionsInFlightAtARecoveryGetTrueEndings(t *testing.T) {
	w := newRecoverable(t)
	sign := func() []*wire.Submission {
		return []*wire.Submission{w.sign(80*time.Second, add(1)), w.sign(80*time.Second, add(1), add(2))}
	}
	kept := sign()
	w.commits(time.Second, w.submit(0, kept[0]), w.submit(0, kept[1]))
	recoverFrom, lost := w.backUpForRecovery(), sign()
	w.commits(time.Second, w.submit(0, lost[0]), w.submit(0, lost[1]))
	recoverFrom(wire.RoleGateway, wire.RoleExecutor)
	w.awaitGateway(0)
	w.Run(time.Second)

	for _, s := range kept {
		u := w.await(time.Second, w.submit(0, s))
		require.Equal(t, gateway.Final, u.Stage, "%v", u.Refusal)
		require.Equal(t, wire.Committed, u.Outcomes[0].Outcome.Reason.Cause)
	}
	fresh := w.await(time.Second, w.submit(0, w.sign(80*time.Second, add(1))))
	require.ErrorContains(t, fresh.Refusal, "takes no new submission before")
	require.True(t, fresh.Refusal.Retryable())
	require.Equal(t, fresh.Refusal.Message, w.status().Closed.Message)
	for _, a := range []*attempt{w.submit(0, lost[0]), w.submit(0, lost[1])} {
		require.Equal(t, gateway.Expired, w.await(25*time.Second, a).Stage)
	}
	w.requireTotal(0, 1, 2)

	w.Run(12 * time.Second)
	w.commits(time.Second, w.send(add(1), add(2)))
	w.requireTotal(0, 1, 3)
}

func TestALyingGatewayHasNoBatchOrderedWhoseShardsARecoveryHasLost(t *testing.T) {
	for name, lies := range map[string]bool{"it sends the certificate as it was": false, "it names the new storage": true} {
		t.Run(name, func(t *testing.T) {
			w := newRecoverable(t)
			recoverFrom := w.backUpForRecovery()
			var held *wire.Certificate
			w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
				if certificate, is := m.(*wire.Certificate); is {
					held = certificate
					return nil
				}
				return m
			}
			w.send(add(1))
			require.True(t, w.RunUntil(time.Second, func() bool { return held != nil }))
			w.Filter, w.Watch = nil, func(_ *sim.Node, m wire.Message) {
				if p, is := m.(*wire.ProvenSlice); is {
					require.Empty(t, p.Slice.Batches)
				}
			}
			if era := recoverFrom(wire.RoleGateway, wire.RoleExecutor); lies {
				held.Header.StorageEpoch = era.StorageEpoch()
			}
			for range (shortLifetime + 3*time.Second) / time.Second {
				w.gatewayNode(0).Send(held, w.Network.Sequencers().Nodes...)
				w.Run(time.Second)
			}
			w.Watch = nil
			w.commits(time.Second, w.send(add(1)))
			w.requireTotal(0, 1, 1)
		})
	}
}

// A client would take an answer beside a header of the earlier era for a lie.
func TestAGatewayAnswersNothingBeforeTheFirstSlotOfAnEra(t *testing.T) {
	w := newRecoverable(t)
	s := w.sign(80*time.Second, add(1))
	w.commits(time.Second, w.submit(0, s))
	era := w.backUpForRecovery()(wire.RoleGateway, wire.RoleExecutor)
	until := w.Elapsed() + proof.MaxAge + 10*time.Second
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.Proposal); is && w.Elapsed() < until { // which puts that slot off
			return nil
		}
		return m
	}
	var first []byte
	for began := w.Elapsed(); first == nil && w.Elapsed() < began+2*proof.MaxAge; {
		w.Run(10 * time.Millisecond)
		w.on(0, func(g *gateway.Gateway) { first = g.FinalHeader() })
	}
	var final wire.FinalHeader
	require.NoError(t, codec.Decode(first, &final))
	require.Greater(t, final.Header.Slot, era.EraBegan())
	w.Filter = nil
	w.awaitGateway(0)
	w.Run(time.Second)
	require.True(t, w.findsOutcome(s))
}

func TestTheFirstSlotOfAnEraIsNotStaleWhenItIsFinal(t *testing.T) {
	w := newRecoverable(t)
	w.commits(time.Second, w.send(add(1)))
	var first wire.Time
	var final time.Time
	recoverFrom := w.backUpForRecovery()
	w.Watch = func(_ *sim.Node, m wire.Message) {
		if p, is := m.(*wire.ProvenSlice); is && first == 0 && p.Header.View.Epoch() > 0 {
			first, final = p.Header.Time, w.Now()
		}
	}
	recoverFrom(wire.RoleGateway, wire.RoleExecutor)
	require.True(t, w.RunUntil(2*proof.MaxAge, func() bool { return first != 0 }))
	require.WithinDuration(t, final, first.Std(), time.Second)
}

func TestExecutorsThatMissARecoveryTellANewGatewayNothing(t *testing.T) {
	w := newRecoverable(t)
	recoverFrom, s := w.backUpForRecovery(), w.sign(80*time.Second, add(1))
	w.commits(time.Second, w.submit(0, s))
	recoverFrom(wire.RoleGateway)
	w.awaitGateway(0)
	resent := w.submit(0, s)
	_, no := w.read(0, gateway.ReadRequest{}, 1)
	require.NotNil(t, no)
	require.False(t, w.findsOutcome(s))
	require.NotEqual(t, gateway.Final, resent.last().Stage)
}

// To them the recovery looks like sequencers that are down, so they go on answering.
func TestNoClientBelievesNodesThatMissARecoveryOnceItsLogRuns(t *testing.T) {
	w := newRecoverable(t)
	recoverFrom, s := w.backUpForRecovery(), w.sign(time.Minute, add(1))
	w.commits(time.Second, w.submit(0, s))
	w.gatewayNode(1).Teach(recoverFrom())
	w.awaitGateway(1)
	require.True(t, w.findsOutcome(s))
	w.on(0, func(g *gateway.Gateway) {
		_, err := proof.NewVerifier(w.Network).Judge(g.FinalHeader(), w.Now())
		require.ErrorAs(t, err, new(*proof.StaleError))
	})
}
