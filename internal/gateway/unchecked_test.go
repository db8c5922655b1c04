package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// spoilSignatures has one primary of the first chain tell gateways the truth, under false signatures.
func (w *world) spoilSignatures() {
	executors := w.Network.Executors(1)
	liar := executors.Nodes[slices.IndexFunc(executors.Nodes, func(id wire.NodeID) bool { return !executors.Standby(id.Index) })]
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if r, ok := m.(*wire.Results); ok && from.ID == liar {
			r.Signature.Signature[0] ^= 1
		}
		if r, ok := m.(*wire.Answers); ok && from.ID == liar {
			for i := range r.Answers {
				r.Answers[i].Signature.Signature[0] ^= 1
			}
		}
		return m
	}
}

func TestSignaturesAreLeftToAClientThatVerifies(t *testing.T) {
	w := newWorld(t)
	w.verifies = true
	w.commits(time.Second, w.send(add(1)), w.send(add(1), add(2)))
	reply, no := w.read(0, gateway.ReadRequest{Verifies: true}, 1)
	require.Nil(t, no)
	require.NoError(t, reply.Readings[0].Verify(w.Network))

	w.spoilSignatures()
	spoil := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message { // a standby that is not at rest yet could outrun the liar
		if w.verifies && from.ID.Chain == 1 && w.Network.Executors(1).Standby(from.ID.Index) && to.ID.Role == wire.RoleGateway {
			return nil
		}
		return spoil(from, to, m)
	}
	s := w.sign(time.Minute, add(1))
	a := w.submit(0, s)
	require.True(t, w.RunUntil(time.Second, func() bool { return a.last().Stage == gateway.Final }))
	require.ErrorIs(t, a.last().Outcomes[0].Attestation.Verify(w.Network), wire.ErrNoQuorum)
	reply, _ = w.read(0, gateway.ReadRequest{Verifies: true}, 1)
	require.ErrorIs(t, reply.Readings[0].Verify(w.Network), wire.ErrNoQuorum)

	w.verifies = false // as the client asks again
	w.commits(time.Second, w.submit(0, s))
	reply, _ = w.read(0, gateway.ReadRequest{}, 1)
	require.NoError(t, reply.Readings[0].Verify(w.Network))
	require.Equal(t, "3", string(reply.Readings[0].Statement.Result))
}

// Each of the others comes at every stage of the first one's way, and shares its flight or its attestation.
func TestNobodyElseGetsAnUncheckedSignature(t *testing.T) {
	w := newWorld(t)
	w.spoilSignatures()
	for after := time.Duration(0); after < 60*time.Millisecond; after += 2 * time.Millisecond {
		for _, calls := range [][]call{{add(1)}, {add(1), add(2)}} {
			for _, follow := range []func(*wire.Submission){
				func(s *wire.Submission) { w.commits(2*time.Second, w.submit(0, s)) },
				func(*wire.Submission) { w.commits(2*time.Second, w.send(add(1))) },
				func(s *wire.Submission) {
					reply, _ := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.LookupReply, *refusal.Error)) {
						g.Lookup("", s.Header.ID(), 1, done)
					})
					if reply != nil && reply.Outcome != nil {
						require.NoError(t, reply.Outcome.Attestation.Verify(w.Network))
					}
				},
			} {
				s := w.sign(time.Minute, calls...)
				w.verifies = true
				w.submit(0, s)
				w.Run(after)
				w.verifies = false
				follow(s)
			}
		}
	}
}

func TestAnUncheckedOutcomeIsDroppedForAWatcherThatComesLater(t *testing.T) {
	w := newWorld(t)
	w.spoilSignatures()
	spoil, mute := w.Filter, true
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, results := m.(*wire.Results); results && mute && from.ID.Chain == 2 {
			return nil
		}
		return spoil(from, to, m)
	}
	s := w.sign(time.Minute, add(1), add(2))
	w.verifies = true
	first := w.submit(0, s)
	w.Run(120 * time.Millisecond)
	w.verifies = false
	second := w.submit(0, s)
	w.Run(50 * time.Millisecond)
	mute = false
	w.commits(2*time.Second, first, second)
}
