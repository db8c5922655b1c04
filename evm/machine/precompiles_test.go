package machine_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/record"
	"harborline.example/harborline/internal/testing/knownbug"
)

func TestPrecompilesHaveAShareOfTheirOwn(t *testing.T) {
	n := newNetwork(t)
	c, blake2 := n.evm("a"), common.Address{19: 9}
	usd, rounds := c.newToken("USD"), append([]byte{0, 14}, make([]byte, 211)...) // for 917,504 gas
	untilRefused := func(run func() error) {
		for range 10 {
			if err := run(); err != nil {
				require.ErrorContains(t, err, "budget of gas")
				return
			}
		}
		require.Fail(t, "none was refused")
	}
	untilRefused(func() error { return n.send(c.calls(ann, record.Call{To: blake2, Data: rounds, Gas: 950_000})).Err })
	c.transact(c.sign(ann, &blake2, rounds))
	untilRefused(func() error {
		o := c.submit(c.sign(ann, &blake2, rounds))
		c.follow(record.MethodTx, o.Legs[0].Result)
		return o.Err
	})
	small := func(tx *types.DynamicFeeTx) { tx.Gas = 200_000 }
	require.False(t, c.transact(c.sign(bob, &usd.address, usd.call("transfer", ann.address, ether(1)).Data, small)).Failed)
	n.Advance(time.Second)
	c.transact(c.sign(ann, &blake2, rounds))
}

// checkKZG returns the bytes that its transaction allocates.
func checkKZG(t *testing.T) uint64 {
	c, infinity := newNetwork(t).evm("a"), append([]byte{0xc0}, make([]byte, 47)...)
	hash := sha256.Sum256(infinity)
	hash[0] = 1
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.False(t, c.transact(c.sign(ann, &common.Address{19: 10}, slices.Concat(hash[:], make([]byte, 64), infinity, infinity))).Failed)
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// go-ethereum loads the setup once in a process, so the test starts another.
func TestANewMachineLoadsNothingInACheckOfKZG(t *testing.T) {
	const cold, loaded = "HARBORLINE_TEST_COLD", "the setup was loaded within a call"
	if os.Getenv(cold) != "" {
		require.Less(t, checkKZG(t), uint64(2<<20), loaded)
		return
	}
	t.Setenv(cold, "1")
	out, err := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name()).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func TestSmallLoopsAreBoundedAsLargeOnesAre(t *testing.T) {
	const flood = 80_000_000
	refuses := func(gas uint64) bool {
		c := newNetwork(t).evm("a", withCode(somewhere, whileGasLasts(program.New())))
		for range flood / gas {
			o := c.submit(c.sign(ann, &somewhere, nil, func(tx *types.DynamicFeeTx) { tx.Gas = gas }))
			if o.Err != nil {
				require.ErrorContains(t, o.Err, "budget of gas")
				return true
			}
			c.follow(record.MethodTx, o.Legs[0].Result)
		}
		return false
	}
	require.True(t, refuses(10_000_000))
	var broken error
	if !refuses(1_000_000) {
		broken = errors.New("the same gas passed in smaller calls")
	}
	knownbug.Shows(t, broken)
}

// floodWithBLAKE2 sends calls that ask for 917,504 rounds, and returns how many were refused.
func floodWithBLAKE2(t *testing.T, c *chain, to common.Address, calls int) (refused int) {
	for range calls {
		o := c.submit(c.sign(ann, &to, append([]byte{0, 14}, make([]byte, 211)...), func(tx *types.DynamicFeeTx) { tx.Gas = 3_000_000 }))
		if c.follow(record.MethodTx, o.Legs[0].Result); o.Err != nil {
			require.ErrorContains(t, o.Err, "budget of gas")
			refused++
		}
	}
	return refused
}

func TestCallsOfAnyLimitPassAFloodOfPrecompiles(t *testing.T) {
	c := newNetwork(t).evm("a")
	usd, ecrecover := c.newToken("USD"), common.Address{19: 1}
	require.Greater(t, floodWithBLAKE2(t, c, common.Address{19: 9}, 100), 50)
	for _, gas := range []uint64{300_000, 600_000, 3_000_000, 16_000_000} {
		limit := func(tx *types.DynamicFeeTx) { tx.Gas = gas }
		require.False(t, c.transact(c.sign(bob, &usd.address, usd.call("transfer", ann.address, ether(1)).Data, limit)).Failed)
		require.False(t, c.transact(c.sign(bob, &ecrecover, nil, limit)).Failed)
	}
}

func TestWorkAroundARefusedPrecompileIsBounded(t *testing.T) {
	code := program.New().Push(213).Push(0).Push(0).Op(vm.CALLDATACOPY).StaticCall(nil, 9, 0, 213, 0, 0).Op(vm.POP)
	code, loop := code.Jumpdest()
	n := newNetwork(t)
	c := n.evm("a", withCode(somewhere, code.Jump(loop).Bytes()))
	floodWithBLAKE2(t, c, somewhere, 20)
	c.transact(c.sign(bob, &ann.address, nil, func(tx *types.DynamicFeeTx) { tx.Gas = 21_000 }))
	require.ErrorContains(t, c.submit(c.sign(bob, &ann.address, nil)).Err, "budget of gas")
	n.Advance(100 * time.Millisecond)
	c.transact(c.sign(bob, &ann.address, nil))
}

func TestCallsPassAFloodThatWastesItsGas(t *testing.T) {
	code := program.New().Push(213).Push(0).Push(0).Op(vm.CALLDATACOPY).StaticCall(nil, 9, 0, 213, 0, 0).Op(vm.POP)
	code, loop := code.Jumpdest()
	c := newNetwork(t).evm("a", withCode(somewhere, code.Jump(loop).Bytes()))
	usd := c.newToken("USD")
	floodWithBLAKE2(t, c, somewhere, 20)
	broken := c.submit(c.sign(bob, &usd.address, usd.call("transfer", ann.address, ether(1)).Data)).Err
	if broken != nil {
		require.ErrorContains(t, broken, "budget of gas")
	}
	knownbug.Shows(t, broken)
}
