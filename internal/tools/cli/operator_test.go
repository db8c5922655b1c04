package cli

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/process/layout"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
	"harborline.example/harborline/internal/tools/localnet"
	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestWhatDoesNotRunIsNotShownAsRunning(t *testing.T) {
	u := newUser(t)
	require.NoError(t, createLocal(LocalDir, localnettest.Ports(t), "tail"))
	dir, err := filepath.Abs(LocalDir)
	require.NoError(t, err)
	net, err := localnet.Open(dir, "")
	require.NoError(t, err)
	localnettest.Start(t, net)

	shared := net.Node("shared-tail-0")
	require.NoError(t, shared.Stop())
	require.NoError(t, os.RemoveAll(layout.SeatDir(shared.Dir, "cards")))
	require.NoError(t, shared.Start())
	require.Eventually(t, func() bool { return shared.Serves(t.Context(), "points") }, time.Minute, 20*time.Millisecond)
	for chain, want := range map[string]int{"points": http.StatusOK, "*": http.StatusOK, "cards": http.StatusInternalServerError} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, shared.AdminURL()+"/metrics?chain="+chain, nil)
		require.NoError(t, err)
		reply, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, want, reply.StatusCode, chain)
	}

	never := wire.GenerateNodeKey(false).Public().String() + "@127.0.0.1:1"
	u.run(0, "member add gateway "+never+" --url "+net.Network.Gateway(0).URL+" --key operator")
	u.awaitStatus(0, "No answer from gateway:1")
}

func TestAnUpgradeThatTakesManySlotsToAdmitStillLands(t *testing.T) {
	u := newUser(t)
	c, err := client.Open(u.startNetwork().GenesisPath, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	pay := func() wire.Slot {
		return runJSON[outcomeView](u, 0, "call points transfer to=bob amount=1 --from alice").Slot
	}
	r := &revision{slot: pay()}
	r.done = func() error { // as a gateway that waits for a silent executor while slots are quick
		admitted := r.slot
		for admitted <= r.slot+c.Network().Params.Deadline {
			admitted = pay()
		}
		if r.chain.Upgrades[0].Slot <= admitted {
			return refusedChange("its slot has passed")
		}
		return nil
	}
	require.NoError(t, r.upgradeSoon(&Invocation{ctx: t.Context(), client: c}, nil, 2))
	require.Len(t, r.chain.Upgrades, 1)
}

func TestACheckpointThatWasLostWhileItWentRoundIsRefused(t *testing.T) {
	now := wire.TimeOf(time.Now())
	n := sim.NewNetwork(sim.SmallShape, sim.WithAdmin)
	n = sim.Recovered(n, wire.Era{Time: now, LostUntil: now, Kept: wire.LogEnd{Final: sim.Final(n, wire.BlockHeader{Slot: 100, Time: 1})}})
	refused := func(written time.Duration, c wire.Checkpoint) bool {
		return predatesALoss(n, &wire.Change{Expiry: now.Add(written + writtenChangeLife), Checkpoint: &c})
	}
	require.True(t, refused(-time.Minute, wire.Checkpoint{Slot: 101}))
	require.False(t, refused(-time.Minute, wire.Checkpoint{Slot: 100}))
	require.False(t, refused(-time.Minute, wire.Checkpoint{Slot: 101, Forfeit: true}))
	require.False(t, refused(time.Minute, wire.Checkpoint{Slot: 101}))
}
