package client_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// idleGateway's log gains a slot for each round of empty spans. Alice has an outcome in the slot shown, and one that watches leave out.
type idleGateway struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
	born          time.Time
	shown, hidden wire.Slot
	pages         atomic.Int64
}

func (g *idleGateway) timeOf(slot wire.Slot) time.Time {
	return g.born.Add(time.Duration(slot-1) * frame.ProgressEvery)
}

func (g *idleGateway) header(slot wire.Slot) []byte {
	return codec.Encode(finalHeader(network, slot, g.timeOf(slot)))
}

func (g *idleGateway) History(_ context.Context, req *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	g.pages.Add(1)
	cursor, err := wire.ParseCursor(req.GetCursor())
	newest := 1 + wire.Slot(time.Since(g.born)/frame.ProgressEvery)
	var data []byte
	for slot := cursor.Slot; slot <= newest; slot++ {
		if slot == g.shown || slot == g.hidden {
			span, pages := threeAt(slot)
			data = append(data, codec.Encode(&span.List(pages)[1])...)
		}
	}
	listing := wire.Listing{Chain: 1, Next: wire.Position{Slot: newest + 1}, Outcomes: wire.ListingDigest(data)}
	listing.Newest = newest
	listing.Selection = wire.Selection{Account: alice.Public(), OldestFirst: true, Cursor: cursor.Position, Limit: req.GetLimit()}
	signed := wire.SignedListing{Statement: listing, Signatures: vouch(network, &listing)}
	return &pb.HistoryResponse{SignedListing: codec.Encode(&signed), Data: data, FinalHeader: g.header(newest)}, err
}

func (g *idleGateway) watch(ctx context.Context, slot wire.Slot, _ uint32, send func(*pb.WatchResponse) error) error {
	for ; ; slot++ {
		// Timers that are due at once can crash the race detector in a bubble: see go.dev/issue/78156.
		if wait := time.Until(g.timeOf(slot)); wait > 0 {
			select {
			case <-ctx.Done():
			case <-time.After(wait):
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		reply := &pb.WatchResponse{UntilSlot: uint64(slot)}
		if slot == g.shown {
			reply = matchesAt(slot, func(*wire.Matches) {}, 1)
		}
		reply.FinalHeader = g.header(slot)
		if err := send(reply); err != nil {
			return err
		}
	}
}

func TestIdleFollowersReadLittleHistoryAndMissNothing(t *testing.T) {
	for name, test := range map[string]struct {
		followers     int
		shown, hidden wire.Slot
		pages         int64
	}{
		"one for long": {followers: 1, shown: 100, hidden: 200, pages: 30},
		"many at once": {followers: 100, shown: 2, hidden: 6, pages: 100 + 25*9},
	} {
		run(t, name, func(t *testing.T) {
			g := &idleGateway{born: time.Now(), shown: test.shown, hidden: test.hidden}
			mux := http.NewServeMux()
			mux.Handle(harborlinev1connect.NewGatewayServiceHandler(g))
			mux.Handle(frame.Path, watchServer(g.watch))
			c, err := client.New(network, client.Options{URLs: map[int]string{0: servePipes(t, mux).url}}.Dialling(dialPipe))
			require.NoError(t, err)
			defer c.Close()
			var followers sync.WaitGroup
			for range test.followers {
				followers.Go(func() {
					next, delays := wire.Slot(1), []time.Duration(nil)
					for span, err := range c.FollowMatching(t.Context(), "chain-1", "1", client.Filter{Account: alice.Public()}) {
						if !assert.NoError(t, err) || !assert.Equal(t, next, span.From) {
							return
						}
						for _, o := range span.Outcomes {
							delays = append(delays, time.Since(g.timeOf(o.Slot)))
						}
						if next = span.Until + 1; next > g.hidden {
							break
						}
					}
					if assert.Len(t, delays, 2) {
						assert.Less(t, delays[0], time.Second)
						assert.LessOrEqual(t, delays[1], time.Minute)
					}
				})
			}
			followers.Wait()
			require.LessOrEqual(t, g.pages.Load(), test.pages)
		})
	}
}
