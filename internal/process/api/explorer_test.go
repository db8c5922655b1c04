package api

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
)

// refusingCore refuses what fakeCore does not answer.
type refusingCore struct{ *fakeCore }

var errRefused = refusal.New(refusal.NotFound, "the core was reached")

func (refusingCore) Roots(_ string, _ wire.ChainID, _ wire.Slot, _ uint32, done func([]*wire.Roots, *refusal.Error)) gateway.Cancel {
	done(nil, errRefused)
	return func() {}
}

func (refusingCore) FetchSlot(_ string, _ wire.Slot, done func(*gateway.FetchReply, *refusal.Error)) gateway.Cancel {
	done(nil, errRefused)
	return func() {}
}

// A call from within the process passes none of the handlers that give a call its caller and its meter.
func TestTheExplorersCallsHaveACaller(t *testing.T) {
	f, registry := refusingCore{new(fakeCore)}, prometheus.NewRegistry()
	s := &service{
		network: network, core: f, do: f.do, log: slog.New(slog.DiscardHandler), metrics: newMetrics(registry),
		heavyCalls: newBudget(callCores), outdated: func(wire.NodeID) bool { return false },
	}
	s.guard = access.New(access.Settings{}, access.Room{}, registry, s.metrics.limited)
	source := explorerSource{s, s.guard.Internal("the explorer")}
	large := &pb.Query{Chain: "chain-1", Name: "large"}
	reply, err := source.Read(t.Context(), &pb.ReadRequest{Queries: []*pb.Query{large, large}, CanonicalOnly: true})
	require.NoError(t, err)
	require.Len(t, reply.GetReadings(), 2)

	_, err = source.Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err)
	_, err = source.Roots(t.Context(), &pb.RootsRequest{Chain: "chain-1"})
	require.ErrorIs(t, err, errRefused)
	_, err = source.Fetch(t.Context(), &pb.FetchRequest{Place: &pb.Place{Slot: 1}, SlotOnly: true})
	require.ErrorIs(t, err, errRefused)
}
