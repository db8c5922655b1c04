package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/codec"
	"harborline.example/harborline/internal/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// spanAt is a true span of one slot, with one outcome.
func spanAt(chain wire.ChainID, slot wire.Slot) *pb.WatchResponse {
	data := codec.Encode(&wire.SlotOutcomes{Slot: slot, Outcomes: wire.Outcomes{{ID: wire.ID{byte(slot)}}}})
	span := wire.Span{Chain: chain, From: slot, Until: slot, Outcomes: wire.SpanDigest(data)}
	signed := wire.SignedSpan{Statement: span, Signatures: endorse(network.Executors(chain), span.Digest(network))}
	return &pb.WatchResponse{SignedSpan: codec.Encode(&signed), Data: data}
}

// spanGateway sends one span for each call, and hangs up.
type spanGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	span func(wire.Slot) *pb.WatchResponse
}

func (g spanGateway) Watch(_ context.Context, req *pb.WatchRequest, out *connect.ServerStream[pb.WatchResponse]) error {
	return out.Send(g.span(wire.Slot(req.GetFromSlot())))
}

func watchThrough(t *testing.T, gateways ...func(wire.Slot) *pb.WatchResponse) (slots []wire.Slot, _ error) {
	options := client.Options{URLs: map[int]string{}}
	for i, span := range gateways {
		_, handler := harborlinev1connect.NewGatewayServiceHandler(spanGateway{span: span})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		options.URLs[i] = server.URL
	}
	c, err := client.New(network, options)
	require.NoError(t, err)
	defer c.Close()
	for span, err := range c.Events(t.Context(), "chain-1", 5) {
		if err != nil {
			return slots, err
		}
		if slots = append(slots, span.Outcomes[0].Slot); len(slots) == 3 {
			break
		}
	}
	return slots, nil
}

func TestEventsResumeAndRejectForgedSpans(t *testing.T) {
	honest := func(slot wire.Slot) *pb.WatchResponse { return spanAt(1, slot) }
	for name, liar := range map[string]func(wire.Slot) *pb.WatchResponse{
		"skips a slot":   func(slot wire.Slot) *pb.WatchResponse { return spanAt(1, slot+1) },
		"repeats a slot": func(slot wire.Slot) *pb.WatchResponse { return spanAt(1, slot-1) },
		"another chain":  func(slot wire.Slot) *pb.WatchResponse { return spanAt(2, slot) },
		"drops outcomes": func(slot wire.Slot) *pb.WatchResponse {
			return &pb.WatchResponse{SignedSpan: honest(slot).GetSignedSpan()}
		},
		"false signature": func(slot wire.Slot) *pb.WatchResponse {
			forged := honest(slot)
			forged.SignedSpan[len(forged.SignedSpan)-40]++
			return forged
		},
	} {
		t.Run(name, func(t *testing.T) {
			slots, err := watchThrough(t, liar, honest)
			require.NoError(t, err)
			require.Equal(t, []wire.Slot{5, 6, 7}, slots)
			slots, err = watchThrough(t, liar, liar)
			require.Equal(t, client.CodeUnverified, client.CodeOf(err))
			require.Empty(t, slots)
		})
	}
}

func (l live) events(t *testing.T) {
	first := mustCommit(t, l.c, l.build(t, draftOf(transfer(3, 1))))
	want, got := []client.ID{first.ID}, []client.ID(nil)
	for span, err := range l.c.Events(t.Context(), "pay-3", first.Slot) {
		require.NoError(t, err)
		for _, outcome := range span.Outcomes {
			got = append(got, outcome.ID)
		}
		if len(want) < 4 {
			want = append(want, mustCommit(t, l.c, l.build(t, draftOf(transfer(3, 1), transfer(4, 1)))).ID)
		} else if len(got) >= len(want) {
			break
		}
	}
	require.Equal(t, want, got)
}
