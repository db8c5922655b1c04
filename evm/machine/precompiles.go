package machine

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
)

// slownessOf is about how many times as long a precompile's gas takes as an ordinary call's. It enters the chain's digest.
func slownessOf(precompile common.Address) uint64 {
	const identity, modExp, blake2, lastOfBLS = 0x04, 0x05, 0x09, 0x11 // KZG follows blake2
	switch number := precompile.Big().Uint64(); {
	case number == identity:
		return 0
	case number == modExp || (number >= blake2 && number <= lastOfBLS):
		return 128
	}
	return 32
}

// metered is a precompile that tells the chain of its work.
type metered struct {
	vm.PrecompiledContract
	slowness uint64
	engine   *engine
}

func (m *metered) Run(input []byte) ([]byte, error) {
	if count := m.engine.countSlow; count != nil && !count(m.RequiredGas(input), m.slowness) {
		return nil, nil // an error would burn the gas that is left, and so hide how little the run has cost
	}
	return m.PrecompiledContract.Run(input)
}
