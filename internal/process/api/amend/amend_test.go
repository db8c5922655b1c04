package amend

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

type gateway struct {
	harborlinev1connect.RegistryServiceClient
	n     *wire.Network
	asked int
}

func (g *gateway) Registry(_ context.Context, req *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	reply := new(pb.RegistryResponse)
	if g.asked++; req.GetKnownChanges() < g.n.Registry().Changes {
		reply.ProvenRegistry = codec.Encode(g.n.ProveTo(g.n.ID, req.GetKnownChanges()))
	}
	return reply, nil
}

func TestOneCallLearnsEveryPage(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape)
	g := &gateway{n: sim.Lengthened(n, 300, wire.Change{Loss: &wire.Loss{Batches: make([]wire.LostBatch, 2500)}})}
	_, err := AsClient(t.Context(), g, n)
	require.NoError(t, err)
	require.Equal(t, g.n.Registry(), n.Registry())
	require.Greater(t, g.asked, 1)
}
