package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/watch"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

func TestATakebackEndsAnOpenWatch(t *testing.T) {
	s, caller := serviceOf(t, longPast{})
	s.network = network.Clone()
	_, handler := harborlinev1connect.NewGatewayServiceHandler(s)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	spans, err := harborlinev1connect.NewGatewayServiceClient(server.Client(), server.URL).Watch(ctx, &pb.WatchRequest{Chain: "chain-1", FromSlot: 1})
	require.NoError(t, err)
	require.True(t, spans.Receive(), spans.Err())
	change := wire.Change{Revision: 1, Checkpoint: &wire.Checkpoint{Chain: 1, NewResults: true}}
	s.network.Adopt(network.Amended(wire.Amendment{Slot: present, Change: change}))
	for open := true; open; {
		open = spans.Receive()
	}
	require.ErrorContains(t, spans.Err(), "has taken some results back")
}

func TestAGatewaysCursorNamesItsChainsTakebacks(t *testing.T) {
	s, _ := serviceOf(t, longPast{})
	change := wire.Change{Revision: 1, Checkpoint: &wire.Checkpoint{Chain: 1, Slot: 2, NewResults: true}}
	s.network = network.Amended(wire.Amendment{Slot: 8, Change: change})
	require.Regexp(t, "-3-8$", s.cursorAt(1, wire.Position{Slot: 5}, &wire.BlockHeader{Slot: present}))
}

// noHeaders is a core that refuses every slot with a code.
type noHeaders struct {
	core
	code refusal.Code
}

func (n noHeaders) FetchSlot(_ string, _ wire.Slot, done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
	done(nil, refusal.New(n.code, "no header"))
	return func() {}
}

func TestOnlyABlockThatIsGivenUpGoesUnchecked(t *testing.T) {
	cursor := wire.Cursor{Position: wire.Position{Slot: 5}, Era: wire.Shorten(network.ID), Seen: 7, Block: 1}
	for code, passes := range map[refusal.Code]bool{refusal.SlotTooOld: true, refusal.Unavailable: false, refusal.SlotNotReached: false} {
		s, caller := serviceOf(t, noHeaders{code: code})
		err := s.checkCursor(context.WithValue(t.Context(), meterKey{}, &meter{lease: caller.Lease()}), 1, cursor)
		require.Equal(t, passes, err == nil, "%s: %v", code, err)
	}
}

func TestACursorOfRelease4IsRolledBackUnlessItsClientWouldNotBelieveThat(t *testing.T) {
	s, _ := serviceOf(t, longPast{})
	first := sim.NewNetwork(sim.SmallShape, sim.WithAdmin)
	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 5, View: 5, Time: 1, Registry: first.Registry()}}
	digest := wire.Ballot{Kind: wire.Finalize, View: 5, Block: final.Header.Hash()}.Digest(first)
	for _, id := range first.Sequencers().Nodes[:first.Sequencers().Quorum] {
		final.Finality.Votes = append(final.Finality.Votes, wire.Endorsement{Index: id.Index, Signature: sim.Key(id).Sign(digest)})
	}
	s.network = sim.Recovered(first, wire.Era{Time: 2, Kept: wire.LogEnd{Final: final}})
	old := fmt.Sprintf("4-%016x-9-%016x", wire.Shorten(first.ID), 1)
	require.ErrorContains(t, s.resume(t.Context(), &watch.Request{Chain: 1}, old, 0, false), "slots after 0")
	require.NoError(t, s.resume(t.Context(), &watch.Request{Chain: 1}, old, 0, true))
	s.core = observerCore{}
	require.ErrorContains(t, s.resume(t.Context(), &watch.Request{Chain: 1}, old, 0, true), "slots after 0")
	require.NoError(t, s.resume(t.Context(), &watch.Request{Chain: 1}, "4.0"+old[1:], 0, true))
}
