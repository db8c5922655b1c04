package machine_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/base/codec"
	"harborline.example/harborline/internal/base/codec/codectest"
)

var (
	somewhere = common.Address{0xc0, 0xde}
	errBusy   = app.NewError("busy", "")
)

func withGas(gas uint64) func(*types.DynamicFeeTx) {
	return func(tx *types.DynamicFeeTx) { tx.Gas = gas }
}

// whileGasLasts repeats some code until little gas is left.
func whileGasLasts(body *program.Program) []byte {
	return program.New().Op(vm.JUMPDEST).Append(body.Bytes()).Push(30_000).Op(vm.GAS, vm.GT).Push(0).Op(vm.JUMPI).Bytes()
}

func TestAnInvalidTransactionLeavesNothingAndARevertPays(t *testing.T) {
	c := newNetwork(t).evm("a", withCode(somewhere, program.New().Sstore(1, 1).Push(0).Push(0).Op(vm.REVERT).Bytes()))
	for want, edits := range map[*app.Error][]func(*types.DynamicFeeTx){
		machine.ErrNonceHigh: {func(tx *types.DynamicFeeTx) { tx.Nonce++ }},
		machine.ErrFunds:     {func(tx *types.DynamicFeeTx) { tx.Value = ether(100) }},
		machine.ErrInvalid: {
			withGas(params.MaxTxGas + 1), withGas(0), func(tx *types.DynamicFeeTx) { tx.ChainID = big.NewInt(1) },
			func(tx *types.DynamicFeeTx) { tx.GasFeeCap, tx.GasTipCap = common.Big1, common.Big1 },
			func(tx *types.DynamicFeeTx) { tx.Value = new(big.Int).Lsh(common.Big1, 256) },
		},
	} {
		for _, edit := range edits {
			c.submit(c.sign(ann, &somewhere, nil, edit)).MustFail(want)
		}
	}
	raw := c.sign(ann, &somewhere, nil)
	r := c.transact(raw)
	require.True(t, r.Failed)
	require.Len(t, r.Writes, 2)
	paid := new(big.Int).Sub(ether(100), c.setting.State.Balance(ann.address).ToBig())
	require.Equal(t, r.GasUsed*1e9, paid.Uint64(), "the base fee, and no tip")
	c.submit(raw).MustFail(machine.ErrNonceLow)
}

func TestGasAloneBoundsATransaction(t *testing.T) {
	for name, body := range map[string]*program.Program{
		"logs":   program.New().Push(4096).Push(0).Op(vm.LOG0),
		"writes": program.New().Op(vm.GAS, vm.GAS, vm.SSTORE),
		"reads":  program.New().Op(vm.GAS, vm.EXTCODEHASH, vm.POP),
	} {
		c := newNetwork(t).evm("a", withCode(somewhere, whileGasLasts(body)))
		r := c.transact(c.sign(ann, &somewhere, nil, withGas(params.MaxTxGas)))
		require.False(t, r.Failed, name)
		require.Greater(t, r.GasUsed, params.MaxTxGas-30_000, name)
	}
}

func TestLargeCallsAndLegsLeaveGasForOrdinaryTransactions(t *testing.T) {
	n := newNetwork(t)
	c, other := n.addEVM("a", 16e6, withCode(somewhere, whileGasLasts(program.New()))), n.evm("b")
	small := func() []byte { return c.sign(bob, &ann.address, nil, withGas(params.TxGas)) }

	c.transact(c.sign(ann, &somewhere, nil, withGas(2e6)))
	c.submit(c.sign(ann, &somewhere, nil, withGas(2e6))).MustFail(errBusy)
	c.transact(small())

	n.Advance(time.Minute)
	doomed := []leg{c.calls(ann, record.Call{To: somewhere, Gas: 900_000}), other.calls(pauper, record.Call{Gas: 30_000})}
	for range 3 {
		n.send(doomed...).MustFail(machine.ErrFunds)
	}
	n.send(doomed...).MustFail(errBusy)
	n.send(doomed[0]).MustFail(errBusy)
	c.transact(small())

	for range 2 {
		c.transact(c.sign(ann, &somewhere, nil))
	}
	c.submit(small()).MustFail(errBusy)
	n.Advance(time.Second)
	large := c.calls(ann, record.Call{To: somewhere, Gas: 1.5e6})
	n.send(large).MustCommit()
	n.send(large).MustFail(errBusy)
	c.transact(c.sign(ann, &somewhere, nil, withGas(2e6)))
}

func TestContractsSeeTheirBlockAndItsSecond(t *testing.T) {
	n := newNetwork(t)
	c := n.evm("a", withCode(somewhere, program.New().Op(vm.CHAINID, vm.TIMESTAMP, vm.NUMBER).Push(0).Push(0).Op(vm.LOG3).Bytes()))
	n.Submit(c.Call(ann.account, record.MethodTick, nil)).MustCommit()
	n.Advance(1500 * time.Millisecond)
	for _, number := range []int64{2, 3} {
		topics := c.transact(c.sign(ann, &somewhere, nil)).Logs[0].Topics
		for i, want := range []int64{number, apptest.Start.Unix() + 1, 'a'} {
			require.Equal(t, want, topics[i].Big().Int64())
		}
	}
}

func TestFeesAreCollectedOnce(t *testing.T) {
	c := newNetwork(t).evm("a", func(g *machine.Genesis) { g.FeeRecipient = pauper.address })
	gas := c.transact(c.sign(ann, &bob.address, nil)).GasUsed
	for range 2 {
		collecting := c.transact(c.sign(bob, &contracts.System, c.system().call("collectFees").Data))
		require.Equal(t, gas*1e9, c.setting.State.Balance(pauper.address).Uint64())
		gas += collecting.GasUsed
	}
}

func TestAChainWithoutAnEVMIDRunsNothing(t *testing.T) {
	n := newNetwork(t)
	c := n.evm("a")
	c.Chain = n.Add("plain", machine.Versions[0].Application(), []byte("{}"))
	c.submit(c.sign(ann, &somewhere, nil)).MustFail(machine.ErrNoEVMID)
}

func TestBadGenesisDataIsRefusedWithItsCause(t *testing.T) {
	const account = `{"alloc":{"0x0000000000000000000000000000000000004`
	for data, cause := range map[string]string{
		``: "must be JSON", `{"chainId":1}`: `unknown field "chainId"`, `{}{}`: "more than one", `{"coin":{"chain":1}}`: "weiPerUnit",
		account + `843":{"balance":"1"}}}`: "contract of its own", account + `000":{"balance":"-1"}}}`: "negative",
		account + `000":{"balance":"1","storage":{"0x01":"0x01"}}}}`: "neither code nor a nonce",
	} {
		_, err := machine.ParseGenesis([]byte(data))
		require.ErrorContains(t, err, cause)
	}
	_, err := machine.ParseGenesis([]byte("\ufeff{}\r\n"))
	require.NoError(t, err)
}

// This holds with and without cgo, and must go on holding with every release of go-ethereum and of the Solidity compiler.
func TestVersion1IsPinned(t *testing.T) {
	n := newNetwork(t)
	a, b := n.evm("a"), n.evm("b")
	usd := a.newToken("USD")
	wrapped := introduce(usd, b)
	move(ann, usd, b, ether(7)).MustCommit()
	move(ann, wrapped, a, ether(2)).MustCommit()
	sum := new(big.Int)
	for _, c := range []*chain{a, b} {
		for key, value := range c.keys {
			sum.Add(sum, crypto.Keccak256Hash(codec.Encode(&record.Write{Key: key, Value: value})).Big())
		}
	}
	require.Equal(t, "21cff58d99ba3404a269492484063d7387c8cb3b05a6d1da128aace0b3f83db32a", sum.Text(16))
}

func FuzzRecords(f *testing.F) { codectest.FuzzValues(f, new(record.Records), new(machine.Config)) }

func FuzzTransactions(f *testing.F) {
	f.Add(newNetwork(f).evm("a").sign(ann, &somewhere, []byte{1}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		require.NotErrorIs(t, newNetwork(t).evm("a").submit(raw).Err, app.ErrPanic)
	})
}

func FuzzTheSystemContract(f *testing.F) {
	system := newNetwork(f).evm("a").system()
	for _, call := range []record.Call{
		system.call("sendMessage", uint32(2), somewhere, []byte("hello")), system.call("credit", common.Hash{}, "out", common.Big1),
		system.call("add", common.Hash{}, ether(1)), system.call("sendCoin", common.Hash{1}, ""),
	} {
		f.Add([]byte(call.Data))
		f.Add([]byte(call.Data[:len(call.Data)-33]))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newNetwork(t).evm("a")
		require.NotErrorIs(t, c.net.Submit(c.calls(ann, record.Call{To: contracts.System, Data: data, Gas: 1e6}).Leg).Err, app.ErrPanic)
	})
}
