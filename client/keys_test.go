package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
)

// replacing returns the registry in which the first so many executors of chain 1 got new keys, in slots 100, 200...
func replacing(seats int) *wire.Network {
	n := network
	for seat := range seats {
		chain := *n.Chain(1)
		chain.Executors = slices.Clone(chain.Executors)
		chain.Executors[seat].Key = sig.NewKey(sig.Seed{9, byte(seat)}).Public()
		n = n.Amended(wire.Amendment{
			Slot: wire.Slot(100 * (seat + 1)), Change: wire.Change{Revision: uint32(seat + 1), Chain: chain},
		})
	}
	return n
}

func dialWith(t *testing.T, n *wire.Network, g *fakeGateway) *client.Client {
	c, err := client.New(n, client.Options{Gateways: []int{0}, URLs: map[int]string{0: g.server.url}}.Dialling(dialPipe))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// The client knows of the replacement. With one seat replaced, the forgers are that retired key and the chain's one
// liar. With all three replaced, no present executor lies at all. They date their statement back to slot 9.
func TestSafetyRetiredKeysCannotAnswerForANewSubmission(t *testing.T) {
	for name, seats := range map[string]int{"one retired key and one liar": 1, "retired keys alone": 3} {
		run(t, name, func(t *testing.T) {
			n := replacing(seats)
			// Control: the same keys are refused for a present slot.
			late := prove(1, 1_000_000, wire.Outcome{}).attestation
			require.Error(t, late.Verify(n))

			const newest = 1_000_000
			honest := func(m *frame.Reply, tag uint64, s *wire.Submission) {
				addFinal(m, tag, []*signedOutcome{prove(3, newest, wire.Outcome{ID: s.Header.ID(), Place: place})})
				m.FinalHeader = codec.Encode(finalHeader(network, newest, time.Now()))
			}
			gateway := newFakes(t, honest)[0]
			c := dialWith(t, n, gateway)
			require.EqualValues(t, newest, mustCommit(t, c, build(t, "chain-3")).Slot) // it has seen the present

			gateway.set(commits) // never passes it on; signs with the genesis keys of seats 0 and 1, for slot 9
			_, err := c.Submit(t.Context(), build(t, "chain-1"))
			requireError(t, err, client.CodeUnverified, false)
		})
	}
	run(t, "a verified read by a new client", func(t *testing.T) {
		c := dialWith(t, replacing(3), newFakes(t, commits)[0])
		snapshot, err := c.Read(t.Context(), client.ReadOptions{},
			client.Query{Chain: "chain-1", Name: "balance"})
		require.Error(t, err, "retired keys vouched for %+v, though the client knows of slot 300", snapshot)
	})
}

// Chain 9 is a third party's. It signs one outcome for a slot in the far future, which both gateways relay.
func TestSafetyOneChainCannotBreakAClientsReadsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		future := func(m *frame.Reply, tag uint64, s *wire.Submission) {
			addFinal(m, tag, []*signedOutcome{prove(9, 1<<62, wire.Outcome{ID: s.Header.ID(), Place: place})})
		}
		c := dial(t, newFakes(t, future, future), client.Options{})
		read := func() error {
			_, err := c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "balance"})
			return err
		}
		require.NoError(t, read())
		_, err := c.Submit(t.Context(), build(t, "chain-9"))
		requireError(t, err, client.CodeUnverified, false)
		require.NoError(t, read())
	})
}
