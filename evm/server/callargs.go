package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
)

// callArgs are a transaction that nobody has signed. Unless it states a fee, it pays none.
type callArgs struct {
	From                                         common.Address
	To                                           *common.Address
	Gas, Nonce, ChainID                          *quantity
	Value                                        *hexutil.U256
	GasPrice, MaxFeePerGas, MaxPriorityFeePerGas *hexutil.U256
	Data, Input                                  *hexutil.Bytes
	AccessList                                   types.AccessList
	AuthorizationList                            []types.SetCodeAuthorization
	BlobVersionedHashes                          []common.Hash
}

// orZero reads a field that may have been left out.
func orZero[T any](field *T) (value T) {
	if field != nil {
		value = *field
	}
	return value
}

func wordOf(field *hexutil.U256) *uint256.Int { return new(uint256.Int(orZero(field))) }

func (c *callArgs) feeCap() *uint256.Int { return wordOf(cmp.Or(c.MaxFeePerGas, c.GasPrice)) }

func (c *callArgs) check(s *machine.Setting) error {
	switch {
	case c.GasPrice != nil && cmp.Or(c.MaxFeePerGas, c.MaxPriorityFeePerGas) != nil:
		return errors.New("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified")
	case c.Data != nil && c.Input != nil && string(*c.Data) != string(*c.Input):
		return errors.New(`both "data" and "input" are set, and they differ`)
	case c.ChainID != nil && uint64(*c.ChainID) != s.ChainID:
		return fmt.Errorf("%w: have %d want %d", types.ErrInvalidChainId, *c.ChainID, s.ChainID)
	case len(c.BlobVersionedHashes) > 0:
		return types.ErrTxTypeNotSupported
	case len(c.AuthorizationList) > 0 && c.To == nil:
		return core.ErrSetCodeTxCreate
	}
	return nil
}

// gasUpTo gives a call that states no gas as much as its sender can pay for.
func (c *callArgs) gasUpTo(s *machine.Setting, most uint64) uint64 {
	if most = min(most, uint64(s.GasLimit)); orZero(c.Gas) > 0 {
		return min(uint64(*c.Gas), most)
	} else if c.feeCap().IsZero() {
		return most
	}
	funds, short := new(uint256.Int).SubOverflow(s.State.Balance(c.From), wordOf(c.Value))
	if gas := funds.Div(funds, c.feeCap()); !short && gas.LtUint64(most) {
		return max(gas.Uint64(), params.TxGas) // so that an empty wallet hears of its funds, and not of its gas
	}
	return most
}

func (c *callArgs) transaction(s *machine.Setting, gas uint64) *types.Transaction {
	id, value, data := uint256.NewInt(s.ChainID), wordOf(c.Value), orZero(cmp.Or(c.Input, c.Data))
	nonce, feeCap, tip := uint64(orZero(c.Nonce)), c.feeCap(), wordOf(cmp.Or(c.MaxPriorityFeePerGas, c.GasPrice))
	if c.Nonce == nil {
		nonce = s.State.Nonce(c.From)
	}
	switch {
	case len(c.AuthorizationList) > 0:
		return types.NewTx(&types.SetCodeTx{
			ChainID: id, Nonce: nonce, To: orZero(c.To), Value: value, Data: data, Gas: gas, GasFeeCap: feeCap, GasTipCap: tip,
			AccessList: c.AccessList, AuthList: c.AuthorizationList,
		})
	case c.GasPrice == nil:
		return types.NewTx(&types.DynamicFeeTx{
			ChainID: id.ToBig(), Nonce: nonce, To: c.To, Value: value.ToBig(), Data: data, Gas: gas, GasFeeCap: feeCap.ToBig(),
			GasTipCap: tip.ToBig(), AccessList: c.AccessList,
		})
	case c.AccessList != nil:
		return types.NewTx(&types.AccessListTx{
			ChainID: id.ToBig(), Nonce: nonce, To: c.To, Value: value.ToBig(), Data: data, Gas: gas, GasPrice: feeCap.ToBig(), AccessList: c.AccessList,
		})
	}
	return types.NewTx(&types.LegacyTx{Nonce: nonce, To: c.To, Value: value.ToBig(), Data: data, Gas: gas, GasPrice: feeCap.ToBig()})
}

// run checks no nonce, and lets a contract be the sender. An error means that the call could not begin, or was cut short.
func (c *callArgs) run(s *machine.Setting, gas uint64, o machine.Options) (*machine.Effect, error) {
	if err := cmp.Or(o.Until.Err(), c.check(s)); err != nil {
		return nil, err
	}
	o.Free, o.Traced = true, c.transaction(s, gas)
	msg := s.Message(o.Traced, c.From)
	if msg.GasFeeCap.IsZero() {
		msg.GasPrice.Clear()
	}
	return s.Run(msg.SkipNonceCheck().SkipEOACheck().SkipGasLimitCapCheck(), o)
}

// overrides change what a call sees.
type overrides struct {
	StateOverrides stateOverrides
	BlockOverrides blockOverrides
}

type stateOverrides map[common.Address]struct {
	Nonce                   *quantity
	Balance                 *hexutil.U256
	Code                    *hexutil.Bytes
	State, StateDiff        map[common.Hash]common.Hash
	MovePrecompileToAddress *common.Address
}

type blockOverrides struct {
	Number, Time            *quantity
	GasLimit, BaseFeePerGas *math.HexOrDecimal64
	FeeRecipient            *common.Address
	PrevRandao              *common.Hash
	BlobBaseFee             *hexutil.Big
	Withdrawals             []struct{}
}

func override[T any](field, with *T) { *field = *cmp.Or(with, field) }

func (o overrides) apply(s *machine.Setting) error {
	b := o.BlockOverrides
	if b.BlobBaseFee != nil || len(b.Withdrawals) > 0 {
		return errors.New("blocks here have neither blobs nor withdrawals")
	}
	override(&s.Block, (*uint64)(b.Number))
	override(&s.Time, (*uint64)(b.Time))
	override(&s.GasLimit, b.GasLimit)
	override(&s.BaseFee, b.BaseFeePerGas)
	override(&s.Coinbase, b.FeeRecipient)
	override(&s.MixHash, b.PrevRandao)
	if len(o.StateOverrides) == 0 {
		return nil
	}
	return o.StateOverrides.apply(s)
}

func (o stateOverrides) apply(s *machine.Setting) error {
	below, wiped := s.State, map[string]bool{} // by a slot's key without the slot
	storageOf := func(key string) string { return key[:max(len(key)-common.HashLength, 0)] }
	state := overlayOn(func(key string) []byte {
		if wiped[storageOf(key)] {
			return nil
		}
		return below(key)
	})
	for address, account := range o {
		switch {
		case account.MovePrecompileToAddress != nil:
			return errors.New("this server moves no precompiles")
		case account.Code != nil && (address == contracts.System || slices.Contains(vm.ActivePrecompiles(s.Version.Rules()), address)):
			return fmt.Errorf("this server cannot override the code of the precompile %s", address)
		case account.State != nil && account.StateDiff != nil:
			return fmt.Errorf("account %s has both 'state' and 'stateDiff'", address)
		case account.State != nil:
			wiped[storageOf(record.SlotKey(address, common.Hash{}))], account.StateDiff = true, account.State
		}
		for slot, word := range account.StateDiff {
			state.set(record.SlotKey(address, slot), word[:])
		}
		if account.Nonce != nil {
			state.set(record.NonceKey(address), uint256.NewInt(uint64(*account.Nonce)).Bytes())
		}
		if account.Balance != nil {
			state.set(record.BalanceKey(address), wordOf(account.Balance).Bytes())
			state.set(record.PurseKey(address), nil)
		}
		if code := orZero(account.Code); len(code) > 0 {
			hash := crypto.Keccak256Hash(code)
			state.set(record.CodeHashKey(address), hash[:])
			state.set(record.CodeKey(hash), code)
		} else if account.Code != nil {
			state.set(record.CodeHashKey(address), nil)
		}
	}
	s.State = state.get
	return nil
}
