package app_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/apps/exchange"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var (
	deals    = app.NewCounters[uint64]("escrow")
	deposits = app.NewCounters[app.Account]("reserve")
	terms    = app.NewTable[uint64, string]("escrow")
	markets  = app.NewCounters[uint8]("market")
)

func callOn(a *app.Application, rules wire.Rules, body func(*app.Context) error) *app.Error {
	app.Call(a, "run", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, body(ctx) })
	return a.Under(rules).DecodeCall("run", nil).Run(resolve.NewOverlay(resolve.Map{}), app.Invocation{Chain: 1}).Err
}

func TestAnAuthorsTableCannotReachTheBanksKeys(t *testing.T) {
	withBank := func() *app.Application { return bank.New("bazaar", 1, bank.Extension{}) }
	deal := func(ctx *app.Context) error { return deals.Add(ctx, 4, 500) }
	require.ErrorIs(t, callOn(withBank(), wire.NewestRules, deal), app.ErrNameTaken)
	require.Nil(t, callOn(withBank(), 2, deal))
	require.Nil(t, callOn(app.New("plain", 1), wire.NewestRules, deal), "the bank is only imported")
	require.Nil(t, callOn(withBank(), wire.NewestRules, func(ctx *app.Context) error { return deposits.Add(ctx, alice, 1) }),
		"no key of the bank's is so long")

	list := func(ctx *app.Context) error { return markets.Add(ctx, 1, 1) }
	require.ErrorIs(t, callOn(exchange.New(), wire.NewestRules, list), app.ErrNameTaken)
	require.Nil(t, callOn(withBank(), wire.NewestRules, list))
}

func TestAKeyThatFitsOneTableFitsAll(t *testing.T) {
	longest := app.NewCounters[string](strings.Repeat("n", wire.MaxNameBytes))
	add := func(rules wire.Rules, bytes int) *app.Error {
		const lengthBytes = 2
		return runUnder(rules, nil, nil, func(ctx *app.Context) error {
			return longest.Add(ctx, strings.Repeat("k", bytes-lengthBytes), 1)
		}).Err
	}
	require.Nil(t, add(wire.NewestRules, app.MaxKeyBytes))
	require.ErrorIs(t, add(wire.NewestRules, app.MaxKeyBytes+1), app.ErrTooLarge)
	require.ErrorIs(t, add(2, app.MaxKeyBytes), app.ErrTooLarge)
}

func TestOnlyTheBankSendsWhatPassesForAPayment(t *testing.T) {
	payment := bank.Payment{To: apptest.Account("bob"), Amount: 100}
	call := func(rules wire.Rules, m app.Message, body func(*app.Context) error) *app.Error {
		a := bank.New("tips", 1, bank.Extension{})
		a.ReserveMessages(func([]byte) bool { return false }) // as another library might
		app.Call(a, "run", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, body(ctx) })
		in := app.Invocation{Chain: 1, Messages: []app.Message{m}}
		return a.Under(rules).DecodeCall("run", nil).Run(resolve.NewOverlay(resolve.Map{}), in).Err
	}
	for _, m := range []app.Message{bank.Message(1, 2, payment), bank.OpenMessage(1, 2, payment.To, "proceeds")} {
		send := func(ctx *app.Context) error { return ctx.Send(2, m.Data) }
		require.ErrorIs(t, call(wire.NewestRules, m, send), app.ErrMessages)
		require.Nil(t, call(2, m, send))
	}
	require.Nil(t, call(wire.NewestRules, bank.Message(1, 2, payment), func(ctx *app.Context) error {
		return bank.SendPayment(ctx, 2, payment.To, app.Fixed(payment.Amount))
	}))

	receipt := []byte(`{"amount":100,"to":"` + payment.To.String() + `"}`)
	require.Nil(t, call(wire.NewestRules, app.Message{From: 1, To: 2, Data: receipt}, func(ctx *app.Context) error {
		return ctx.Send(2, receipt)
	}))
	receive := func(ctx *app.Context) error {
		_, _, err := bank.ReceivePayment(ctx, 2)
		return err
	}
	require.ErrorIs(t, call(wire.NewestRules, app.Message{From: 2, To: 1, Data: receipt}, receive), app.ErrMessages)
	require.Nil(t, call(2, app.Message{From: 2, To: 1, Data: receipt}, receive))
}

func TestAMigrationPassesOverTheBanksKeys(t *testing.T) {
	first, second := bank.New("saver", 1, bank.Extension{}), bank.New("saver", 2, bank.Extension{})
	app.Call(first, "save", "", func(ctx *app.Context, n uint64) (app.None, error) {
		return app.None{}, deposits.Add(ctx, ctx.Signer(), n)
	})
	app.MigrateCounters(second, deposits, func(ctx *app.Context, owner app.Account, count uint64) error {
		return bank.Balances.Add(ctx, owner, count)
	})
	app.Migrate(second, func(ctx *app.Context) error {
		return ctx.Add(terms.Key(6), 1) // as the bank counts what chain 6 was sent
	})
	app.MigrateTable(second, terms, func(*app.Context, uint64, string) error { return app.ErrFailed })
	net := apptest.New(t)
	chain := net.Add("saver", first, []byte(`{"version":1}`))
	net.Submit(chain.Call(alice, "save", 70)).MustCommit()
	chain.Upgrade(second)
	require.EqualValues(t, 70, apptest.Query[bank.Balance](chain, bank.QueryBalance, bank.Holder{Account: alice}).Balance)
}

func TestATimeInArgumentsIsNeverInTheHostsZone(t *testing.T) {
	a := app.New("lease", 1)
	app.Call(a, "local", "", func(_ *app.Context, times []time.Time) (bool, error) { return times[0].Location() == time.Local, nil })
	args := []byte(`["` + time.Unix(1894708800, 0).Format("2006-01-02T15:04:05-07:00") + `"]`)
	for rules, want := range map[wire.Rules]string{2: "true", wire.NewestRules: "false"} {
		require.Equal(t, want, string(a.Under(rules).DecodeCall("local", args).Run(nil, app.Invocation{}).Value))
	}
}

func TestARawKeyCannotReachTheBanksKeys(t *testing.T) {
	withBank := func() *app.Application { return bank.New("bazaar", 1, bank.Extension{}) }
	key := deals.Key(4)
	for name, use := range map[string]func(*app.Context) error{
		"Add":         func(ctx *app.Context) error { return ctx.Add(key, 500) },
		"Take":        func(ctx *app.Context) error { return ctx.Take(key, 0) },
		"AddAmount":   func(ctx *app.Context) error { return ctx.AddAmount(key, app.Fixed(500)) },
		"TakeAmount":  func(ctx *app.Context) error { return ctx.TakeAmount(key, app.Fixed(0)) },
		"Set":         func(ctx *app.Context) error { ctx.Set(key, []byte{1}); return nil },
		"Delete":      func(ctx *app.Context) error { ctx.Delete(key); return nil },
		"Get":         func(ctx *app.Context) error { ctx.Get(key); return nil },
		"AppendValue": func(ctx *app.Context) error { ctx.AppendValue(nil, key); return nil },
		"Count":       func(ctx *app.Context) error { ctx.Count(key); return nil },
		"of no table": func(ctx *app.Context) error { return ctx.Add("roster-size/", 1) },
	} {
		require.ErrorIs(t, callOn(withBank(), wire.NewestRules, use), app.ErrNameTaken, name)
		require.Nil(t, callOn(withBank(), 2, use), name)
		require.Nil(t, callOn(app.New("plain", 1), wire.NewestRules, use), name)
	}
	add := func(a *app.Application, key string) *app.Error {
		return callOn(a, wire.NewestRules, func(ctx *app.Context) error { return ctx.Add(key, 1) })
	}
	for _, free := range []string{deposits.Key(alice), "reserve", "escrow/deal-4", markets.Key(1), bank.Balances.Key(alice)} {
		require.Nil(t, add(withBank(), free), free)
	}
	require.ErrorIs(t, add(exchange.New(), markets.Key(1)), app.ErrNameTaken)
}

// Version 2 gains the bank and moves the deals away. The chain goes back to version 1, and then on to 3.
func TestTheBankKeepsItsKeysWhenAChainGoesBack(t *testing.T) {
	first, second, third := app.New("bazaar", 1), bank.New("bazaar", 2, bank.Extension{}), bank.New("bazaar", 3, bank.Extension{})
	app.Call(first, "deal", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, deals.Add(ctx, 4, 500) })
	app.Call(first, "raw", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, ctx.Add(deals.Key(4), 5) })
	app.Call(first, "save", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, deposits.Add(ctx, alice, 1) })
	app.Query(first, "deals", "", func(v *app.View, _ app.None) (uint64, error) { return deals.Get(v, 4), nil })
	app.MigrateCounters(second, deals, func(ctx *app.Context, deal, count uint64) error { return deals.Take(ctx, deal, count) })
	net := apptest.New(t)
	chain := net.Add("bazaar", first, nil)
	net.Submit(chain.Call(alice, "deal", nil)).MustCommit()
	chain.Upgrade(second)
	chain.Upgrade(first)
	for _, call := range []string{"deal", "raw"} {
		require.ErrorIs(t, net.Submit(chain.Call(alice, call, nil)).Err, app.ErrNameTaken)
		tried := apptest.Query[app.Tried](chain, app.TryQuery, app.Trial{Signer: alice, Call: call})
		require.Equal(t, app.ErrNameTaken.Code, tried.Code)
	}
	_, err := chain.Ask("deals", nil)
	require.ErrorIs(t, err, app.ErrNameTaken)
	net.Submit(chain.Call(alice, "save", nil)).MustCommit()
	chain.Upgrade(third)
	require.Zero(t, apptest.Query[bank.Returnable](chain, bank.QueryReturnable, bank.Counterpart{Chain: 4}).Amount)
}
