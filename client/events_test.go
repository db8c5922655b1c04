package client_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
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
	span.Outcomes, span.First = wire.SpanDigest(data), span.FromPage
	signed := wire.SignedSpan{Statement: span, Signatures: vouch(network, &span)}
	return &pb.WatchResponse{SignedSpan: codec.Encode(&signed), Data: data, FinalHeader: present()}
}

// spanGateway sends one span for each call, and hangs up.
func spanGateway(span func(wire.Slot, uint32) *pb.WatchResponse) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(harborlinev1connect.NewGatewayServiceHandler(new(alicesHistory)))
	mux.Handle(frame.Path, watchServer(func(_ context.Context, from wire.Slot, page uint32, send func(*pb.WatchResponse) error) error {
		return send(span(from, page))
	}))
	return mux
}

func watchThrough(t *testing.T, gateways ...func(wire.Slot, uint32) *pb.WatchResponse) ([]wire.Slot, error) {
	return matchThrough(t, client.Filter{}, gateways...)
}

func matchThrough(t *testing.T, filter client.Filter, gateways ...func(wire.Slot, uint32) *pb.WatchResponse) (slots []wire.Slot, _ error) {
	options := client.Options{URLs: map[int]string{}}
	for i, span := range gateways {
		options.URLs[i] = servePipes(t, spanGateway(span)).url
	}
	c, err := client.New(network, options.Dialling(dialPipe))
	require.NoError(t, err)
	defer c.Close()
	for span, err := range c.FollowMatching(t.Context(), "chain-1", "5", filter) {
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

// threeAt is a slot's three outcomes. Alice signed the second, which has an event.
func threeAt(slot wire.Slot) (wire.Span, []wire.SlotOutcomes) {
	pages := []wire.SlotOutcomes{{
		Slot: slot, Time: 1, Calls: wire.Calls{{Signer: bob.Public()}, {Signer: alice.Public()}, {}},
		Outcomes: wire.Outcomes{{}, {Events: []wire.Event{{Name: "paid", Data: []byte("{}")}}}, {}},
	}}
	span := wire.Span{Chain: 1, From: slot, Until: slot}
	span.Seal(codec.Encode(&pages[0]), pages)
	return span, pages
}

// alicesHistory has her outcomes of the slots up to 7, one on a page.
type alicesHistory struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
}

func (*alicesHistory) History(_ context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	cursor, err := wire.ParseCursor(req.GetCursor())
	span, pages := threeAt(cursor.Slot)
	data := codec.Encode(&span.List(pages)[1])
	listing := wire.Listing{Chain: 1, Next: wire.Position{Slot: cursor.Slot + 1}, More: true, Outcomes: wire.ListingDigest(data)}
	listing.Selection = wire.Selection{Account: alice.Public(), OldestFirst: true, Cursor: cursor.Position, Limit: req.GetLimit()}
	listing.Newest = finalSlot
	signed := wire.SignedListing{Statement: listing, Signatures: vouch(network, &listing)}
	return &pb.HistoryResponse{SignedListing: codec.Encode(&signed), Data: data, FinalHeader: present()}, err
}

func TestAFollowerWithAFilterMissesNothingThatAGatewayLeavesOut(t *testing.T) {
	liar := func(slot wire.Slot, _ uint32) *pb.WatchResponse {
		if slot == 6 {
			return &pb.WatchResponse{UntilSlot: 6, FinalHeader: present()}
		}
		return matchesAt(slot, func(*wire.Matches) {}, 1)
	}
	whole := func(slot wire.Slot, _ uint32) *pb.WatchResponse {
		reply := matchesAt(slot, func(*wire.Matches) {}, 1)
		_, pages := threeAt(slot)
		reply.Data = codec.Encode(&pages[0])
		return reply
	}
	for name, filter := range map[string]client.Filter{
		"account": {Account: alice.Public()}, "event": {Events: []string{"paid"}}, "both": {Account: alice.Public(), Events: []string{"paid"}},
	} {
		run(t, name, func(t *testing.T) {
			other := liar
			if name == "event" {
				_, err := matchThrough(t, filter, liar, liar)
				require.Equal(t, client.CodeUnverified, client.CodeOf(err))
				other = whole
			}
			slots, err := matchThrough(t, filter, liar, other)
			require.NoError(t, err)
			require.Equal(t, []wire.Slot{5, 6, 7}, slots)
		})
	}
}

// matchesAt proves some of the outcomes of threeAt.
func matchesAt(slot wire.Slot, edit func(*wire.Matches), leaves ...uint32) *pb.WatchResponse {
	span, pages := threeAt(slot)
	list := span.List(pages)
	matches := wire.ProveMatches(list, wire.SpanTree(list), leaves)
	edit(matches)
	signed := wire.SignedSpan{Statement: span, Signatures: vouch(network, &span)}
	return &pb.WatchResponse{SignedSpan: codec.Encode(&signed), Data: codec.Encode(matches), FinalHeader: present()}
}

func TestAFollowerWithAFilterTakesOnlyProvenOutcomesOfItsOwn(t *testing.T) {
	edited := func(leaf uint32, edit func(*wire.Matches)) func(wire.Slot, uint32) *pb.WatchResponse {
		return func(slot wire.Slot, _ uint32) *pb.WatchResponse { return matchesAt(slot, edit, leaf) }
	}
	honest := edited(1, func(*wire.Matches) {})
	for name, liar := range map[string]func(wire.Slot, uint32) *pb.WatchResponse{
		"another's outcome": edited(0, func(*wire.Matches) {}),
		"another signer":    edited(0, func(m *wire.Matches) { m.Outcomes[0].Signer = alice.Public() }),
		"another result":    edited(1, func(m *wire.Matches) { m.Outcomes[0].Outcome.Result = []byte("1") }),
		"one outcome twice": edited(1, func(m *wire.Matches) { m.Outcomes = append(m.Outcomes, m.Outcomes[0]) }),
		"an earlier span as this one": func(slot wire.Slot, _ uint32) *pb.WatchResponse {
			again := honest(slot-1, 0)
			again.UntilSlot = uint64(slot)
			return again
		},
		"progress past the log's end": func(wire.Slot, uint32) *pb.WatchResponse {
			return &pb.WatchResponse{UntilSlot: finalSlot + 1, FinalHeader: present()}
		},
	} {
		run(t, name, func(t *testing.T) {
			filter := client.Filter{Account: alice.Public()}
			slots, err := matchThrough(t, filter, liar, honest)
			require.NoError(t, err)
			require.Equal(t, []wire.Slot{5, 6, 7}, slots)
			slots, err = matchThrough(t, filter, liar, liar)
			require.Equal(t, client.CodeUnverified, client.CodeOf(err))
			require.Empty(t, slots)
		})
	}
	run(t, "progress without a proof is no answer to a follower of all", func(t *testing.T) {
		bare := func(slot wire.Slot, _ uint32) *pb.WatchResponse {
			return &pb.WatchResponse{UntilSlot: uint64(slot), FinalHeader: present()}
		}
		_, err := watchThrough(t, bare, bare)
		require.Equal(t, client.CodeUnverified, client.CodeOf(err))
	})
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
