package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// submitBesideALiar has chain 2 keep its true word from the gateways, and sign commits at false places until there is an answer.
func (w *world) submitBesideALiar(s *wire.Submission, limit time.Duration, falsePlace func() wire.Place) gateway.Update {
	filter := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		r, results := m.(*wire.Results)
		_, unresolved := m.(*wire.Unresolved)
		if from.ID.Chain == 2 && (unresolved || (results && r.Attestation.Time != 0)) {
			return nil
		}
		if filter != nil {
			return filter(from, to, m)
		}
		return m
	}
	a := w.submit(0, s)
	for start := w.Elapsed(); w.Elapsed() < start+limit && !a.last().Stage.Last(); w.Run(20 * time.Millisecond) {
		place := falsePlace()
		list := wire.Outcomes{{ID: s.Header.ID(), Place: place}}
		statement := wire.Attestation{Chain: 2, Slot: place.Slot, Outcomes: list.Tree().Root(), Count: 1}
		for _, id := range w.Network.Executors(2).Nodes {
			w.Node(id).Send(&wire.Results{
				Attestation: statement, Signature: w.Network.Sign(id.Index, w.Node(id).Key, &statement),
				Excerpt: list.Excerpt(list.Tree(), []uint32{0}),
			}, w.Network.Gateways().Nodes[0])
		}
	}
	return a.last()
}

// passDeadline keeps slots coming until the first ones' deadline is past.
func (w *world) passDeadline() {
	p := w.Network.Params
	w.commits(time.Second, w.stream(time.Duration(p.Deadline+20)*p.SlotInterval(), p.SlotInterval(), add(1))...)
}

func TestAChainCannotCrowdAnAbortOutWithFalseOldPlaces(t *testing.T) {
	w := newWorld(t, defaultParams)
	w.passDeadline()
	s, place := w.fresh(time.Minute, call{chain: 1, method: "fail"}, add(2)), wire.Place{Slot: 2}
	u := w.submitBesideALiar(s, 5*time.Second, func() wire.Place { place.Batch++; return place })
	w.requireAbort(s, u, wire.Failed, 1)
}

func TestAnAbortDoesNotWaitForAFalsePlaceThatCannotBeRead(t *testing.T) {
	skipIfShort(t)
	w := newWorld(t, defaultParams)
	w.passDeadline()
	w.Run(3 * time.Second) // so that the true proof needs none of the lost slots
	lost := 2 + w.Network.Params.Deadline
	w.Filter = func(_, _ *sim.Node, m wire.Message) wire.Message {
		if ask, ok := m.(*wire.AskSlices); ok && ask.Slot <= lost {
			return nil
		}
		return m
	}
	s := w.fresh(time.Minute, call{chain: 1, method: "fail"}, add(2))
	u := w.submitBesideALiar(s, 20*time.Second, func() wire.Place { return wire.Place{Slot: 2} })
	w.requireAbort(s, u, wire.Failed, 1)
}

func TestAChainCannotPutAnExpiryOffWithFalseNewPlaces(t *testing.T) {
	w := newWorld(t, defaultParams)
	s := w.fresh(time.Second, add(1), add(2))
	w.Run(1500 * time.Millisecond)
	u := w.submitBesideALiar(s, time.Second, func() wire.Place { return wire.Place{Slot: w.status().Slot} })
	require.Equal(t, gateway.Expired, u.Stage, "long before the deadline of any of those places")
	abort, err := w.settle(s, u)
	require.NoError(t, err)
	require.Nil(t, abort)
}
