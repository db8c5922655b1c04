package transport_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/transport"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// oldNode returns a receiver that runs in the first era, and the registry of a second.
func oldNode(t *testing.T) (end, *wire.Network) {
	t.Parallel()
	listener := listen(t, "127.0.0.1:0")
	first := sim.NewNetwork(sim.SmallShape, sim.WithAdmin, sim.Unique, func(g *wire.Genesis) {
		g.Sequencers[1].Address = listener.Addr().String()
	})
	kept := wire.FinalHeader{Header: wire.BlockHeader{Slot: 5}}
	kept.Finality = finalityOf(first, &kept.Header)
	return open(t, first, sim.Key(receiver), listener), sim.Recovered(first, wire.Era{Kept: wire.LogEnd{Final: kept}})
}

func (e end) requireEnters(t *testing.T, next *wire.Network) {
	e.waited.Do(func() {
		stopped, ok := errors.AsType[*wire.NewEraError](e.Wait(t.Context()))
		require.True(t, ok)
		require.Equal(t, next.Era(), stopped.Network.Era())
	})
	require.NotEqual(t, next.Era(), e.Network.Era(), "a core's network never changes its era")
}

func TestASequencerOfANewEraHasNoLinkToAnOldNodeAndTellsItOfTheEra(t *testing.T) {
	old, next := oldNode(t)
	open(t, next, sim.Key(sender), listen(t, "127.0.0.1:0")).send(&wire.Unfollow{})
	old.requireEnters(t, next)
	require.Positive(t, old.counted(t, "harborline_link_refused_total"))
	require.Empty(t, old.inbox)
}

func TestAnyoneCanAskANodeOfAnyEraAndIntroduceTheNext(t *testing.T) {
	old, next := oldNode(t)
	node := next.Member(receiver)
	for range 10 { // more than there are places for strangers
		answer, err := transport.Ask(t.Context(), next, node, &wire.AskRegistry{})
		require.NoError(t, err)
		require.Equal(t, &wire.KnownRegistry{}, answer)
	}
	_, err := transport.Ask(t.Context(), next, node, &wire.Unfollow{})
	require.ErrorIs(t, err, transport.ErrNoAnswer)
	require.Never(t, func() bool { return len(old.inbox) > 0 }, 50*time.Millisecond, 10*time.Millisecond)
	_, err = transport.Ask(t.Context(), next, wire.Member{Key: sig.GenerateKey().Public(), Address: node.Address}, &wire.AskRegistry{})
	require.Error(t, err, "the node has to prove its key")

	require.NoError(t, transport.Introduce(t.Context(), next, node))
	old.requireEnters(t, next)
}
