package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestATrialFailsAtAnErrorWithoutACode(t *testing.T) {
	a := app.New("strict", 1)
	app.Call(a, "refuse", "", func(*app.Context, app.None) (app.None, error) {
		return app.None{}, &app.Error{Detail: "no"}
	})
	chain := apptest.New(t).Add("strict", a, nil)
	tried := apptest.Query[app.Tried](chain, app.TryQuery, app.Trial{Call: "refuse", Args: []byte("{}")})
	require.Equal(t, []string{app.ErrFailed.Code, "no"}, []string{tried.Code, tried.Detail})
}
