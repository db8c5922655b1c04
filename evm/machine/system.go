package machine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
)

// system is the precompile through which contracts take part in bundles. contracts/Harborline.sol describes its functions.
type system struct {
	evm     *vm.EVM
	db      *stateDB
	setting *Setting
	bundle  bundle // nil in a transaction
	onUse   func(common.Address, *common.Hash)

	// An EVM frame can revert, and nothing that is done to a bundle can. So acts are carried out only after the run.
	acts, reverted []act
	answers        []record.Answer

	called bool // by a plain CALL, which alone has a caller and a value
	caller common.Address
	value  uint256.Int

	direct      bool    // the message itself is for this contract
	frames      []frame // from the message's down to the newest, or nil unless the run watches them
	needsFrames bool    // so the run has no meaning
}

// act is something that the system contract has been asked to do. It is of one of the types below.
type act any

type (
	sending struct {
		to   app.ChainID
		data []byte
	}
	// receiving takes a payment if it has an asset.
	receiving struct {
		from  app.ChainID
		asset bank.Asset
	}
	// paying gives up some of an asset, or of the banks' own unit. Unless open is empty, it sets that amount.
	paying struct {
		asset  bank.Asset
		to     app.ChainID
		payee  app.Account
		amount uint64
		open   string
	}
	setting struct {
		name  string
		value uint64
	}
	// crediting adds an open amount, times a unit, to the word at a key.
	crediting struct {
		key, name string
		unit      *uint256.Int
	}
	adding struct {
		counter
		amount *uint256.Int
	}
)

type counter struct {
	owner common.Address
	name  common.Hash
}

// function is one of the system contract's.
type function struct {
	gas                uint64
	view, payable, leg bool // leg says that it works only in a leg's calls
	asCaller           bool // it needs checkConsent
	run                func(*system, *arguments) ([]byte, error)
}

const gasPerFunction, gasPerInputByte, gasPerLimb = 3000, 8, 10_000

var selectorOfAdd = selector("add(bytes32,uint256)")

var functions = map[[4]byte]function{
	selector("sendMessage(uint32,address,bytes)"): {leg: true, run: (*system).sendMessage},
	selector("receiveMessage(uint32)"):            {leg: true, run: (*system).receiveMessage},
	selector("setAmount(string,uint64)"):          {leg: true, run: (*system).setAmount},
	selector("amount(string)"):                    {leg: true, view: true, run: (*system).amount},
	selector("credit(bytes32,string,uint256)"):    {leg: true, asCaller: true, gas: params.SstoreSetGas, run: (*system).credit},
	selector("sendCoin(bytes32,string)"):          {leg: true, payable: true, run: (*system).sendCoin},
	selectorOfAdd:                                 {run: (*system).add},
	selector("sum(address,bytes32)"):              {view: true, gas: record.Limbs * params.ColdSloadCostEIP2929, run: (*system).sum},
	selector("collectFees()"):                     {gas: 2 * params.SstoreSetGas, run: (*system).collectFees},
}

// function returns the zero value for a name that the run's rules lack.
func (y *system) function(name [4]byte) function {
	if f, has := assetFunctions[name]; has && !y.setting.quirks().NoAssetTokens {
		return f
	} else if f, has := errandFunctions[name]; has && !y.setting.quirks().NoErrands {
		return f
	}
	return functions[name]
}

func (y *system) Name() string { return "HARBORLINE" }

func (y *system) RequiredGas(input []byte) uint64 {
	name, args := splitInput(input)
	gas := gasPerFunction + y.function(name).gas + gasPerInputByte*uint64(len(input))
	if name == selectorOfAdd {
		gas += gasPerLimb * uint64((args.number(1).BitLen()+record.LimbBits-1)/record.LimbBits)
	}
	return gas
}

func (y *system) Run(input []byte) ([]byte, error) {
	y.db.onUse = y.onUse
	defer func() { y.db.onUse = nil }()
	output, err := y.call(splitInput(input))
	if err != nil {
		return revertData("harborline: " + err.Error()), vm.ErrExecutionReverted
	}
	return output, nil
}

// call may leave acts behind when it fails, since its frame then reverts.
func (y *system) call(name [4]byte, args *arguments) ([]byte, error) {
	f := y.function(name)
	if f.asCaller && !y.setting.quirks().UnwittingContracts {
		if err := y.checkConsent(name); err != nil {
			return nil, err
		}
	}
	switch {
	case f.run == nil:
		return nil, errors.New("no such function")
	case !f.view && (!y.called || y.inStaticCall()):
		return nil, errors.New("this function needs a plain CALL, outside any STATICCALL")
	case !f.payable && y.called && !y.value.IsZero():
		return nil, errors.New("this function takes no value")
	case f.leg && (y.bundle == nil || !y.note(y.bundle.open()).Found):
		return nil, errors.New("this function works only in the calls of a leg")
	}
	output, err := f.run(y, args)
	if args.malformed {
		return nil, errors.New("the arguments are malformed or too long")
	}
	return output, err
}

// inStaticCall tries a write that changes nothing, since go-ethereum does not tell a precompile.
func (y *system) inStaticCall() bool {
	defer func(tracer *tracing.Hooks) { y.evm.Config.Tracer = tracer }(y.evm.Config.Tracer)
	y.evm.Config.Tracer = nil
	probe := vm.NewContract(y.caller, contracts.System, new(uint256.Int), vm.NewGasBudget(gasPerFunction, 0), jumpDests)
	probe.Code = []byte{byte(vm.PUSH0), byte(vm.PUSH0), byte(vm.TSTORE)}
	_, err := y.evm.Run(probe, nil, false)
	return err != nil
}

func (y *system) note(a record.Answer) record.Answer {
	y.answers = append(y.answers, a)
	return a
}

func (y *system) revertTo(acts int) {
	y.acts, y.reverted = y.acts[:acts], append(y.reverted, y.acts[acts:]...)
}

// A contract's message is a zero, which keeps it from reading as a bank's payment, then its sender, its receiver and its data.
const senderAt, receiverAt, dataAt = 1, 1 + common.AddressLength, 1 + 2*common.AddressLength

func (y *system) sendMessage(args *arguments) ([]byte, error) {
	data := slices.Concat([]byte{0}, y.caller[:], args.address(1).Bytes(), args.bytes(2, wire.MaxMessageBytes-dataAt))
	y.acts = append(y.acts, sending{args.chain(0), data})
	return nil, nil
}

// receive returns the next message from a chain, or nil.
func (y *system) receive(next receiving) []byte {
	taken := 0
	for _, a := range y.acts {
		if earlier, ok := a.(receiving); ok && earlier.from == next.from {
			taken++
		}
	}
	y.acts = append(y.acts, next)
	return y.note(y.bundle.message(next.from, taken)).Data
}

func (y *system) receiveMessage(args *arguments) ([]byte, error) {
	m := y.receive(receiving{from: args.chain(0)})
	if len(m) < dataAt || m[0] != 0 || !bytes.Equal(m[receiverAt:dataAt], y.caller[:]) {
		return nil, errors.New("the next message from that chain is missing, or is not for this contract")
	}
	return appendBytes(common.LeftPadBytes(m[senderAt:receiverAt], wordBytes), m[dataAt:]), nil
}

func (y *system) setAmount(args *arguments) ([]byte, error) {
	y.acts = append(y.acts, setting{args.name(0), args.upTo(1, math.MaxUint64)})
	return nil, nil
}

func (y *system) amount(args *arguments) ([]byte, error) {
	value := y.note(y.bundle.amount(args.name(0)))
	if !value.Found {
		return nil, errors.New("this leg cannot know that amount")
	}
	return common.LeftPadBytes(value.Data, wordBytes), nil
}

func (y *system) credit(args *arguments) ([]byte, error) {
	if y.db.IsNewContract(y.caller) { // it could still destroy itself, and leave storage without code
		return nil, errors.New("a contract cannot be credited in the call that creates it")
	}
	y.acts = append(y.acts, crediting{record.SlotKey(y.caller, args.word(0)), args.name(1), args.number(2)})
	return nil, nil
}

func (y *system) sendCoin(args *arguments) ([]byte, error) {
	coin, to, open := y.setting.Coin, app.Account(args.word(0)), args.name(1)
	var units, change uint256.Int
	units.DivMod(&y.value, uint256.NewInt(uint64(coin.WeiPerUnit)), &change)
	switch {
	case coin.Chain == 0:
		return nil, errors.New("this chain's coin is tied to no other")
	case to == app.Account{}:
		return nil, errors.New("the recipient is missing")
	case units.GtUint64(app.MaxCounter):
		return nil, errors.New("the value is too large")
	}
	y.db.SubBalance(contracts.System, &y.value, tracing.BalanceChangeTransfer)
	y.db.AddBalance(y.caller, &change, tracing.BalanceChangeTransfer)
	y.acts = append(y.acts, paying{coin.Asset, coin.Chain, to, units.Uint64(), open})
	return nil, nil
}

func (y *system) add(args *arguments) ([]byte, error) {
	y.acts = append(y.acts, adding{counter{y.caller, args.word(0)}, args.number(1)})
	return nil, nil
}

func (y *system) sum(args *arguments) ([]byte, error) {
	c := counter{args.address(0), args.word(1)}
	sum := y.db.get.Counter(c.owner, c.name)
	for _, a := range y.acts {
		if added, ok := a.(adding); ok && added.counter == c {
			sum.Add(sum, added.amount)
		}
	}
	return sum.PaddedBytes(wordBytes), nil
}

// adds is what the run has added to the limbs of contracts' counters.
func (y *system) adds() (adds []record.Add) {
	for _, a := range y.acts {
		added, ok := a.(adding)
		if !ok {
			continue
		}
		word := added.amount.Bytes32()
		for limb := range record.Limbs {
			if part := binary.BigEndian.Uint16(word[wordBytes-2*(limb+1):]); part != 0 {
				adds = append(adds, record.Add{Key: record.LimbKey(added.owner, added.name, limb), Amount: uint64(part)})
			}
		}
	}
	return adds
}

// collectFees keeps the gas whose fees it has paid out in the contract's first slot.
func (y *system) collectFees(*arguments) ([]byte, error) {
	gas := uint256.NewInt(y.db.get.Count(record.FeesKey))
	paid := y.db.SetState(contracts.System, common.Hash{}, gas.Bytes32())
	fees := gas.Sub(gas, new(uint256.Int).SetBytes32(paid[:]))
	fees.Mul(fees, uint256.NewInt(uint64(y.setting.BaseFee)))
	y.db.AddBalance(y.setting.FeeRecipient, fees, tracing.BalanceIncreaseRewardTransactionFee)
	return fees.PaddedBytes(wordBytes), nil
}
