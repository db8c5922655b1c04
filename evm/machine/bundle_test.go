package machine_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var anyVault = []byte{}

func (c *chain) number() uint32 { return uint32(c.ID) }

// introduce returns the token that stands for another on a chain.
func introduce(token contract, to *chain) contract {
	from := token.chain
	from.net.send(
		from.calls(ann, from.bridge().call("introduce", to.number(), token.address)), to.calls(ann, to.bridge().call("welcome", from.number())),
	).MustCommit()
	return contract{to, token.abi, to.bridge().read("wrapperAddress", from.number(), token.address).(common.Address)}
}

func moving(u user, token contract, to *chain, value *big.Int, then ...record.Call) bundle {
	from := token.chain
	return from.net.bundle(nil,
		from.calls(u, from.bridge().call("send", to.number(), token.address, u.address, value)),
		to.calls(u, append([]record.Call{to.bridge().call("accept", from.number(), anyVault)}, then...)...))
}

func move(u user, token contract, to *chain, value *big.Int, then ...record.Call) *apptest.Outcome {
	return to.net.run(moving(u, token, to, value, then...))[0]
}

func TestTokensGoAbroadAndComeHomeWithoutAHotKey(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		a, b := n.evm("a"), n.evm("b")
		usd := a.newToken("USD")
		require.ErrorContains(t, move(ann, usd, b, ether(1)).Err, "call 0: bridge: the token has not been introduced")
		wrapped := introduce(usd, b)
		require.Equal(t, "USD", wrapped.read("symbol"))
		require.EqualValues(t, 18, wrapped.read("decimals"))

		together := func(token contract, to *chain, value int64) {
			for _, o := range n.run(moving(ann, token, to, ether(value)), moving(bob, token, to, ether(value))) {
				require.Equal(t, 2, o.MustCommit().Slots)
			}
		}
		together(usd, b, 600)
		together(wrapped, a, 100)
		wrapped.expect(ether(1000), "totalSupply")
		require.Empty(t, n.HotKeys())

		move(ann, usd, b, ether(1), wrapped.call("transfer", bob.address, ether(502))).MustFail(machine.ErrReverted)
		b.do(ann, wrapped.call("transfer", bob.address, ether(500)))
		vaults := a.bridge().read("findVaults", b.number(), usd.address, bob.address, ether(1000)).([]byte)
		require.Len(t, vaults, 2)
		home := func(vaults []byte) *apptest.Outcome {
			return n.send(b.calls(bob, b.bridge().call("send", a.number(), wrapped.address, bob.address, ether(1000))),
				a.calls(bob, a.bridge().call("accept", b.number(), vaults)))
		}
		require.ErrorContains(t, home(vaults[:1]).Err, "hold too little")
		home(vaults).MustCommit()
		usd.expect(ether(500), "balanceOf", ann.address)
		usd.expect(ether(1500), "balanceOf", bob.address)
		wrapped.expect(ether(0), "totalSupply")
	})
}

func TestALyingChainGetsNoTokensThatWereLockedForAnother(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		a, b := n.evm("a"), n.evm("b")
		usd := a.newToken("USD")
		wrapped := introduce(usd, b)
		move(ann, usd, b, ether(5)).MustCommit()
		homecoming := moving(ann, wrapped, a, ether(5)).Messages[0].Data

		lying := app.New("liar", 1)
		app.Call(lying, "say", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, ctx.Send(a.ID, homecoming) })
		liar := n.Add("liar", lying, nil)
		accept := func(from app.ChainID) leg {
			return a.calls(ann, a.bridge().call("accept", uint32(from), ann.address[19:]))
		}
		require.ErrorContains(t, n.send(leg{Leg: liar.Call(ann.account, "say", nil)}, accept(liar.ID)).Err, "hold too little")

		forged := b.calls(ann, b.system().call("sendMessage", a.number(), contracts.Bridge, homecoming[41:]))
		require.ErrorContains(t, n.send(forged, accept(b.ID)).Err, "not from the bridge")
	})
}

func TestCallsThatStateNoGasShareTheLegs(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		c := newPinnedNetwork(t, rules).evm("a", withCode(somewhere, program.New().Push(1_000_000).Op(vm.MLOAD).Bytes())) // two million gas
		small, large := record.Call{To: bob.address}, record.Call{To: somewhere}
		c.net.send(c.calls(ann, small, small, large, small, large)).MustCommit()
		require.ErrorContains(t, c.net.send(c.calls(ann, large, large, large)).Err, "call 2 ran out of gas")
		c.net.send(c.calls(pauper, small)).MustFail(machine.ErrFunds)
	})
}

// forward passes its input on to a contract in some way, and then ends in some way.
func forward(call vm.OpCode, to common.Address, end ...vm.OpCode) []byte {
	p := program.New().Op(vm.CALLDATASIZE).Push(0).Push(0).Op(vm.CALLDATACOPY).Push(0).Push(0).Op(vm.CALLDATASIZE).Push(0)
	if call == vm.CALL || call == vm.CALLCODE {
		p.Push(0)
	}
	return p.Push(to).Op(vm.GAS, call).Op(end...).Bytes()
}

func TestAMessageThatOnlyARevertedFrameReceivedAbortsTheBundle(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n, reverting := newPinnedNetwork(t, rules), common.Address{0xbb}
		a, b := n.evm("a"), n.evm("b", withCode(somewhere, forward(vm.CALL, reverting)),
			withCode(reverting, forward(vm.CALL, contracts.Bridge, vm.PUSH0, vm.PUSH0, vm.REVERT)))
		usd := a.newToken("USD")
		introduce(usd, b)
		swallowed := b.bridge().call("accept", a.number(), anyVault)
		swallowed.To = somewhere
		n.send(moving(ann, usd, b, ether(1)).legs[0], b.calls(ann, swallowed)).MustFail(app.ErrMessages)
	})
}

func TestOnlyAPlainCallInALegActsOnABundle(t *testing.T) {
	for _, call := range []vm.OpCode{vm.CALL, vm.STATICCALL, vm.DELEGATECALL, vm.CALLCODE} {
		c := newNetwork(t).evm("a", withCode(somewhere, forward(call, contracts.System)))
		adds := c.transact(c.sign(ann, &somewhere, c.system().call("add", common.Hash{}, common.Big1).Data)).Adds
		require.Equal(t, call == vm.CALL, len(adds) > 0, call)
	}
	inner := common.Address{0xbb}
	c := newNetwork(t).evm("a", withCode(somewhere, forward(vm.STATICCALL, inner)), withCode(inner, forward(vm.CALL, contracts.System)))
	require.Empty(t, c.transact(c.sign(ann, &somewhere, c.system().call("add", common.Hash{}, common.Big1).Data)).Adds)
	send := c.bridge().call("send", uint32(2), c.newToken("USD").address, ann.address, ether(1))
	require.True(t, c.transact(c.sign(ann, &send.To, send.Data)).Failed)
}

// roundTrip has Ann gain wrapped tokens on their chain, by taking them from Bob, and bring the gain home in a leg that does not
// decide. The amount is in units of a gwei.
func roundTrip(home, wrapped contract, gain *big.Int, least, most uint64, claim record.Call) *apptest.Outcome {
	a, b := home.chain, wrapped.chain
	b.do(bob, wrapped.call("approve", ann.address, gain))
	return a.net.run(a.net.bundle([]app.OpenAmount{b.Sets("out", least, most)},
		a.leg(ann, record.Leg{Calls: []record.Call{a.bridge().call("acceptLater", b.number())}, Then: []record.Call{claim}}),
		b.calls(ann, b.bridge().call("mark", wrapped.address), wrapped.call("transferFrom", bob.address, ann.address, gain),
			b.bridge().call("sendGain", a.number(), wrapped.address, ann.address, "out", big.NewInt(1e9)))))[0]
}

func TestAGainComesHomeInTheSameBundle(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		a, b := n.evm("a", func(g *machine.Genesis) { g.FeeRecipient = somewhere }), n.evm("b")
		usd, gold := a.newToken("USD"), b.newToken("GOLD")
		usdOnB, goldOnA := introduce(usd, b), introduce(gold, a)
		move(bob, usd, b, ether(900)).MustCommit()
		move(ann, usd, b, ether(10)).MustCommit()
		gain := new(big.Int).Add(ether(123), big.NewInt(45))
		claim := func(token contract, vaults ...byte) record.Call {
			return a.bridge().call("claim", b.number(), token.address, ann.address, vaults)
		}

		roundTrip(goldOnA, gold, gain, 124e9, 200e9, claim(goldOnA)).MustFail(app.ErrOutOfBounds)
		roundTrip(goldOnA, gold, gain, 0, app.MaxCounter, claim(goldOnA)).MustCommit()
		goldOnA.expect(ether(123), "balanceOf", ann.address)
		goldOnA.expect(ether(123), "totalSupply")
		gold.expect(new(big.Int).Add(ether(1000), big.NewInt(45)), "balanceOf", ann.address)

		// Her own vault has too little, so the rest stays owed.
		roundTrip(usd, usdOnB, gain, 1, 200e9, claim(usd, ann.address[19])).MustCommit()
		usd.expect(ether(1000), "balanceOf", ann.address)
		a.bridge().expect(ether(113), "owed", b.number(), usd.address, ann.address)
		roundTrip(usd, usdOnB, gain, 1, 200e9, claim(usd, ann.address[19], bob.address[19])).MustCommit()
		usd.expect(ether(1236), "balanceOf", ann.address)
		a.bridge().expect(ether(0), "owed", b.number(), usd.address, ann.address)
	})
}

func TestACallThatLeavesTheKeysOfItsTrialsIsLeftOut(t *testing.T) {
	for _, stray := range [][]vm.OpCode{{vm.SLOAD}, {vm.DUP1, vm.SSTORE}} {
		// It uses the slot whose number is what the bridge owes.
		end := append([]vm.OpCode{vm.RETURNDATASIZE, vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY, vm.PUSH0, vm.MLOAD}, stray...)
		n := newNetwork(t)
		a, b := n.evm("a", withCode(somewhere, forward(vm.STATICCALL, contracts.Bridge, end...))), n.evm("b")
		gold := b.newToken("GOLD")
		goldOnA := introduce(gold, a)
		call := a.bridge().call("owed", b.number(), goldOnA.address, ann.address)
		call.To = somewhere
		for _, most := range []uint64{2e9, 3e9} {
			result := apptest.Result[record.LegResult](roundTrip(goldOnA, gold, ether(2), 1e9, most, call), 0)
			require.Equal(t, most != 2e9, result.Then[0].Failed)
		}
		a.do(bob, a.bridge().call("claim", b.number(), goldOnA.address, ann.address, anyVault))
		goldOnA.expect(ether(4), "balanceOf", ann.address)
	}
}

func TestTheCoinOfABankEntersAnEmptyWalletAndReturns(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		funds, err := (&bank.Genesis{Balance: 100, Accounts: []app.Account{pauper.account}}).Encode()
		require.NoError(t, err)
		coin := n.Add("payments", payments.New(), funds)
		c := n.evm("a", func(g *machine.Genesis) { g.Coin = machine.Coin{Chain: coin.ID, WeiPerUnit: 1e15} })
		pay := func(method string, flow bank.Flow) leg { return leg{Leg: coin.Call(pauper.account, method, flow)} }
		withdraw := func(open string, wei uint64) record.Call {
			call := c.system().call("sendCoin", common.Hash(pauper.account), open)
			call.Value = uint256.NewInt(wei)
			return call
		}

		n.send(pay(bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: c.ID, Amount: 30}}}),
			c.leg(pauper, record.Leg{Deposit: true, Calls: []record.Call{{To: somewhere, Value: uint256.NewInt(1e15), Gas: 21_000}}})).MustCommit()
		require.EqualValues(t, uint64(29e15-21_000e9), c.setting.State.Balance(pauper.address).Uint64())
		n.send(c.leg(pauper, record.Leg{Deposit: true})).MustFail(app.ErrMessages)

		n.send(pay(bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: c.ID, Amount: 31}}}),
			c.calls(ann, withdraw("", 31e15))).MustFail(bank.ErrUntrusted)
		n.run(n.bundle([]app.OpenAmount{c.Sets("out", 1, 30)},
			pay(bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: c.ID, Open: "out"}}}),
			c.calls(ann, withdraw("out", 20e15+7))))[0].MustCommit()
		require.True(t, c.setting.State.Balance(contracts.System).IsZero())

		n.run(n.bundle([]app.OpenAmount{coin.Sets("all", 0, 1000)}, c.leg(pauper, record.Leg{LateDeposit: true}),
			pay(bank.CallSend, bank.Flow{Send: []bank.Remittance{{Chain: c.ID, Open: "all", All: true}}})))[0].MustCommit()
		require.EqualValues(t, uint64(119e15-21_000e9), c.setting.State.Balance(pauper.address).Uint64())
		require.Zero(t, apptest.Query[bank.Balance](coin, bank.QueryBalance, bank.Holder{Account: pauper.account}).Balance)
	})
}
