package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/holiman/uint256"

	"harborline.example/harborline/evm/machine"
)

// Limits of eth_call and eth_estimateGas.
const maxCallGas, maxCallTime = 50_000_000, 5 * time.Second

const codeReverted = 3

func (c *chain) settingAt(at *rpc.BlockNumberOrHash) (*machine.Setting, error) {
	b := c.blockAt(at)
	if b == nil {
		return nil, errNoBlock
	}
	return c.settingAfter(b)
}

// stateAPI has the methods that read the state after a block.
type stateAPI struct{ chain *chain }

func (a stateAPI) GetBalance(address common.Address, at *rpc.BlockNumberOrHash) (*hexutil.U256, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	return (*hexutil.U256)(s.State.Balance(address)), nil
}

func (a stateAPI) GetCode(address common.Address, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	return s.State.Code(address), nil
}

func (a stateAPI) GetStorageAt(address common.Address, slot string, at *rpc.BlockNumberOrHash) (common.Hash, error) {
	number, ok := math.ParseBig256(slot)
	if !ok || number.Sign() < 0 {
		return common.Hash{}, errors.New("a storage slot is a number of up to 256 bits, in hex")
	}
	s, err := a.chain.settingAt(at)
	if err != nil {
		return common.Hash{}, err
	}
	return s.State.Slot(address, common.BigToHash(number)), nil
}

// callArgs are those of a call that pays no fee.
type callArgs struct {
	From              common.Address
	To                *common.Address
	Gas               *hexutil.Uint64
	Value             *hexutil.U256
	Data, Input       *hexutil.Bytes
	AccessList        types.AccessList
	AuthorizationList []types.SetCodeAuthorization
}

func (c *callArgs) gasUpTo(most uint64) uint64 {
	if c.Gas == nil || *c.Gas == 0 {
		return most
	}
	return min(uint64(*c.Gas), most)
}

func (c *callArgs) message(gas uint64) *core.Message {
	zero := new(uint256.Int)
	msg := &core.Message{
		From: c.From, To: c.To, GasLimit: gas, Value: cmp.Or((*uint256.Int)(c.Value), zero), GasPrice: zero, GasFeeCap: zero,
		GasTipCap: zero, AccessList: c.AccessList,
	}
	if data := cmp.Or(c.Input, c.Data); data != nil {
		msg.Data = *data
	}
	if len(c.AuthorizationList) > 0 {
		msg.SetCodeAuthorizations = c.AuthorizationList
	}
	return msg.SkipNonceCheck().SkipEOACheck().SkipGasLimitCapCheck()
}

// run returns an error also for a call that fails.
func (c *callArgs) run(ctx context.Context, s *machine.Setting, gas uint64) (*machine.Effect, error) {
	effect, err := s.Run(c.message(gas), machine.Options{Free: true, Until: ctx})
	if err != nil {
		return nil, err
	}
	if errors.Is(effect.Err, vm.ErrExecutionReverted) {
		text := effect.Err.Error()
		if reason, err := abi.UnpackRevert(effect.Revert()); err == nil {
			text += ": " + reason
		}
		return nil, rpcError{codeReverted, text, hexutil.Bytes(effect.Revert())}
	}
	return effect, effect.Err
}

func (a stateAPI) Call(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash) (hexutil.Bytes, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, maxCallTime)
	defer cancel()
	effect, err := call.run(ctx, s, call.gasUpTo(min(maxCallGas, uint64(s.GasLimit))))
	if err != nil {
		return nil, err
	}
	return effect.ReturnData, nil
}

// EstimateGas is within 1.5% of the least that works.
func (a stateAPI) EstimateGas(ctx context.Context, call callArgs, at *rpc.BlockNumberOrHash) (hexutil.Uint64, error) {
	s, err := a.chain.settingAt(at)
	if err != nil {
		return 0, err
	}
	s.Block, s.Time = s.Block+1, s.Time+1 // blocks share seconds, and the first call in a new one may cost more
	ctx, cancel := context.WithTimeout(ctx, maxCallTime)
	defer cancel()
	enough := call.gasUpTo(min(params.MaxTxGas, uint64(s.GasLimit)))
	effect, err := call.run(ctx, s, enough)
	if err != nil {
		return 0, err
	}
	short := effect.MaxUsedGas - 1
	for gas := effect.MaxUsedGas; enough-short > enough/64; gas = min((short+enough)/2, short+short/8) {
		if _, err := call.run(ctx, s, gas); err == nil {
			enough = gas
		} else if short = gas; ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
	return hexutil.Uint64(enough), nil
}
