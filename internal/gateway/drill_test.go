package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestASubmissionThatIsSignedInADrillCountsOnlyThere(t *testing.T) {
	w := newWorld(t)
	genesis := *w.Network.Genesis
	genesis.Drill = true
	drill, err := wire.NewNetwork(&genesis)
	require.NoError(t, err)
	key := client.NewKey(client.Seed{1})
	s, err := client.Build(drill, client.Draft{
		Salt: [8]byte{1}, Expiry: w.Now().Add(time.Minute), Legs: []client.Leg{{Chain: "chain-1", Method: "add", Signer: key.Public()}},
	})
	require.NoError(t, err)
	require.NoError(t, s.Sign(key))
	a := w.submitBytes(0, s.ForOthers().Bytes())
	require.NotNil(t, w.await(time.Second, a).Refusal)
	_, err = client.ParseSubmission(w.Network, s.ForOthers().Bytes())
	require.ErrorContains(t, err, "another network")
}

func TestADrillRefusesANewSubmissionForTheRealNetwork(t *testing.T) {
	w := newWorld(t, sim.WithAdmin, func(g *wire.Genesis) { g.Drill, g.Params.LifetimeSeconds = true, uint32(shortLifetime/time.Second) })
	kept := w.sign(80*time.Second, add(1))
	w.commits(time.Second, w.submit(0, kept))
	w.backUpForRecovery()(wire.RoleGateway, wire.RoleExecutor)
	w.awaitGateway(0)
	w.Run(time.Second)
	u := w.await(time.Second, w.submit(0, kept))
	require.Equal(t, gateway.Final, u.Stage, "one of the real slots still has its outcome: %v", u.Refusal)

	w.Run(shortLifetime)
	u = w.await(time.Second, w.send(add(1)))
	require.NotNil(t, u.Refusal)
	require.Equal(t, refusal.WrongNetwork, u.Refusal.Code)
	w.requireTotal(0, 1, 1)
}
