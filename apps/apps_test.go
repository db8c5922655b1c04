package apps_test

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/points"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

const funds = 1_000_000

var operator, alice, bob = apptest.Account("operator"), apptest.Account("alice"), apptest.Account("bob")

// world has a chain of each application, which trust one another, and a stranger that none of them trusts.
type world struct {
	*apptest.Network
	t                                           *testing.T
	exchange, payments, cards, points, stranger *apptest.Chain
	inUSD                                       []*apptest.Chain // whose unit is that asset
}

func newWorld(t *testing.T) *world {
	w := &world{Network: apptest.New(t), t: t}
	add := func(name string) *apptest.Chain {
		application, err := apps.Named(name)
		require.NoError(t, err)
		genesis, err := apps.Genesis(name, []app.ChainID{1, 2, 3, 4}, []app.Account{operator, alice, bob}, funds)
		require.NoError(t, err)
		if apps.Contended(name) {
			return w.Add(name, application, genesis, apptest.Contended())
		}
		return w.Add(name, application, genesis)
	}
	w.exchange, w.payments, w.cards = add("exchange"), add("payments"), add("cards")
	w.points, w.stranger = add("points"), add("payments")
	t.Cleanup(w.requireConserved)
	return w
}

func (w *world) requireConserved() {
	value, locked := int64(0), int64(0)
	for _, chain := range []*apptest.Chain{w.exchange, w.payments, w.cards, w.points} {
		for from, more := uint64(0), true; more; more = from != 0 {
			page := apptest.Query[bank.Tally](chain, bank.QueryAudit, bank.Page{From: from})
			value, locked, from = value+page.Value.Int64(), locked+page.Locked, page.Next
		}
	}
	require.EqualValues(w.t, 4*3*funds+exchange.OperatorFunds, value)
	require.Zero(w.t, locked)
}

func balance(chain *apptest.Chain, account app.Account) int {
	return int(apptest.Query[bank.Balance](chain, bank.QueryBalance, bank.Holder{Account: account}).Balance)
}

func receive(from *apptest.Chain, amount uint64) bank.Flow {
	return bank.Flow{Receive: []bank.Remittance{{Chain: from.ID, Amount: amount}}}
}

// pay is a bundle in which the payer sends an amount to the payee's leg on another chain.
func pay(from, to *apptest.Chain, payer app.Account, p bank.Payment, method string, args any) apptest.Bundle {
	send := bank.Flow{Send: []bank.Remittance{{Chain: to.ID, To: p.To, Amount: p.Amount}}}
	return apptest.Bundle{
		Legs:     []apptest.Leg{from.Call(payer, bank.CallSend, send), to.Call(p.To, method, args)},
		Messages: []app.Message{bank.Message(from.ID, to.ID, p)},
	}
}

func TestTransfers(t *testing.T) {
	w := newWorld(t)
	transfer := func(p bank.Payment) *apptest.Outcome { return w.Submit(w.points.Call(alice, bank.CallTransfer, p)) }
	transfer(bank.Payment{To: bob, Amount: 7}).MustCommit()
	transfer(bank.Payment{To: bob, Amount: funds}).MustFail(app.ErrInsufficient)
	transfer(bank.Payment{To: bob, Amount: 1 << 63}).MustFail(app.ErrInsufficient)
	transfer(bank.Payment{Amount: 1}).MustFail(app.ErrBadArguments)
	require.Equal(t, []int{funds - 7, funds + 7}, []int{balance(w.points, alice), balance(w.points, bob)})
}

func TestValueMovesBetweenAnyTwoChainsWithoutAHotKey(t *testing.T) {
	w := newWorld(t)
	chains := []*apptest.Chain{w.exchange, w.payments, w.cards, w.points}
	for i, from := range chains {
		to := chains[(i+1)%len(chains)]
		w.Run(pay(from, to, alice, bank.Payment{To: bob, Amount: 9}, bank.CallReceive, receive(from, 9))).MustCommit()
		w.Run(pay(from, to, bob, bank.Payment{To: alice, Amount: 4}, bank.CallReceive, receive(from, 4))).MustCommit()
	}
	require.Equal(t, funds+5, balance(w.exchange, bob))
	require.Empty(t, w.HotKeys())
}

func TestAStrangerReturnsOnlyWhatItWasSent(t *testing.T) {
	w := newWorld(t)
	move := func(from, to *apptest.Chain, amount uint64) *apptest.Outcome {
		return w.Run(pay(from, to, alice, bank.Payment{To: alice, Amount: amount}, bank.CallReceive,
			receive(from, amount)))
	}
	move(w.points, w.stranger, 5).MustCommit()
	move(w.stranger, w.points, 6).MustFail(bank.ErrUntrusted)
	move(w.stranger, w.payments, 1).MustFail(bank.ErrUntrusted)
	move(w.stranger, w.points, 3).MustCommit()
	move(w.stranger, w.points, 3).MustFail(bank.ErrUntrusted)
	move(w.stranger, w.points, 2).MustCommit()
	require.Equal(t, funds, balance(w.points, alice))
	require.Empty(t, w.HotKeys())
}

func TestValueCanGoBackTheWayItCame(t *testing.T) {
	w := newWorld(t)
	move := func(from, to *apptest.Chain, amount uint64) *apptest.Outcome {
		return w.Run(pay(from, to, alice, bank.Payment{To: alice, Amount: amount}, bank.CallReceive,
			receive(from, amount)))
	}
	returnable := func(from, to *apptest.Chain) bank.Returnable {
		return apptest.Query[bank.Returnable](to, bank.QueryReturnable, bank.Counterpart{Chain: from.ID})
	}
	move(w.payments, w.stranger, 40).MustCommit()
	move(w.points, w.stranger, 10).MustCommit()
	move(w.stranger, w.payments, 50).MustFail(bank.ErrUntrusted)
	for _, home := range []*apptest.Chain{w.payments, w.points} {
		move(w.stranger, home, returnable(w.stranger, home).Amount).MustCommit()
		require.Zero(t, returnable(w.stranger, home))
		require.Equal(t, funds, balance(home, alice))
	}
	require.Equal(t, bank.Returnable{Amount: bank.MaxClaim, Trusted: true}, returnable(w.points, w.payments))
}

func TestALegsClaimsAreCappedTogether(t *testing.T) {
	require.Less(t, resolve.DefaultLimits()[resolve.OpenLegs]*bank.MaxClaim, 1<<61)
	genesis, err := apps.Genesis("points", []app.ChainID{2}, nil, 0)
	require.NoError(t, err)
	claim := func(rules wire.Rules, amounts ...uint64) *app.Error {
		chain, err := apptest.NewSerial(points.New().Under(rules), 1, genesis)
		require.NoError(t, err)
		in, flow := app.Invocation{Chain: 1, Signer: alice}, bank.Flow{}
		for _, amount := range amounts {
			flow.Receive = append(flow.Receive, bank.Remittance{Chain: 2, Amount: amount})
			in.Messages = append(in.Messages, bank.Message(2, 1, bank.Payment{To: alice, Amount: amount}))
		}
		args, err := json.Marshal(flow)
		require.NoError(t, err)
		return chain.Call(in, bank.CallReceive, args).Err
	}
	require.Nil(t, claim(wire.NewestRules, bank.MaxClaim-1, 1))
	for _, amounts := range [][]uint64{{bank.MaxClaim + 1}, {bank.MaxClaim, 1}, {1, math.MaxUint64}} {
		require.ErrorIs(t, claim(wire.NewestRules, amounts...), bank.ErrClaimLimit)
	}
	require.Nil(t, claim(wire.LegacyRules, 1<<61, 1))
}

func TestNobodyCanMint(t *testing.T) {
	w := newWorld(t)
	p := bank.Payment{To: alice, Amount: 5}
	w.Submit(w.points.Call(alice, bank.CallReceive, receive(w.payments, 5))).MustFail(app.ErrMessages)
	w.Run(pay(w.stranger, w.points, alice, p, bank.CallReceive, receive(w.stranger, 5))).MustFail(bank.ErrUntrusted)
	w.Run(pay(w.payments, w.points, alice, p, bank.CallReceive, receive(w.payments, 6))).MustFail(bank.ErrWrongPayment)

	inflated := pay(w.payments, w.points, alice, p, bank.CallReceive, receive(w.payments, 6))
	inflated.Messages[0] = bank.Message(w.payments.ID, w.points.ID, bank.Payment{To: alice, Amount: 6})
	w.Run(inflated).MustFail(app.ErrMessages)

	twice := receive(w.payments, 5)
	twice.Receive = append(twice.Receive, twice.Receive[0])
	w.Run(pay(w.payments, w.points, alice, p, bank.CallReceive, twice)).MustFail(app.ErrMessages)
	require.Equal(t, funds, balance(w.points, alice))
}

func TestADepositFallsWithItsTrade(t *testing.T) {
	w := newWorld(t)
	trade := func(price int64) *apptest.Outcome {
		order := exchange.Order{
			Ticket: exchange.Ticket{Side: exchange.Buy, Price: price}, Size: 2, FillOrKill: true,
			Flow: receive(w.payments, 300),
		}
		bundle := pay(w.payments, w.exchange, alice, bank.Payment{To: alice, Amount: 300}, exchange.CallOrder, order)
		bundle.Decider = w.exchange
		return w.Run(bundle)
	}
	trade(1019).MustFail(exchange.ErrNotFilled)
	require.Equal(t, funds, balance(w.payments, alice))
	require.Equal(t, exchange.Placed{Filled: 2, Cost: 2040}, apptest.Result[exchange.Placed](trade(1020), 1))
	require.Equal(t, funds-300, balance(w.payments, alice))
	require.Equal(t, funds+300-2*(100+20), balance(w.exchange, alice))
}

func TestACardHasOneOwner(t *testing.T) {
	w := newWorld(t)
	card := cards.Card{Edition: alice, Number: 1}
	sale := cards.Sale{Card: card, Buyer: bob, Flow: receive(w.payments, 50)}
	bundle := pay(w.payments, w.cards, bob, bank.Payment{To: alice, Amount: 50}, cards.CallSell, sale)
	w.Run(bundle).MustCommit()
	w.Run(bundle).MustFail(cards.ErrNotOwner)
	require.Equal(t, cards.Title{Owner: bob}, apptest.Query[cards.Title](w.cards, cards.QueryCard, card))
	require.Equal(t, []int{funds + 50, funds - 50}, []int{balance(w.cards, alice), balance(w.payments, bob)})

	buy := func(price uint64) *apptest.Outcome {
		return w.Submit(w.cards.Call(operator, cards.CallBuy, cards.Purchase{Card: card, Price: price}))
	}
	buy(0).MustFail(cards.ErrNotOffered)
	w.Submit(w.cards.Call(alice, cards.CallOffer, cards.Offer{Card: card, Price: 1})).MustFail(cards.ErrNotOwner)
	w.Submit(w.cards.Call(bob, cards.CallOffer, cards.Offer{Card: card, Price: 80})).MustCommit()
	buy(79).MustFail(cards.ErrNotOffered)
	buy(80).MustCommit()
	buy(80).MustFail(cards.ErrNotOffered)
	require.Equal(t, funds+80, balance(w.cards, bob))
	require.Equal(t, operator, apptest.Query[cards.Title](w.cards, cards.QueryCard, card).Owner)
}

func TestBuyInsAndMovesShareOnlyCounters(t *testing.T) {
	w := newWorld(t)
	buyIn := cards.BuyIn{Table: 3, Amount: 40, Flow: receive(w.payments, 40)}
	bought := w.Run(pay(w.payments, w.cards, alice, bank.Payment{To: alice, Amount: 40}, cards.CallBuyIn, buyIn))
	require.NotEmpty(t, bought.MustCommit().Legs[1].Holds)
	for _, hold := range bought.Legs[1].Holds {
		require.Equal(t, apptest.Count, hold.Mode, "%q", hold.Key)
	}
	// A move is made a leg here only so that the keys that it touches are recorded.
	move := w.cards.Call(bob, cards.CallMove, cards.Move{Table: 3, BuyIn: cards.TurnCost, Commitment: cards.Bytes32{1}})
	w.Submit(move, w.payments.Call(bob, bank.CallSend, nil)).MustCommit()
	require.Empty(t, w.HotKeys())
}

// One trader, long in one account and short in another, takes no risk. After a jump of the mark he would take the
// winner's profit, and leave the loser's debt to the operator.
func TestSafetyAHedgedTraderCannotDrainTheInsuranceFund(t *testing.T) {
	w, long, short := newWorld(t), alice, bob
	call := func(signer app.Account, method string, args any) {
		w.Submit(w.exchange.Call(signer, method, args)).MustCommit()
	}
	order := exchange.Order{Ticket: exchange.Ticket{Side: exchange.Buy, Price: 1000}, Size: 9000}
	call(long, exchange.CallOrder, order)
	order.Side, order.FillOrKill = exchange.Sell, true
	call(short, exchange.CallOrder, order)
	call(operator, exchange.CallCancel, exchange.Ticket{Side: exchange.Buy, Price: 980}) // no stale quote plays a part
	call(operator, exchange.CallCancel, exchange.Ticket{Side: exchange.Sell, Price: 1020})
	fund := balance(w.exchange, operator)
	call(operator, exchange.CallSetMark, exchange.Mark{Price: 1200})
	call(long, exchange.CallLiquidate, exchange.Liquidation{Account: short})
	call(long, exchange.CallCollect, exchange.InMarket{})
	require.Equal(t, 2*funds, balance(w.exchange, long)+balance(w.exchange, short))
	require.Equal(t, fund, balance(w.exchange, operator))
}

func TestBadGenesisIsRefused(t *testing.T) {
	_, err := apps.Genesis("chess", nil, nil, 1)
	require.ErrorContains(t, err, "choose from")
	_, err = apps.Genesis("exchange", nil, nil, 1)
	require.ErrorIs(t, err, exchange.ErrNoOperator)

	good, err := apps.Genesis("points", nil, []app.Account{alice}, 1)
	require.NoError(t, err)
	application, err := apps.Named("points")
	require.NoError(t, err)
	for want, data := range map[string][]byte{
		"32 bytes":     good[:len(good)-1],
		"listed twice": append(bytes.Clone(good), alice[:]...),
		"version 2":    bytes.Replace(good, []byte(`"version":1`), []byte(`"version":2`), 1),
	} {
		_, err := apptest.NewSerial(application, 1, data)
		require.ErrorContains(t, err, want)
	}
}

// A payment to a full balance fails, and with it the call of whoever trades with its owner.
func TestNoNewChainHasEnoughValueToFillABalance(t *testing.T) {
	start := func(balance uint64) error {
		genesis, err := apps.Genesis("exchange", nil, []app.Account{operator, alice}, balance)
		require.NoError(t, err)
		_, err = apptest.NewSerial(exchange.New(), 1, genesis)
		return err
	}
	require.NoError(t, start(bank.MaxGenesisValue/2))
	require.ErrorContains(t, start(bank.MaxGenesisValue/2+1), "in all")
	const issuable = 1 << 62
	require.Less(t, uint64(bank.MaxGenesisValue+exchange.OperatorFunds+issuable), uint64(app.MaxCounter))
}
