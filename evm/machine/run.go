package machine

import (
	"cmp"
	"context"
	"errors"
	"math/big"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/quirk"
	"harborline.example/harborline/internal/protocol/wire"
)

// Setting is all that a run depends on, besides its message and its bundle.
type Setting struct {
	Version *Version
	Config
	Rules       wire.Rules  // of the network; zero is the newest
	Chain       app.ChainID // its number in the registry
	ChainID     uint64
	Block, Time uint64
	State       record.State
	// OnInstruction, if not nil, watches each run in this setting, in the place of its Tracer's OnOpcode.
	OnInstruction tracing.OpcodeHook
}

func (s *Setting) quirks() *quirk.Set { return quirk.Of(quirk.Under(s.Rules)) }

// Options adjust a run that is not the chain's own.
type Options struct {
	Free   bool            // a price of zero is allowed, as in eth_call
	Until  context.Context // if not nil, its end cuts the run short, with its error
	Tracer *tracing.Hooks
	Traced *types.Transaction // which a Tracer is shown
	// OnSystemUse, if not nil, is called before the system contract uses an account, or one of its slots. No instruction shows a Tracer that.
	OnSystemUse func(account common.Address, slot *common.Hash)

	bundle bundle // of a leg's call
	// reserve, if not nil, reports whether a counter has an amount, without reading it.
	reserve   func(key string, amount uint64) bool
	countSlow func(gas, slowness uint64) bool // or nil
}

// Effect is what a run did. It has changed no state.
type Effect struct {
	*core.ExecutionResult
	Record record.Record // without Tx

	acts, reverted []act
	needsFrames    bool
}

// Recover decodes a signed transaction, and finds its sender. It does not check the chain's id.
func Recover(raw []byte) (tx *types.Transaction, from common.Address, err error) {
	tx = new(types.Transaction)
	if err := tx.UnmarshalBinary(raw); err != nil {
		return nil, from, err
	}
	var signer types.Signer = types.HomesteadSigner{}
	switch id := tx.ChainId(); {
	case tx.Type() > types.SetCodeTxType || tx.Type() == types.BlobTxType:
		return nil, from, types.ErrTxTypeNotSupported
	case max(tx.Value().BitLen(), tx.GasFeeCap().BitLen(), tx.GasTipCap().BitLen()) > 256:
		return nil, from, errors.New("a value or a fee has over 256 bits")
	case tx.Protected() && (id.Sign() <= 0 || !id.IsUint64()):
		return nil, from, types.ErrInvalidChainId
	case tx.Protected():
		signer = types.NewPragueSigner(id)
	}
	from, err = signer.Sender(tx)
	return tx, from, err
}

// Message is that of a transaction which Recover has accepted, or which a record holds.
func (c *Config) Message(tx *types.Transaction, from common.Address) *core.Message {
	words := new([4]uint256.Int)
	value, feeCap, tip, price := &words[0], &words[1], &words[2], &words[3]
	value.SetFromBig(tx.Value())
	feeCap.SetFromBig(tx.GasFeeCap())
	tip.SetFromBig(tx.GasTipCap())
	price.SetUint64(uint64(c.BaseFee))
	if c.Coinbase != (common.Address{}) {
		if _, overflow := price.AddOverflow(price, tip); overflow || price.Gt(feeCap) {
			price.Set(feeCap)
		}
	}
	return &core.Message{
		From: from, To: tx.To(), Nonce: tx.Nonce(), Value: value, GasLimit: tx.Gas(), GasPrice: price, GasFeeCap: feeCap,
		GasTipCap: tip, Data: tx.Data(), AccessList: tx.AccessList(), SetCodeAuthorizations: tx.SetCodeAuthorizations(),
	}
}

// Run runs a message. An error means that no block could hold it.
func (s *Setting) Run(msg *core.Message, o Options) (*Effect, error) {
	const slowness = 32 // so that second runs get no more of the chain's time than precompiles do
	if s.OnInstruction != nil {
		hooks := *cmp.Or(o.Tracer, new(tracing.Hooks))
		hooks.OnOpcode, o.Tracer = s.OnInstruction, &hooks
	}
	effect, err := s.runOnce(msg, o)
	if err != nil || !effect.needsFrames || (o.countSlow != nil && !o.countSlow(effect.MaxUsedGas, slowness)) {
		return effect, err
	}
	o.Tracer = new(tracing.Hooks)
	return s.runOnce(msg, o)
}

func (s *Setting) runOnce(msg *core.Message, o Options) (*Effect, error) {
	e := s.engine(&o)
	e.db.system.direct = msg.To != nil && *msg.To == contracts.System
	defer func() { // also if a hold unwinds the run, since go-ethereum ends each frame in a deferred call
		if o.ordinary() && e.db.reset() {
			s.Version.idle.Put(e)
		} else {
			e.evm.Release()
		}
	}()
	if o.Until != nil {
		defer context.AfterFunc(o.Until, e.evm.Cancel)()
	}
	if o.Tracer != nil && o.Tracer.OnTxStart != nil {
		o.Tracer.OnTxStart(e.evm.GetVMContext(), o.Traced, msg.From)
	}
	e.db.prepay(msg, o.reserve)
	result, err := core.ApplyMessage(e.evm, msg, core.NewGasPool(uint64(s.GasLimit)))
	var effect *Effect
	if e.evm.Cancelled() {
		err = o.Until.Err()
	} else if err == nil {
		effect = s.effect(e.db, msg, result)
		if o.Tracer != nil && o.Tracer.OnTxEnd != nil {
			o.Tracer.OnTxEnd(&types.Receipt{GasUsed: result.UsedGas}, nil)
		}
	}
	return effect, err
}

func (s *Setting) effect(db *stateDB, msg *core.Message, result *core.ExecutionResult) *Effect {
	e := &Effect{ExecutionResult: result, acts: db.system.acts, reverted: db.system.reverted, needsFrames: db.system.needsFrames, Record: record.Record{
		From: msg.From, Block: s.Block, Time: s.Time, Failed: result.Failed(), GasUsed: result.UsedGas, Prepaid: db.prepaid.units(),
		Logs: db.logs, Writes: db.writes(), Adds: db.system.adds(), Answers: db.system.answers,
	}}
	if s.FeeRecipient != (common.Address{}) {
		e.Record.Adds = append(e.Record.Adds, record.Add{Key: record.FeesKey, Amount: result.UsedGas})
	}
	return e
}

// Replay runs a record's transaction again, in the block and at the time that it saw. State must be the one before it.
func (s Setting) Replay(r *record.Record, tx *types.Transaction, leg bool, o Options) (*Effect, error) {
	s.Block, s.Time, o.Traced = r.Block, r.Time, tx
	if tx.Protected() {
		s.ChainID = tx.ChainId().Uint64() // which may be a drill's
	}
	msg := s.Message(tx, r.From)
	if leg {
		o.bundle = &recordedBundle{r.Answers}
		msg.SkipNonceCheck().SkipEOACheck() // the chain has judged its sender
	}
	effect, err := s.Run(msg, o)
	if err == nil {
		effect.Record.Tx = r.Tx
	}
	return effect, err
}

// engine is an EVM with its state.
type engine struct {
	evm       *vm.EVM
	db        *stateDB
	random    common.Hash
	countSlow func(gas, slowness uint64) bool
}

// jumpDests holds a pure function of code, so no result depends on it.
var jumpDests = core.NewJumpDestCache()

// ordinary reports whether the run's engine can serve others.
func (o *Options) ordinary() bool { return !o.Free && o.Until == nil && o.Tracer == nil }

func (s *Setting) engine(o *Options) (e *engine) {
	if o.ordinary() {
		e, _ = s.Version.idle.Get().(*engine)
	}
	if e == nil {
		e = &engine{db: newStateDB()}
		block := vm.BlockContext{
			CanTransfer: core.CanTransfer, Transfer: transfer, GetHash: blockHash, BlockNumber: new(big.Int),
			Difficulty: common.Big0, BaseFee: new(big.Int), BlobBaseFee: common.Big1, Random: &e.random,
		}
		config := vm.Config{NoBaseFee: o.Free}
		if o.Tracer != nil {
			config.Tracer = e.db.system.watchFrames(o.Tracer)
		}
		e.evm = vm.NewEVM(block, e.db, s.Version.ChainConfig(0), config)
		precompiles := vm.ActivePrecompiledContracts(s.Version.Rules())
		for address, precompile := range precompiles {
			if address == kzgAddress {
				precompile = pointEvaluation{precompile}
			}
			precompiles[address] = &metered{precompile, slownessOf(address), e}
		}
		precompiles[contracts.System] = &e.db.system
		e.evm.SetPrecompiles(precompiles)
		e.evm.SetJumpDestCache(jumpDests)
	}
	e.countSlow = o.countSlow
	block := &e.evm.Context
	block.Coinbase, block.GasLimit, block.Time, e.random = s.Coinbase, uint64(s.GasLimit), s.Time, s.MixHash
	block.BlockNumber.SetUint64(s.Block)
	block.BaseFee.SetUint64(uint64(s.BaseFee))
	e.evm.ChainConfig().ChainID.SetUint64(s.ChainID)
	e.db.get, e.db.hooks, e.db.keepNonce = s.State, o.Tracer, o.bundle != nil
	e.db.system.evm, e.db.system.setting, e.db.system.bundle, e.db.system.onUse = e.evm, s, o.bundle, o.OnSystemUse
	return e
}

// blockHash is not the hash of a header, which executors never build.
func blockHash(number uint64) common.Hash {
	return crypto.Keccak256Hash(strconv.AppendUint(nil, number, 10))
}

// transfer is the only place where go-ethereum tells who calls a precompile.
func transfer(db vm.StateDB, from, to common.Address, value *uint256.Int, rules *params.Rules) {
	if to == contracts.System {
		y := &db.(*stateDB).system
		y.called, y.caller, y.value = true, from, *value
	}
	core.Transfer(db, from, to, value, rules)
}
