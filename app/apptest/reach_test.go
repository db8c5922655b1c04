package apptest_test

import (
	"strconv"
	"testing"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestACallWithTooManyKeysFailsBeforeItsStateIsLarge(t *testing.T) {
	a := app.New("reader", 1)
	app.Call(a, "read", "", func(ctx *app.Context, args struct{ Waive bool }) (app.None, error) {
		if args.Waive {
			ctx.AllowManyKeys()
		}
		for key := range app.MaxKeysPerCall + 1 {
			ctx.Get(strconv.Itoa(key))
		}
		return app.None{}, nil
	})
	net := apptest.New(t)
	chain, ann := net.Add("reader", a, nil), apptest.Account("ann")
	net.Submit(chain.Call(ann, "read", struct{ Waive bool }{})).MustFail(app.ErrOutOfFuel)
	net.Submit(chain.Call(ann, "read", struct{ Waive bool }{true})).MustCommit()
}
