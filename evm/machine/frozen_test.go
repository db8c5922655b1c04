package machine_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/proof"
	"harborline.example/harborline/internal/state"
)

// The roots in this file were recorded from version 1 of the EVM under version 4 of the rules. A stored chain replays only while they
// hold, also with a later go-ethereum. So if one differs, mend the code, and never the root.

// hasRoot compares the start of a digest of the chain's state, and of all its outcomes so far.
func (c *chain) hasRoot(want string) {
	c.net.t.Helper()
	table := state.NewTable()
	for key, value := range c.keys {
		table.Set([]byte(key), value)
	}
	root := proof.ContentOf(state.Build(table).Root(), c.Digest())
	assert.Equal(c.net.t, want, fmt.Sprintf("%x", root[:12]))
}

func TestFrozenInstructionsAndPrecompiles(t *testing.T) {
	c := newNetwork(t).evm("a")
	c.hasRoot("4631e092189c82c2783f64b2")
	logged := func(p *program.Program) {
		c.transact(c.sign(ann, nil, p.Op(vm.GAS).Push(1024).Op(vm.PUSH0, vm.LOG2).Bytes()))
	}
	for op := range 256 {
		p := program.New()
		for operand := range 18 {
			p.Push(19 - operand)
		}
		logged(p.Op(vm.OpCode(op)).Append(bytes.Repeat([]byte{byte(vm.JUMPDEST)}, 32)))
	}
	for address := range 0x102 {
		for _, size := range []int{0, 128, 160, 213, 384} {
			if address <= 0x12 || address >= 0x100 {
				logged(program.New().Call(uint256.NewInt(500_000), address, 0, 0, size, 512, 512))
			}
		}
	}
	c.hasRoot("2697871a1e1c770095ed7097")
}

func TestFrozenTransactions(t *testing.T) {
	n := newNetwork(t)
	c := n.evm("a", func(g *machine.Genesis) { g.Coinbase, g.FeeRecipient = common.Address{0xcb}, somewhere })
	usd := c.newToken("USD")
	again := c.sign(ann, &pauper.address, nil, func(tx *types.DynamicFeeTx) { tx.Value = common.Big1 })
	c.transact(again)
	c.submit(again).MustFail(machine.ErrNonceLow)
	c.submit(c.sign(ann, nil, nil, func(tx *types.DynamicFeeTx) { tx.Nonce++ })).MustFail(machine.ErrNonceHigh)
	c.submit(c.sign(ann, nil, nil, func(tx *types.DynamicFeeTx) { tx.ChainID = common.Big1 })).MustFail(machine.ErrInvalid)
	c.submit(c.sign(ann, nil, nil, func(tx *types.DynamicFeeTx) { tx.Gas = 21_000 })).MustFail(machine.ErrInvalid)
	c.submit(c.sign(pauper, nil, nil)).MustFail(machine.ErrFunds)
	n.Advance(time.Second)
	require.True(t, c.transact(c.sign(bob, &usd.address, usd.call("transfer", ann.address, ether(1001)).Data)).Failed)
	c.do(bob, c.system().call("collectFees"))
	c.hasRoot("35b8ecca70561c5e3a6177bb")
}

func TestFrozenBridge(t *testing.T) {
	n := newNetwork(t)
	a, b := n.evm("a", func(g *machine.Genesis) { g.FeeRecipient = somewhere }), n.evm("b")
	usd := a.newToken("USD")
	wrapped := introduce(usd, b)
	move(bob, usd, b, ether(900)).MustCommit()
	move(ann, usd, b, ether(1), wrapped.call("transfer", bob.address, ether(2))).MustFail(machine.ErrReverted)
	for _, o := range n.run(moving(ann, usd, b, ether(2)), moving(bob, wrapped, a, ether(5)), moving(ann, usd, b, ether(3))) {
		o.MustCommit()
	}
	roundTrip(usd, wrapped, ether(123), 1, 200e9, a.bridge().call("claim", b.number(), usd.address, ann.address, bob.address[19:])).MustCommit()
	a.hasRoot("219ca5c7a574dd9c26bb1a52")
	b.hasRoot("9bc6b3650955faef735327f8")
}

func TestFrozenCoin(t *testing.T) {
	n := newNetwork(t)
	funds, err := (&bank.Genesis{Balance: 100, Accounts: []app.Account{pauper.account}}).Encode()
	require.NoError(t, err)
	coin := n.Add("payments", payments.New(), funds)
	c := n.evm("a", func(g *machine.Genesis) { g.Coin = machine.Coin{Chain: coin.ID, WeiPerUnit: 1e15} })
	send := func(r bank.Remittance) leg {
		return leg{Leg: coin.Call(pauper.account, bank.CallSend, bank.Flow{Send: []bank.Remittance{r}})}
	}
	n.send(send(bank.Remittance{Chain: c.ID, Amount: 30}), c.leg(pauper, record.Leg{Deposit: true, Calls: []record.Call{{To: somewhere}}})).MustCommit()
	n.run(n.bundle([]app.OpenAmount{coin.Sets("all", 0, 1000)},
		c.leg(pauper, record.Leg{LateDeposit: true}), send(bank.Remittance{Chain: c.ID, Open: "all", All: true})))[0].MustCommit()
	withdrawal := c.system().call("sendCoin", common.Hash(pauper.account), "")
	withdrawal.Value = uint256.NewInt(7e15)
	n.send(leg{Leg: coin.Call(pauper.account, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{{Chain: c.ID, Amount: 7}}})},
		c.calls(pauper, withdrawal)).MustCommit()
	c.hasRoot("ae384f66254ff492f0c31001")
}

func TestFrozenBudgetOfGas(t *testing.T) {
	n := newNetwork(t)
	c := n.addEVM("a", 100_000_000, withCode(somewhere, []byte{byte(vm.INVALID)}))
	large, small := n.bundle(nil, c.calls(ann, record.Call{To: somewhere})), n.bundle(nil, c.calls(bob, record.Call{To: somewhere, Gas: 900_000}))
	outcomes := n.run(append([]bundle{large, large}, slices.Repeat([]bundle{small}, 12)...)...)
	require.ErrorContains(t, outcomes[1].Err, "budget of gas")
	outcomes[2].MustFail(machine.ErrReverted)
	require.ErrorContains(t, outcomes[13].Err, "budget of gas")
	c.hasRoot("b36f78658720a8fc541bd3f3")
}
