package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client"
	"harborline.example/harborline/evm/machine"
)

// testKeys are the first of the public mnemonic "test test ... junk", which Ethereum's tools use for local chains.
var testKeys = []string{
	"ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80",
	"59c6995e998f97a5a0044966f0945389dc9e86dae88c7a8412f4603b6b78690d",
	"5de4111afa1a4b94908f83103eb1f1706367c2e68ca870fc3fb9a804cdab365a",
	"7c852118294e51e653712a81e05800f419141751be58f605c371e15141b007a6",
	"47e179ec197488593b187f80a00eb0da91f1b9d0b13f8733639f19c30a34926a",
	"8b3a350cf5c34c9194ca85829a2df0ec3153be0318b5e2d3348e872092edffba",
	"92db14e403b83dfe3df233f83dfa3a0d7096f21ca9b0d6d6b8d88b2b4ec1564e",
	"4bbbf85ce3377467afe5d46f804f221813b2bb87f24d81f60f1fcdbf7cbf4356",
	"dbda1821b80551c9d65939329250298aa3472ba22feea921c0cf5d620ea67b97",
	"2a871d0798f97d79848a013d4936a73bf4cc922c825d33c1cf7073dff6d409c6",
}

type testAccount struct {
	Address common.Address `json:"address"`
	Key     common.Hash    `json:"key"`
}

func testAccounts() (accounts []testAccount) {
	for _, text := range testKeys {
		key := common.HexToHash(text)
		accounts = append(accounts, testAccount{crypto.PubkeyToAddress(crypto.ToECDSAUnsafe(key[:]).PublicKey), key})
	}
	return accounts
}

// testAccountsIn returns those that genesis data lists, as testGenesis writes them.
func testAccountsIn(genesis []byte) []testAccount {
	return slices.DeleteFunc(testAccounts(), func(a testAccount) bool {
		return !bytes.Contains(genesis, hex.AppendEncode(nil, a.Address[:]))
	})
}

// testGenesis gives each test account 10,000 coins. A unit of the payments chain is worth a thousandth of one.
func testGenesis(n *client.Network) ([]byte, error) {
	g := machine.Genesis{Config: machine.DefaultConfig(), Alloc: types.GenesisAlloc{}}
	if id, listed := n.ChainNamed(payments.Name); listed {
		g.Coin = machine.Coin{Chain: id, WeiPerUnit: params.Ether / 1000}
	}
	for _, a := range testAccounts() {
		g.Alloc[a.Address] = types.Account{Balance: new(big.Int).Mul(big.NewInt(10_000), big.NewInt(params.Ether))}
	}
	return json.MarshalIndent(&g, "", "  ")
}
