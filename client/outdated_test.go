package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/protocol/wire"
	pb "harborline.example/harborline/proto/harborline/v1"
	"harborline.example/harborline/proto/harborline/v1/harborlinev1connect"
)

// needsNewerFormat is a gateway's registry whose rules this client must not go on under.
func needsNewerFormat() *pb.RegistryResponse {
	amendment := wire.Amendment{Slot: 5, Change: wire.Change{Rules: wire.NewestRules + 1, ClientFormat: wire.ClientFormat + 1}}
	proven := wire.ProvenRegistry{Amendments: []wire.Amendment{amendment}}
	proven.Header = wire.BlockHeader{Slot: 5, View: 5, Registry: network.Amended(amendment).Registry()}
	ballot := wire.Ballot{Kind: wire.Finalize, View: 5, Block: proven.Header.Hash()}
	proven.Finality.Votes = endorse(network.Sequencers(), ballot.Digest(network))
	return &pb.RegistryResponse{ProvenRegistry: codec.Encode(&proven)}
}

func TestCallsOnTheStreamEndAtOnceUnderRulesThatNeedANewerFormat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fakes, began := newFakes(t, commits), time.Now()
		fakes[0].registry, fakes[0].changes = needsNewerFormat, 1
		c := dial(t, fakes, client.Options{})
		_, err := c.Submit(t.Context(), build(t, "chain-1"))
		requireError(t, err, client.CodeOutdated, true)
		_, err = c.Read(t.Context(), client.ReadOptions{}, client.Query{Chain: "chain-1", Name: "balance"})
		requireError(t, err, client.CodeOutdated, false)
		require.Less(t, time.Since(began), time.Second, "by the test's own clock")
	})
}

func TestAnAnswerThatDoesNotVerifyUnderNewerRulesIsOutdated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fakes := newFakes(t, commits)
		fakes[0].registry = needsNewerFormat
		fakes[0].lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
		fakes[0].lookup.attestation.Signatures = nil
		_, err := dial(t, fakes, client.Options{}).Lookup(t.Context(), wire.ID{7}, "chain-1")
		require.Equal(t, client.CodeOutdated, client.CodeOf(err), err)
	})
}

// An upgrade amends the registry while gateways restart.
func TestAGatewayThatBreaksBeforeItShowsItsRegistryHasNotLied(t *testing.T) {
	lookUp := func(t *testing.T, breaks bool) error {
		g := newFakes(t, commits)[0]
		g.lookup = prove(1, finalSlot, wire.Outcome{ID: wire.ID{7}})
		g.header = func() []byte {
			header := finalHeader(network, finalSlot, time.Now())
			header.Header.Registry.Changes = 1
			return codec.Encode(header)
		}
		g.registry = func() *pb.RegistryResponse {
			if breaks {
				g.server.kill()
				settle()
			}
			return new(pb.RegistryResponse)
		}
		c := dial(t, []*fakeGateway{g}, client.Options{RetryFor: -1})
		_, err := c.Lookup(t.Context(), wire.ID{7}, "chain-1")
		return err
	}
	run(t, "it breaks", func(t *testing.T) {
		requireError(t, lookUp(t, true), client.CodeUnavailable, false)
	})
	run(t, "it shows one that lacks the change", func(t *testing.T) {
		requireError(t, lookUp(t, false), client.CodeUnverified, false)
	})
}

// The log stands during a slow upgrade, and a provisional answer has nothing to verify.
func TestAProvisionalReadOfALogThatStandsIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fakes, stood := newFakes(t, commits), present()
		fakes[0].header = func() []byte { return stood }
		time.Sleep(2 * time.Minute)
		c := dial(t, fakes, client.Options{})
		_, err := c.Read(t.Context(), client.ReadOptions{Provisional: true}, client.Query{Chain: "chain-1", Name: "balance"})
		requireError(t, err, client.CodeUnavailable, false)
		require.ErrorContains(t, err, "the network has stopped")
		require.False(t, c.Distrusts(0))
	})
}

// firstRelease has no WebSocket.
type firstRelease struct {
	harborlinev1connect.UnimplementedGatewayServiceHandler
}

func (firstRelease) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{NetworkId: network.ID.String()}, nil
}

func TestStatusNamesAGatewayThatIsTooOldToHaveAStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := harborlinev1connect.NewGatewayServiceHandler(firstRelease{})
		status, err := dial(t, []*fakeGateway{{server: servePipes(t, handler)}}, client.Options{}).Status(t.Context(), client.Via(0))
		require.NoError(t, err)
		require.True(t, status.Outdated)
	})
}
