package machine

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
)

// leg is the app.GasCall of record.MethodCalls.
type leg struct {
	record.Leg
	version  *Version
	gasLimit uint64
	spareGas uint64 // for its calls that state no gas
}

func (v *Version) decodeLeg(args record.Leg) (app.GasCall, error) {
	l := &leg{Leg: args, version: v}
	if len(l.Calls)+len(l.Then) > record.MaxCalls {
		return nil, app.ErrBadArguments.Withf("a leg has at most %d calls", record.MaxCalls)
	}
	var gas uint64
	for i, call := range l.AllCalls() {
		if call.Gas > record.MaxLegGas-gas {
			return nil, app.ErrBadArguments.Withf("a leg's calls have at most %d gas together", record.MaxLegGas)
		}
		input, err := call.Input()
		if err != nil {
			return nil, app.ErrBadArguments.Withf("call %d: %v", i, err)
		}
		gas, call.Data, call.Args = gas+call.Gas, input, nil
	}
	l.spareGas = record.MaxLegGas - gas
	l.gasLimit = wire.EVMLegGas{Calls: gasOf(l.Calls), Then: gasOf(l.Then)}.Limit()
	return l, nil
}

func gasOf(calls []record.Call) []wire.EVMCallGas {
	stated := make([]wire.EVMCallGas, len(calls))
	for i := range calls {
		stated[i].Gas = calls[i].Gas
	}
	return stated
}

func (l *leg) GasLimit() uint64  { return l.gasLimit }
func (l *leg) MayGoUnpaid() bool { return true }

// legRun is one run of a leg.
type legRun struct {
	*leg
	ctx     app.GasContext
	setting *Setting
	from    common.Address
	party   bool // from is a party of this chain, and may be a contract

	gas     uint64
	spare   uint64   // what is left of spareGas
	claimed uint64   // of assets
	credits []credit // that follow the calls
	records record.Records
	result  record.LegResult
}

func (l *leg) Run(ctx app.GasContext) (_ []byte, _ uint64, err error) {
	r := &legRun{leg: l, ctx: ctx, gas: wire.EVMGasPerLeg, spare: l.spareGas}
	if r.setting, err = l.version.settingOf(ctx); err == nil {
		if id := ctx.EVM().DrillID; id != 0 && !r.setting.quirks().RealIDsInDrills { // or its permits would be valid on the real network
			r.setting.ChainID = id
		}
		r.from, r.party = r.setting.addressOf(ctx.Signer())
		err = r.run()
	}
	if err != nil {
		return nil, r.gas, err
	}
	ctx.Tell(r.logsAndOutputs())
	r.result.Records = encode(r.records)
	result, err := json.Marshal(&r.result)
	return result, r.gas, err
}

// logsAndOutputs encodes the leg's result without its changes of the state.
func (r *legRun) logsAndOutputs() []byte {
	var told record.Records
	for i := range r.records {
		told = append(told, record.Record{Logs: r.records[i].Logs})
	}
	all := encode(told)
	for _, call := range slices.Concat(r.result.Calls, r.result.Then) {
		all = append(binary.AppendUvarint(all, uint64(len(call.Output))), call.Output...)
	}
	return all
}

func (r *legRun) run() error {
	if r.Deposit {
		if err := r.deposit(); err != nil {
			return err
		}
	}
	for i := range r.Calls {
		if err := r.call(i); err != nil {
			return err
		}
	}
	if r.LateDeposit {
		c, err := r.receivePayment()
		if err != nil {
			return err
		}
		r.credits = append(r.credits, c)
	}
	if len(r.credits)+len(r.Then) == 0 {
		return nil
	}
	return r.settle()
}

func (r *legRun) receivePayment() (credit, error) {
	coin := r.setting.Coin
	if coin.Chain == 0 {
		return credit{}, app.ErrBadArguments.Withf("this chain's coin is tied to no other")
	}
	payee, amount, err := r.receive(coin.Asset, coin.Chain)
	address, _ := r.setting.addressOf(payee)
	return credit{record.BalanceKey(address), amount, uint256.NewInt(uint64(coin.WeiPerUnit))}, err
}

// receive bounds the assets that the whole leg takes, since all legs add them to one counter.
func (r *legRun) receive(asset bank.Asset, from app.ChainID) (app.Account, app.Amount, error) {
	payee, amount, err := asset.ReceivePayment(r.ctx.Context, from)
	if asset != "" && err == nil {
		if r.claimed += amount.Max(); r.claimed > bank.MaxClaim {
			err = bank.ErrClaimLimit.Withf("a leg may receive %d of assets; use several bundles", bank.MaxClaim)
		}
	}
	return payee, amount, err
}

func (r *legRun) pay(p paying) (err error) {
	amount := app.Fixed(p.amount)
	if p.open != "" {
		if amount, err = r.ctx.SetAmount(p.open, p.amount); err != nil {
			return err
		}
	}
	return p.asset.SendPayment(r.ctx.Context, p.to, p.payee, amount)
}

// deposit comes before any gas is bought, so that an empty wallet can enter.
func (r *legRun) deposit() error {
	c, err := r.receivePayment()
	if err != nil {
		return err
	}
	value, err := c.amount.Value()
	if err != nil {
		return err
	}
	return r.keep(record.Record{Writes: []record.Write{c.write(r.setting.State, value)}})
}

func (r *legRun) keep(rec record.Record) error {
	r.records = append(r.records, rec)
	return apply(r.ctx, &rec)
}

// runOn runs a call on some state, and changes nothing but the gas that the leg has used. A call that states no gas gets all
// of the spare gas that its sender can pay for.
func (r *legRun) runOn(state record.State, call *record.Call, spare *uint64, o Options) (*Effect, error) {
	s := *r.setting
	s.State, o.countSlow = state, r.ctx.CountSlowGas
	gas := call.Gas
	if gas == 0 {
		gas = s.payableGas(r.from, call.Value, *spare)
	}
	tx := types.NewTx(&types.DynamicFeeTx{
		ChainID: new(big.Int).SetUint64(s.ChainID), To: &call.To, Value: call.Value.ToBig(), Data: call.Data, Gas: gas,
		GasFeeCap: new(big.Int).SetUint64(uint64(s.BaseFee)),
	})
	msg := s.Message(tx, r.from).SkipNonceCheck()
	if r.party {
		msg.SkipEOACheck()
	}
	effect, err := s.Run(msg, o)
	if err != nil {
		return nil, err
	}
	if r.gas += effect.MaxUsedGas; call.Gas == 0 {
		*spare -= effect.MaxUsedGas
	}
	effect.Record.Tx, err = tx.MarshalBinary()
	return effect, err
}

// payableGas is never so little that a lack of funds would pass for a lack of gas.
func (s *Setting) payableGas(from common.Address, value *uint256.Int, most uint64) uint64 {
	const least = 100_000
	funds := s.State.Balance(from)
	if value != nil && value.Lt(funds) {
		funds.Sub(funds, value)
	}
	if funds.Div(funds, uint256.NewInt(uint64(s.BaseFee))); s.BaseFee == 0 || funds.GtUint64(most) {
		return most
	}
	return min(max(funds.Uint64(), least), most)
}

func (r *legRun) call(i int) error {
	b := &liveBundle{ctx: r.ctx}
	effect, err := r.runOn(r.setting.State, &r.Calls[i], &r.spare, Options{bundle: b, reserve: r.ctx.Reserve})
	if err != nil {
		refusal := refusalOf(err)
		return refusal.Withf("call %d: %s", i, refusal.Detail)
	}
	if effect.Failed() {
		r.showSendings(effect.reverted)
		return failureOf(i, effect, b)
	}
	for _, a := range effect.acts {
		if err := r.carryOut(a); err != nil {
			return err
		}
	}
	r.result.Calls = append(r.result.Calls, resultOf(effect))
	return r.keep(effect.Record)
}

func resultOf(e *Effect) record.CallResult {
	return record.CallResult{Failed: e.Failed(), Gas: e.MaxUsedGas, Output: e.ReturnData[:min(len(e.ReturnData), record.MaxOutputBytes)]}
}

// showSendings lets a dry run find the messages of a call that then fails for lack of their reply.
func (r *legRun) showSendings(acts []act) {
	for _, a := range acts {
		switch a := a.(type) {
		case sending:
			_ = r.carryOut(a) // the leg fails anyway
		case paying:
			_ = r.ctx.Send(a.to, a.asset.Note(bank.PaymentMessage{To: a.payee, Amount: a.amount, Open: a.open}))
		}
	}
}

func failureOf(i int, effect *Effect, b *liveBundle) error {
	switch {
	case b.lack != nil:
		return b.lack
	case errors.Is(effect.Err, vm.ErrExecutionReverted):
		return ErrReverted.Withf("call %d: %s", i, revertText(effect.Revert()))
	}
	return ErrReverted.Withf("call %d ran out of gas, or met an invalid instruction", i)
}

func (r *legRun) carryOut(a act) (err error) {
	switch a := a.(type) {
	case sending:
		err = r.ctx.Send(a.to, a.data)
	case receiving:
		if a.asset == "" {
			_, err = r.ctx.Receive(a.from)
		} else {
			_, _, err = r.receive(a.asset, a.from)
		}
	case paying:
		err = r.pay(a)
	case placing:
		err = r.ctx.PlaceWritten(a.terms, a.data)
	case setting:
		_, err = r.ctx.SetAmount(a.name, a.value)
	case crediting:
		c := credit{key: a.key, unit: a.unit}
		c.amount, err = r.ctx.Amount(a.name)
		r.credits = append(r.credits, c)
	}
	return err
}
