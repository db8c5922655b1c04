// Command shop imports a package for a type, and has a table with the name of one of that package's.
package main

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/executor"
	"harborline.example/harborline/executor/testdata/shop/pool"
)

var credits = app.NewCounters[app.Account]("credit")

func main() {
	a := app.New("shop", 1)
	app.Call(a, "grant", "Grants credit.", func(ctx *app.Context, p pool.Price) (app.None, error) {
		return app.None{}, credits.Add(ctx, ctx.Signer(), p.Price)
	})
	executor.Main(a)
}
