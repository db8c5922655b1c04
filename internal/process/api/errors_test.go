package api

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestAGatewayThatStopsBreaksItsCalls(t *testing.T) {
	f, ended := serve(t), make(chan error)
	service, submitted, followed := f.grpc(t), transaction(t, "chain-1", 0), transaction(t, "chain-1", 1)
	go func() {
		_, err := service.Submit(t.Context(), &pb.SubmitRequest{Submission: submitted.Bytes()})
		ended <- err
	}()
	follow, err := service.Follow(t.Context(), &pb.FollowRequest{Submission: followed.Bytes()})
	require.NoError(t, err)
	stream := f.stream(t)
	require.NoError(t, stream.Send(&pb.StreamRequest{Ping: 1}))
	_, err = stream.Receive()
	require.NoError(t, err)
	f.awaitOpen(t, 2)

	require.NoError(t, f.server.Close())
	for follow.Receive() {
	}
	for err == nil {
		_, err = stream.Receive()
	}
	for _, err := range []error{<-ended, follow.Err(), err} {
		require.Error(t, err)
		require.False(t, connect.IsWireError(err), "the gateway answered: %v", err)
	}
}

func TestACallThatTimesOutHasACode(t *testing.T) {
	f := serve(t)
	body := strings.Replace(submitJSON(transaction(t, "chain-1", 0)), "SAVED", "FINAL", 1)
	request, err := http.NewRequest(http.MethodPost, f.url+"/harborline.v1.GatewayService/Submit", strings.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"20"}}
	reply, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer reply.Body.Close()
	require.Equal(t, http.StatusGatewayTimeout, reply.StatusCode)
	require.Equal(t, "outcome_unknown", reply.Header.Get(codeHeader), "any other code says that it is never ordered")
}

func TestAGatewayThatIsBehindDeniesNoChain(t *testing.T) {
	f := serve(t)
	service, req := f.grpc(t), &pb.ReadRequest{Queries: []*pb.Query{{Chain: "late", Name: "total"}}}
	_, err := service.Read(t.Context(), req)
	require.ErrorContains(t, err, "unknown_chain")
	f.behind.Store(true)
	_, err = service.Read(t.Context(), req)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}
