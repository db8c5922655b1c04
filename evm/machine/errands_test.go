package machine_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/errand"
)

// These are the structs of Harborline.sol.
type (
	solErrand struct {
		Legs            []solLeg
		Amounts         []solAmount
		Decider, Within uint32
	}
	solLeg struct {
		Chain       uint32
		Steps       []solStep
		Deposit     bool
		Calls       []solCall
		LateDeposit bool
		Then        []solCall
	}
	solStep struct{ Method, Args string }
	solCall struct {
		To    common.Address
		Value *big.Int
		Data  []byte
		Gas   uint64
	}
	solAmount struct {
		Name     string
		Setter   uint32
		Min, Max uint64
	}
)

func (c *chain) doing(calls ...record.Call) solLeg {
	l := solLeg{Chain: c.number()}
	for _, call := range calls {
		if call.Value == nil {
			call.Value = new(uint256.Int)
		}
		l.Calls = append(l.Calls, solCall{call.To, call.Value.ToBig(), call.Data, call.Gas})
	}
	return l
}

func stepOn(c *apptest.Chain, method string, args any) solLeg {
	text, _ := json.Marshal(args)
	return solLeg{Chain: uint32(c.ID), Steps: []solStep{{method, string(text)}}}
}

// agent is a contract with coins, which passes any call on to the system contract.
var agent = common.Address{0xa9}

func withAgent(g *machine.Genesis) {
	g.Alloc[agent] = types.Account{Code: forward(vm.CALL, contracts.System), Balance: ether(10)}
}

func withDelegatingAgent(g *machine.Genesis) {
	g.Alloc[agent] = types.Account{Code: forward(vm.DELEGATECALL, contracts.System), Balance: ether(10)}
}

func (c *chain) placing(by common.Address, e solErrand) record.Call {
	call := c.system().call("placeErrand", e)
	call.To = by
	return call
}

// carry is apptest's Carry, and follows the outcomes on some chains.
func (n network) carry(chains ...*chain) []*apptest.Outcome {
	outcomes := n.Carry()
	for _, o := range outcomes {
		for i, l := range o.Legs {
			if i < len(chains) && chains[i] != nil {
				chains[i].follow(errand.Call, l.Result)
			}
		}
	}
	return outcomes
}

func paying(to common.Address, wei uint64) record.Call {
	return record.Call{To: to, Value: uint256.NewInt(wei), Gas: 21_000}
}

func TestAContractsErrandActsOnEveryKindOfChainOnce(t *testing.T) {
	n := newPinnedNetwork(t, 6)
	h, a, b := n.addHome(), n.evm("a", withAgent), n.evm("b")
	token, party := a.usdToken(), app.PartyAccount(a.ID, strings.ToLower(agent.Hex()))
	require.EqualValues(t, party, a.system().read("partyAccount", a.number(), agent))
	abroad := record.AddressOf(party)
	n.Submit(h.Call(ann.account, bank.CallAssetTransfer, bank.AssetPayment{Asset: usd, To: party, Amount: 50})).MustCommit()

	e := solErrand{Within: 5, Legs: []solLeg{
		a.doing(token.call("accept"), paying(pauper.address, 7)),
		b.doing(paying(pauper.address, 9)),
		stepOn(h.Chain, bank.CallAssetSend, bank.AssetFlow{Asset: usd, Send: []bank.Remittance{{Chain: a.ID, Amount: 20}}}),
	}}
	call := a.placing(agent, e)
	logs := a.transact(a.sign(ann, &call.To, call.Data)).Logs
	require.Equal(t, []common.Hash{contracts.SystemABI().Events["ErrandPlaced"].ID, common.BytesToHash(agent[:])}, logs[0].Topics[:2])
	n.carry(a, b)[0].MustFail(machine.ErrFunds) // the party pays its own gas

	b.transact(b.sign(ann, &abroad, nil, func(tx *types.DynamicFeeTx) { tx.Value = ether(1) }))
	stale := n.Errands()[0]
	done := n.carry(a, b)[0].MustCommit()
	require.Contains(t, string(done.Legs[0].Events[0].Data), logs[0].Topics[2].Hex()[2:])
	n.Run(stale).MustFail(app.ErrNoErrand)
	require.Equal(t, []uint64{7, 9}, []uint64{a.setting.State.Balance(pauper.address).Uint64(), b.setting.State.Balance(pauper.address).Uint64()})
	token.expect(big.NewInt(20), "balanceOf", agent) // a payment to its account reaches its own address
	require.Zero(t, a.setting.State.Nonce(agent))

	a.do(ann, call)
	a.do(ann, call) // an equal one is another errand
	require.Len(t, n.Errands(), 2)
	stale = n.Errands()[0]
	n.Advance(5 * time.Second)
	require.Empty(t, n.Errands())
	n.Run(stale).MustFail(app.ErrNoErrand)
}

func TestAnErrandActsFromItsPartysAddressOnlyAtHome(t *testing.T) {
	n := newNetwork(t)
	a, b := n.evm("a", withDelegatingAgent), n.evm("b", withDelegatingAgent)
	a.do(ann, a.placing(agent, solErrand{Within: 5, Legs: []solLeg{b.doing(paying(pauper.address, 9))}}))
	n.carry()[0].MustFail(machine.ErrFunds)

	// Nor does a Go chain gain an address by naming its party like one.
	thief := app.New("thief", 1)
	app.Call(thief, "rob", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		leg := app.On(b.ID, record.MethodCalls, json.RawMessage(`{"calls":[{"to":"`+pauper.address.Hex()+`","value":"9"}]}`))
		return app.None{}, ctx.PlaceErrand(app.Errand{Party: errand.PartyOf(agent), Within: time.Second, Legs: []app.ErrandLeg{leg}})
	})
	c := n.Add("thief", thief, nil)
	n.Submit(c.Call(ann.account, "rob", nil)).MustCommit()
	n.carry()[1].MustFail(machine.ErrFunds)
	own := record.AddressOf(app.PartyAccount(c.ID, errand.PartyOf(agent)))
	b.transact(b.sign(ann, &own, nil, func(tx *types.DynamicFeeTx) { tx.Value = ether(1) }))
	n.carry(nil, b)[1].MustCommit()
	require.Equal(t, ether(10), b.setting.State.Balance(agent).ToBig())
}

func TestPlacingRevertsWhateverTheChainWouldRefuse(t *testing.T) {
	n, reverting := newNetwork(t), common.Address{0xbb}
	a := n.evm("a", withCode(reverting, forward(vm.DELEGATECALL, contracts.System, vm.PUSH0, vm.PUSH0, vm.REVERT)))
	step := func(method, args string) []solLeg { return []solLeg{{Chain: 7, Steps: []solStep{{method, args}}}} }
	both := step("m", "{}")
	both[0].Deposit = true
	for want, e := range map[string]solErrand{
		"lasts from":      {Within: 601},
		"no JSON":         {Within: 1, Legs: step("m", `{"a":`)},
		"own calls":       {Within: 1, Legs: step("_set_keys", "{}")},
		"chain of its":    {Within: 1, Legs: slices.Repeat(step("m", ""), 2)},
		"not both":        {Within: 1, Legs: both},
		"deciding leg":    {Within: 1, Decider: 9},
		"may have 4096":   {Within: 1, Legs: []solLeg{a.doing(record.Call{Data: make([]byte, 2100)})}},
		"malformed or to": {Within: 1, Legs: []solLeg{a.doing(record.Call{Data: make([]byte, 2100)}, record.Call{Data: make([]byte, 2100)})}},
	} {
		call := a.placing(contracts.System, e)
		require.ErrorContains(t, n.send(a.calls(ann, call)).Err, want)
		require.True(t, a.transact(a.sign(ann, &call.To, call.Data)).Failed, "and pays for its gas")
	}
	call := a.placing(reverting, solErrand{Within: 1})
	require.True(t, a.transact(a.sign(ann, &call.To, call.Data)).Failed)
	late := n.send(a.leg(ann, record.Leg{Then: []record.Call{a.placing(contracts.System, solErrand{Within: 1})}}))
	require.True(t, apptest.Result[record.LegResult](late, 0).Then[0].Failed)
	require.Empty(t, n.Errands())
}

func TestOneTransactionPlacesAsManyErrandsAsItsEventsHold(t *testing.T) {
	for count, placed := range map[int]int{4: 4, 5: 4} {
		n, often := newNetwork(t), common.Address{0xbb}
		a := n.evm("a", withCode(often, slices.Repeat(forward(vm.DELEGATECALL, contracts.System), count)))
		call := a.placing(often, solErrand{Within: 1, Legs: []solLeg{a.doing(record.Call{Data: make([]byte, 1900)})}})
		a.do(ann, call)
		require.Len(t, n.Errands(), placed)
	}
}

func TestErrandsInsideErrandsEnd(t *testing.T) {
	n := newNetwork(t)
	// Any call has this contract place an errand that calls it again.
	a := n.evm("a")
	looper := common.Address{0xbb}
	again := a.system().call("placeErrand", solErrand{Within: 9, Legs: []solLeg{{Chain: 2, Calls: []solCall{{looper, common.Big0, nil, 500_000}}}}})
	code := append([]byte{
		byte(vm.PUSH2), byte(len(again.Data) >> 8), byte(len(again.Data)), byte(vm.DUP1), byte(vm.PUSH1), 19, byte(vm.PUSH0), byte(vm.CODECOPY),
		byte(vm.PUSH0), byte(vm.SWAP1), byte(vm.PUSH0), byte(vm.PUSH0), byte(vm.PUSH2), 0x48, 0x42, byte(vm.GAS), byte(vm.CALL), byte(vm.STOP), 0,
	}, again.Data...)
	code = append([]byte{byte(vm.PUSH0)}, code...)
	code[6]++
	b := n.evm("b", func(g *machine.Genesis) { g.Alloc[looper] = types.Account{Code: code, Balance: ether(1)} })
	b.do(ann, record.Call{To: looper})
	outcomes := n.carry(b)
	for _, o := range outcomes {
		o.MustCommit()
	}
	require.Len(t, outcomes, app.MaxErrandDepth)
}

func TestAnErrandsLegCountsItsGas(t *testing.T) {
	n := newNetwork(t)
	a := n.evm("a")
	terms := func(step errand.Step) []byte {
		data, err := app.WriteErrand(&errand.Terms{Home: a.ID, Party: "p", Depth: 1, Legs: []errand.Leg{{Chain: a.ID, Calls: []errand.Step{step}}}})
		require.NoError(t, err)
		return data
	}
	for _, args := range []string{`{"calls":[{"gas":70000}],"then":[{"gas":1000}]}`, `{"calls":[{}]}`, `{}`} {
		data := terms(errand.Step{Method: record.MethodCalls, Args: []byte(args)})
		plain := a.setting.Version.Application().DecodeCall(record.MethodCalls, []byte(args))
		decoded := a.setting.Version.Application().DecodeCall(errand.Call, data)
		require.True(t, app.MayGoUnpaid(decoded))
		require.Equal(t, plain.GasLimit(), decoded.GasLimit())
	}
	a.do(ann, a.placing(contracts.System, solErrand{Within: 1, Legs: []solLeg{{Chain: a.number(), Steps: []solStep{{record.MethodTick, ""}}}}}))
	n.carry()[0].MustFail(app.ErrBadArguments)
}

func TestAContractReceivesANumberFromAGoChainsAnswer(t *testing.T) {
	n := newNetwork(t)
	h, a := n.addHome(), n.evm("a")
	ask := func(of user, open string, amounts ...app.OpenAmount) *apptest.Outcome {
		q := app.Question{To: a.ID, Query: bank.QueryAssetBalance, Args: bank.AssetHolder{Asset: usd, Account: of.account}, Field: "balance", Open: open}
		args := fmt.Sprintf(`{"asset":"usd@1","account":"%s"}`, bob.account)
		legs := []leg{a.calls(ann, a.system().call("receiveNumber", uint32(h.ID), q.Query, args, q.Field)), {Leg: h.Call(ann.account, app.AnswerCall, q)}}
		return n.run(bundle{n.Prepare(apptest.Bundle{Legs: []apptest.Leg{legs[0].Leg, legs[1].Leg}, Amounts: amounts}), legs})[0]
	}
	bounds := func(o *apptest.Outcome) string {
		output := apptest.Result[record.LegResult](o, 0).Calls[0].Output
		return fmt.Sprint(new(big.Int).SetBytes(output[:32]), new(big.Int).SetBytes(output[32:]))
	}
	require.Equal(t, "1000 1000", bounds(ask(bob, "")))
	require.Equal(t, "900 1200", bounds(ask(bob, "n", h.Sets("n", 900, 1200))))
	ask(ann, "").MustFail(app.ErrMessages)
}

func FuzzPlaceErrand(f *testing.F) {
	a := newNetwork(f).evm("a")
	whole := solErrand{Within: 3, Decider: 2, Amounts: []solAmount{{"n", 2, 1, 5}}, Legs: []solLeg{a.doing(paying(agent, 1)), {Chain: 2, Steps: []solStep{{"m", "{}"}}}}}
	f.Add([]byte(a.placing(contracts.System, whole).Data[4:]))
	selector := contracts.SystemABI().Methods["placeErrand"].ID
	f.Fuzz(func(t *testing.T, args []byte) {
		tx := types.NewTx(&types.DynamicFeeTx{To: &contracts.System, Data: slices.Concat(selector, args), Gas: 1e7, GasFeeCap: big.NewInt(1e9)})
		if effect, err := a.setting.Run(a.setting.Message(tx, ann.address), machine.Options{}); err == nil {
			require.Equal(t, effect.Failed(), len(effect.Record.Logs) == 0)
		}
	})
}
