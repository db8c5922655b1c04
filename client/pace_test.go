package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

const busySlot = 250 * time.Millisecond

// busyGateway's slots are those of threeAt up to the last busy one, and then have nothing of Alice's. One outcome fills a page.
type busyGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	born           time.Time
	lastBusy       wire.Slot
	page, download time.Duration // the times for a page, and for a span of the whole chain
	hides          bool          // it answers a watch of the whole chain with mere progress
	wholeSpans     atomic.Int64
}

func (g *busyGateway) newest() wire.Slot { return 1 + wire.Slot(time.Since(g.born)/busySlot) }

func (g *busyGateway) header() []byte {
	return codec.Encode(finalHeader(network, g.newest(), time.Now()))
}

func (g *busyGateway) History(_ context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	time.Sleep(g.page)
	cursor, err := wire.ParseCursor(req.GetCursor())
	listing, data := wire.Listing{Chain: 1, Next: wire.Position{Slot: g.newest() + 1}}, []byte(nil)
	if cursor.Slot <= g.lastBusy {
		span, pages := threeAt(cursor.Slot)
		data, listing.Next.Slot, listing.More = codec.Encode(&span.List(pages)[1]), cursor.Slot+1, cursor.Slot < g.newest()
	}
	listing.Newest, listing.Outcomes = g.newest(), wire.ListingDigest(data)
	listing.Selection = wire.Selection{Account: alice.Public(), OldestFirst: true, Cursor: cursor.Position, Limit: req.GetLimit()}
	signed := wire.SignedListing{Statement: listing, Signatures: vouch(network, &listing)}
	return &pb.HistoryResponse{SignedListing: codec.Encode(&signed), Data: data, FinalHeader: g.header()}, err
}

func (g *busyGateway) watch(ctx context.Context, slot wire.Slot, _ uint32, send func(*pb.WatchResponse) error) error {
	filter, _ := ctx.Value(filterKey{}).(wire.Filter)
	for ; ctx.Err() == nil; slot++ {
		time.Sleep(time.Until(g.born.Add(time.Duration(slot-1) * busySlot)))
		reply := &pb.WatchResponse{UntilSlot: uint64(slot)}
		if filter.KeepsAll() && !g.hides {
			time.Sleep(g.download)
			g.wholeSpans.Add(1)
			if reply = spanAt(1, slot); slot <= g.lastBusy {
				_, pages := threeAt(slot)
				reply = matchesAt(slot, func(*wire.Matches) {}, 1)
				reply.Data = codec.Encode(&pages[0])
			}
		} else if !filter.KeepsAll() && slot <= g.lastBusy {
			reply = matchesAt(slot, func(*wire.Matches) {}, 1)
		}
		reply.FinalHeader = g.header()
		if err := send(reply); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func TestTheFollowerOfABusyAccountKeepsUp(t *testing.T) {
	const lastBusy = 160
	for name, test := range map[string]struct {
		page, download, mostDelay time.Duration
		hides                     bool
		mostWhole                 int64
	}{
		"history is too slow":        {page: 2 * busySlot, mostDelay: 20 * time.Second, mostWhole: lastBusy + 40},
		"history is quick enough":    {page: busySlot / 2, mostDelay: 20 * time.Second},
		"the whole chain is slower":  {page: 2 * busySlot, download: 8 * busySlot, mostDelay: 2 * time.Minute, mostWhole: 30},
		"the whole chain has a liar": {page: 2 * busySlot, hides: true, mostDelay: 2 * time.Minute},
	} {
		run(t, name, func(t *testing.T) {
			g := &busyGateway{born: time.Now(), lastBusy: lastBusy, page: test.page, download: test.download, hides: test.hides}
			mux := http.NewServeMux()
			mux.Handle(harborlinev1connect.NewGatewayServiceHandler(g))
			mux.Handle(frame.Path, watchServer(g.watch))
			c, err := client.New(network, client.Options{URLs: map[int]string{0: servePipes(t, mux).url}}.Dialling(dialPipe))
			require.NoError(t, err)
			defer time.Sleep(time.Minute)
			defer c.Close()
			next, last := wire.Slot(1), wire.Slot(0)
			for span, err := range c.FollowMatching(t.Context(), "chain-1", "1", client.Filter{Account: alice.Public()}) {
				if test.hides && client.CodeOf(err) == client.CodeUnverified {
					return
				}
				require.NoError(t, err)
				require.Equal(t, next, span.From)
				for _, o := range span.Outcomes {
					last++
					require.Equal(t, wire.Position{Slot: last, Index: 1}, wire.Position{Slot: o.Slot, Index: o.Index})
					require.Less(t, time.Duration(g.newest()-o.Slot)*busySlot, test.mostDelay)
				}
				if next = span.Until + 1; next > lastBusy+100 {
					break
				}
			}
			require.EqualValues(t, lastBusy, last)
			require.LessOrEqual(t, g.wholeSpans.Load(), test.mostWhole)
		})
	}
}
