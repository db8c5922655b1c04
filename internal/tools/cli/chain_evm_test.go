package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/sim"
)

func TestUnbackedCoinsAreRefused(t *testing.T) {
	const coin = `"coin":{"chain":1,"weiPerUnit":1},`
	for data, refused := range map[string]bool{
		coin + `"alloc":{"a":{"balance":"0x10"}}`:                   true,
		coin + `"ALLOC":{"a":{"Balance":5}}`:                        true,
		coin + `"alloc":{"a":{"balance":"0x00"},"b":{"balance":0}}`: false,
		`"alloc":{"a":{"balance":"5"}}`:                             false,
	} {
		require.Equal(t, refused, checkBacking([]byte("\ufeff{"+data+"}")) != nil, data)
	}
}

func TestAnEVMChainsRecordsAreNotPrinted(t *testing.T) {
	n := sim.NewNetwork(sim.SmallShape, func(g *wire.Genesis) {
		g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
	})
	c, err := client.New(n, client.Options{})
	require.NoError(t, err)
	defer c.Close()
	printed := func(chain client.ChainID, result string) string {
		var text strings.Builder
		(&Invocation{client: c, keys: new(keyring)}).writeEffect(&text, viewEffect(n.Chain(chain).Name, []byte(result), nil))
		return strings.TrimSpace(strings.TrimPrefix(text.String(), "  "+n.Chain(chain).Name))
	}
	const leg = `{"calls":[{"gas":21000}],"records":"AQE="}`
	require.Equal(t, `{"calls":[{"gas":21000}]}`, printed(1, leg))
	require.Equal(t, "ok", printed(1, `{"records":"AQE="}`))
	require.Contains(t, printed(1, "\x01\x01"), "an Ethereum transaction")
	require.Equal(t, leg, printed(2, leg))
}
