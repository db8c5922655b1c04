package app_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

var alice = apptest.Account("alice")

// run runs one function as a call on chain 1.
func run(state resolve.Map, messages []app.Message, body func(*app.Context) error) app.Result {
	return runUnder(wire.NewestRules, state, messages, body)
}

func runUnder(rules wire.Rules, state resolve.Map, messages []app.Message, body func(*app.Context) error) app.Result {
	a := app.New("test", 1).Under(rules)
	app.Call(a, "run", "", func(ctx *app.Context, _ app.None) (app.None, error) { return app.None{}, body(ctx) })
	return a.DecodeCall("run", nil).Run(resolve.NewOverlay(state), app.Invocation{Chain: 1, Messages: messages})
}

func ignoringPanics(f func()) {
	defer func() { _ = recover() }()
	f()
}

func TestACallCannotEscapeItsFailure(t *testing.T) {
	for name, c := range map[string]struct {
		want *app.Error
		body func(*app.Context)
	}{
		"panic":    {app.ErrPanic, func(*app.Context) { panic("oops") }},
		"own halt": {app.ErrPanic, func(*app.Context) { panic(app.Halt{}) }},
		"take":     {app.ErrInsufficient, func(c *app.Context) { _ = c.Take("a", 1) }},
		"huge add": {app.ErrOverflow, func(c *app.Context) { _ = c.Add("a", 1<<63) }},
		"overflow": {app.ErrOverflow, func(c *app.Context) { _, _ = c.Add("a", app.MaxCounter), c.Add("a", 1) }},
		"add text": {app.ErrWrongType, func(c *app.Context) { _ = c.Add("text", 1) }},
		"count":    {app.ErrWrongType, func(c *app.Context) { ignoringPanics(func() { c.Count("text") }) }},
		"table":    {app.ErrWrongType, func(c *app.Context) { app.NewTable[app.None, int]("t").Get(c, app.None{}) }},
		"constant": {app.ErrConstant, func(c *app.Context) { ignoringPanics(func() { c.Delete("=a") }) }},
		"long key": {app.ErrTooLarge, func(c *app.Context) { c.Get(strings.Repeat("k", app.MaxKeyBytes+1)) }},
		"value":    {app.ErrTooLarge, func(c *app.Context) { c.Set("a", make([]byte, app.MaxValueBytes+1)) }},
		"event":    {app.ErrTooLarge, func(c *app.Context) { c.Emit("e", strings.Repeat("e", 2000)) }},
		"send":     {app.ErrMessages, func(c *app.Context) { _ = c.Send(2, nil) }},
		"fuel": {app.ErrOutOfFuel, func(c *app.Context) {
			ignoringPanics(func() {
				for {
					c.Get("a")
				}
			})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			result := run(resolve.Map{"text": []byte("x"), "t/": {9}}, nil, func(ctx *app.Context) error {
				ctx.Emit("lost", 1)
				c.body(ctx)
				return nil
			})
			require.NotNil(t, result.Err)
			require.Equal(t, c.want.Code, result.Err.Code)
			require.Empty(t, result.Events)
			require.Equal(t, name == "panic", result.Panic != "")
		})
	}
}

func TestErrorsFitAnOutcome(t *testing.T) {
	result := run(nil, nil, func(*app.Context) error { return errors.New("x" + strings.Repeat("é", 500)) })
	require.ErrorIs(t, result.Err, app.ErrFailed)
	require.Len(t, result.Err.Detail, 255)
	require.True(t, utf8.ValidString(result.Err.Detail))

	var typedNil *app.Error
	require.ErrorIs(t, run(nil, nil, func(*app.Context) error { return typedNil }).Err, app.ErrPanic)
}

func TestStateIsMeteredAndNotShared(t *testing.T) {
	state := resolve.Map{"a": {1, 2, 3}}
	result := run(state, nil, func(ctx *app.Context) error {
		value := ctx.Get("a")
		ctx.Set("b", value)
		clear(value)
		require.Equal(t, []byte{1, 2, 3}, ctx.Get("b"))
		return nil
	})
	require.Equal(t, []byte{1, 2, 3}, state["a"])
	require.EqualValues(t, 3*(app.FuelPerAccess+1)+2*3+3*app.FuelPerByteSaved, result.Fuel)
}

func TestMessagesMustMatchExactly(t *testing.T) {
	listed := []app.Message{
		{From: 1, To: 2, Data: []byte("1")}, {From: 2, To: 1, Data: []byte("2")},
		{From: 1, To: 2, Data: []byte("3")}, {From: 2, To: 3, Data: []byte("others'")},
	}
	exchange := func(receives int, sends ...int) *app.Error {
		return run(nil, listed, func(ctx *app.Context) error {
			for _, value := range sends {
				_ = ctx.SendJSON(2, value)
			}
			for range receives {
				var value int
				if ctx.ReceiveJSON(2, &value) == nil {
					require.Equal(t, 2, value)
				}
			}
			return nil
		}).Err
	}
	require.Nil(t, exchange(1, 1, 3))
	for _, err := range []*app.Error{
		exchange(0, 1, 3), exchange(2, 1, 3), exchange(1, 1), exchange(1, 3, 1), exchange(1, 1, 3, 3),
	} {
		require.ErrorIs(t, err, app.ErrMessages)
	}
}

type Memo struct {
	Text string `json:"text" doc:"For people."`
}

type order struct {
	Memo
	To     app.Account `json:"to"`
	Amount uint64      `json:"amount,string"`
	Sizes  []int8      `json:"sizes"`
	Next   *order      `json:"next"`
}

func orders() *app.Application {
	a := app.New("orders", 3)
	app.Call(a, "order", "Echoes.", func(ctx *app.Context, o order) (string, error) {
		ctx.Emit("seen", []any{ctx.Signer() == alice, ctx.Chain(), ctx.Time().Sub(apptest.Start).Seconds()})
		return o.Text, nil
	})
	return a
}

func TestArgumentsAreStrict(t *testing.T) {
	net := apptest.New(t)
	chain := net.Add("orders", orders(), nil)
	for args, detail := range map[string]string{
		`{"txt":""}`:      `unknown field "txt"`,
		`{"sizes":[200]}`: `field "sizes" has the wrong type or is out of range`,
		`{"to":"xy"}`:     `field "to" is not in the form that it takes`,
		`{} {}`:           "there is more after the JSON value",
		`{"text":`:        "not valid JSON",
	} {
		outcome := net.Submit(chain.Call(alice, "order", []byte(args)))
		require.Equal(t, app.ErrBadArguments.Withf("%s", detail), outcome.Err)
	}
	net.Submit(chain.Call(alice, "nothing", nil)).MustFail(app.ErrUnknownMethod)
	net.Submit(chain.Call(alice, "order", Memo{strings.Repeat("x", 2000)})).MustFail(app.ErrTooLarge)

	net.Advance(5 * time.Second)
	outcome := net.Submit(chain.Call(alice, "order", []byte(`{"text":"hi"} `)))
	require.Equal(t, "hi", apptest.Result[string](outcome, 0))
	require.Equal(t, []app.Event{{Name: "seen", Data: []byte("[true,1,5]")}}, outcome.Legs[0].Events)
}

func TestAChainDescribesItself(t *testing.T) {
	description := apptest.Query[app.Description](apptest.New(t).Add("orders", orders(), nil), app.DescribeQuery, nil)
	require.Equal(t, []any{"orders", uint32(3)}, []any{description.Name, description.Version})
	calls, err := json.Marshal(description.Calls)
	require.NoError(t, err)
	require.JSONEq(t, `[{"name": "order", "doc": "Echoes.", "result": {"type": "string"}, "args": {
		"type": "object", "required": ["amount", "text", "to"], "properties": {
			"text": {"type": "string", "description": "For people."},
			"to": {"type": "string", "format": "account"},
			"amount": {"type": "string", "format": "uint64"},
			"sizes": {"type": "array", "items": {"type": "integer", "format": "int8"}},
			"next": {}}}}]`, string(calls))
}

func TestTablesKeepWhatTheyAreGiven(t *testing.T) {
	type key struct{ A, B string }
	type value struct {
		Flag  bool
		Small int8
		Big   int64
		Count uint64
		Owner app.Account
		Bytes []byte
		Pairs [][2]int32
	}
	table := app.NewTable[key, value]("t")
	require.NotEqual(t, table.Key(key{"a", "b"}), table.Key(key{"ab", ""}))
	rapid.Check(t, func(t *rapid.T) {
		k, v := rapid.Make[key]().Draw(t, "key"), rapid.Make[value]().Draw(t, "value")
		v.Bytes, v.Pairs = append([]byte(nil), v.Bytes...), append([][2]int32(nil), v.Pairs...) // empty reads as nil
		if len(table.Key(k)) > app.MaxKeyBytes {
			t.Skip()
		}
		require.Nil(t, run(nil, nil, func(ctx *app.Context) error {
			table.Set(ctx, k, v)
			for range 2 {
				got, found := table.Get(ctx, k)
				require.Equal(t, []any{v, true}, []any{got, found})
				clear(got.Bytes)
			}
			table.Delete(ctx, k)
			_, found := table.Get(ctx, k)
			require.False(t, found)
			return nil
		}).Err)
	})
}

func TestStoredFormIsPinned(t *testing.T) {
	type value struct {
		N int
		S []uint16
	}
	table := app.NewTable[uint32, value]("t")
	require.Equal(t, "t/\xac\x02", table.Key(300))
	require.Equal(t, "c/"+string(alice[:]), app.NewCounters[app.Account]("c").Key(alice))
	for rules, want := range map[wire.Rules][]byte{
		wire.LegacyRules: {1, 3, 1, 7},
		wire.NewestRules: {2, 0xca, 0x8d, 0x9d, 0x40, 3, 1, 7},
	} {
		require.Nil(t, runUnder(rules, nil, nil, func(ctx *app.Context) error {
			table.Set(ctx, 300, value{-2, []uint16{7}})
			require.Equal(t, want, ctx.Get(table.Key(300)))
			return nil
		}).Err)
		require.Nil(t, run(resolve.Map{table.Key(300): want}, nil, func(ctx *app.Context) error {
			got, _ := table.Get(ctx, 300)
			require.Equal(t, value{-2, []uint16{7}}, got)
			return nil
		}).Err)
	}
}

func TestBadDeclarationsPanic(t *testing.T) {
	type tree struct{ Children []tree }
	require.Panics(t, func() { app.NewTable[int, map[int]int]("t") })
	require.Panics(t, func() { app.NewTable[float64, int]("t") })
	require.Panics(t, func() { app.NewTable[int, tree]("t") })
	require.Panics(t, func() { app.NewTable[int, time.Time]("t") })
	require.Panics(t, func() { app.NewCounters[int]("a/b") })
	require.Panics(t, func() {
		app.Call(orders(), "order", "", func(*app.Context, int) (int, error) { return 0, nil })
	})
}
