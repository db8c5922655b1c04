package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAChainThatIsFullOfIDsGetsOnlyShortLivedOnes(t *testing.T) {
	w := newWorld(t)
	sayFull := func(index int) {
		w.Node(w.Network.Executors(1).Nodes[index]).Send(&wire.IDsFull{}, w.Network.Gateways().Nodes...)
		w.Run(10 * time.Millisecond)
	}
	long := func(calls ...call) *attempt { return w.submit(0, w.sign(9*time.Minute, calls...)) }
	sayFull(0)
	sayFull(0)
	w.commits(time.Second, long(add(1))) // one may lie

	sayFull(1)
	for _, a := range []*attempt{long(add(1)), long(add(2), add(1))} {
		no := w.await(time.Second, a).Refusal
		require.NotNil(t, no)
		require.Equal(t, refusal.Overloaded, no.Code)
		require.Equal(t, "chain-1", no.Chain)
		require.True(t, no.Retryable())
	}
	w.commits(time.Second, w.send(add(1)), long(add(2)))
	w.Run(wire.IDsFullFor)
	w.commits(time.Second, long(add(1)))
	w.requireTotal(0, 1, 3)
}

func TestAChainThatIsWhollyFullOfIDsGetsNothing(t *testing.T) {
	w := newWorld(t)
	say := func(index int, wholly bool) {
		w.Node(w.Network.Executors(1).Nodes[index]).Send(&wire.IDsFull{Wholly: wholly}, w.Network.Gateways().Nodes...)
		w.Run(10 * time.Millisecond)
	}
	say(0, true)
	say(1, false)
	w.commits(time.Second, w.send(add(1))) // one may lie

	say(1, true)
	no := w.await(time.Second, w.send(add(1))).Refusal
	require.NotNil(t, no)
	require.Equal(t, refusal.Overloaded, no.Code)
	w.commits(time.Second, w.send(add(2)))
	w.Run(wire.IDsFullFor)
	w.commits(time.Second, w.send(add(1)))
}
