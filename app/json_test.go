package app_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/internal/resolve"
	"harborline.example/harborline/internal/wire"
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
