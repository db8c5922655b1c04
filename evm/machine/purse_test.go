package machine_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

var idle = record.Call{To: somewhere, Gas: 30_000}

func (c *chain) coins(u user) *big.Int { return c.setting.State.Balance(u.address).ToBig() }

func TestAPurseIsPartOfItsBalance(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n, mirror := newPinnedNetwork(t, rules), common.Address{0xaa}
		c := n.evm("a", withCode(mirror, program.New().Op(vm.CALLER, vm.BALANCE, vm.PUSH0, vm.SSTORE).Bytes()))
		want := new(big.Int).Add(ether(100), big.NewInt(7))
		pay := func(gas uint64) {
			want.Sub(want, big.NewInt(int64(gas)*1e9))
			require.Equal(t, want, c.coins(ann))
		}
		c.transact(c.sign(bob, &ann.address, nil, func(tx *types.DynamicFeeTx) { tx.Value = big.NewInt(7) }))
		for range 2 {
			n.send(c.calls(ann, idle)).MustCommit()
			pay(21_000)
		}
		require.EqualValues(t, 7, c.setting.State.Word(record.BalanceKey(ann.address)).Uint64())

		prepaid := c.transact(c.sign(ann, &somewhere, nil))
		require.Len(t, prepaid.Writes, 1, "it has written more than its nonce")
		pay(prepaid.GasUsed)

		seen := new(big.Int).Sub(want, big.NewInt(1e6*1e9)) // its whole limit is bought first
		pay(c.transact(c.sign(ann, &mirror, nil)).GasUsed)
		require.Equal(t, seen, c.setting.State.Slot(mirror, common.Hash{}).Big())

		all := func(more int64) []byte {
			return c.sign(ann, &pauper.address, nil, func(tx *types.DynamicFeeTx) {
				tx.Gas, tx.GasFeeCap, tx.Value = 21_000, big.NewInt(1e9), new(big.Int).Add(want, big.NewInt(more-21_000e9))
			})
		}
		c.submit(all(1)).MustFail(machine.ErrFunds)
		c.transact(all(0))
		require.Zero(t, c.coins(ann).Sign())
		require.Equal(t, want.Sub(want, big.NewInt(21_000e9)), c.coins(pauper))
	})
}

func TestBundlesAtOnceCannotSpendMoreGasThanTheirSignerHas(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		a := n.evm("a", func(g *machine.Genesis) {
			g.Alloc[ann.address] = types.Account{Balance: big.NewInt((4*21_000 + 20_000) * 1e9)}
		})
		b := n.evm("b")
		n.send(a.calls(ann, idle)).MustCommit()
		one := n.bundle(nil, a.calls(ann, idle), b.calls(ann, idle))
		for i, o := range n.run(one, one, one, one, one) {
			if i < 3 {
				o.MustCommit()
			} else {
				o.MustFail(machine.ErrFunds)
			}
		}
		require.Equal(t, big.NewInt(20_000e9), a.coins(ann))
	})
}

func TestOneSignersBundlesRunAtOnceOnlyIfTheirOrderCannotMatter(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		n := newPinnedNetwork(t, rules)
		last, ticket := common.Address{0xaa}, common.Address{0xbb}
		argument := func() *program.Program { return program.New().Op(vm.PUSH0, vm.CALLDATALOAD) }
		logged, returned := common.Address{0xcc}, common.Address{0xdd} // keep only the count of their tickets
		draw := func() *program.Program {
			return program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE)
		}
		a := n.evm("a", withCode(last, argument().Op(vm.PUSH0, vm.SSTORE).Bytes()),
			withCode(ticket, draw().Append(argument().Op(vm.SSTORE).Bytes()).Bytes()),
			withCode(logged, draw().Op(vm.PUSH0, vm.PUSH0, vm.LOG1).Bytes()),
			withCode(returned, draw().Op(vm.PUSH0, vm.MSTORE).Return(0, 32).Bytes()))
		b, c := n.evm("b"), n.evm("c")
		usd := a.newToken("USD")
		for _, to := range []*chain{b, c} {
			introduce(usd, to)
			move(ann, usd, to, ether(1)).MustCommit()
		}
		for _, o := range n.run(moving(ann, usd, b, ether(2)), moving(ann, usd, c, ether(3)), moving(ann, usd, c, ether(4))) {
			require.Equal(t, 2, o.MustCommit().Slots)
		}
		usd.expect(ether(1000-11), "balanceOf", ann.address)

		for _, contract := range []common.Address{last, ticket, logged, returned} {
			with := func(number byte, decider *chain) bundle {
				call := record.Call{To: contract, Data: common.Hash{31: number}.Bytes(), Gas: 100_000}
				return n.bundle(nil, a.calls(ann, call), decider.calls(ann, idle))
			}
			n.run(with(9, b))[0].MustCommit() // so that the order does not change the gas
			outcomes := n.run(with(1, c), with(2, b))
			require.Less(t, outcomes[0].MustCommit().Slots, outcomes[1].MustCommit().Slots, contract)
		}
	})
}
