package client_test

import (
	"context"
	"testing"
	"testing/synctest"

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
	return signSpan(wire.Span{Chain: chain, From: slot, Until: slot})
}

// signSpan gives a span one outcome, in its first slot.
func signSpan(span wire.Span) *pb.WatchResponse {
	slot := span.From
	data := codec.Encode(&wire.SlotOutcomes{Slot: slot, Outcomes: wire.Outcomes{{ID: wire.ID{byte(slot)}}}})
	span.Outcomes = wire.SpanDigest(data)
	signed := wire.SignedSpan{Statement: span, Signatures: vouch(network, &span)}
	return &pb.WatchResponse{SignedSpan: codec.Encode(&signed), Data: data, FinalHeader: present()}
}

// spanGateway sends one span for each call, and hangs up.
type spanGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	span func(wire.Slot, uint32) *pb.WatchResponse
}

func (g spanGateway) Watch(_ context.Context, req *pb.WatchRequest, out *connect.ServerStream[pb.WatchResponse]) error {
	return out.Send(g.span(wire.Slot(req.GetFromSlot()), req.GetFromPage()))
}

func watchThrough(t *testing.T, gateways ...func(wire.Slot, uint32) *pb.WatchResponse) (slots []wire.Slot, _ error) {
	options := client.Options{URLs: map[int]string{}}
	for i, span := range gateways {
		_, handler := harborlinev1connect.NewGatewayServiceHandler(spanGateway{span: span})
		options.URLs[i] = servePipes(t, handler).url
	}
	c, err := client.New(network, options.Dialling(dialPipe))
	require.NoError(t, err)
	defer c.Close()
	for span, err := range c.Events(t.Context(), "chain-1", 5) {
		if err != nil {
			return slots, err
		}
		for _, outcome := range span.Outcomes {
			slots = append(slots, outcome.Slot)
		}
		if span.Until == 7 {
			break
		}
	}
	return slots, nil
}

func TestEventsResumeAndRejectForgedSpans(t *testing.T) {
	honest := func(slot wire.Slot, _ uint32) *pb.WatchResponse { return spanAt(1, slot) }
	for name, liar := range map[string]func(wire.Slot, uint32) *pb.WatchResponse{
		"skips a slot":   func(slot wire.Slot, _ uint32) *pb.WatchResponse { return spanAt(1, slot+1) },
		"repeats a slot": func(slot wire.Slot, _ uint32) *pb.WatchResponse { return spanAt(1, slot-1) },
		"another chain":  func(slot wire.Slot, _ uint32) *pb.WatchResponse { return spanAt(2, slot) },
		"drops outcomes": func(slot wire.Slot, _ uint32) *pb.WatchResponse {
			return &pb.WatchResponse{SignedSpan: honest(slot, 0).GetSignedSpan(), FinalHeader: present()}
		},
		"not final": func(slot wire.Slot, _ uint32) *pb.WatchResponse {
			return signSpan(wire.Span{Chain: 1, From: slot, Until: finalSlot + 1})
		},
		"false signature": func(slot wire.Slot, _ uint32) *pb.WatchResponse {
			forged := honest(slot, 0)
			forged.SignedSpan[len(forged.SignedSpan)-40]++
			return forged
		},
	} {
		run(t, name, func(t *testing.T) {
			slots, err := watchThrough(t, liar, honest)
			require.NoError(t, err)
			require.Equal(t, []wire.Slot{5, 6, 7}, slots)
			slots, err = watchThrough(t, liar, liar)
			require.Equal(t, client.CodeUnverified, client.CodeOf(err))
			require.Empty(t, slots)
		})
	}
}

func TestEventsGatherASlotThatTakesSeveralSpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		honest := func(slot wire.Slot, page uint32) *pb.WatchResponse {
			if slot == 6 && page < 2 {
				return signSpan(wire.Span{Chain: 1, From: 6, FromPage: page, Until: 5, NextPage: page + 1})
			}
			return signSpan(wire.Span{Chain: 1, From: slot, FromPage: page, Until: slot})
		}
		skipping := func(slot wire.Slot, page uint32) *pb.WatchResponse { return honest(slot, 2*page) }
		slots, err := watchThrough(t, skipping, honest)
		require.NoError(t, err)
		require.Equal(t, []wire.Slot{5, 6, 6, 6, 7}, slots)
		slots, err = watchThrough(t, skipping, skipping)
		require.Equal(t, client.CodeUnverified, client.CodeOf(err))
		require.Equal(t, []wire.Slot{5}, slots, "no part of a slot is passed on")
	})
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
