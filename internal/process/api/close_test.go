package api

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// What was open may yet be ordered, so no error would be true of it. Its caller sees the connection break.
func TestAServerThatClosesAnswersNoOpenCall(t *testing.T) {
	const calls = 100
	f, ended := serve(t), make(chan error, calls)
	s := wire.Submission{Header: wire.Header{Legs: []wire.LegRef{{Chain: 1}}}, Legs: []wire.Leg{{}}}
	gateway := harborlinev1connect.NewGatewayServiceClient(&http.Client{Transport: new(http.Transport)}, f.url)
	for range calls {
		go func() {
			_, err := gateway.Submit(t.Context(), &pb.SubmitRequest{Submission: codec.Encode(&s)})
			ended <- err
		}()
	}
	f.awaitOpen(t, calls)
	require.NoError(t, f.server.Close())
	for range calls {
		err := <-ended
		require.Error(t, err)
		require.False(t, connect.IsWireError(err), err)
	}
}
