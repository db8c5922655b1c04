package apptest_test

import (
	"fmt"
	"testing"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestHeavyCallsOneAfterAnotherAllCommit(t *testing.T) {
	a := app.New("airdrop", 1)
	app.Call(a, "drop", "", func(ctx *app.Context, _ app.None) (_ app.None, err error) {
		for i := 0; i < 500 && err == nil; i++ {
			err = ctx.Add(fmt.Sprint(i), 1)
		}
		return app.None{}, err
	})
	net := apptest.New(t)
	chain := net.Add("airdrop", a, nil)
	for range 80 {
		net.Submit(chain.Call(apptest.Account("ann"), "drop", nil)).MustCommit()
	}
}
