package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// tickingObserver says something each second on a feed, and takes a second over a position.
type tickingObserver struct{ feeds atomic.Int64 }

func (*tickingObserver) Position(context.Context, *pb.PositionRequest) (*pb.PositionResponse, error) {
	time.Sleep(time.Second)
	return &pb.PositionResponse{Slot: 7}, nil
}

func (o *tickingObserver) Changes(ctx context.Context, _ *pb.ChangesRequest, feed *connect.ServerStream[pb.ChangesResponse]) error {
	for o.feeds.Add(1); ctx.Err() == nil; time.Sleep(time.Second) {
		if err := feed.Send(&pb.ChangesResponse{Cursor: "c", Root: client.Hash{}.String()}); err != nil {
			return err
		}
	}
	return nil
}

func TestCallsToAnObserverGoOnSoonAfterASleep(t *testing.T) {
	start := func(t *testing.T) (_ *client.Observer, _ *tickingObserver, sleep func(forgotten bool)) {
		p, served, mux := new(path), new(tickingObserver), http.NewServeMux()
		mux.Handle(harborlinev1connect.NewObserverServiceHandler(served))
		var slept atomic.Int64
		o, err := client.NewObserver(servePipes(t, mux).url, client.Options{}.Dialling(p.dial).WithClockAhead(&slept, true))
		require.NoError(t, err)
		t.Cleanup(func() { o.Close(); time.Sleep(time.Minute) })
		return o, served, func(forgotten bool) {
			if slept.Add(int64(time.Hour)); forgotten {
				p.epoch.Add(1)
			}
		}
	}
	run(t, "a call", func(t *testing.T) {
		o, _, sleep := start(t)
		time.AfterFunc(time.Second/2, func() { sleep(true) })
		began := time.Now()
		at, err := o.Position(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 7, at.Slot)
		require.Less(t, time.Since(began), 7*time.Second)
	})
	for name, forgotten := range map[string]bool{"a feed": true, "but a feed that still speaks stays": false} {
		run(t, name, func(t *testing.T) {
			o, served, sleep := start(t)
			began, parts := time.Now(), 0
			for _, err := range o.Changes(t.Context(), "chain-1", "c") {
				require.NoError(t, err)
				if parts++; parts == 1 {
					sleep(forgotten)
				} else if parts == 10 {
					break
				}
			}
			require.Less(t, time.Since(began), 15*time.Second)
			require.Equal(t, forgotten, served.feeds.Load() == 2)
		})
	}
}
