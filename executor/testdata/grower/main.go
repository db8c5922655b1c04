// Command grower gains a bank in its second version, which has a table with the name of one of the first's.
package main

import (
	"harborline.example/harborline/app"
	"harborline.example/harborline/apps/bank"
	"harborline.example/harborline/executor"
)

var _ = app.NewCounters[app.Account]("reserve")

func main() { executor.Main(app.New("grower", 1), bank.New("grower", 2, bank.Extension{})) }
