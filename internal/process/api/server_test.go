package api

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/api/access"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

var key = client.GenerateKey()

func transaction(t testing.TB, chain string, memoBytes int) *client.Submission {
	leg := client.Leg{Chain: chain, Method: "pay", Memo: make([]byte, memoBytes)}
	s, err := client.Build(network, client.Draft{Legs: []client.Leg{leg}}, key)
	require.NoError(t, err)
	return s
}

func h2c(t testing.TB) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (f *fakeCore) grpc(t testing.TB) harborlinev1connect.GatewayServiceClient {
	return harborlinev1connect.NewGatewayServiceClient(h2c(t), f.url, connect.WithGRPC())
}

func (f *fakeCore) stream(t *testing.T) *connect.BidiStreamForClientSimple[pb.StreamRequest, pb.StreamResponse] {
	stream, err := f.grpc(t).Stream(t.Context())
	require.NoError(t, err)
	return stream
}

// post calls a method as curl would, over HTTP/1.1.
func (f *fakeCore) post(t *testing.T, method, body string) (*http.Response, string) {
	resp, err := http.Post(f.url+"/harborline.v1.GatewayService/"+method, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return resp, string(reply)
}

func submitJSON(s *client.Submission) string {
	return fmt.Sprintf(`{"submission": %q, "waitFor": "STAGE_SAVED"}`, base64.StdEncoding.EncodeToString(s.Bytes()))
}

func TestJSON(t *testing.T) {
	f, s := serve(t), transaction(t, "chain-1", 0)
	_, reply := f.post(t, "Submit", submitJSON(s))
	require.JSONEq(t, `{"progress": {"id": "`+s.ID().String()+`", "stage": "STAGE_SAVED", "place": {"slot": "1"}}}`,
		reply)
	f.awaitOpen(t, 0)

	_, reply = f.post(t, "Read", `{"provisional": true, "queries": [{"chain": "chain-2", "args": {"n": 12000000}}]}`)
	require.JSONEq(t, `{"label": "LABEL_PROVISIONAL", "readings": [
		{"chain": "chain-2", "root": "`+client.Hash{}.String()+`", "result": {"n": 12000000},
		"time": "1970-01-01T00:00:00Z"}]}`, reply)

	resp, reply := f.post(t, "Submit", submitJSON(transaction(t, "chain-2", 0)))
	require.Equal(t, http.StatusTooManyRequests, resp.StatusCode)
	require.Equal(t, "chain_lagging", resp.Header.Get(codeHeader))
	require.Equal(t, "2", resp.Header.Get("Retry-After"))
	require.Contains(t, reply, "chain-2")
}

func TestBadRequests(t *testing.T) {
	f, id := serve(t), client.Hash{}.String()
	for _, c := range [][3]string{
		{"Submit", `{"submission": "AAAA"}`, "malformed"},
		{"Lookup", `{"id": "12", "chain": "chain-1"}`, "malformed"},
		{"Lookup", `{"id": "` + id + `", "chain": "nope"}`, "unknown_chain"},
		{"Read", `{}`, "malformed"},
		{"Read", `{"queries": [{"chain": "nope"}]}`, "unknown_chain"},
		{"Read", `{"queries": [{"chain": "chain-1", "args": "` + strings.Repeat("a", wire.MaxQueryBytes) + `"}]}`, "too_large"},
		{"Read", `{"queries": [{"chain": "chain-1", "name": "` + strings.Repeat("a", 65) + `"}]}`, "malformed"},
		{"Fetch", `{}`, "malformed"},
		{"Fetch", `{"place": {"slot": 1, "batch": 65536}}`, "malformed"},
		{"Fetch", `{"place": {"slot": 1}, "chains": ["nope"]}`, "unknown_chain"},
		{"Fetch", `{"place": {"slot": 1}, "more": [{"slot": 2}]}`, "malformed"},
		{"Fetch", `{"place": {"slot": 1}, "chains": ["chain-1"], "more": [{}` + strings.Repeat(",{}", 127) + `]}`, "malformed"},
		{"Roots", `{"chain": "nope"}`, "unknown_chain"},
		{"History", `{"chain": "chain-1", "acount": "` + id + `"}`, "malformed"},
		{"Read", `{"exactly": 5, "queries": [{"chain": "chain-1"}]}`, "malformed"},
	} {
		resp, reply := f.post(t, c[0], c[1])
		require.Equal(t, http.StatusBadRequest, resp.StatusCode, reply)
		require.Equal(t, c[2], resp.Header.Get(codeHeader), reply)
	}
	_, err := f.grpc(t).Submit(t.Context(), &pb.SubmitRequest{Submission: make([]byte, maxRequestBytes)})
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}

func TestASubmissionWithAFieldThatWouldBeDroppedIsRefused(t *testing.T) {
	f, rest := serve(t), submitJSON(transaction(t, "chain-2", 0))[1:]
	for fields, code := range map[string]string{
		`{"version": 1,`:                     "chain_lagging", // the chain's own answer
		`{"passes": ["pass1_"],`:             "malformed",
		`{"version": 1, "account": "00",`:    "malformed",
		`{"version": 1, "submission": "AA",`: "malformed",
	} {
		resp, reply := f.post(t, "Submit", fields+rest)
		require.Equal(t, code, resp.Header.Get(codeHeader), "%s: %s", fields, reply)
	}
}

func TestARequestThatIsNotMarkedAsJSONIsToldSo(t *testing.T) {
	url := serve(t).url + harborlinev1connect.GatewayServiceHistoryProcedure
	told := func(resp *http.Response, err error) {
		require.NoError(t, err)
		defer resp.Body.Close()
		reply, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.Equal(t, "malformed", resp.Header.Get(codeHeader))
		require.Contains(t, string(reply), "Content-Type: application/json")
	}
	told(http.Get(url + "?chain=chain-1"))                                             //nolint:bodyclose // told closes it
	told(http.Post(url, "application/x-www-form-urlencoded", strings.NewReader("{}"))) //nolint:bodyclose // likewise
}

func TestBrowsers(t *testing.T) {
	f := serve(t)
	preflight, err := http.NewRequest(http.MethodOptions, f.url+harborlinev1connect.GatewayServiceSubmitProcedure, nil)
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(preflight)
	require.NoError(t, err)
	require.NoError(t, resp.Body.Close())
	require.Equal(t, "*", resp.Header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, "*, Authorization", resp.Header.Get("Access-Control-Allow-Headers"))

	web := harborlinev1connect.NewGatewayServiceClient(http.DefaultClient, f.url, connect.WithGRPCWeb())
	follow, err := web.Follow(t.Context(), &pb.FollowRequest{Submission: transaction(t, "chain-1", 0).Bytes()})
	require.NoError(t, err)
	for _, stage := range []pb.Stage{pb.Stage_STAGE_SAVED, pb.Stage_STAGE_PROVISIONAL, pb.Stage_STAGE_FINAL} {
		require.True(t, follow.Receive(), follow.Err())
		require.Equal(t, stage, follow.Msg().GetProgress().GetStage())
		f.finish()
	}
	require.Equal(t, map[string]any{"paid": 5.0}, follow.Msg().GetProgress().GetOutcomes()[0].GetResult().AsInterface())
	require.False(t, follow.Receive())
	require.NoError(t, follow.Err())
}

func TestReflection(t *testing.T) {
	stream := grpcreflect.NewClient(h2c(t), serve(t).url, connect.WithGRPC()).NewStream(t.Context())
	files, err := stream.FileContainingSymbol(harborlinev1connect.GatewayServiceName)
	require.NoError(t, err)
	require.NotEmpty(t, files)
	_, err = stream.Close()
	require.NoError(t, err)
}

func TestStream(t *testing.T) {
	f := serve(t)
	stream := f.stream(t)
	req := &pb.StreamRequest{Ping: 7, Cancels: []uint64{0}, Reads: []*pb.StreamRequest_Read{{Tag: 1000}}}
	const count = 2*eventItems + 1
	for tag := range uint64(count) {
		s := transaction(t, "chain-1", 0)
		req.Submits = append(req.Submits, &pb.StreamRequest_Submit{Tag: tag, Submission: s.Bytes()})
	}
	req.Submits = append(req.Submits, req.Submits[1], &pb.StreamRequest_Submit{Tag: 1001, Submission: []byte("junk")})
	require.NoError(t, stream.Send(req))
	require.NoError(t, stream.CloseRequest())

	var saved, refused []uint64
	var pong, finals, heartbeats uint64
	for m, err := stream.Receive(); err == nil; m, err = stream.Receive() {
		for _, s := range m.GetSaved() {
			saved = append(saved, s.GetTag())
		}
		for _, r := range m.GetRefused() {
			refused = append(refused, r.GetTag())
		}
		pong, finals = pong+m.GetPong(), finals+uint64(len(m.GetFinal()))
		require.LessOrEqual(t, len(m.GetSignedAttestations()), 1)
		require.Empty(t, m.GetProvisional(), "nobody asked")
		// Before all are saved, count-1 may be open while the last is still on its way.
		if m.String() == "" && len(saved) == count {
			if heartbeats++; heartbeats == 3 {
				f.awaitOpen(t, count-1)
				f.finish()
			}
		}
	}
	require.Len(t, saved, count)
	require.True(t, slices.IsSorted(saved), "submissions reach the core in order")
	require.ElementsMatch(t, []uint64{1000, 1, 1001}, refused)
	require.EqualValues(t, 7, pong)
	require.EqualValues(t, count-1, finals, "all but the cancelled one")
}

func TestHeartbeatsGoOnForTheLastTagOfAClosedStream(t *testing.T) {
	f := serve(t)
	stream := f.stream(t)
	only := &pb.StreamRequest_Submit{Submission: transaction(t, "chain-1", 0).Bytes()}
	require.NoError(t, stream.Send(&pb.StreamRequest{Submits: []*pb.StreamRequest_Submit{only}}))
	require.NoError(t, stream.CloseRequest())
	defer time.AfterFunc(time.Minute, f.finish).Stop() // which ends a stream that has fallen silent
	for range 2 * time.Second / frame.Heartbeat(1) {
		_, err := stream.Receive()
		require.NoError(t, err)
	}
}

func TestSlowReaderIsDisconnected(t *testing.T) {
	f := serve(t)
	stream := f.stream(t)
	held := &pb.StreamRequest_Submit{Tag: 1 << 40, Submission: transaction(t, "chain-1", 0).Bytes()}
	require.NoError(t, stream.Send(&pb.StreamRequest{Submits: []*pb.StreamRequest_Submit{held}}))
	f.awaitOpen(t, 1)
	req := new(pb.StreamRequest)
	for tag := range uint64(3 * maxQueuedBytes / len(largeAnswer)) {
		large := &pb.ReadRequest{Queries: []*pb.Query{{Chain: "chain-1", Name: "large"}}}
		req.Reads = append(req.Reads, &pb.StreamRequest_Read{Tag: tag, Request: large})
	}
	require.NoError(t, stream.Send(req))
	f.awaitOpen(t, 0)

	_, err := f.grpc(t).Status(t.Context(), &pb.StatusRequest{})
	require.NoError(t, err, "others are still served")
	for err == nil {
		_, err = stream.Receive()
	}
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), err)
}

func openStream(t *testing.T, service harborlinev1connect.GatewayServiceClient) error {
	stream, err := service.Stream(t.Context())
	require.NoError(t, err)
	_ = stream.Send(&pb.StreamRequest{Ping: 1}) // Receive tells of a failure
	_, err = stream.Receive()
	return err
}

const maxStreams = 64

func TestStreamsAreLimited(t *testing.T) {
	f := serveTo(t, access.Settings{Connections: maxStreams})
	service := f.grpc(t)
	for range maxStreams {
		require.NoError(t, openStream(t, service))
	}
	require.ErrorContains(t, openStream(t, f.grpc(t)), "limit of streams")
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	f := serve(t)
	c, err := client.New(network, client.Options{URLs: map[int]string{0: f.url}})
	require.NoError(t, err)
	defer c.Close()
	require.NoError(t, c.Send(transaction(t, "chain-1", 0), client.Watch{}))
	f.awaitOpen(t, 1)
	require.NoError(t, f.server.Close())
	f.awaitOpen(t, 0)
}

// BenchmarkStream measures the client and the server together, through one stream, with a slot every 10 ms.
func BenchmarkStream(b *testing.B) {
	for _, memoBytes := range []int{0, 2000} {
		b.Run(fmt.Sprint("memo=", memoBytes), func(b *testing.B) {
			f, s := serve(b), transaction(b, "chain-1", memoBytes)
			c, err := client.New(network, client.Options{URLs: map[int]string{0: f.url}})
			require.NoError(b, err)
			defer c.Close()
			go func() {
				for ; b.Context().Err() == nil; f.finish() {
					time.Sleep(10 * time.Millisecond)
				}
			}()
			var all sync.WaitGroup
			window := make(chan struct{}, 16_384)
			watch := client.Watch{Unproven: true, Saved: func(client.Place) {}, Final: func(_ *client.Outcome, err error) {
				if err != nil {
					b.Error(err)
				}
				<-window
				all.Done()
			}}
			b.SetBytes(int64(len(s.Bytes())))
			b.ResetTimer()
			all.Add(b.N)
			for range b.N {
				window <- struct{}{}
				if err := c.Send(s, watch); err != nil {
					b.Fatal(err)
				}
			}
			all.Wait()
		})
	}
}
