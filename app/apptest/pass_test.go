package apptest_test

import (
	"testing"
	"time"

	"harborline.example/harborline/app"
	"harborline.example/harborline/app/apptest"
)

func TestASponsoredChainWantsPasses(t *testing.T) {
	a := app.New("pings", 1)
	app.Call(a, "ping", "", func(*app.Context, app.None) (app.None, error) { return app.None{}, nil })
	net, user := apptest.New(t), apptest.Account("user")
	chain := net.Add("pings", a, nil, apptest.Sponsored())
	ping := chain.Call(user, "ping", nil)
	net.Submit(ping).MustFail(apptest.ErrNoPass)
	chain.GivePass(user, apptest.Pass{Calls: 2, Bytes: 1000, Period: time.Minute, Lasts: time.Hour})
	net.Submit(chain.Call(user, "ping", make([]byte, 1000))).MustFail(app.ErrTooLarge)
	net.Submit(chain.Call(user, "pong", nil)).MustFail(app.ErrUnknownMethod)
	net.Submit(ping).MustCommit()
	net.Submit(ping).MustFail(apptest.ErrPassUsedUp)
	net.Advance(time.Minute)
	net.Submit(ping).MustCommit()
	net.Advance(time.Hour)
	net.Submit(ping).MustFail(apptest.ErrNoPass)
}
