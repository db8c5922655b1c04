package app_test

import (
	"encoding/json"
	"math/big"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/executor/resolve"
	"harborline.example/harborline/internal/protocol/wire"
)

func TestAllJSONOfACallFollowsItsRules(t *testing.T) {
	a := orders()
	a.Genesis(func(ctx *app.Context, data []byte) error { return ctx.DecodeJSON(data, new(order)) })
	app.Call(a, "receive", "", func(ctx *app.Context, _ app.None) (o order, _ error) {
		return o, ctx.ReceiveJSON(2, &o)
	})
	app.Call(a, "unwritable", "", func(*app.Context, app.None) ([]json.RawMessage, error) {
		return []json.RawMessage{[]byte("{")}, nil
	})
	call := func(rules wire.Rules, name, args string, messages ...app.Message) app.Result {
		return a.Under(rules).DecodeCall(name, []byte(args)).
			Run(resolve.NewOverlay(resolve.Map{}), app.Invocation{Chain: 1, Messages: messages})
	}
	const loose = `{"text":"a","TEXT":"b"}`
	message := app.Message{From: 2, To: 1, Data: []byte(loose)}

	old := wire.LegacyRules
	require.Equal(t, `"b"`, string(call(old, "order", loose).Value))
	require.Nil(t, call(old, "receive", "", message).Err)
	require.NoError(t, a.Under(old).RunGenesis(nil, 1, []byte(loose)))
	require.Equal(t, `field "Memo.text" has the wrong type or is out of range`, call(old, "order", `{"text":1}`).Err.Detail)
	require.Equal(t, "a []json.RawMessage cannot be written as JSON", call(old, "unwritable", "").Err.Detail)

	now := wire.NewestRules
	require.ErrorIs(t, call(now, "order", loose).Err, app.ErrBadArguments)
	require.ErrorIs(t, call(now, "receive", "", message).Err, app.ErrMessages)
	require.ErrorContains(t, a.RunGenesis(nil, 1, []byte(loose)), `unknown field "TEXT": did you mean "text"?`)
	require.Equal(t, `field "text" has the wrong type or is out of range`, call(now, "order", `{"text":1}`).Err.Detail)
	require.Equal(t, "a result, event or message cannot be written as JSON", call(now, "unwritable", "").Err.Detail)
}

type color uint8

func (c *color) UnmarshalText([]byte) error { return nil }

type shapes struct {
	Free  map[string]any  `json:"free"`
	When  time.Time       `json:"when"`
	Maybe *time.Time      `json:"maybe"`
	Raw   json.RawMessage `json:"raw"`
	Big   *big.Int        `json:"big"`
	Color color           `json:"color"`
	Many  []color         `json:"many"`
}

func echoing() *app.Application {
	a := app.New("shapes", 1)
	app.Call(a, "echo", "", func(_ *app.Context, s shapes) (shapes, error) { return s, nil })
	return a
}

func TestNoArgumentArrivesAsAnotherValue(t *testing.T) {
	call := func(rules wire.Rules, args string) *app.Error {
		return echoing().Under(rules).DecodeCall("echo", []byte(args)).Run(nil, app.Invocation{}).Err
	}
	for _, args := range []string{`{"free":{"id":9007199254740993}}`, `{"free":{"id":[-9007199254740992]}}`, `{"when":null}`} {
		require.ErrorIs(t, call(wire.NewestRules, args), app.ErrBadArguments, args)
		require.Nil(t, call(2, args), args)
	}
	for _, args := range []string{`{"free":{"a":9007199254740991,"b":1e30}}`, `{"maybe":null,"raw":null,"big":null}`, `null`} {
		require.Nil(t, call(wire.NewestRules, args), args)
	}
}

func TestArgumentsAreDescribedAsTheyAreReadAndResultsAsTheyAreWritten(t *testing.T) {
	method := echoing().Describe().Calls[0]
	args, result := method.Args.Properties, method.Result.Properties
	require.Equal(t, &app.Schema{Type: "integer", Format: "bigint"}, args["big"])
	require.Equal(t, &app.Schema{Type: "string"}, args["when"])
	require.Equal(t, &app.Schema{Type: "string"}, args["color"])
	require.Equal(t, &app.Schema{Type: "array", Items: &app.Schema{Type: "string"}}, args["many"])
	require.Equal(t, &app.Schema{Type: "integer", Format: "uint8"}, result["color"])
	require.Equal(t, &app.Schema{Type: "string", Format: "base64"}, result["many"])
}
