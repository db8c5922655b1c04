// Package machine is go-ethereum's EVM, unforked, as a Harborline application.
//
// A signed Ethereum transaction runs as it would on Ethereum, and one that reverts still commits, with its nonce and its gas. One
// that no block could hold fails, and leaves nothing. A leg's calls succeed together or fail the leg. Each outcome lists all its
// effects, as package record describes.
//
// No text of go-ethereum's enters an outcome, and no result depends on a cache or on cgo.
package machine

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
)

// Name is the application's name in the registry.
const Name = "evm"

// Refusals.
var (
	ErrInvalid   = app.NewError("invalid_transaction", "no block could hold this transaction")
	ErrNonceLow  = app.NewError("nonce_too_low", "the nonce is used up")
	ErrNonceHigh = app.NewError("nonce_too_high", "an earlier nonce is unused")
	ErrFunds     = app.NewError("insufficient_funds", "the sender cannot pay for the gas and the value")
	ErrReverted  = app.NewError("reverted", "a call of the leg failed")
	ErrNoEVMID   = app.NewError("no_evm_id", "the chain was registered without an EVM id")
)

// Application is the version as an executor runs it.
func (v *Version) Application() *app.Application {
	a := app.New(Name, v.Number)
	a.Genesis(func(ctx *app.Context, data []byte) error {
		g, err := ParseGenesis(data)
		if err == nil {
			g.FirstState(ctx.Set)
		}
		return err
	})
	app.BinaryGasCall(a, record.MethodTx, "Runs a signed Ethereum transaction, whose bytes are the arguments.", v.decodeTx)
	app.JSONGasCall[record.LegResult](a, record.MethodCalls, "Runs calls from the signer's address.", v.decodeLeg)
	app.Call(a, record.MethodTick, "Closes a block, or makes an empty one.", func(*app.Context, app.None) (app.None, error) {
		return app.None{}, nil
	})
	bank.DeclareSupply(a)
	return a
}

func (v *Version) settingOf(ctx app.GasContext) (s *Setting, err error) {
	evm := ctx.EVM()
	if evm.ChainID == 0 {
		return nil, ErrNoEVMID
	}
	s = &Setting{
		Version: v, Rules: ctx.Rules(), Chain: ctx.Chain(), ChainID: evm.ChainID, Block: evm.Block, Time: uint64(ctx.Time().Unix()), State: ctx.Read,
	}
	s.Config, err = ConfigIn(s.State)
	return s, err
}

// signedTx is the app.GasCall of record.MethodTx.
type signedTx struct {
	version *Version
	raw     []byte
	tx      *types.Transaction
	from    common.Address
}

func (v *Version) decodeTx(raw []byte) (app.GasCall, error) {
	tx, from, err := Recover(raw)
	if err != nil || tx.Gas() < params.TxGas || (v.config.OsakaTime != nil && tx.Gas() > params.MaxTxGas) {
		return nil, ErrInvalid
	}
	return &signedTx{v, raw, tx, from}, nil
}

func (t *signedTx) GasLimit() uint64  { return t.tx.Gas() }
func (t *signedTx) MayGoUnpaid() bool { return false }

// gasOfInvalid is what a transaction that cannot begin counts against the chain's budget: a look at its sender.
const gasOfInvalid = params.ColdAccountAccessCostEIP2929

func (t *signedTx) Run(ctx app.GasContext) ([]byte, uint64, error) {
	s, err := t.version.settingOf(ctx)
	if err != nil {
		return nil, gasOfInvalid, err
	}
	if t.tx.Protected() {
		id := t.tx.ChainId().Uint64() // which is not zero
		if id != s.ChainID && id != ctx.EVM().DrillID {
			return nil, gasOfInvalid, ErrInvalid.Withf("it was signed for another chain")
		}
		s.ChainID = id // so that its authorizations and permits can have a drill's id too
	}
	effect, err := s.Run(s.Message(t.tx, t.from), Options{reserve: ctx.Reserve, countSlow: ctx.CountSlowGas})
	if err != nil {
		return nil, gasOfInvalid, refusalOf(err)
	}
	for _, a := range effect.acts {
		if p, is := a.(placing); is {
			if err := ctx.PlaceWritten(p.terms, p.data); err != nil {
				return nil, effect.MaxUsedGas, err
			}
		}
	}
	effect.Record.Tx = t.raw
	return encode(record.Records{effect.Record}), effect.MaxUsedGas, apply(ctx, &effect.Record)
}

// encode makes one allocation for the usual records.
func encode(records record.Records) []byte {
	const perRecord, perWrite, perLog = 64, 72, 160
	size := 0
	for i := range records {
		r := &records[i]
		size += perRecord + len(r.Tx) + perWrite*(len(r.Writes)+len(r.Adds)) + perLog*len(r.Logs)
	}
	return codec.Append(make([]byte, 0, size), &records)
}

func apply(ctx app.GasContext, r *record.Record) error {
	for _, w := range r.Writes {
		ctx.Write(w.Key, w.Value)
	}
	for _, a := range r.Adds {
		if err := ctx.Add(a.Key, a.Amount); err != nil {
			return err
		}
	}
	if r.Prepaid > 0 {
		return ctx.Take(record.PurseKey(r.From), r.Prepaid)
	}
	return nil
}

func refusalOf(err error) *app.Error {
	switch {
	case errors.Is(err, core.ErrNonceTooLow):
		return ErrNonceLow
	case errors.Is(err, core.ErrNonceTooHigh):
		return ErrNonceHigh
	case errors.Is(err, core.ErrInsufficientFunds), errors.Is(err, core.ErrInsufficientFundsForTransfer):
		return ErrFunds
	case errors.Is(err, core.ErrIntrinsicGas), errors.Is(err, core.ErrFloorDataGas):
		return ErrInvalid.Withf("its gas does not pay for its data")
	}
	return ErrInvalid
}
