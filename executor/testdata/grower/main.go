// Command grower gains a bank in its second version, which has tables with the names of the first's.
package main

import (
	"os"

	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/executor"
)

var (
	_     = app.NewCounters[app.Account]("reserve")
	deals = app.NewCounters[uint64]("escrow")
)

func main() {
	second := bank.New("grower", 2, bank.Extension{})
	if os.Getenv("MIGRATES") != "" {
		app.MigrateCounters(second, deals, func(ctx *app.Context, deal, count uint64) error { return deals.Take(ctx, deal, count) })
	}
	executor.Main(app.New("grower", 1), second)
}
