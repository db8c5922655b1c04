package cli

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/process/api/frame"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/health"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// oneSlotGateway proves one slot, or else refuses with a message.
type oneSlotGateway struct {
	harborlinev1connect.UnimplementedRegistryServiceHandler
	network *wire.Network
	age     time.Duration
	delay   time.Duration
	refusal string
	watch   func() // is called when a watch begins
	behind  atomic.Bool
}

func (g *oneSlotGateway) Registry(context.Context, *pb.RegistryRequest) (*pb.RegistryResponse, error) {
	time.Sleep(g.delay)
	if g.behind.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the gateway has not caught up with the log"))
	}
	if g.refusal != "" {
		err := connect.NewError(connect.CodeInvalidArgument, errors.New("refused"))
		detail, _ := connect.NewErrorDetail(&pb.Refusal{Code: "malformed", Message: g.refusal})
		err.AddDetail(detail)
		return nil, err
	}
	final := wire.FinalHeader{Header: wire.BlockHeader{Slot: 9, View: 9, Time: wire.TimeOf(time.Now().Add(-g.age))}}
	ballot := wire.Ballot{Kind: wire.Finalize, View: 9, Block: final.Header.Hash()}
	for _, node := range g.network.Sequencers().Nodes[:g.network.Sequencers().Quorum] {
		final.Finality.Votes = append(final.Finality.Votes,
			wire.Endorsement{Index: node.Index, Signature: sim.Key(node).Sign(ballot.Digest(g.network))})
	}
	return &pb.RegistryResponse{Slot: 9, FinalHeader: codec.Encode(&final)}, nil
}

func (g *oneSlotGateway) serveStream(w http.ResponseWriter, r *http.Request) {
	socket, err := frame.Accept(w, r, 0)
	for err == nil {
		err = socket.Receive(frame.MaxRequestBytes, nil, func(message []byte) error {
			var req frame.Request
			if codec.Decode(message, &req) == nil && len(req.Watches) > 0 {
				g.watch()
			}
			return socket.Send(&frame.Reply{Pong: req.Ping})
		})
	}
}

func userOf(t *testing.T, g *oneSlotGateway) *user {
	u, mux := newUser(t), http.NewServeMux()
	mux.Handle(harborlinev1connect.NewRegistryServiceHandler(g))
	if g.watch != nil {
		mux.HandleFunc(frame.Path, g.serveStream)
	}
	server := httptest.NewUnstartedServer(mux)
	g.network = sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3},
		func(genesis *wire.Genesis) { genesis.Gateways[0].URL = "http://" + server.Listener.Addr().String() })
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	genesis, err := json.Marshal(g.network.Genesis)
	require.NoError(t, err)
	u.write("genesis.json", string(genesis))
	t.Setenv(envGenesis, "genesis.json")
	return u
}

func TestAnOldSlotDoesNotPassForThePresent(t *testing.T) {
	lists := map[string]string{"member list": "gateway:0", "chain list": "chain-1", "targets": "gateway:0"}
	u := userOf(t, &oneSlotGateway{})
	for line, text := range lists {
		u.run(0, line, text)
	}
	u.run(exitBadInput, "audit --to 10", "the newest slot is 9")
	u.run(exitBadInput, "describe newer", "has no chain")

	u = userOf(t, &oneSlotGateway{age: 2 * time.Minute})
	for line, text := range lists {
		u.run(exitUnavailable, line, text, "out of date", "cut off")
	}
	u.run(exitUnavailable, "audit --to 10", "cut off")
	u.run(exitUnavailable, "describe newer", "cut off")
}

func TestAGatewaysTextStaysOnItsLine(t *testing.T) {
	const text = "no\nIt has had no effect.\x1b[2J"
	_, _, stderr := userOf(t, &oneSlotGateway{refusal: text}).try("member list")
	require.Equal(t, "Error: malformed: no; It has had no effect.\\x1b[2J\n", stderr)

	n := sim.NewNetwork(sim.Shape{Sequencers: 4, Storage: 4, Gateways: 1, Chains: 1, Executors: 3})
	var out strings.Builder
	health.Diagnose(n, []*client.Status{{Closed: &client.Error{Message: text}}}).Write(&out)
	require.Contains(t, out.String(), `no\nIt has had no effect.\x1b[2J`)
}

// catchingUp ends a gateway's lag once something is written to it.
type catchingUp struct {
	strings.Builder
	gateway *oneSlotGateway
}

func (c *catchingUp) Write(text []byte) (int, error) {
	c.gateway.behind.Store(false)
	return c.Builder.Write(text)
}

func TestAServerWaitsForTheRegistry(t *testing.T) {
	g := new(oneSlotGateway)
	g.behind.Store(true)
	userOf(t, g)
	serve, notes := new(Service).ServeCommand(&cobra.Command{Use: "serve"}), &catchingUp{gateway: g}
	serve.SetErr(notes)
	require.Equal(t, exitBadInput, Execute(t.Context(), serve, []string{"newer"}), notes.String())
	require.Regexp(t, `(?s)Waiting for the network.*has no chain "newer"`, notes.String())
}
