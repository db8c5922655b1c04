package uplink

import (
	"bytes"
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// fickleRelay garbles a piece the second time that it is asked for it, and gives up if the download starts over.
type fickleRelay struct {
	harborlinev1connect.RelayServiceClient
	data   []byte
	asked  map[uint32]int
	giveUp func()
}

func (r *fickleRelay) RelayQuestion(ctx context.Context, req *pb.RelayQuestionRequest) (*pb.RelayQuestionResponse, error) {
	question, err := wire.DecodeMessage(req.GetQuestion())
	if err != nil {
		return nil, err
	}
	ask := question.(*wire.AskGenesisPiece)
	piece := r.data[int(ask.Index)*wire.GenesisPieceBytes:]
	piece = piece[:min(len(piece), wire.GenesisPieceBytes)]
	if r.asked[ask.Index]++; r.asked[0] > 1 {
		r.giveUp()
	} else if r.asked[ask.Index] == 2 {
		piece = make([]byte, len(piece))
	}
	return &pb.RelayQuestionResponse{Answer: wire.AppendMessage(nil, &wire.GenesisPiece{AskGenesisPiece: *ask, Data: piece})}, ctx.Err()
}

func TestGenesisDataIsFetchedThoughItIsTooLargeToTakeOnTrust(t *testing.T) {
	data := bytes.Repeat([]byte("key"), 258<<20/3+1)
	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 1}, func(g *wire.Genesis) {
		g.Chains[0].Genesis = wire.ChainGenesisDigest(data)
	})
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	g := NewGateways(n, Options{URLs: []string{"fake"}, Log: slog.New(slog.DiscardHandler)})
	g.byURL["fake"] = &gateway{relay: &fickleRelay{data: data, asked: map[uint32]int{}, giveUp: giveUp}}
	fetched, err := g.Chain(1).Genesis(ctx)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, fetched))
}
