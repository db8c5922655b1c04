package machine_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/client/books"
	"harborline.example/harborline/evm/contracts"
	"harborline.example/harborline/evm/machine"
	"harborline.example/harborline/evm/record"
)

// The home of these is the first chain.
const usd, eur bank.Asset = "usd@1", "eur@1"

type home struct {
	*apptest.Chain
	net network
}

// addHome gives each user 1,000 of both assets.
func (n network) addHome() home {
	data, err := (&bank.Genesis{Assets: []bank.FirstAsset{{Symbol: "usd", Issuer: ann.account}, {Symbol: "eur", Issuer: ann.account}}}).Encode()
	require.NoError(n.t, err)
	h := home{n.Add("payments", payments.New(), data), n}
	for _, u := range []user{ann, bob, pauper} {
		for _, asset := range []bank.Asset{usd, eur} {
			n.Submit(h.Call(ann.account, bank.CallAssetMint, bank.Mint{Asset: asset, To: u.account, Amount: 1000})).MustCommit()
		}
	}
	return h
}

func (h home) sends(u user, asset bank.Asset, r bank.Remittance) leg {
	return leg{Leg: h.Call(u.account, bank.CallAssetSend, bank.AssetFlow{Asset: asset, Send: []bank.Remittance{r}})}
}

func (h home) receives(u user, r bank.Remittance) leg {
	return leg{Leg: h.Call(u.account, bank.CallAssetReceive, bank.AssetFlow{Asset: usd, Receive: []bank.Remittance{r}})}
}

// requireBooks checks that the supply of usd adds up, with so much on an EVM chain.
func (h home) requireBooks(c *chain, there int64) {
	report, err := books.Count(usd, books.Chain{ID: h.ID, Name: h.Name, Ask: h.Ask, Accounts: []app.Account{ann.account, bob.account, pauper.account}},
		books.Chain{ID: c.ID, Name: c.Name, Ask: c.Ask})
	require.NoError(h.net.t, err)
	require.Empty(h.net.t, report.Faults)
	require.Equal(h.net.t, []int64{3000, there}, []int64{report.Found.Int64(), report.Chains[1].Found.Int64()})
}

func (c *chain) usdToken() contract {
	c.do(ann, c.system().call("assetToken", string(usd)))
	return contract{c, contracts.AssetTokenABI(), machine.TokenOf(usd)}
}

func TestAnAssetIsAnERC20(t *testing.T) {
	n := newPinnedNetwork(t, 6)
	h, c := n.addHome(), n.evm("a")
	token := c.usdToken()
	require.Equal(t, []any{"usd@1", "usd@1", uint8(0)}, []any{token.read("name"), token.read("symbol"), token.read("decimals")})
	deposit := func(u user) bundle {
		return n.bundle(nil, c.calls(u, token.call("accept")), h.sends(u, usd, bank.Remittance{Chain: c.ID, Amount: 300}))
	}
	for _, o := range n.run(deposit(ann), deposit(bob)) {
		o.MustCommit()
	}
	require.Empty(t, n.HotKeys())
	c.do(bob, token.call("approve", ann.address, big.NewInt(50)))
	c.do(ann, token.call("transferFrom", bob.address, ann.address, big.NewInt(50)))
	c.usdToken().expect(big.NewInt(350), "balanceOf", ann.address) // to make it again changes nothing

	withdraw := func(amount uint64) *apptest.Outcome {
		return n.send(h.receives(ann, bank.Remittance{Chain: c.ID, Amount: amount}),
			c.calls(ann, token.call("send", common.Hash(ann.account), new(big.Int).SetUint64(amount), "")))
	}
	withdraw(351).MustFail(machine.ErrReverted)
	withdraw(340).MustCommit()
	token.expect(big.NewInt(260), "totalSupply")
	h.requireBooks(c, 260)

	n.run(n.bundle([]app.OpenAmount{h.Sets("all", 1, 2000)},
		c.leg(bob, record.Leg{Calls: []record.Call{token.call("acceptLater")}, Then: []record.Call{token.call("claim", bob.address)}}),
		h.sends(bob, usd, bank.Remittance{Chain: c.ID, Open: "all", All: true})))[0].MustCommit()
	token.expect(big.NewInt(950), "balanceOf", bob.address)
	c.do(bob, token.call("approve", ann.address, big.NewInt(7)))
	n.run(n.bundle([]app.OpenAmount{c.Sets("gain", 1, 900)}, h.receives(ann, bank.Remittance{Chain: c.ID, Open: "gain"}),
		c.calls(ann, token.call("mark"), token.call("transferFrom", bob.address, ann.address, big.NewInt(7)),
			token.call("sendGain", common.Hash(ann.account), "gain"))))[0].MustCommit()
	token.expect(big.NewInt(953), "totalSupply")
	h.requireBooks(c, 953)
}

func TestOnlyItsTokenMovesAnAssetAndOnlyForItsHomesPayment(t *testing.T) {
	n := newNetwork(t)
	h := n.addHome()
	c := n.evm("a", func(g *machine.Genesis) { // a contract that calls itself usd@1
		name := common.Hash{'u', 's', 'd', '@', '1', 31: 10}
		code := forward(vm.CALL, contracts.System)
		g.Alloc[somewhere] = types.Account{Code: code, Balance: common.Big0, Storage: map[common.Hash]common.Hash{{}: name}}
	})
	token, five := c.usdToken(), bank.Remittance{Chain: c.ID, Amount: 5}
	n.send(h.sends(ann, usd, five), c.calls(ann, token.call("accept"))).MustCommit()

	n.send(h.sends(ann, eur, five), c.calls(ann, token.call("accept"))).MustFail(machine.ErrReverted)
	n.send(h.sends(ann, usd, five), c.calls(ann, token.call("accept"), token.call("accept"))).MustFail(app.ErrMessages)
	n.send(h.sends(ann, usd, five), c.calls(ann, token.call("acceptLater"))).MustFail(machine.ErrReverted)
	forged := c.system().call("sendAsset", common.Hash(bob.account), uint64(5), "")
	n.send(h.receives(bob, five), c.calls(bob, forged)).MustFail(machine.ErrReverted)
	forged.To = somewhere
	n.send(h.receives(bob, five), c.calls(bob, forged)).MustFail(app.ErrMessages)
	for _, call := range []record.Call{
		token.call("accept"), token.call("send", common.Hash(ann.account), common.Big1, ""),
		c.system().call("assetToken", "usd"), c.system().call("assetToken", "usd@2"),
	} {
		require.True(t, c.transact(c.sign(ann, &call.To, call.Data)).Failed)
	}
	h.requireBooks(c, 5)
}

func TestOldRulesHaveNoTokensForAssets(t *testing.T) {
	n := newNetwork(t)
	n.rules = 5
	c := n.evm("a")
	old := c.transact(c.sign(ann, &contracts.System, c.system().call("assetToken", "usd@7").Data))
	require.True(t, old.Failed)
	require.Less(t, old.GasUsed, uint64(30_000))
}

func TestAnAssetCanBeTheCoin(t *testing.T) {
	n := newNetwork(t)
	h := n.addHome()
	c := n.evm("a", func(g *machine.Genesis) {
		g.Coin, g.Alloc = machine.Coin{Chain: h.ID, Asset: usd, WeiPerUnit: 1e15}, types.GenesisAlloc{}
	})
	thirty := bank.Remittance{Chain: c.ID, Amount: 30}
	n.send(h.sends(pauper, eur, thirty), c.leg(pauper, record.Leg{Deposit: true})).MustFail(bank.ErrWrongPayment)
	n.send(h.sends(pauper, usd, thirty), c.leg(pauper, record.Leg{Deposit: true})).MustCommit()
	require.EqualValues(t, uint64(30e15), c.setting.State.Balance(pauper.address).Uint64())
	withdraw := c.system().call("sendCoin", common.Hash(pauper.account), "")
	withdraw.Value = uint256.NewInt(20e15)
	n.send(h.receives(pauper, bank.Remittance{Chain: c.ID, Amount: 20}), c.calls(pauper, withdraw)).MustCommit()
	h.requireBooks(c, 10)

	g, err := machine.ParseGenesis([]byte(`{"coin":{"asset":"usd@4","weiPerUnit":5}}`))
	require.NoError(t, err)
	require.EqualValues(t, 4, g.Coin.Chain)
	for data, want := range map[string]string{
		`{"coin":{"asset":"usd@4","weiPerUnit":5,"chain":3}}`:                                             "comes from chain 4",
		`{"coin":{"asset":"usd","weiPerUnit":5}}`:                                                         "named as",
		`{"coin":{"asset":"usd@4","weiPerUnit":5},"alloc":{"` + ann.address.Hex() + `":{"balance":"1"}}}`: "no balance",
	} {
		_, err := machine.ParseGenesis([]byte(data))
		require.ErrorContains(t, err, want)
	}
}
