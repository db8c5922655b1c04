package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/replica"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

// BenchmarkGenesis builds the first state of an exchange with a million accounts, as each start does until a walk has replaced it.
func BenchmarkGenesis(b *testing.B) {
	g := bank.Genesis{Balance: 1, Accounts: make([]app.Account, 1<<20)}
	for i := range g.Accounts {
		g.Accounts[i] = bank.KeylessAccount(uint64(i))
	}
	data, err := g.Encode()
	require.NoError(b, err)
	origin := replica.Origin{
		Rules: resolve.Config{Chain: 1, App: exchange.New(), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits()},
		Entry: &wire.Chain{Genesis: wire.ChainGenesisDigest(data)}, Data: func() ([]byte, error) { return data, nil },
	}
	for b.Loop() {
		_, err := origin.FromGenesis(nil)
		require.NoError(b, err)
	}
}
