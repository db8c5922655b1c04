package api

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/message"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

func TestLargeNumbersAreExactOrRefused(t *testing.T) {
	f := serve(t)
	const request = `{"queries": [{"chain": "chain-1", "args": {"a": 5.0}},
		{"chain": "chain-1", "args": {"a": [9007199254740993, 18446744073709551615, 9007199254740992, 0.5]}}]}`
	const exact = `"result":{"a":["9007199254740993","18446744073709551615",9007199254740992,0.5]}`
	_, reply := f.post(t, "Read", request)
	require.Contains(t, strings.ReplaceAll(reply, " ", ""), exact)
	require.Contains(t, reply, `{"a":5.0}`)

	got, err := http.Get(f.url + harborlinev1connect.GatewayServiceReadProcedure + "?encoding=json&message=" +
		url.QueryEscape(request))
	require.NoError(t, err)
	defer got.Body.Close()
	body, err := io.ReadAll(got.Body)
	require.NoError(t, err)
	require.Contains(t, strings.ReplaceAll(string(body), " ", ""), exact)

	_, err = f.grpc(t).Read(t.Context(), &pb.ReadRequest{Queries: []*pb.Query{
		{Chain: "chain-1", Arguments: &pb.Query_Args{Args: structpb.NewNumberValue(1<<53 + 1)}},
	}})
	require.ErrorContains(t, err, "raw_args")
}

func TestARequestPastALimitIsRefusedForGoodAndBriefly(t *testing.T) {
	f := serve(t)
	deep := strings.Repeat("[", message.MaxDepth) + strings.Repeat("]", message.MaxDepth)
	for _, c := range [][3]string{
		{"application/proto", strings.Repeat("\x0a\x00", 1_000_000), "too_large"},
		{"application/proto", "\x0a", "malformed"},
		{"application/json", `{"queries": [{"args": [` + strings.Repeat("0,", 1_000_000) + `0]}]}`, "too_large"},
		{"application/json", `{"queries": [{"args": ` + deep + `}]}`, "too_large"},
		{"application/json", `{"exactlySlot": ` + strings.Repeat("9", 1_000_000) + `}`, "malformed"},
		{"application/json", strings.Repeat(" ", maxRequestBytes+100), "too_large"},
	} {
		// With a length, and without.
		for _, body := range []io.Reader{strings.NewReader(c[1]), io.MultiReader(strings.NewReader(c[1]))} {
			resp, err := h2c(t).Post(f.url+harborlinev1connect.GatewayServiceReadProcedure, c[0], body)
			require.NoError(t, err)
			reply, err := io.ReadAll(resp.Body)
			require.NoError(t, err)
			require.NoError(t, resp.Body.Close())
			require.Less(t, len(reply), 1000)
			require.Equal(t, http.StatusBadRequest, resp.StatusCode, string(reply))
			require.Equal(t, c[2], resp.Header.Get(codeHeader), string(reply))
		}
	}
}

func TestTheLimitsOfARequestHoldForEachMessageOfAStream(t *testing.T) {
	f := serve(t)
	padded := func(size int) *pb.StreamRequest {
		return &pb.StreamRequest{Submits: []*pb.StreamRequest_Submit{{Submission: make([]byte, size)}}}
	}
	for _, last := range []*pb.StreamRequest{
		padded(maxRequestBytes), {Reads: make([]*pb.StreamRequest_Read, message.MaxItems+1)},
	} {
		stream := f.stream(t)
		for range access.MemoryBytes / maxRequestBytes / 4 { // together they are over the caller's share
			require.NoError(t, stream.Send(padded(maxRequestBytes-100)))
		}
		_ = stream.Send(last) // Receive tells why it failed
		var err error
		for err == nil {
			_, err = stream.Receive()
		}
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), err)
		require.ErrorContains(t, err, "too_large")
	}
}

func TestOneCallerCannotTakeEveryonesMemory(t *testing.T) {
	secret, entry := access.NewKey("shop")
	f := serveTo(t, access.Settings{Keys: []access.Key{entry}})
	// Each of these requests stops before its end, and so keeps its memory.
	refusals, large := make(chan string, 1000), bytes.Repeat([]byte{' '}, maxRequestBytes-100)
	var stalled []*io.PipeWriter
	for range access.MemoryBytes / maxRequestBytes / requestCopies {
		rest, stall := io.Pipe()
		stalled = append(stalled, stall)
		greedy := h2c(t)
		go func() {
			resp, err := greedy.Post(f.url+harborlinev1connect.GatewayServiceStatusProcedure, "application/json",
				io.MultiReader(bytes.NewReader(large), rest))
			if err == nil {
				refusals <- resp.Header.Get(codeHeader)
				resp.Body.Close()
			}
		}()
	}
	for range len(stalled) / 3 {
		require.Equal(t, "over_quota", <-refusals)
	}
	status := func(secret string) int {
		req, err := http.NewRequest(http.MethodPost, f.url+harborlinev1connect.GatewayServiceStatusProcedure,
			io.MultiReader(bytes.NewReader(large), strings.NewReader("{}")))
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("Authorization", secret)
		resp, err := h2c(t).Do(req)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		return resp.StatusCode
	}
	require.Equal(t, http.StatusOK, status("Bearer "+secret))
	for _, stall := range stalled {
		require.NoError(t, stall.Close())
	}
	require.Eventually(t, func() bool { return status("") == http.StatusOK }, time.Minute, 10*time.Millisecond)
}
