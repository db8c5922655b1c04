package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/core/node"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/testing/sim"
)

func seatOf(role wire.Role, index uint8) wire.NodeID { return wire.NodeID{Role: role, Index: index} }

// reseat gives a seat a new key, and starts its holder if it is a storage node.
func (w *changing) reseat(id wire.NodeID) (*sim.Node, *refusal.Error) {
	w.t.Helper()
	revision, seat := w.Network.LineupRevision()+1, w.Network.Entry(id)
	key := sig.NewKey(sig.Seed{0, 9, byte(revision)})
	if seat.Member = (wire.Member{
		Key: key.Public(), Address: fmt.Sprint("host:", revision),
	}); id.Role == wire.RoleGateway {
		seat.URL = "http://host"
	}
	if _, no := w.propose(wire.Change{Revision: revision, Seat: &seat}, admin); no != nil ||
		id.Role != wire.RoleStorage {
		return nil, no
	}
	n := w.Add(id, storage.Start)
	n.Key, n.Network = key, w.Network.Clone()
	require.NoError(w.t, n.Start())
	return n, nil
}

func (w *changing) refusesToReseat(id wire.NodeID, why string) {
	w.t.Helper()
	_, no := w.reseat(id)
	require.ErrorContains(w.t, no, "break a quorum")
	require.ErrorContains(w.t, no, why)
}

func (w *changing) reseats(id wire.NodeID) *sim.Node {
	w.t.Helper()
	n, no := w.reseat(id)
	require.Nil(w.t, no)
	return n
}

func TestOnlyASeatThatCanBeSparedChanges(t *testing.T) {
	w := newChanging(t)
	w.refusesToReseat(seatOf(wire.RoleGateway, 0), "another gateway")
	w.Node(seatOf(wire.RoleSequencer, 1)).Kill()
	w.refusesToReseat(seatOf(wire.RoleSequencer, 0), "not: sequencer:1")
	w.reseats(seatOf(wire.RoleSequencer, 1))
	w.commits(2*time.Second, w.send(add(1), add(2)))
}

func storageOf(size int) func(*wire.Genesis) {
	shape := sim.SmallShape
	shape.Storage = size
	return func(g *wire.Genesis) { g.Storage = sim.NewNetwork(shape).Genesis.Storage }
}

func TestStorageWithoutAQuorumIsMendedByReplacingTheDead(t *testing.T) {
	w := newChanging(t, storageOf(5))
	w.commits(time.Second, w.send(add(1)))
	w.Node(seatOf(wire.RoleStorage, 0)).Kill()
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	w.refusesToReseat(seatOf(wire.RoleStorage, 2), "not: storage:0, storage:1")
	w.refusesToReseat(seatOf(wire.RoleStorage, 5), "not: storage:0, storage:1")
	require.False(t, w.reseats(seatOf(wire.RoleStorage, 0)).Core.Ready(), "it has to catch up first")
	w.commits(5*time.Second, w.send(add(1), add(2)))
}

// Of those that say that they are fit, f may lie or have rot that they have not found.
func TestANodeIsNotReplacedIfFalseAnswersCouldLoseData(t *testing.T) {
	for size, fit := range map[int]int{4: 2, 7: 4, 12: 6} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w := newChanging(t, storageOf(size))
			for _, n := range w.nodesOf(w.Network.Storage())[fit:] {
				n.Kill()
			}
			down := seatOf(wire.RoleStorage, uint8(fit))
			w.refusesToReseat(down, fmt.Sprintf("%d others of the first %d", fit+1, size))

			moved := w.Network.Entry(down)
			moved.Address = "elsewhere:1"
			_, no := w.propose(wire.Change{Revision: 1, Seat: &moved}, admin)
			require.Nil(t, no, "a new address gives up no shards")
		})
	}
}

func TestALyingGatewayAndLeaderCannotReplaceANodeThatIsNeeded(t *testing.T) {
	successor := wire.Member{Key: sig.NewKey(sig.Seed{7}).Public(), Address: "successor:1"}
	// Each gives a change, and the nodes without which it is not safe.
	cases := map[string]func(*changing) (wire.Change, []wire.NodeID){
		"a choice of groups": func(w *changing) (wire.Change, []wire.NodeID) {
			for _, n := range w.addGroup(4) {
				require.NoError(w.t, n.Start())
			}
			return wire.Change{Groups: &wire.GroupChange{Use: []uint32{1}}}, w.Network.Group(1).Nodes[:2]
		},
	}
	for _, role := range []wire.Role{wire.RoleStorage, wire.RoleSequencer} {
		for name, edit := range map[string]func(*wire.SeatChange){
			"replaced": func(seat *wire.SeatChange) { seat.Member = successor },
			"moved":    func(seat *wire.SeatChange) { seat.Address = successor.Address },
			"added":    func(seat *wire.SeatChange) { seat.Index, seat.Member = 4, successor },
		} {
			cases[fmt.Sprint(role, " ", name)] = func(w *changing) (wire.Change, []wire.NodeID) {
				seat := w.Network.Entry(seatOf(role, 0))
				edit(&seat)
				return wire.Change{Seat: &seat}, []wire.NodeID{seatOf(role, 1)}
			}
		}
	}
	delete(cases, "sequencer added") // the rules never allow that
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			w := newChanging(t)
			change, needed := prepare(w)
			change.Revision, change.Expiry = w.Network.LineupRevision()+1, wire.TimeOf(w.Now().Add(time.Hour))
			signed := &wire.SignedChange{Change: change}
			signed.Approve(w.Network, admin)

			// The lying leader is a real one that is told that everyone has cleared the change.
			leader, teach, unfit, proposed := seatOf(wire.RoleSequencer, 2), w.Filter, true, 0
			w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
				switch m := m.(type) {
				case *wire.Fitness:
					if unfit && slices.Contains(needed, from.ID) {
						return nil
					}
				case *wire.Proposal:
					proposed += len(m.Block.Body.Changes)
				}
				return teach(from, to, m)
			}
			gateway := w.Network.Gateways().Nodes[1]
			w.Node(gateway).Kill()
			require.NoError(t, w.Add(gateway, func(cfg node.Config) (node.Core, error) {
				node.Every(cfg, 100*time.Millisecond, func() { cfg.Send(signed, cfg.Network.Sequencers().Nodes...) })
				return sim.Receiver(func(wire.NodeID, wire.Message) {}), nil
			}).Start())
			for _, peer := range w.Network.Sequencers().Nodes {
				w.Node(leader).Deliver(peer, &wire.Cleared{Change: signed.Change.Digest(w.Network)})
			}

			w.commits(2*time.Second, w.stream(5*time.Second, 250*time.Millisecond, add(1))...)
			require.Positive(t, proposed)
			require.Zero(t, w.Network.Admitted(&signed.Change))

			unfit = false
			require.True(t, w.RunUntil(3*time.Second, func() bool { return w.Network.Admitted(&signed.Change) != 0 }))
		})
	}
}

// movesNeededStorage reports whether the log admits the move of a storage node that sequencers hear, while another is dead.
// Gateway 0 sends it, and does not hear the node. other is the state of gateway 1.
func movesNeededStorage(t *testing.T, other string) bool {
	t.Helper()
	w := newChanging(t)
	w.commits(time.Second, w.send(add(1)))
	holder, teach := seatOf(wire.RoleStorage, 2), w.Filter
	cut := func(a, b *sim.Node) bool {
		return a.ID == holder && b.ID.Role == wire.RoleGateway && (b.ID.Index == 0 || other == "is cut off too")
	}
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if cut(from, to) || cut(to, from) {
			return nil
		}
		return teach(from, to, m)
	}
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	if other == "is silent" {
		w.Node(seatOf(wire.RoleGateway, 1)).Kill()
	}
	w.Run(10 * time.Second)

	moved := w.Network.Entry(holder)
	moved.Address = "elsewhere:1"
	signed := &wire.SignedChange{Change: wire.Change{Revision: 1, Seat: &moved, Expiry: wire.TimeOf(w.Now().Add(time.Hour))}}
	signed.Approve(w.Network, admin)
	for range 100 {
		for _, n := range w.nodesOf(w.Network.Sequencers()) {
			n.Deliver(seatOf(wire.RoleGateway, 0), signed)
		}
		w.Run(100 * time.Millisecond)
	}
	return w.Network.Admitted(&signed.Change) != 0
}

func TestANeededStorageNodeMovesOnlyIfNoGatewayHearsIt(t *testing.T) {
	t.Run("none does", func(t *testing.T) { require.True(t, movesNeededStorage(t, "is cut off too")) })
	t.Run("one does", func(t *testing.T) { require.False(t, movesNeededStorage(t, "hears it")) })
}

func TestAStorageAddressIsUndoneWhileAGatewayIsDown(t *testing.T) {
	require.True(t, movesNeededStorage(t, "is silent"))
}

func TestAddedStorageDoesNotStandInForThatOfOlderBatches(t *testing.T) {
	w := newChanging(t)
	learn := w.Filter
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		if _, is := m.(*wire.PackCertificate); is { // so the batches stay as they were saved
			return nil
		}
		return learn(from, to, m)
	}
	attempts := w.stream(100*time.Millisecond, 5*time.Millisecond, add(1), add(2))
	for index := range uint8(3) {
		w.reseats(seatOf(wire.RoleStorage, 4+index))
		attempts = append(attempts, w.send(add(1), add(2)))
	}
	w.commits(2*time.Second, attempts...)
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	w.refusesToReseat(seatOf(wire.RoleStorage, 0), "of the first 4")
	w.reseats(seatOf(wire.RoleStorage, 6))
}

func TestAHandoverThatIsNotFinalizedInItsViewEndsThroughAFiller(t *testing.T) {
	w := newChanging(t)
	learn, stalled, fillers := w.Filter, false, 0
	w.Filter = func(from, to *sim.Node, m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.Proposal:
			if m.Block.Header.Slot == 0 {
				fillers++
			}
			stalled = fillers < 9 && (stalled || len(m.Block.Body.Changes) > 0)
		case *wire.Vote:
			if stalled && m.Ballot.Kind == wire.Finalize {
				return nil
			}
		}
		return learn(from, to, m)
	}
	attempts := w.stream(50*time.Millisecond, 5*time.Millisecond, add(1), add(2))
	attempts = append(attempts, w.send(add(1), add(2)))
	w.reseats(seatOf(wire.RoleSequencer, 3))
	handover := w.Network.Amendments()[0].Handover
	require.NotEmpty(t, handover.Finality.Descendants)
	for i, filler := range handover.Finality.Descendants {
		proof := wire.Finality{Descendants: handover.Finality.Descendants[i+1:], Votes: handover.Finality.Votes}
		require.Error(t, proof.Verify(w.Network, &filler), "a filler is no slot")
	}
	attempts = append(attempts, w.send(add(1), add(2)))
	w.commits(2*time.Second, attempts...)
	w.requireTotal(1, 1, len(attempts))

	// The hand-over is in no page yet, so the journals alone have to bring it back.
	for _, id := range w.Network.Sequencers().Nodes[:3] {
		w.Node(id).Crash()
	}
	w.Node(seatOf(wire.RoleSequencer, 3)).Kill()
	for _, id := range w.Network.Sequencers().Nodes[:3] {
		require.NoError(t, w.Node(id).Start())
	}
	w.commits(5*time.Second, w.send(add(1), add(2)))
}

func TestAGatewayIsNotReadyWithoutAQuorumOfStorage(t *testing.T) {
	w := newChanging(t)
	storage, g := w.Network.Storage(), w.gatewayNode(0)
	down := w.nodesOf(storage)[storage.Quorum-1:]
	for _, n := range down {
		require.True(t, g.Core.Ready())
		n.Kill()
		w.Run(100 * time.Millisecond)
	}
	require.False(t, g.Core.Ready())
	require.NoError(t, down[0].Start())
	require.True(t, w.RunUntil(time.Second, g.Core.Ready))
}
