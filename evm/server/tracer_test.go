package server

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/stretchr/testify/require"
)

func TestATracersFramesAreCountedWithHooksOfEitherVersion(t *testing.T) {
	var used uint64
	for name, inner := range map[string]*tracing.Hooks{
		"the first": {
			OnEnter: func(int, byte, common.Address, common.Address, []byte, uint64, *big.Int) {},
			OnExit:  func(_ int, _ []byte, gasUsed uint64, _ error, _ bool) { used = gasUsed },
		},
		"the second": {
			OnEnterV2: func(_ int, _ byte, _, _ common.Address, _ []byte, gas tracing.Gas, _ *big.Int) { used = gas.Execution },
			OnExitV2:  func(_ int, _ []byte, left tracing.Gas, _ error, _ bool) { used -= left.Execution },
		},
	} {
		stopped, half, gas := false, make([]byte, maxTraceBytes/4), tracing.Gas{Execution: 100}
		hooks := (&traceWatch{inner: inner, stop: func() { stopped = true }}).hooks()
		hooks.EmitEnter(0, 0, common.Address{}, common.Address{}, half, gas, nil)
		require.False(t, stopped, name)
		hooks.EmitExit(0, half, gas, tracing.Gas{Execution: 30}, nil, false)
		require.True(t, stopped, name)
		require.EqualValues(t, 70, used, name)
	}
}
