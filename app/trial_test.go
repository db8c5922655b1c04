package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestATrialShowsWhatACallDoesAndKeepsNothing(t *testing.T) {
	notes, total := app.NewTable[app.Account, string]("note"), app.NewCounters[app.None]("total")
	a := app.New("relay", 1)
	app.Call(a, "relay", "", func(ctx *app.Context, to app.ChainID) (string, error) {
		data, err := ctx.Receive(2)
		if err != nil {
			return "", err
		}
		notes.Set(ctx, ctx.Signer(), string(data))
		ctx.Emit("relayed", len(data))
		if err := total.Add(ctx, app.None{}, 1); err != nil {
			return "", err
		}
		return "done", ctx.Send(to, data)
	})
	app.Query(a, "total", "", func(view *app.View, _ app.None) (uint64, error) {
		return total.Get(view, app.None{}), nil
	})
	chain := apptest.New(t).Add("relay", a, nil)
	try := func(discover bool, messages ...app.TrialMessage) app.Tried {
		trial := app.Trial{Call: "relay", Args: []byte("3"), Messages: messages, Discover: discover}
		return apptest.Query[app.Tried](chain, app.TryQuery, trial)
	}
	in, out := app.TrialMessage{From: 2, To: 1, Data: []byte("hi")},
		app.TrialMessage{From: 1, To: 3, Data: []byte("hi")}

	found := try(true, in)
	require.Empty(t, found.Code)
	require.JSONEq(t, `"done"`, string(found.Result))
	require.Equal(t, []app.TrialMessage{out}, found.Sent)
	require.Equal(t, []app.TrialEvent{{Name: "relayed", Data: []byte("2")}}, found.Events)
	require.Equal(t, []string{"note"}, found.Holds)
	require.Zero(t, apptest.Query[uint64](chain, "total", nil))

	require.Empty(t, try(false, in, out).Code)
	require.Equal(t, app.ErrMessages.Code, try(false, in).Code)
	require.Equal(t, app.ErrMessages.Code, try(true).Code)
	require.Equal(t, app.ErrMessages.Code, try(true, in, in).Code)
}
