package main

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/client"
	"harborline.example/harborline/internal/base/sig/sigtest"
)

// Every chain runs the shop. The last has a sponsor.
var chains = []struct {
	name   string
	offers uint32
}{{"small", 1000}, {"large", 1_000_000}, {"third", 0}, {"fourth", 0}, {"sponsored", 0}}

// clients/typescript/test/speed/features.ts has the same keys.
var (
	owner, session, sponsor = client.NewKey(client.Seed{1}), client.NewKey(client.Seed{2}), client.NewKey(client.Seed{3})
	wallet, passkey         = sigtest.Wallet{4}, sigtest.Passkey{5}
)

var offers = app.NewOrdered[uint32, uint64]("offer")

func newShop() *app.Application {
	a := bank.New("shop", 1, bank.Extension{Genesis: func(ctx *app.Context, g *bank.Genesis) error {
		var count uint32
		err := g.DecodeApp(ctx, &count)
		for price := range count {
			offers.Set(ctx, 2*price, 1)
		}
		return err
	}})
	app.Query(a, "offers", "Lists 100 from a price on.", func(view *app.View, from uint32) (app.Page[uint32, uint64], error) {
		return offers.Page(view, app.Range[uint32]{From: &from}, 100), nil
	})
	app.Call(a, "offer", "Adds an offer, or takes it back.", func(ctx *app.Context, price uint32) (app.None, error) {
		if _, has := offers.Get(ctx, price); has {
			offers.Delete(ctx, price)
		} else {
			offers.Set(ctx, price, 1)
		}
		return app.None{}, nil
	})
	app.Call(a, "bid", "Writes the one key that all bids write.", func(ctx *app.Context, _ app.None) (app.None, error) {
		ctx.Set("best", app.EncodeCounter(ctx.Count("best")+1))
		return app.None{}, nil
	})
	app.Scheduled(a, "close", "Does nothing.", func(*app.Context, int) error { return nil })
	app.Call(a, "open", "Schedules so many calls.", func(ctx *app.Context, count int) (_ app.None, err error) {
		for i := 0; i < count && err == nil; i++ {
			err = ctx.Schedule(fmt.Sprint(ctx.Time().UnixMicro(), i), ctx.Time().Add(50*time.Millisecond), "close", i)
		}
		return app.None{}, err
	})
	return a
}

// request is one case, as both clients get it. It has legs or a query.
type request struct {
	Name   string
	Signer client.PublicKey
	Legs   []client.Leg
	Passes []client.Pass
	Query  *client.Query
	AtOnce int // if set, so many are prepared and sent together
}

func call(chain, method string, args any) []client.Leg {
	return []client.Leg{{Chain: chain, Method: method, Args: args}}
}

// grants gives the owner so many sessions. The last is the one that the cases use.
func grants(count int, on ...string) []client.Leg {
	var change app.KeyChange
	for i := range count {
		change.Add = append(change.Add, app.Grant{
			Key: client.PublicKey{byte(1 + i)}, Role: app.SessionKey, Methods: []string{bank.CallTransfer},
			Expires: sessionsEnd, Spend: 1 << 40,
		})
	}
	change.Add[count-1].Key = session.Public()
	return client.ChangeKeys(owner.Public(), change, on...).Legs
}

var sessionsEnd = time.Now().Add(time.Hour).Unix()

func requests(pass client.Pass) (all []request) {
	me, payment := owner.Public(), bank.Payment{To: client.PublicKey{9}, Amount: 1}
	for _, kind := range []struct {
		request
		leg client.Leg
	}{
		{request{Name: "payments", Signer: me}, client.Leg{Chain: "small"}},
		{request{Name: "with a pass", Signer: me, Passes: []client.Pass{pass}}, client.Leg{Chain: "sponsored"}},
		{request{Name: "by the last of 31 sessions", Signer: session.Public()}, client.Leg{Chain: "small", Account: me}},
		{request{Name: "by a wallet", Signer: wallet.Signer()}, client.Leg{Chain: "small"}},
		{request{Name: "by a passkey", Signer: passkey.Signer()}, client.Leg{Chain: "small"}},
		{request{Name: "of an asset", Signer: me}, client.Leg{
			Chain: "small", Method: bank.CallAssetTransfer, Args: bank.AssetPayment{Asset: "usd@1", To: payment.To, Amount: 1},
		}},
	} {
		if kind.leg.Method == "" {
			kind.leg.Method, kind.leg.Args = bank.CallTransfer, payment
		}
		for _, calls := range []int{1, 64} {
			r, leg := kind.request, kind.leg
			leg.Then = slices.Repeat([]client.Call{{Method: leg.Method, Args: leg.Args}}, calls-1)
			r.Name, r.Legs = fmt.Sprintf("%s: %d in a leg", r.Name, calls), []client.Leg{leg}
			all = append(all, r)
		}
	}
	bid := slices.Concat(call("small", bank.CallTransfer, payment), call("third", "bid", nil))
	return append(all,
		request{Name: "1 key granted on 1 chain", Signer: me, Legs: grants(1, "fourth")},
		request{Name: "31 keys granted on 4 chains", Signer: me, Legs: grants(31, "small", "large", "third", "fourth")},
		request{Name: "a change among 1,000 ordered entries", Signer: me, Legs: call("small", "offer", 777)},
		request{Name: "a change among 1,000,000", Signer: me, Legs: call("large", "offer", 777_777)},
		request{Name: "a page of 100 among 1,000", Query: &client.Query{Chain: "small", Name: "offers", Args: 777}},
		request{Name: "a page of 100 among 1,000,000", Query: &client.Query{Chain: "large", Name: "offers", Args: 777_777}},
		request{Name: "1 call scheduled", Signer: me, Legs: call("fourth", "open", 1)},
		request{Name: "200 calls scheduled", Signer: me, Legs: call("fourth", "open", 200)},
		request{Name: "1 bid prepared and sent", Signer: me, Legs: bid, AtOnce: 1},
		request{Name: "200 bids at once", Signer: me, Legs: bid, AtOnce: 200},
	)
}
