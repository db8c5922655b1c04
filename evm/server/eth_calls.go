package server

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/tracers/logger"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/server/jsonrpc"
)

// maxCallGas is that of one eth_call, or of all calls of one eth_simulateV1.
const maxCallGas = 50_000_000

const codeReverted = 3

// callsAPI has the methods that run the EVM on the state after a block, or read much of it.
type callsAPI struct {
	chain *chain
	pool  *pool
}

// failureOf gives nil for a call that has succeeded.
func failureOf(effect *machine.Effect) error {
	if !errors.Is(effect.Err, vm.ErrExecutionReverted) {
		return effect.Err
	}
	text := effect.Err.Error()
	if reason, err := abi.UnpackRevert(effect.Revert()); err == nil {
		text += ": " + reason
	}
	return &jsonrpc.Error{Code: codeReverted, Message: text, Data: hexutil.Bytes(effect.Revert())}
}

// succeed is run, with an error also for a call that fails.
func (c *callArgs) succeed(ctx context.Context, s *machine.Setting, gas uint64) (*machine.Effect, error) {
	effect, err := c.run(s, gas, machine.Options{Until: ctx})
	if err != nil {
		return nil, err
	}
	return effect, failureOf(effect)
}

func (a callsAPI) Call(
	ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, state *stateOverrides, block *blockOverrides,
) (hexutil.Bytes, error) {
	s, err := a.chain.settingOfView(ctx, at, &call, overrides{orZero(state), orZero(block)}, maxCallGas)
	if err != nil {
		return nil, err
	}
	effect, err := call.succeed(ctx, s, call.gasUpTo(s, maxCallGas))
	if err != nil {
		return nil, err
	}
	return effect.ReturnData, nil
}

// EstimateGas is within 1.5% of the least that works.
func (a callsAPI) EstimateGas(
	ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, state *stateOverrides, block *blockOverrides,
) (quantity, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return 0, err
	}
	s.Block++ // and a second later: blocks share seconds, and the first call in a new one may cost more
	if err := call.prepareForecast(ctx, a.chain, s, s.Time+1, overrides{orZero(state), orZero(block)}); err != nil {
		return 0, err
	}
	enough := call.gasUpTo(s, params.MaxTxGas)
	effect, err := call.succeed(ctx, s, enough)
	if err != nil {
		return 0, err
	}
	short := effect.MaxUsedGas - 1
	for gas := effect.MaxUsedGas; enough-short > enough/64; gas = min((short+enough)/2, short+short/8) {
		if _, err := call.succeed(ctx, s, gas); err == nil {
			enough = gas
		} else if short = gas; ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
	return quantity(enough), nil
}

// CreateAccessList runs the call with the list of its last run, until that no longer changes.
func (a callsAPI) CreateAccessList(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash, state *stateOverrides) (object, error) {
	s, err := a.chain.settingAt(at)
	if err == nil {
		err = call.prepareForecast(ctx, a.chain, s, s.Time, overrides{StateOverrides: orZero(state)})
	}
	if err != nil {
		return nil, err
	}
	to := crypto.CreateAddress(call.From, s.State.Nonce(call.From))
	override(&to, call.To)
	warm := map[common.Address]struct{}{call.From: {}, to: {}}
	for _, address := range vm.ActivePrecompiles(s.Version.Rules()) {
		warm[address] = struct{}{}
	}
	for _, authorization := range call.AuthorizationList {
		if authority, valid := authorityOf(authorization, new(big.Int).SetUint64(a.chain.evmID())); valid {
			warm[authority] = struct{}{}
		}
	}
	for last := logger.NewAccessListTracer(call.AccessList, warm); ; {
		call.AccessList = last.AccessList()
		next := logger.NewAccessListTracer(call.AccessList, warm)
		effect, err := call.run(s, call.gasUpTo(s, params.MaxTxGas), machine.Options{Until: ctx, Tracer: next.Hooks()})
		if err != nil {
			return nil, err
		} else if !next.Equal(last) {
			last = next
			continue
		}
		result := object{"accessList": call.AccessList, "gasUsed": quantity(effect.UsedGas)}
		if effect.Err != nil {
			result["error"] = effect.Err.Error()
		}
		return result, nil
	}
}

// FillTransaction adds the nonce, the fees and the gas that a wallet would ask for one by one.
func (a callsAPI) FillTransaction(ctx context.Context, call callArgs) (object, error) {
	s, err := a.chain.settingAt(nil)
	if err == nil {
		err = call.check(s)
	}
	gas := orZero(call.Gas)
	if err == nil && gas == 0 {
		gas, err = a.EstimateGas(ctx, call, nil, nil, nil)
	}
	if err != nil {
		return nil, err
	}
	if call.Nonce == nil {
		call.Nonce = new(quantity(a.pool.pendingNonce(call.From)))
	}
	if call.GasPrice == nil && call.MaxFeePerGas == nil {
		call.MaxFeePerGas = (*hexutil.U256)(new(uint256.Int).AddUint64(wordOf(call.MaxPriorityFeePerGas), uint64(s.BaseFee)))
	}
	view := viewUnsigned(call.transaction(s, uint64(gas)))
	view.ChainID = (*hexutil.Big)(uint256.NewInt(s.ChainID).ToBig())
	return object{"tx": view}, nil
}
