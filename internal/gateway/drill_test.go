package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/wire"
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
