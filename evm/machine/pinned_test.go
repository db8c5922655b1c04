package machine_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

// A chain's digest covers every outcome and write, so its roots follow from it.
func TestFourthRulesKeepTheirDigests(t *testing.T) {
	t.Parallel()
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		sum := pinned.Sum(t, rules)
		c, slots := conflictingSlots(t)
		for _, options := range []wire.EVMOptions{
			{GasPerSecond: wire.DefaultGasPerSecond}, {BlockMillis: 1000, GasPerSecond: wire.DefaultGasPerSecond}, {GasPerSecond: 1_000_000},
		} {
			options.ChainID = c.setting.ChainID
			state, core := maps.Clone(c.keys), resolve.New(resolve.Config{
				Chain: c.ID, App: c.setting.Version.Application().Under(rules), Params: wire.DefaultParams(), Limits: resolve.DefaultLimits(), EVM: options,
			})
			for _, in := range slots {
				out, err := core.Step(state, in)
				require.NoError(t, err)
				state.Apply(out.Writes)
				_, _ = fmt.Fprintln(sum, out.Digest)
			}
		}
	})
}

// newPinnedNetwork holds its EVM chains to what they were at the freeze: their first states, their digests, and each call's record.
func newPinnedNetwork(t *testing.T, rules wire.Rules) network {
	n := newNetwork(t)
	n.records, n.rules = pinned.Sum(t, rules), rules
	return n
}

func (c *chain) pin(g *machine.Genesis) {
	if sum := c.net.records; sum != nil {
		g.FirstState(func(key string, value []byte) { _, _ = fmt.Fprintf(sum, "%x %x\n", key, value) })
		c.net.t.Cleanup(func() { _, _ = fmt.Fprintln(sum, c.Digest()) })
	}
}

func TestFourthRulesKeepTheirInstructionsAndPrecompiles(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		c := newPinnedNetwork(t, rules).evm("a")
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
	})
}

func TestFourthRulesKeepTheirTransactions(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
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
	})
}

func TestFourthRulesKeepTheirBudgetOfGas(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		c := n.addEVM("a", 100_000_000, withCode(somewhere, []byte{byte(vm.INVALID)}))
		large, small := n.bundle(nil, c.calls(ann, record.Call{To: somewhere})), n.bundle(nil, c.calls(bob, record.Call{To: somewhere, Gas: 900_000}))
		outcomes := n.run(append([]bundle{large, large}, slices.Repeat([]bundle{small}, 12)...)...)
		require.ErrorContains(t, outcomes[1].Err, "budget of gas")
		outcomes[2].MustFail(machine.ErrReverted)
		require.ErrorContains(t, outcomes[13].Err, "budget of gas")
	})
}
