package apps_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/cards"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/apps/payments"
	"harborline.example/harborline/internal/protocol/authority"
)

var game, paper, phone = apptest.Account("game"), apptest.Account("paper"), apptest.Account("phone")

func grant(key app.Account, role app.Role) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{{Key: key, Role: role}}}
}

// session lasts until an hour after the start.
func session(key app.Account, spend uint64, methods ...string) app.KeyChange {
	return app.KeyChange{Add: []app.Grant{
		{Key: key, Role: app.SessionKey, Methods: methods, Spend: spend, Expires: apptest.Start.Add(time.Hour).Unix()},
	}}
}

func revoke(keys ...app.Account) app.KeyChange { return app.KeyChange{Remove: keys} }

// change is of Alice's keys, on all chains but the stranger's.
func (w *world) change(by app.Account, change app.KeyChange) *apptest.Outcome {
	return w.ChangeKeys(alice, by, change, w.exchange, w.payments, w.cards, w.points)
}

func (w *world) payBob(key app.Account, amount uint64) apptest.Leg {
	return w.payments.Call(key, bank.CallTransfer, bank.Payment{To: bob, Amount: amount}).For(alice)
}

func keysOf(chain *apptest.Chain) []app.Grant {
	return apptest.Query[[]app.Grant](chain, app.KeysQuery, app.KeyHolder{Account: alice})
}

func TestASessionIsLimitedInMethodsTimeAndSpending(t *testing.T) {
	w := newWorld(t)
	w.Submit(w.payBob(game, 1)).MustFail(app.ErrNotAuthorized)
	w.change(alice, session(game, 100, bank.CallTransfer)).MustCommit()
	w.Submit(w.payBob(game, 60)).MustCommit()
	w.Submit(w.payBob(game, 41)).MustFail(app.ErrOverCap)
	w.Submit(w.payBob(game, 30).Then(bank.CallTransfer, bank.Payment{To: bob, Amount: 11})).MustFail(app.ErrOverCap)
	w.Submit(w.payBob(game, 1).Then(bank.CallSend, bank.Flow{})).MustFail(app.ErrNotAuthorized)
	w.Submit(w.payBob(game, 1).For(bob)).MustFail(app.ErrNotAuthorized)
	w.Submit(w.stranger.Call(game, bank.CallTransfer, bank.Payment{To: bob}).For(alice)).MustFail(app.ErrNotAuthorized)
	w.change(game, grant(game, app.OwnerKey)).MustFail(app.ErrNotAuthorized)
	require.Equal(t, []int{funds - 60, 40}, []int{balance(w.payments, alice), int(keysOf(w.payments)[1].Spend)})

	w.change(alice, revoke(game)).MustCommit()
	w.Submit(w.payBob(game, 1)).MustFail(app.ErrNotAuthorized)
	w.change(alice, session(game, 0, bank.CallTransfer)).MustCommit()
	w.Submit(w.payBob(game, 1)).MustFail(app.ErrOverCap)
	w.Advance(time.Hour - time.Second)
	w.Submit(w.payBob(game, 0)).MustCommit()
	w.Advance(time.Second)
	w.Submit(w.payBob(game, 0)).MustFail(app.ErrNotAuthorized)
	require.Equal(t, grant(alice, app.OwnerKey).Add, keysOf(w.payments))
}

func TestACapCountsWhatATradeLoses(t *testing.T) {
	const market, lots = exchange.Markets - 1, 10
	w, mark := newWorld(t), exchange.FirstMark(market)
	order := func(key app.Account, side exchange.Side, price, size int64) apptest.Leg {
		return w.exchange.Call(key, exchange.CallOrder, exchange.Order{Ticket: exchange.Ticket{Market: market, Side: side, Price: price}, Size: size})
	}
	left := func() int { return int(keysOf(w.exchange)[1].Spend) }
	w.Submit(order(alice, exchange.Buy, mark+exchange.OperatorSpread, lots)).MustCommit()
	w.Submit(order(bob, exchange.Buy, mark-19, lots)).MustCommit()
	w.change(alice, session(game, 19*3-1, exchange.CallOrder)).MustCommit()
	w.Submit(order(game, exchange.Sell, mark-19, 3).For(alice)).MustFail(app.ErrOverCap)

	w.change(alice, session(game, 1000, exchange.CallOrder)).MustCommit()
	w.Submit(order(game, exchange.Sell, mark-19, lots).For(alice)).MustCommit()
	require.Equal(t, 1000-19*lots, left(), "closing a position costs only its loss")
	before := balance(w.exchange, alice)
	w.Submit(order(game, exchange.Buy, mark+exchange.OperatorSpread, 1).For(alice)).MustCommit()
	require.Equal(t, before-balance(w.exchange, alice), 1000-19*lots-left(), "a loss that the balance pays counts once")
}

func TestACapCountsChipsAsTheyAreBoughtOrStaked(t *testing.T) {
	w := newWorld(t)
	move := func(buyIn uint64) *apptest.Outcome {
		return w.Submit(w.cards.Call(game, cards.CallMove, cards.Move{BuyIn: buyIn, Commitment: cards.Bytes32{1}}).For(alice))
	}
	w.Submit(w.cards.Call(alice, cards.CallBuyIn, cards.BuyIn{Amount: 1000})).MustCommit()
	w.change(alice, session(game, 2*cards.TurnCost, cards.CallMove, cards.CallCashOut)).MustCommit()
	move(cards.TurnCost).MustCommit()
	move(100).MustCommit()
	move(0).MustFail(app.ErrOverCap)
	w.Submit(w.cards.Call(game, cards.CallCashOut, cards.BuyIn{Amount: 850}).For(alice)).MustCommit()
}

func TestOpenBundlesCannotOutrunACap(t *testing.T) {
	w := newWorld(t)
	w.change(alice, session(game, 100, bank.CallSend)).MustCommit()
	deposit := func(r bank.Remittance) apptest.Bundle {
		out, in := r, r
		out.Chain, in.Chain, out.To, in.To = w.payments.ID, w.exchange.ID, bob, bob
		return apptest.Bundle{Legs: []apptest.Leg{
			w.exchange.Call(game, bank.CallSend, bank.Flow{Send: []bank.Remittance{out}}).For(alice),
			w.payments.Call(bob, bank.CallReceive, bank.Flow{Receive: []bank.Remittance{in}}),
		}, Decider: w.payments}
	}
	committed := 0
	for _, o := range w.RunTogether(slices.Repeat([]apptest.Bundle{w.Discover(deposit(bank.Remittance{Amount: 30}))}, 10)...) {
		if o.Err == nil {
			committed++
		}
	}
	require.Equal(t, 3, committed)

	setter := app.New("setter", 1)
	app.Call(setter, "set", "", func(ctx *app.Context, value uint64) (app.Amount, error) { return ctx.SetAmount("x", value) })
	chain := w.Add("setter", setter, nil)
	open := func(most uint64) *apptest.Outcome {
		b := deposit(bank.Remittance{Open: "x"})
		b.Legs, b.Amounts = append(b.Legs, chain.Call(bob, "set", 4)), []app.OpenAmount{chain.Sets("x", 0, most)}
		b.Messages = []app.Message{bank.OpenMessage(w.exchange.ID, w.payments.ID, bob, "x")}
		return w.Run(b)
	}
	open(11).MustFail(app.ErrOverCap)
	open(10).MustCommit()
	require.Equal(t, []int{funds - 94, 6}, []int{balance(w.exchange, alice), int(keysOf(w.exchange)[1].Spend)})
}

func TestARecoveryKeyTakesAnAccountBackFromAThief(t *testing.T) {
	w, thief := newWorld(t), apptest.Account("thief")
	w.ChangeKeys(alice, alice, grant(paper, app.RecoveryKey), w.cards).MustCommit()
	w.change(alice, grant(paper, app.RecoveryKey)).MustCommit()
	w.Submit(w.payBob(paper, 1)).MustFail(app.ErrNotAuthorized)
	for _, change := range []app.KeyChange{revoke(paper), grant(paper, app.OwnerKey), grant(thief, app.RecoveryKey), session(paper, 0, "x")} {
		w.change(alice, change).MustFail(app.ErrNotAuthorized)
	}
	replace := func(key app.Account) app.KeyChange {
		return app.KeyChange{RemoveAll: true, Add: grant(key, app.OwnerKey).Add}
	}
	w.change(alice, replace(thief)).MustCommit()
	w.change(thief, session(game, 5, bank.CallTransfer)).MustCommit()

	require.Equal(t, app.KeysChanged{Added: 1, Removed: 2}, apptest.Result[app.KeysChanged](w.change(paper, replace(phone)), 0))
	for _, key := range []app.Account{alice, thief, game} {
		w.Submit(w.payBob(key, 1)).MustFail(app.ErrNotAuthorized)
		tried := apptest.Query[app.Tried](w.payments, app.TryQuery, app.Trial{Signer: key, Account: alice, Call: bank.CallTransfer})
		require.Equal(t, app.ErrNotAuthorized.Code, tried.Code)
	}
	own := func(key app.Account) apptest.Leg {
		return w.payments.Call(key, bank.CallTransfer, bank.Payment{To: operator, Amount: 1})
	}
	w.Submit(own(alice)).MustFail(app.ErrNotAuthorized)
	w.Submit(own(bob)).MustCommit()
	w.ChangeKeys(bob, bob, replace(phone), w.payments).MustCommit()
	w.Submit(own(bob)).MustFail(app.ErrNotAuthorized)
	w.Submit(w.payBob(phone, funds)).MustCommit()
}

func TestOfTwoOwnersThatRemoveEachOtherOneStays(t *testing.T) {
	w := newWorld(t)
	w.change(alice, grant(phone, app.OwnerKey)).MustCommit()
	w.change(alice, grant(paper, app.RecoveryKey)).MustCommit()
	removal := func(by, of app.Account) (b apptest.Bundle) {
		for _, chain := range []*apptest.Chain{w.exchange, w.payments} {
			b.Legs = append(b.Legs, chain.Call(by, app.SetKeysCall, revoke(of)).For(alice))
		}
		return b
	}
	outcomes := w.RunTogether(removal(phone, alice), removal(alice, phone))
	outcomes[0].MustCommit()
	require.ErrorContains(t, outcomes[1].Err, "conflict: a change of the account's keys")
	w.RunTogether(removal(alice, phone))[0].MustFail(app.ErrNotAuthorized)
}

func TestBadChangesOfKeys(t *testing.T) {
	w := newWorld(t)
	inMillis := session(game, 0, "x")
	inMillis.Add[0].Expires *= 1000
	for _, change := range []app.KeyChange{
		revoke(alice), {RemoveAll: true}, session(alice, 0, "x"), grant(game, ""), grant(game, "admin"), grant(app.Account{}, app.OwnerKey),
		{Add: []app.Grant{{Key: game, Role: app.OwnerKey, Spend: 5}}}, inMillis, grant(game, app.SessionKey),
		session(game, 0), session(game, 0, app.SetKeysCall), session(game, 0, "x\x00"+app.SetKeysCall), session(game, 1<<63, "x"),
	} {
		w.change(alice, change).MustFail(app.ErrBadArguments)
	}
	w.change(alice, session(game, 0, slices.Repeat([]string{strings.Repeat("m", 64)}, 64)...)).MustFail(app.ErrTooLarge)
	w.Submit(w.payBob(alice, 1).Then(app.SetKeysCall, grant(game, app.OwnerKey))).MustFail(app.ErrBadArguments)
	for i := range 31 {
		w.change(alice, session(apptest.Account(fmt.Sprint(i)), 1, "x")).MustCommit()
	}
	next := session(game, 1, "x")
	next.Add[0].Expires += 60
	w.change(alice, next).MustFail(app.ErrTooLarge)
	w.Advance(time.Hour)
	w.change(alice, next).MustCommit()

	evm := w.Add("evm", app.New("evm", 1), nil, apptest.EVM(1, 1e9))
	w.ChangeKeys(alice, alice, grant(phone, app.OwnerKey), evm).MustFail(app.ErrUnknownMethod)
	require.Equal(t, app.ErrUnknownMethod, payments.New().Under(3).DecodeCall(app.SetKeysCall, nil).Run(nil, app.Invocation{}).Err)
}

func TestASessionPartsWithNoMoreCardsThanItsCap(t *testing.T) {
	w := newWorld(t)
	first, second := cards.Card{Edition: alice, Number: 1}, cards.Card{Edition: alice, Number: 2}
	call := func(method string, args any) *apptest.Outcome {
		return w.Submit(w.cards.Call(game, method, args).For(alice))
	}
	granted := session(game, 0, cards.CallSell, cards.CallOffer)
	w.change(alice, granted).MustCommit()
	call(cards.CallSell, cards.Sale{Card: first, Buyer: bob}).MustFail(app.ErrOverCap)
	call(cards.CallOffer, cards.Offer{Card: first, Price: 1}).MustFail(app.ErrOverCap)
	call(cards.CallOffer, cards.Offer{Card: first}).MustCommit()

	granted.Add[0].SpendAssets = map[string]uint64{"cards": 1}
	w.change(alice, granted).MustCommit()
	call(cards.CallSell, cards.Sale{Card: first, Buyer: bob}).MustCommit()
	call(cards.CallSell, cards.Sale{Card: second, Buyer: bob}).MustFail(app.ErrOverCap)
}

func TestUnderTheFourthRulesASessionSellsCardsWithoutACap(t *testing.T) {
	genesis, err := apps.Genesis(cards.Name, []app.ChainID{1}, []app.Account{alice}, funds)
	require.NoError(t, err)
	chain, err := apptest.NewSerial(cards.New().Under(4), 1, genesis)
	require.NoError(t, err)
	sale, err := json.Marshal(cards.Sale{Card: cards.Card{Edition: alice}, Buyer: bob})
	require.NoError(t, err)
	require.Nil(t, chain.Call(app.Invocation{Chain: 1, Signer: alice, Key: game, Session: true}, cards.CallSell, sale).Err)
}

func TestAReplacedKeyOwnsNothingOnALaterChain(t *testing.T) {
	w := newWorld(t)
	w.change(alice, grant(paper, app.RecoveryKey)).MustCommit()
	w.change(alice, app.KeyChange{RemoveAll: true, Add: grant(phone, app.OwnerKey).Add}).MustCommit()
	w.change(phone, session(game, 5, bank.CallTransfer)).MustCommit()
	w.ChangeKeys(bob, bob, grant(phone, app.OwnerKey), w.payments).MustCommit()
	genesis, err := apps.Genesis(cards.Name, nil, []app.Account{bob}, funds)
	require.NoError(t, err)
	later := w.Add("later", cards.New(), genesis)
	w.Submit(later.Call(bob, bank.CallTransfer, bank.Payment{To: alice, Amount: 5})).MustCommit()
	pay := bank.Payment{To: bob, Amount: 5}
	w.Submit(later.Call(alice, bank.CallTransfer, pay)).MustFail(app.ErrNotAuthorized)
	w.Submit(later.Call(game, bank.CallTransfer, pay).For(alice)).MustFail(app.ErrNotAuthorized)
	w.Submit(later.Call(phone, bank.CallTransfer, pay).For(bob)).MustFail(app.ErrNotAuthorized)
	w.Submit(later.Call(phone, bank.CallTransfer, pay).For(alice)).MustCommit()
	w.ChangeKeys(alice, paper, revoke(phone), later).MustCommit()
}

func TestUnderTheFourthRulesAllGenesisDataIsTheApplications(t *testing.T) {
	genesis, err := apps.Genesis(cards.Name, nil, []app.Account{bob}, funds)
	require.NoError(t, err)
	_, err = apptest.NewSerial(cards.New().Under(4), 1, authority.WithHeirs(genesis, []authority.Heirs{{Account: alice, Owners: []app.Account{phone}}}))
	require.ErrorContains(t, err, "reading the data's JSON")
}
