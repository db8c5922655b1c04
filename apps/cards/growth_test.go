package cards

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
)

// A chain whose state is full refuses any call that would grow it. Each player stakes all that they have, so that
// their bond comes back to a new key.
func TestNoRevealGrowsTheState(t *testing.T) {
	players := newRoom(t, wire.NewestRules).players
	genesis, err := (&bank.Genesis{Accounts: players, Balance: TurnCost}).Encode()
	require.NoError(t, err)
	writes, err := resolve.Genesis(application, 1, genesis)
	require.NoError(t, err)
	state := resolve.Map{}
	state.Apply(writes)
	call := func(player app.Account, method string, args any) (size int) {
		data, _ := json.Marshal(args)
		host := resolve.NewOverlay(state)
		require.Nil(t, application.DecodeCall(method, data).Run(host, app.Invocation{Chain: 1, Signer: player}).Err)
		state.Apply(host.Writes())
		for key, value := range state {
			size += len(key) + len(value) + wire.StateBytesPerKey
		}
		return size
	}
	var size int
	for _, player := range players {
		size = call(player, CallMove, Move{Commitment: Commit(player, Bytes32(player)), BuyIn: TurnCost})
	}
	for _, player := range players {
		after := call(player, CallReveal, Revelation{RoundID{Round: 1}, Bytes32(player)})
		require.LessOrEqual(t, after, size)
		size = after
	}
}
