package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

var names = app.NewOrdered[string, uint32]("names")

func TestARangeAndAPageAreAQuerysArgumentsAndResult(t *testing.T) {
	a := app.New("phonebook", 1)
	a.Genesis(func(ctx *app.Context, _ []byte) error {
		for number, name := range []string{"cy", "ann", "bo", "al"} {
			names.Set(ctx, name, uint32(number))
		}
		return nil
	})
	app.Query(a, "list", "", func(view *app.View, keys app.Range[string]) (app.Page[string, uint32], error) {
		return names.Page(view, keys, 2), nil
	})
	chain, err := apptest.NewSerial(a, 1, nil)
	require.NoError(t, err)
	list := func(args string) string {
		return string(chain.Query(app.Invocation{Chain: 1}, "list", []byte(args)).Value)
	}
	require.JSONEq(t, `{"entries":[{"key":"ann","value":1},{"key":"bo","value":2}],"next":{"after":"bo"}}`, list(`{"from":"am"}`))
	require.JSONEq(t, `{"entries":[{"key":"cy","value":0}]}`, list(`{"after":"bo"}`))
	require.JSONEq(t, `{"entries":[]}`, list(`{"before":"al","descending":true}`))
}
