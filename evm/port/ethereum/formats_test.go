package ethereum_test

import (
	"math"
	"math/rand"
	"testing"
	"testing/quick"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/port/ethereum"
)

func TestALeafIsHashedAsTheContractEncodesIt(t *testing.T) {
	require.NoError(t, quick.Check(func(isExit bool, leaf ethereum.Leaf) bool {
		words, err := ethereum.ABI.Methods["hashOf"].Inputs.Pack(isExit, leaf)
		return err == nil && leaf.Hash(isExit) == crypto.Keccak256Hash(crypto.Keccak256(words))
	}, &quick.Config{Rand: rand.New(rand.NewSource(1))}))
}

func TestNoContractCanCloseWhileItsPortIsOpen(t *testing.T) {
	const hour, day = 3600, 24 * 3600
	for _, terms := range []ethereum.Terms{
		{Delay: 1, Notice: 10, Silence: 40},
		{Delay: hour, Notice: hour, Silence: 6 * hour},
		{Delay: 3 * day, Notice: 7 * day, Silence: 14 * day},
		{Delay: math.MaxUint32/6 + 1, Silence: math.MaxUint32},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPool(0)
			_, err := ethereum.Deploy(t.Context(), p.dial(t), devkeys.Accounts()[0].Private(), terms, nil)
			require.ErrorContains(t, err, "silence_seconds must be at least")
			require.Nil(t, p.waiting)
		})
	}
}
