package daemon

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/sig"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	own   = wire.NodeID{Role: wire.RoleSequencer, Index: 1}
)

// stage is the folder of one sequencer, and a gateway that tells the registry.
type stage struct {
	*testing.T
	dir     string
	genesis *wire.Network
	network *wire.Network // as the log has it
	listen  string
	reply   atomic.Pointer[pb.RegistryResponse] // nil while the gateway is down
	asked   chan struct{}
}

func newStage(t *testing.T) *stage {
	gateway, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	// A node looks for a copy of itself at its address, where it finds this server.
	address := gateway.Addr().String()
	s := &stage{T: t, dir: filepath.Join(t.TempDir(), "node"), listen: "127.0.0.1:7400", asked: make(chan struct{}, 100)}
	s.genesis = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3},
		func(g *wire.Genesis) { g.Gateways[0].URL, g.Sequencers[1].Address = "http://"+address, address }, sim.WithAdmin)
	s.network = s.genesis.Clone()
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reply := s.reply.Load()
		s.asked <- struct{}{}
		if reply == nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := proto.Marshal(reply)
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(body)
	})}
	go func() { _ = server.Serve(gateway) }()
	t.Cleanup(func() { server.Close() })

	genesis, err := json.Marshal(s.genesis.Genesis)
	require.NoError(t, err)
	_, err = layout.CreateNode(s.dir, layout.NewNode{Address: s.listen, Genesis: genesis})
	require.NoError(t, err)
	s.holdKey(sim.Key(own))
	return s
}

func (s *stage) holdKey(key *sig.Key) {
	require.NoError(s, layout.WriteKey(filepath.Join(s.dir, "node.key"), key))
}

// admit has the genesis's sequencers make a change final. The gateway knows of it, and the folder does not.
func (s *stage) admit(change wire.Change) {
	slot := wire.Slot(s.network.Registry().Changes + 1)
	amended := s.network.Amended(wire.Amendment{Slot: slot, Change: change})
	proof := &wire.ProvenRegistry{
		Header:     wire.BlockHeader{Slot: slot, View: s.network.Epoch().Start() + 1, Registry: amended.Registry()},
		Amendments: amended.Amendments(),
	}
	digest := wire.Ballot{Kind: wire.Finalize, View: proof.Header.View, Block: proof.Header.Hash()}.Digest(s.genesis)
	for _, index := range []uint8{0, 2, 3} {
		key := sim.Key(s.genesis.Sequencers().Nodes[index])
		proof.Finality.Votes = append(proof.Finality.Votes, wire.Endorsement{Index: index, Signature: key.Sign(digest)})
	}
	require.NoError(s, s.network.Learn(proof))
	s.reply.Store(&pb.RegistryResponse{ProvenRegistry: codec.Encode(s.network.Prove(0))})
}

func (s *stage) seat(id wire.NodeID, edit func(*wire.Member)) {
	entry := s.network.Entry(id)
	edit(&entry.Member)
	s.admit(wire.Change{Revision: s.network.LineupRevision() + 1, Seat: &entry})
}

func (s *stage) executor(m wire.Member) {
	chain := *s.network.Chain(1)
	chain.Executors = append([]wire.Member{m}, chain.Executors[1:]...)
	s.admit(wire.Change{Revision: s.network.Revision(1) + 1, Chain: chain})
}

func (s *stage) save() { require.NoError(s, layout.SaveRegistry(s.dir, s.network)) }

func (s *stage) open() *layout.Folder {
	folder, err := open(s.Context(), s.dir, quiet)
	require.NoError(s, err)
	require.Equal(s, own, folder.Self)
	require.NoError(s, folder.Close())
	return folder
}

func (s *stage) nextKey() sig.PublicKey {
	_, next, err := layout.NextKey(s.dir)
	require.NoError(s, err)
	return next.Key
}

func TestAnExecutorsAddressKeepsNoOtherNodeFromStarting(t *testing.T) {
	s := newStage(t)
	s.executor(wire.Member{Key: wire.GenerateNodeKey(false).Public(), Address: s.listen})
	s.save()
	s.open()
}

func TestANodeAsksWhetherAnAddressHasBeenLeftBeforeItRefusesIt(t *testing.T) {
	s := newStage(t)
	other := s.network.Storage().Nodes[0]
	s.seat(other, func(m *wire.Member) { m.Address = s.listen })
	s.save()
	_, err := open(t.Context(), s.dir, quiet)
	require.ErrorContains(t, err, "which is the address of storage:0")
	s.seat(other, func(m *wire.Member) { m.Address = "moved:7400" })
	s.open()
}

func TestANewNodeWaitsForAGateway(t *testing.T) {
	t.Parallel()
	s := newStage(t)
	key := sig.GenerateKey()
	s.holdKey(key)
	opened := make(chan error, 1)
	go func() {
		folder, err := open(t.Context(), s.dir, quiet)
		if err == nil {
			err = folder.Close()
		}
		opened <- err
	}()
	<-s.asked
	s.seat(own, func(m *wire.Member) { m.Key = key.Public() })
	require.NoError(t, <-opened)

	s.holdKey(sig.GenerateKey())
	_, err := open(t.Context(), s.dir, quiet)
	require.ErrorIs(t, err, layout.ErrUnseated, "a gateway has answered")
}

func TestAFrozenGatewayDoesNotHoldUpANewNode(t *testing.T) {
	s := newStage(t)
	frozen := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	}))
	defer frozen.Close()
	first := s.network.Entry(s.network.Gateways().Nodes[0])
	second := first
	first.URL, second.Index, second.Member = frozen.URL, 1, wire.Member{Key: sig.GenerateKey().Public(), Address: "second:7400"}
	s.admit(wire.Change{Revision: 1, Seat: &first})
	s.admit(wire.Change{Revision: 2, Seat: &second})
	s.save()
	key := sig.GenerateKey()
	s.holdKey(key)
	s.seat(own, func(m *wire.Member) { m.Key = key.Public() })

	ctx, cancel := context.WithTimeout(t.Context(), askTimeout) // which is all that the first gateway may take
	defer cancel()
	folder, err := open(ctx, s.dir, quiet)
	require.NoError(t, err)
	require.NoError(t, folder.Close())
}

func TestANodeThatHasLostItsRegistryDoesNotGoBackToAnEarlierEra(t *testing.T) {
	s := newStage(t)
	s.seat(s.network.Storage().Nodes[0], func(m *wire.Member) { m.Address = "moved:7400" })
	last := s.network.Prove(0)
	s.network = sim.Recovered(s.network, wire.Era{Kept: wire.LogEnd{Final: wire.FinalHeader{Header: last.Header, Finality: last.Finality}}})
	s.save()
	s.open()

	require.NoError(t, os.Remove(filepath.Join(s.dir, wire.RegistryFile)))
	_, err := layout.Open(s.dir)
	require.ErrorIs(t, err, layout.ErrUnknownEra)
	s.reply.Store(&pb.RegistryResponse{ProvenRegistry: codec.Encode(s.network.Prove(0))})
	require.Equal(t, s.network.Era(), s.open().Network.Era())
}

func TestAnOwnerWhoListsANodesKeysChangesNothingForIt(t *testing.T) {
	s := newStage(t)
	taken := s.nextKey()
	s.executor(wire.Member{Key: taken, Address: "owner:7400"})
	s.save()
	require.Equal(t, sim.Key(own), s.open().Key)
	require.NotEqual(t, taken, s.nextKey())

	s.seat(own, func(m *wire.Member) { m.Key = sig.GenerateKey().Public() })
	s.executor(wire.Member{Key: sim.Key(own).Public(), Address: "owner:7400"})
	s.save()
	_, err := open(t.Context(), s.dir, quiet)
	require.ErrorIs(t, err, wire.ErrRetired)
}

func TestTheRegistryThatSeatsTheNextKeyIsWrittenBeforeTheNodeChangesToIt(t *testing.T) {
	s := newStage(t)
	next := s.nextKey()
	folder := s.open()
	w := newSeatWatch(folder, quiet)
	s.seat(own, func(m *wire.Member) { m.Key = next })
	folder.Network.Adopt(s.network) // as a sequencer's core does from its journal, while it starts
	w.lost = time.Now().Add(-2 * handoverPatience)

	blocked := filepath.Join(s.dir, wire.RegistryFile, "in the way")
	require.NoError(t, os.MkdirAll(blocked, 0o700))
	w.save()
	require.False(t, w.retired())
	require.NoError(t, os.RemoveAll(filepath.Dir(blocked)))
	w.save()
	require.True(t, w.retired())
	require.Equal(t, next, s.open().Key.Public())
}

func TestAGatewaysWordIsNoSignThatTheLogHasMovedOn(t *testing.T) {
	s := newStage(t)
	s.seat(own, func(m *wire.Member) { m.Key = sig.GenerateKey().Public() })
	proven := s.network.Prove(0)
	newest := wire.FinalHeader{Header: proven.Header, Finality: proven.Finality}
	for _, want := range []wire.Slot{1, 0} {
		s.reply.Store(&pb.RegistryResponse{ProvenRegistry: codec.Encode(proven), Slot: 1000, FinalHeader: codec.Encode(&newest)})
		slot, err := refresh(context.Background(), s.genesis.Clone(), s.genesis.Gateways().Nodes[0])
		require.NoError(t, err)
		require.Equal(t, want, slot)
		newest.Header.Slot = 1000
	}
}
