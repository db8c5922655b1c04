package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/refusal"
	"harborline.example/harborline/internal/sig"
	"harborline.example/harborline/internal/sim"
	"harborline.example/harborline/internal/storage"
	"harborline.example/harborline/internal/wire"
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

func TestStorageWithoutAQuorumIsMendedByReplacingTheDead(t *testing.T) {
	w := newChanging(t)
	w.commits(time.Second, w.send(add(1)))
	w.Node(seatOf(wire.RoleStorage, 0)).Kill()
	w.Node(seatOf(wire.RoleStorage, 1)).Kill()
	w.refusesToReseat(seatOf(wire.RoleStorage, 2), "not: storage:0, storage:1")
	w.refusesToReseat(seatOf(wire.RoleStorage, 4), "not: storage:0, storage:1")
	require.False(t, w.reseats(seatOf(wire.RoleStorage, 0)).Core.Ready(), "it has to catch up first")
	w.commits(5*time.Second, w.send(add(1), add(2)))
}

func TestAddedStorageDoesNotStandInForThatOfOlderBatches(t *testing.T) {
	w := newChanging(t)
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
