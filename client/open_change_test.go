package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	pb "harborline.example/harborline/proto/harborline/v1"
)

func TestNoChangeIsCalledRefusedWhileAnotherGatewayMayHavePassedItOn(t *testing.T) {
	for hangsUp, want := range map[bool]client.Code{false: client.CodeChangeRefused, true: client.CodeUnavailable} {
		var first atomic.Int32 // to be asked, from 1
		gateway := func(number int32) string {
			server := httptest.NewUnstartedServer(connect.NewUnaryHandler("/",
				func(context.Context, *connect.Request[pb.ChangeRegistryRequest]) (*connect.Response[pb.ChangeRegistryResponse], error) {
					if first.CompareAndSwap(0, number); hangsUp && first.Load() == number {
						panic(http.ErrAbortHandler)
					}
					refusal := connect.NewError(connect.CodeInvalidArgument, errors.New("too few are fit"))
					detail, _ := connect.NewErrorDetail(&pb.Refusal{Code: string(client.CodeChangeRefused), Message: "too few are fit"})
					refusal.AddDetail(detail)
					return nil, refusal
				}))
			server.Config.Protocols = new(http.Protocols)
			server.Config.Protocols.SetHTTP1(true)
			server.Config.Protocols.SetUnencryptedHTTP2(true)
			server.Start()
			t.Cleanup(server.Close)
			return server.URL
		}
		n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 2},
			func(g *wire.Genesis) { g.Gateways[0].URL, g.Gateways[1].URL = gateway(1), gateway(2) })
		c, err := client.New(n, client.Options{Timeout: time.Minute})
		require.NoError(t, err)
		_, err = c.ChangeRegistry(t.Context(), new(client.SignedChange))
		require.NoError(t, c.Close())
		require.Equal(t, want, client.CodeOf(err), err)
		require.ErrorContains(t, err, "too few are fit")
	}
}
