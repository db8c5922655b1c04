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
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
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
	app.Call(first, "lock", "", func(ctx *app.Context, _ app.None) (app.None, error) {
		return app.None{}, ctx.Add(terms.Key(6), 1) // as the bank counts what chain 6 was sent
	})
	app.MigrateTable(second, terms, func(*app.Context, uint64, string) error { return app.ErrFailed })
	net := apptest.New(t)
	chain := net.Add("saver", first, []byte(`{"version":1}`))
	net.Submit(chain.Call(alice, "save", 70)).MustCommit()
	net.Submit(chain.Call(alice, "lock", nil)).MustCommit()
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
