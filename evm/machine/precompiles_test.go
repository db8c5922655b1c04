package machine_test

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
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

func TestAWarmMachineLoadsNothingInACheckOfKZG(t *testing.T) {
	c, infinity := newNetwork(t).evm("a"), append([]byte{0xc0}, make([]byte, 47)...)
	hash := sha256.Sum256(infinity)
	hash[0] = 1
	machine.Warm()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.False(t, c.transact(c.sign(ann, &common.Address{19: 10}, slices.Concat(hash[:], make([]byte, 64), infinity, infinity))).Failed)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2<<20))
}
