package machine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/big"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
)

// placeErrand makes any call from its caller's address, and credit writes any slot of its storage. A contract that was written for
// Ethereum may pass others' calls on to all but a few targets, and knows nothing of these. So a contract has them only if it means to:
// its code names the function, or it makes a DELEGATECALL, which gives any target that much.

var errNoConsent = errors.New("this function acts as the caller, so a contract that only passes it on must use DELEGATECALL")

// frame is how a call was entered.
type frame struct {
	op       vm.OpCode
	from, to common.Address
}

// watchFrames returns hooks that also keep y.frames. go-ethereum tells only a tracer whose code calls a precompile, and how. That slows
// each instruction, so a run has one only once it has turned out to need it.
func (y *system) watchFrames(others *tracing.Hooks) *tracing.Hooks {
	hooks := *others
	hooks.OnEnterV2 = func(depth int, op byte, from, to common.Address, input []byte, gas tracing.Gas, value *big.Int) {
		y.frames = append(y.frames[:depth], frame{vm.OpCode(op), from, to})
		others.EmitEnter(depth, op, from, to, input, gas, value)
	}
	return &hooks
}

// checkConsent also finds the caller of a DELEGATECALL.
func (y *system) checkConsent(name [4]byte) error {
	switch {
	case y.called && (y.direct || y.db.GetCodeSize(y.caller) == 0 || y.names(y.caller, name)): // without code it is in its constructor
		return nil
	case y.called && name == selectorOfPlacing && y.placedUnasked(y.caller): // so that its funds stay within reach
		return nil
	case y.frames == nil:
		y.needsFrames = true
		return errNoConsent
	}
	last := len(y.frames) - 1 // which is not the first, or it were direct
	if f := y.frames[last]; f.op == vm.DELEGATECALL {
		y.called, y.caller = true, f.from
		y.value.Clear()
	} else if y.called && !y.names(y.frames[last-1].to, name) { // a proxy runs another's code
		return errNoConsent
	}
	return nil
}

// names reports whether the code that runs for an address has a function's selector.
func (y *system) names(address common.Address, name [4]byte) bool {
	code := y.db.GetCode(address)
	if delegate, is := types.ParseDelegation(code); is {
		code = y.db.GetCode(delegate)
	}
	number := binary.BigEndian.Uint32(name[:])
	shifted := binary.BigEndian.AppendUint32(nil, number>>bits.TrailingZeros32(number)) // as solc's optimizer may keep it
	return bytes.Contains(code, name[:]) || bytes.Contains(code, shifted)
}
