package apps_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/apps/points"
	"harborline.example/harborline/client/books"
	"harborline.example/harborline/internal/protocol/wire"
)

// usd is the operator's, and its home is payments.
const usd bank.Asset = "usd@2"

var carol = apptest.Account("carol") // no genesis has her

// newAssetWorld gives Alice 1,000 of usd, and checks its books at the end.
func newAssetWorld(t *testing.T) *world {
	w := newWorld(t)
	require.Equal(t, usd, apptest.Result[bank.Created](w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "usd"})), 0).Asset)
	w.Submit(w.mint(operator, alice, 1000, "")).MustCommit()
	t.Cleanup(func() { require.Empty(t, w.books().Faults) })
	return w
}

func (w *world) all() []*apptest.Chain {
	return append([]*apptest.Chain{w.exchange, w.payments, w.cards, w.points, w.stranger}, w.inUSD...)
}

func (w *world) books(further ...*apptest.Chain) *books.Report { return w.booksOf(usd, further...) }

func (w *world) booksOf(asset bank.Asset, further ...*apptest.Chain) *books.Report {
	var chains []books.Chain
	for _, c := range append(w.all(), further...) {
		chains = append(chains, books.Chain{ID: c.ID, Name: c.Name, Ask: c.Ask, Accounts: []app.Account{operator, alice, bob, carol}})
	}
	report, err := books.Count(asset, chains...)
	require.NoError(w.t, err)
	return report
}

func (w *world) mint(by, to app.Account, amount uint64, reference string) apptest.Leg {
	return w.payments.Call(by, bank.CallAssetMint, bank.Mint{Asset: usd, To: to, Amount: amount, Reference: reference})
}

func payUSD(on *apptest.Chain, from, to app.Account, amount uint64) apptest.Leg {
	return on.Call(from, bank.CallAssetTransfer, bank.AssetPayment{Asset: usd, To: to, Amount: amount})
}

// moveUSD takes an account's amount along a path of chains.
func moveUSD(who app.Account, amount uint64, path ...*apptest.Chain) (b apptest.Bundle) {
	for i, c := range path {
		flow := bank.AssetFlow{Asset: usd}
		if i > 0 {
			flow.Receive = []bank.Remittance{{Chain: path[i-1].ID, Amount: amount}}
		}
		if i+1 < len(path) {
			flow.Send = []bank.Remittance{{Chain: path[i+1].ID, Amount: amount}}
			b.Messages = append(b.Messages, usd.Message(c.ID, path[i+1].ID, bank.Payment{To: who, Amount: amount}))
		}
		b.Legs = append(b.Legs, c.Call(who, bank.CallAssetSend, flow))
	}
	return b
}

// same is a bundle that makes one call on several chains.
func (w *world) same(by app.Account, method string, args any, chains ...*apptest.Chain) (b apptest.Bundle) {
	for _, c := range chains {
		b.Legs = append(b.Legs, c.Call(by, method, args))
	}
	return w.Prepare(b)
}

func holding(on *apptest.Chain, account app.Account) int {
	return int(apptest.Query[bank.AssetBalance](on, bank.QueryAssetBalance, bank.AssetHolder{Asset: usd, Account: account}).Balance)
}

func TestOnlyTheIssuerMintsAndEachReferenceOnce(t *testing.T) {
	w := newAssetWorld(t)
	w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "usd"})).MustFail(bank.ErrAssetExists)
	w.Submit(w.mint(bob, bob, 5, "")).MustFail(bank.ErrNotIssuer)
	w.Submit(w.cards.Call(operator, bank.CallAssetMint, bank.Mint{Asset: usd, To: bob, Amount: 5})).MustFail(bank.ErrNoSuchAsset)
	w.Submit(w.mint(operator, bob, bank.MaxSupply-999, "wire")).MustFail(bank.ErrSupplyLimit)
	w.Submit(w.mint(operator, bob, 5, strings.Repeat("x", bank.MaxReferenceBytes+1))).MustFail(app.ErrBadArguments)

	deposit := apptest.Bundle{Legs: []apptest.Leg{w.mint(operator, carol, 5, "wire"), w.cards.Call(bob, bank.CallSend, nil)}}
	committed := 0
	for _, o := range w.RunTogether(deposit, deposit, deposit) {
		if o.Err == nil {
			committed++
		}
	}
	w.Submit(w.mint(operator, bob, 6, "wire")).MustFail(bank.ErrReferenceUsed)
	require.Equal(t, []int{1, 5, 1005}, []int{committed, holding(w.payments, carol), int(w.books().Supply)})

	w.Submit(payUSD(w.payments, carol, operator, 5)).MustCommit()
	withdrawal := w.payments.Call(operator, bank.CallAssetBurn, bank.Burn{Asset: usd, Amount: 2, Reference: "wire"})
	w.Submit(withdrawal).MustCommit()
	w.Submit(withdrawal).MustFail(bank.ErrReferenceUsed)
	require.Equal(t, bank.Receipts{Mint: &bank.Receipt{Account: carol, Amount: 5}, Burn: &bank.Receipt{Account: operator, Amount: 2}},
		apptest.Query[bank.Receipts](w.payments, bank.QueryAssetReference, bank.Reference{Asset: usd, Reference: "wire"}))
}

func TestAnAssetHasOneSpelling(t *testing.T) {
	for _, name := range []bank.Asset{"", "usd", "usd@", "@2", "usd@0", "usd@02", "usd@+2", "USD@2", "u-d@2", "usd@2@2", `a"a@2`, "usd@4294967296", "abcdefghijklmnopq@2"} {
		_, err := name.Home()
		require.ErrorIs(t, err, app.ErrBadArguments, name)
	}
}

func TestAnAssetTravelsThroughItsHomeOnCountersAlone(t *testing.T) {
	w := newAssetWorld(t)
	w.Run(moveUSD(alice, 300, w.payments, w.exchange)).MustCommit()
	w.Run(moveUSD(alice, 100, w.exchange, w.cards)).MustFail(bank.ErrNotFromHome)
	w.Run(moveUSD(alice, 301, w.exchange, w.payments, w.stranger)).MustFail(app.ErrInsufficient)
	w.Run(moveUSD(alice, 100, w.exchange, w.payments, w.stranger)).MustCommit()
	w.Submit(payUSD(w.stranger, alice, carol, 40), payUSD(w.exchange, alice, bob, 1)).MustCommit()
	require.Equal(t, []int{700, 199, 40}, []int{holding(w.payments, alice), holding(w.exchange, alice), holding(w.stranger, carol)})
	require.Equal(t, funds, balance(w.payments, alice))
	require.Empty(t, w.HotKeys())
}

func TestAnAssetNeverPassesForAnotherOrForCash(t *testing.T) {
	w := newAssetWorld(t)
	w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "fake", Issuer: alice})).MustCommit()
	for method, args := range map[string]any{
		bank.CallReceive:      receive(w.payments, 5),
		bank.CallAssetReceive: bank.AssetFlow{Asset: "fake@2", Receive: receive(w.payments, 5).Receive},
	} {
		b := moveUSD(alice, 5, w.payments, w.cards)
		b.Legs[1] = w.cards.Call(alice, method, args)
		w.Run(b).MustFail(bank.ErrWrongPayment)
	}
}

// forger has a bank, and a call that sends any message.
func forger(send func(*app.Context, app.ChainID, []byte) error) *app.Application {
	a := bank.New("forger", 1, bank.Extension{})
	app.Call(a, "forge", "", func(ctx *app.Context, m app.Message) (app.None, error) { return app.None{}, send(ctx, m.To, m.Data) })
	return a
}

func TestADishonestChainTakesOnlyWhatItWasSent(t *testing.T) {
	w := newAssetWorld(t)
	genesis := []byte(`{"version":1}`)
	crook := w.Add("crook", forger((*app.Context).SendReserved), genesis)
	careless := w.Add("careless", forger((*app.Context).Send), genesis)
	forge := func(from, to *apptest.Chain, amount uint64) *apptest.Outcome {
		b := moveUSD(bob, amount, from, to)
		b.Legs[0] = from.Call(bob, "forge", b.Messages[0])
		return w.Run(b)
	}
	w.Run(moveUSD(alice, 10, w.payments, careless)).MustCommit()
	forge(careless, w.payments, 10).MustFail(app.ErrMessages)
	w.Run(moveUSD(alice, 10, careless, w.payments, crook)).MustCommit()
	forge(crook, w.payments, 11).MustFail(bank.ErrUntrusted)
	forge(crook, w.cards, 1).MustFail(bank.ErrNotFromHome)
	require.Empty(t, w.books(crook).Faults)
	require.Equal(t, []string{"the supply is 1000, but its home accounts for 990"}, w.books().Faults)
	forge(crook, w.payments, 10).MustCommit()
	require.Equal(t, []string{"crook should have 0, but it counts 10, and its accounts hold 10"}, w.books(crook).Faults)
}

func TestTheIssuerFreezesAndBurnsOnAnyChain(t *testing.T) {
	w := newAssetWorld(t)
	w.Run(moveUSD(alice, 300, w.payments, w.exchange)).MustCommit()
	freeze := bank.Freeze{Asset: usd, Account: alice, Chains: []app.ChainID{w.exchange.ID}}
	burn := bank.Burn{Asset: usd, From: alice, Amount: 100, Chain: w.exchange.ID}
	w.Run(w.same(operator, bank.CallAssetBurn, burn, w.payments, w.exchange)).MustFail(bank.ErrNotFrozen)
	w.Submit(w.payments.Call(operator, bank.CallAssetBurn, bank.Burn{Asset: usd, From: alice, Amount: 1})).MustFail(bank.ErrNotFrozen)
	w.Run(w.same(bob, bank.CallAssetFreeze, freeze, w.payments, w.exchange)).MustFail(bank.ErrNotIssuer)
	w.Submit(w.exchange.Call(operator, bank.CallAssetFreeze, freeze)).MustFail(app.ErrMessages)
	for range 2 {
		w.Run(w.same(operator, bank.CallAssetFreeze, freeze, w.payments, w.exchange)).MustCommit()
	}
	w.Submit(payUSD(w.payments, alice, bob, 1)).MustFail(bank.ErrFrozen)
	w.Run(moveUSD(alice, 1, w.exchange, w.payments)).MustFail(bank.ErrFrozen)
	w.Submit(w.mint(operator, alice, 1, "")).MustCommit()

	w.Run(w.same(bob, bank.CallAssetBurn, burn, w.payments, w.exchange)).MustFail(bank.ErrNotIssuer)
	uneven := w.same(operator, bank.CallAssetBurn, burn, w.payments, w.exchange)
	uneven.Legs[1] = w.exchange.Call(operator, bank.CallAssetBurn, bank.Burn{Asset: usd, From: alice, Amount: 1, Chain: w.exchange.ID})
	w.Run(uneven).MustFail(app.ErrMessages)
	w.Run(w.same(operator, bank.CallAssetBurn, burn, w.payments, w.exchange)).MustCommit()
	freeze.Lift = true
	w.Run(w.same(operator, bank.CallAssetFreeze, freeze, w.payments, w.exchange)).MustCommit()
	w.Run(moveUSD(alice, 200, w.exchange, w.payments)).MustCommit()
	require.Equal(t, []int{901, 901}, []int{holding(w.payments, alice), int(w.books().Supply)})
}

func TestAFreezeGetsPastItsTargetsOpenBundles(t *testing.T) {
	w := newAssetWorld(t)
	var together []apptest.Bundle
	for range 40 {
		together = append(together, moveUSD(alice, 1, w.payments, w.cards))
	}
	together[20] = w.same(operator, bank.CallAssetFreeze, bank.Freeze{Asset: usd, Account: alice}, w.payments)
	w.RunTogether(together...)[20].MustCommit()
	w.Submit(payUSD(w.payments, alice, bob, 1)).MustFail(bank.ErrFrozen)
}

func TestASessionHasACapForEachAsset(t *testing.T) {
	w := newAssetWorld(t)
	change := session(game, 100, bank.CallTransfer, bank.CallAssetTransfer, bank.CallAssetMint)
	w.change(alice, change).MustCommit()
	w.Submit(payUSD(w.payments, game, bob, 1).For(alice)).MustFail(app.ErrOverCap)

	change.Add[0].SpendAssets = map[string]uint64{"usd@2": 30, "eur@2": 900}
	w.change(alice, change).MustCommit()
	w.Submit(payUSD(w.payments, game, bob, 20).For(alice)).MustCommit()
	w.Submit(payUSD(w.payments, game, bob, 11).For(alice)).MustFail(app.ErrOverCap)
	w.Submit(w.payBob(game, 100)).MustCommit()
	require.Equal(t, map[string]uint64{"usd@2": 10, "eur@2": 900}, keysOf(w.payments)[1].SpendAssets)

	w.change(alice, revoke(game)).MustCommit()
	w.change(alice, session(game, 100, bank.CallAssetTransfer)).MustCommit()
	w.Submit(payUSD(w.payments, game, bob, 1).For(alice)).MustFail(app.ErrOverCap)

	w.ChangeKeys(operator, operator, change, w.payments).MustCommit()
	w.Submit(w.mint(game, bob, 30, "").For(operator)).MustCommit()
	w.Submit(w.mint(game, bob, 1, "").For(operator)).MustFail(app.ErrOverCap)
}

func TestTheBooksBalanceAfterAnyMixOfCalls(t *testing.T) {
	w, r := newAssetWorld(t), rand.New(rand.NewPCG(1, 2))
	people, committed := []app.Account{operator, alice, bob, carol}, 0
	for range 40 {
		var together []apptest.Bundle
		for range 12 {
			who, other, amount := people[r.IntN(4)], people[r.IntN(4)], r.Uint64N(200)
			away := []*apptest.Chain{w.exchange, w.cards, w.stranger}[r.IntN(3)]
			together = append(together, []apptest.Bundle{
				{Legs: []apptest.Leg{w.mint(operator, who, amount, fmt.Sprint(r.IntN(50)))}},
				{Legs: []apptest.Leg{payUSD(away, who, other, amount/4), payUSD(w.payments, other, who, amount/4)}},
				moveUSD(who, amount, w.payments, away),
				moveUSD(who, amount, away, w.payments, w.points),
				w.same(operator, bank.CallAssetFreeze, bank.Freeze{Asset: usd, Account: who, Lift: amount > 50, Chains: []app.ChainID{away.ID}}, w.payments, away),
				w.same(operator, bank.CallAssetBurn, bank.Burn{Asset: usd, From: who, Amount: amount / 9, Chain: away.ID}, w.payments, away),
			}[r.IntN(6)])
		}
		for _, o := range w.RunTogether(together...) {
			if o.Err == nil {
				committed++
			}
		}
		report := w.books()
		require.Empty(t, report.Faults)
		require.Equal(t, report.Supply, report.Found.Uint64())
	}
	require.Greater(t, committed, 150)
}

func TestTheBooksMissWhatWentToAChainWithoutABank(t *testing.T) {
	w, sink := newWorld(t), app.New("sink", 1)
	w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "usd"})).MustCommit()
	w.Submit(w.mint(operator, alice, 1000, "")).MustCommit()
	app.Call(sink, "take", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		_, err := ctx.Receive(w.payments.ID)
		return app.None{}, err
	})
	far := w.Add("sink", sink, nil)
	require.Empty(t, w.books(far).Faults)

	b := moveUSD(alice, 200, w.payments, far)
	b.Legs[1] = far.Call(alice, "take", app.None{})
	w.Run(b).MustCommit()
	require.Equal(t, []string{"sink was sent 200, but has no bank that could count it"}, w.books(far).Faults)
}

func TestOldSlotsKnowNoAssets(t *testing.T) {
	old, err := apptest.NewSerial(forger((*app.Context).Send).Under(wire.Rules(3)), 1, []byte(`{"version":1}`))
	require.NoError(t, err)
	require.ErrorIs(t, old.Try(app.Invocation{Chain: 1}, bank.CallAssetCreate, []byte(`{"symbol":"usd"}`)).Err, app.ErrUnknownMethod)
	message := app.Message{From: 1, To: 2, Data: []byte(`{"bank_asset":"`)}
	require.Nil(t, old.Try(app.Invocation{Chain: 1, Messages: []app.Message{message}}, "forge", []byte(`{"To":2,"Data":"eyJiYW5rX2Fzc2V0Ijoi"}`)).Err)
}

func TestCashBuysPointsAndPointsAreNeverCash(t *testing.T) {
	net := apptest.New(t)
	add := func(a *app.Application, id app.ChainID) *apptest.Chain {
		genesis, err := apps.GenesisAmong(a.Name(), id, []app.ChainID{1}, []app.ChainID{2}, []app.Account{alice}, funds)
		require.NoError(t, err)
		return net.Add(a.Name(), a, genesis)
	}
	cash, loyalty := add(payments.New(), 1), add(points.New(), 2)
	p := bank.Payment{To: carol, Amount: 50}
	net.Run(pay(cash, loyalty, alice, p, bank.CallReceive, receive(cash, 50))).MustCommit()
	net.Run(pay(loyalty, cash, carol, p, bank.CallReceive, receive(loyalty, 50))).MustFail(bank.ErrOneWay)

	report, err := books.Count("", books.Chain{Ask: cash.Ask}, books.Chain{Ask: loyalty.Ask, Accounts: []app.Account{alice, carol}})
	require.NoError(t, err)
	require.Empty(t, report.Faults)
	require.EqualValues(t, 2*funds, report.Found.Int64())
}

func TestGenesisDataHasAssetsAndTheApplicationsOwnPart(t *testing.T) {
	var read struct {
		Admin app.Account `json:"admin"`
	}
	shop := bank.New("shop", 1, bank.Extension{Genesis: func(ctx *app.Context, g *bank.Genesis) error { return g.DecodeApp(ctx, &read) }})
	data := fmt.Appendf(nil, `{"version":1,"assets":[{"symbol":"usd","issuer":"%s"}],"app":{"admin":"%s"}}`, alice, bob)
	chain := apptest.New(t).Add("shop", shop, data)
	require.Equal(t, bob, read.Admin)
	require.Equal(t, alice, apptest.Query[bank.Supply](chain, bank.QueryAssetSupply, bank.SupplyQuestion{Asset: "usd@1"}).Issuer)

	_, err := apptest.NewSerial(payments.New(), 1, data)
	require.ErrorContains(t, err, "does not read")
	_, err = apptest.NewSerial(shop, 1, []byte(`{"version":1,"app":{"admn":1}}`))
	require.ErrorContains(t, err, "admn")
}

func TestOnlyThoseWhomTheGenesisNamesCreateAssets(t *testing.T) {
	w := newWorld(t)
	for _, stranger := range []app.Account{carol, bob} {
		w.Submit(w.payments.Call(stranger, bank.CallAssetCreate, bank.Creation{Symbol: "usd"})).MustFail(bank.ErrNotCreator)
	}
	w.Submit(w.payments.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "usd", Issuer: carol})).MustCommit()
	w.Submit(w.mint(operator, bob, 1, "")).MustFail(bank.ErrNotIssuer)
	w.Submit(w.mint(carol, bob, 1, "")).MustCommit()
	w.Submit(w.payments.Call(carol, bank.CallAssetCreate, bank.Creation{Symbol: "eur"})).MustFail(bank.ErrNotCreator)

	own := w.Add("own", payments.New(), fmt.Appendf(nil, `{"version":1,"assets":[{"symbol":"usd","issuer":"%s"}]}`, carol))
	w.Submit(own.Call(operator, bank.CallAssetCreate, bank.Creation{Symbol: "eur"})).MustFail(bank.ErrNotCreator)
	w.Submit(own.Call(carol, bank.CallAssetCreate, bank.Creation{Symbol: "eur"})).MustCommit()
}

func TestTheBooksShowAUnitThatAProgramHasMadeFromNothing(t *testing.T) {
	forger := bank.New("forger", 1, bank.Extension{})
	app.Call(forger, "forge", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, bank.Balances.Add(ctx, ctx.Signer(), 1)
	})
	w := newWorld(t)
	chain := w.Add("forger", forger, []byte(`{"version":1}`))
	require.Empty(t, w.booksOf("", chain).Faults)
	w.Submit(chain.Call(carol, "forge", nil)).MustCommit()
	require.Equal(t, []string{"forger began with 0, but accounts for 1"}, w.booksOf("", chain).Faults)
}
