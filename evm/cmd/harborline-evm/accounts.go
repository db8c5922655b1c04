package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/devkeys"
	"harborline.example/harborline/evm/machine"
)

// testAccountsIn returns those that genesis data lists, as testGenesis writes them.
func testAccountsIn(genesis []byte) []devkeys.Account {
	return slices.DeleteFunc(devkeys.Accounts(), func(a devkeys.Account) bool {
		return !bytes.Contains(genesis, hex.AppendEncode(nil, a.Address[:]))
	})
}

// testGenesis gives each test account 10,000 coins. A unit of the payments chain is worth a thousandth of one.
func testGenesis(n *client.Network) ([]byte, error) {
	g := machine.Genesis{Config: machine.DefaultConfig(), Alloc: types.GenesisAlloc{}}
	if id, listed := n.ChainNamed(payments.Name); listed {
		g.Coin = machine.Coin{Chain: id, WeiPerUnit: params.Ether / 1000}
	}
	for _, a := range devkeys.Accounts() {
		g.Alloc[a.Address] = types.Account{Balance: new(big.Int).Mul(big.NewInt(10_000), big.NewInt(params.Ether))}
	}
	return json.MarshalIndent(&g, "", "  ")
}
