package apps_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

func TestFourthRulesKeepTheirDigests(t *testing.T) {
	pinned.Each(t, func(t *testing.T, rules wire.Rules) {
		for _, name := range []string{"payments", "exchange", "cards", "library", "shelves"} {
			t.Run(name, func(t *testing.T) {
				sum := pinned.Sum(t, rules)
				for seed, phases := range [][]wire.Rules{{rules}, {rules - 1, rules}, {1, rules}} {
					r := &recording{t: t, Rand: rand.New(rand.NewPCG(uint64(seed), 4)), digest: sum}
					if r.run(name, phases, funds); name == "shelves" {
						require.Len(t, r.committed, 14, "every call, and a leg of several")
					}
				}
			})
		}
	})
}

var shelf = app.NewOrdered[struct{ Row, Place int32 }, string]("shelf")

// shelves has what version 4 of the rules added for applications.
func shelves() *app.Application {
	a := bank.New("shelves", 1, bank.Extension{})
	app.Scheduled(a, "dust", "", func(*app.Context, int32) error { return nil })
	app.Call(a, "shelve", "", func(ctx *app.Context, at struct{ Row, Place int32 }) (app.None, error) {
		shelf.Set(ctx, at, "book")
		return app.None{}, ctx.Schedule(fmt.Sprint(at.Row), ctx.Time().Add(time.Second), "dust", at.Row)
	})
	app.Call(a, "lend_next", "", func(ctx *app.Context, from struct{ Row, Place int32 }) (int32, error) {
		for at := range shelf.Scan(ctx, app.Range[struct{ Row, Place int32 }]{From: &from}) {
			shelf.Delete(ctx, at)
			return at.Place, nil
		}
		return 0, app.ErrFailed
	})
	return a
}

func (r *recording) shelvesCall() (string, any) {
	session, asset, amount := app.Account{7}, pick[bank.Asset](r, "usd@1", "usd@1", "eur@2", "USD"), r.Uint64N(400)
	if r.IntN(4) == 0 {
		r.in.Key, r.in.Session = session, true
	}
	at, p := struct{ Row, Place int32 }{r.Int32N(9) - 4, r.Int32N(300)}, bank.Payment{To: r.player(), Amount: amount}
	list := []bank.Remittance{{Chain: 2, To: p.To, Amount: amount}}
	switch reference := fmt.Sprint(r.IntN(90)); r.IntN(13) {
	case 0:
		return bank.CallAssetCreate, bank.Creation{Symbol: "usd", Issuer: alice}
	case 1:
		return bank.CallAssetMint, bank.Mint{Asset: asset, To: p.To, Amount: 3 * amount, Reference: reference}
	case 2:
		return bank.CallAssetBurn, bank.Burn{Asset: asset, From: p.To, Amount: amount / 4, Reference: reference}
	case 3:
		return bank.CallAssetFreeze, bank.Freeze{Asset: asset, Account: p.To, Lift: r.IntN(3) > 0}
	case 4:
		return bank.CallAssetTransfer, bank.AssetPayment{Asset: asset, To: p.To, Amount: amount}
	case 5:
		r.in.Messages = []app.Message{asset.Message(1, 2, p)}
		return bank.CallAssetSend, bank.AssetFlow{Asset: asset, Send: list}
	case 6:
		r.in.Messages = []app.Message{asset.Message(2, 1, p)}
		return bank.CallAssetReceive, bank.AssetFlow{Asset: asset, Receive: list}
	case 7:
		return app.SetKeysCall, app.KeyChange{Add: []app.Grant{{
			Key: session, Role: app.SessionKey, Methods: []string{bank.CallTransfer}, Expires: r.in.Time.Std().Unix() + 60,
			Spend: amount, SpendAssets: map[string]uint64{string(asset): amount},
		}}}
	case 8:
		call := fmt.Appendf(nil, `{"to":"%s","amount":%d}`, p.To, amount)
		method, args := (&wire.Leg{Method: bank.CallTransfer, Args: call, MoreCalls: []wire.LegCall{{Method: bank.CallTransfer, Args: call}}}).AsOneCall()
		return method, string(args)
	case 9:
		return "lend_next", at
	}
	return "shelve", at
}
