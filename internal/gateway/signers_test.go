package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

// Two nodes of four say that they are not fit, so one may move only if it is gone. Every batch meanwhile is ordered on a hint.
func TestTheGuardGoesByTheSignersThatLaterBlocksList(t *testing.T) {
	for name, dead := range map[string]bool{"a dead node moves": true, "one that signs stays": false} {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			w.commits(time.Second, w.send(add(1)))
			holder, teach, named := seatOf(wire.RoleStorage, 2), w.Filter, 0
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.Fitness:
					if from.ID == holder || from.ID == seatOf(wire.RoleStorage, 1) {
						return nil
					}
				case *wire.ProvenSlice:
					for _, b := range m.Slice.Batches {
						named += len(b.Signers)
					}
				}
				return teach(from, to, m)
			}
			if dead {
				w.Node(holder).Kill()
			}
			moved := w.Network.Entry(holder)
			moved.Address = "elsewhere:1"
			change := &wire.SignedChange{Change: wire.Change{Revision: 1, Seat: &moved, Expiry: wire.TimeOf(sim.Epoch.Add(time.Hour))}}
			change.Approve(w.Network, admin)
			var refused *refusal.Error
			ended := false
			w.on(0, func(g *gateway.Gateway) {
				g.Change("", change, func(_ wire.Slot, no *refusal.Error) { refused, ended = no, true })
			})
			for until := w.Elapsed() + 20*time.Second; !ended && w.Elapsed() < until; {
				w.stream(100*time.Millisecond, 100*time.Millisecond, add(1))
			}
			require.True(t, ended)
			require.Zero(t, named)
			require.Equal(t, dead, refused == nil, refused)
		})
	}
}

func TestAGatewayGivesOnlyTrueBlocks(t *testing.T) {
	w := newChanging(t)
	a := w.send(add(1))
	w.commits(time.Second, a)
	w.Run(time.Second)
	slot, lies := a.last().Place.Slot, 0
	forgeries := []func(*wire.FinalBlock){
		func(b *wire.FinalBlock) { b.Block.Body.SignerLists = []wire.SignerList{{Slot: slot}} },
		func(b *wire.FinalBlock) { b.Block.Header.Time++ },
	}
	w.Filter = func(_, to *sim.Node, m wire.Message) wire.Message {
		if h, is := m.(*wire.History); is && to.ID.Role == wire.RoleGateway && lies < 3 {
			forged := &wire.History{Slots: append([]wire.FinalBlock(nil), h.Slots[:1+lies%2]...)}
			forgeries[min(lies, 1)](&forged.Slots[0])
			lies++
			return forged
		}
		return m
	}
	found, no := ask(w.world, 0, func(g *gateway.Gateway, done func(*gateway.Blocks, *refusal.Error)) { g.Blocks("", slot+1, done) })
	require.Nil(t, no)
	require.Equal(t, 3, lies)
	require.Len(t, found.Lists, 1)
	require.Equal(t, slot, found.Lists[0].Slot)
	require.Len(t, found.Lists[0].Signers, w.Network.Storage().Quorum)
}

// Sequencers of 0.6.0 drop a gateway's question for blocks, and only the switch shows that none of them is left.
func TestBeforeVersion7AGatewaySaysAtOnceThatItHasNoBlocks(t *testing.T) {
	w := startShaped(t, sim.SmallShape, func(n *sim.Node) {
		if n.ID.Role == wire.RoleSequencer {
			n.Knows = 6
		}
	}, func(g *wire.Genesis) { g.Version = 6 })
	w.Filter = func(from, _ *sim.Node, m wire.Message) wire.Message {
		if _, asks := m.(*wire.AskHistory); asks && from.ID.Role == wire.RoleGateway {
			return nil
		}
		return m
	}
	w.commits(time.Second, w.send(add(1)))
	found, no := ask(w, 0, func(g *gateway.Gateway, done func(*gateway.Blocks, *refusal.Error)) { g.Blocks("", 1, done) })
	require.Nil(t, no)
	require.Nil(t, found)
}
