package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/internal/gateway"
	"harborline.example/harborline/internal/protocol/refusal"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestACallersFailuresOnEVMChainsAreLimited(t *testing.T) {
	t.Parallel()
	for _, hangsUp := range []bool{false, true} {
		w := startWorld(t, func(g *wire.Genesis) {
			g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
		})
		fail := call{chain: 1, method: "fail"}
		refused := func(calls ...call) bool {
			no := w.await(time.Second, w.send(calls...)).Refusal
			return no != nil && no.Code == refusal.OverQuota
		}
		for range 600 {
			if a := w.send(fail); hangsUp {
				w.on(0, func(*gateway.Gateway) { a.cancel() })
			}
		}
		w.Run(500 * time.Millisecond)
		require.True(t, refused(add(1)), "hangs up: %v", hangsUp)
		require.True(t, refused(add(1), add(2)))
		require.False(t, refused(add(2)) || refused(call{chain: 1, method: wire.EVMTransaction}))
		w.caller += "b"
		require.False(t, refused(fail))
		w.caller = w.caller[:len(w.caller)-1]
		w.Run(3 * time.Second)
		require.False(t, refused(add(1)))
	}
}

func TestFewerFailuresAreAllowedOfLegsWithMuchGas(t *testing.T) {
	t.Parallel()
	for method, limited := range map[string]bool{"fail": false, wire.EVMTransaction: true} {
		w := startWorld(t, func(g *wire.Genesis) {
			g.Chains[0].Options.EVM = wire.EVMOptions{ChainID: 7, GasPerSecond: wire.DefaultGasPerSecond}
		})
		for range 20 {
			w.send(call{chain: 1, method: method}, call{chain: 2, method: "fail"})
		}
		w.Run(500 * time.Millisecond)
		require.Equal(t, limited, w.await(time.Second, w.send(add(1))).Refusal != nil, method)
	}
}
