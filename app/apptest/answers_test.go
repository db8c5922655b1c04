package apptest_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/internal/protocol/wire"
	"harborline.example/harborline/internal/testing/pinned"
)

type reserves struct {
	Both [2]uint64 `json:"both"`
}

type lots struct {
	Count uint64 `json:"count"`
	Note  string `json:"note,omitempty"`
}

var (
	market = app.NewTable[app.None, reserves]("answer-market")
	trades = app.NewCounters[app.None]("answer-trades")
)

// newMarket has a price of its first reserve.
func newMarket() *app.Application {
	a := app.New("market", 1)
	app.Call(a, "move", "", func(ctx *app.Context, r reserves) (app.None, error) {
		market.Set(ctx, app.None{}, r)
		return app.None{}, trades.Add(ctx, app.None{}, 1)
	})
	app.Call(a, "say", "", func(ctx *app.Context, r relay) (app.None, error) {
		return app.None{}, ctx.SendReserved(r.To, []byte(r.Say))
	})
	quote := func(v *app.View, l lots) (map[string]uint64, error) {
		r, _ := market.Get(v, app.None{})
		for l.Note == "loop" {
			market.Get(v, app.None{})
		}
		return map[string]uint64{"price": l.Count * r.Both[0]}, nil
	}
	app.SteadyQuery(a, "quote", "", quote)
	app.Query(a, "plain", "", quote)
	return a
}

// newReader has calls that return what they have learnt of chain 1.
func newReader() *app.Application {
	a := app.New("reader", 1)
	number := func(name, query string, args any, field string) {
		app.Call(a, name, "", func(ctx *app.Context, _ app.None) (string, error) {
			n, err := ctx.ReceiveNumber(1, query, args, field)
			return n.String(), err
		})
	}
	number("price", "quote", lots{Count: 2}, "price")
	number("second", app.StoredQuery, market.StoredKey(app.None{}), "numbers.1")
	number("trades", app.StoredQuery, trades.StoredKey(app.None{}), "count")
	app.Call(a, "whole", "", func(ctx *app.Context, _ app.None) (answer map[string]uint64, err error) {
		err = ctx.ReceiveAnswer(1, "quote", lots{Count: 2}, &answer)
		return answer, err
	})
	app.Call(a, "plan", "", func(ctx *app.Context, q app.Question) (app.None, error) {
		return app.None{}, ctx.PlaceErrand(app.Errand{
			Party: "p", Within: time.Minute, Decider: 1, Amounts: []app.OpenAmount{{Name: q.Open, Setter: 1, Max: 15}},
			Legs: []app.ErrandLeg{app.On(2, "price", nil), app.On(1, app.AnswerCall, q)},
		})
	})
	return a
}

type asking struct {
	*apptest.Network
	market, reader *apptest.Chain
}

func newAsking(t *testing.T) asking { return newAskingUnder(t, wire.NewestRules) }

func newAskingUnder(t *testing.T, rules wire.Rules) asking {
	n := apptest.New(t)
	w := asking{n, n.Add("market", newMarket().Under(rules), nil), n.Add("reader", newReader().Under(rules), nil)}
	w.move(10, 300)
	return w
}

func (w asking) move(both ...uint64) {
	w.Submit(w.market.Call(somebody, "move", reserves{[2]uint64(both)})).MustCommit()
}

func (w asking) ask(call string, q app.Question, amounts ...app.OpenAmount) apptest.Bundle {
	q.To = w.reader.ID
	legs := []apptest.Leg{w.reader.Call(somebody, call, nil), w.market.Call(somebody, app.AnswerCall, q)}
	return w.Prepare(apptest.Bundle{Legs: legs, Amounts: amounts})
}

var twoLots = app.Question{Query: "quote", Args: json.RawMessage(` { "note": "", "count": 2 }`), Field: "price"}

func TestALegUsesAnotherChainsAnswer(t *testing.T) {
	for rules := wire.Rules(6); rules <= wire.NewestRules; rules++ {
		useAnswers(t, rules)
	}
}

func useAnswers(t *testing.T, rules wire.Rules) {
	w, sum := newAskingUnder(t, rules), pinned.Sum(t, rules)
	b := w.ask("price", twoLots)
	require.Equal(t, `{"_answer":"quote","args":{"count":2},"field":"price","value":20}`, string(b.Messages[0].Data))
	o := w.Run(b)
	require.Equal(t, "20", apptest.Result[string](o, 0))
	require.Empty(t, o.Legs[1].Holds)
	whole := twoLots
	whole.Field = ""
	require.Equal(t, map[string]uint64{"price": 20}, apptest.Result[map[string]uint64](w.Run(w.ask("whole", whole)), 0))

	open := twoLots
	open.Open = "p"
	bounded := w.ask("price", open, w.market.Sets("p", 18, 24))
	w.move(11, 300)
	w.Run(b).MustFail(app.ErrMessages)
	require.Equal(t, "18 to 24", apptest.Result[string](w.Run(bounded), 0))
	w.move(13, 300)
	w.Run(bounded).MustFail(app.ErrOutOfBounds)

	open.To = w.reader.ID
	w.Submit(w.reader.Call(somebody, "plan", open)).MustCommit()
	w.Carry()[0].MustFail(app.ErrOutOfBounds)
	w.move(7, 300)
	w.Carry()[0].MustCommit()
	_, _ = fmt.Fprintln(sum, w.market.Digest(), w.reader.Digest())
}

func TestAChainsStateIsReadWithoutItsOwnersHelp(t *testing.T) {
	w := newAsking(t)
	stored := func(key app.StoredKey, field string) app.Question {
		return app.Question{Query: app.StoredQuery, Args: key, Field: field}
	}
	entry := market.StoredKey(app.None{})
	require.Equal(t, "300", apptest.Result[string](w.Run(w.ask("second", stored(entry, "numbers.1"))), 0))
	require.Equal(t, "1", apptest.Result[string](w.Run(w.ask("trades", stored(trades.StoredKey(app.None{}), "count"))), 0))
	w.Run(w.ask("second", stored(entry, "numbers.2"))).MustFail(app.ErrBadArguments)
	w.Run(w.ask("second", stored(app.StoredKey{Key: entry.Key, Layout: text.StoredKey(app.None{}).Layout}, "numbers.1"))).MustFail(app.ErrWrongType)
	w.Run(w.ask("second", stored(app.StoredKey{Key: make([]byte, 400)}, ""))).MustFail(app.ErrTooLarge)
}

func TestAnAnswerCannotBeForgedOrHoldAKey(t *testing.T) {
	w := newAsking(t)
	good := w.ask("price", twoLots)
	with := func(leg apptest.Leg) apptest.Bundle {
		b := good
		b.Legs = []apptest.Leg{good.Legs[0], leg}
		return apptest.Bundle{Legs: b.Legs, Messages: b.Messages, Decider: b.Decider}
	}
	q := twoLots
	q.To = w.reader.ID
	w.Run(with(w.market.Call(somebody, "say", relay{To: w.reader.ID, Say: string(good.Messages[0].Data)}))).MustFail(app.ErrMessages)
	w.Run(with(w.market.Call(somebody, "move", reserves{[2]uint64{10}}).Then(app.AnswerCall, q))).MustFail(app.ErrBadArguments)
	holding := with(good.Legs[1])
	holding.Decider = w.reader
	w.Run(holding).MustFail(app.ErrMustDecide)

	for want, change := range map[*app.Error]func(*app.Question){
		app.ErrUnknownMethod: func(q *app.Question) { q.Query = "plain" },
		app.ErrMessages:      func(q *app.Question) { q.Args = lots{Count: 3} },
		app.ErrOutOfFuel:     func(q *app.Question) { q.Args = lots{Note: "loop"} },
		app.ErrTooLarge:      func(q *app.Question) { q.Args = lots{Note: strings.Repeat("x", 2000)} },
		app.ErrBadArguments:  func(q *app.Question) { q.Field = "price.0" },
		app.ErrAmounts:       func(q *app.Question) { q.Open = "undeclared" },
	} {
		q := twoLots
		change(&q)
		w.Run(w.ask("price", q)).MustFail(want)
	}
	w.Run(with(good.Legs[1].Then("move", reserves{}))).MustCommit()
}

func TestOldRulesHaveNoAnswers(t *testing.T) {
	n := apptest.New(t)
	w := asking{n, n.Add("market", newMarket().Under(5), nil), n.Add("reader", newReader().Under(5), nil)}
	w.Submit(w.market.Call(somebody, app.AnswerCall, twoLots)).MustFail(app.ErrUnknownMethod)
	forged := relay{To: w.reader.ID, Say: `{"_answer":"quote","args":{"count":2},"field":"price","value":1}`}
	o := w.Run(w.Prepare(apptest.Bundle{Legs: []apptest.Leg{w.market.Call(somebody, "say", forged), w.reader.Call(somebody, "price", nil)}}))
	require.Equal(t, w.reader, o.MustFail(app.ErrUnknownMethod).Culprit)
}
